"""Usage: split_directories.py MOUNT OTHER_MOUNT, on a cluster with namenode.split.rate=1."""

import errno
import os
import shutil
import sys
import tempfile
import unittest
from pathlib import Path

MOUNT, OTHER_MOUNT = map(Path, sys.argv[1:3])
FILE_COUNT = 12
# These bits of an inode number are the partition that created the entry.
PARTITION_MASK = 0xFFFF << 32


def make_split_directory():
    """Returns the paths of a new, empty and split directory on both mounts."""
    directory = Path(tempfile.mkdtemp(dir=MOUNT))
    partitions = set()
    while len(partitions) < 2:
        with tempfile.NamedTemporaryFile(dir=directory) as file:
            partitions.add(os.fstat(file.fileno()).st_ino & PARTITION_MASK)
    return directory, OTHER_MOUNT / directory.name


class SplitDirectoryTest(unittest.TestCase):
    def setUp(self):
        self.directory, self.other_directory = make_split_directory()
        self.names = sorted(f"f{index}" for index in range(FILE_COUNT))
        for name in self.names:
            (self.directory / name).write_text(name)

    def test_lists_and_removes_all_fragments(self):
        self.assertEqual(os.listdir(self.other_directory), self.names)
        for name in self.names:
            with self.assertRaises(OSError) as raised:
                self.other_directory.rmdir()
            self.assertEqual(raised.exception.errno, errno.ENOTEMPTY)
            (self.other_directory / name).unlink()
        self.other_directory.rmdir()

    def test_descriptors_follow_renames_by_another_mount(self):
        readers = [self.enterContext(open(self.directory / name)) for name in self.names]
        writers = [self.enterContext(open(self.directory / name, "a")) for name in self.names]
        for name in self.names:
            (self.other_directory / name).rename(self.other_directory / f"{name}.moved")
        moved = self.other_directory.rename(make_split_directory()[1] / "moved")
        for name, reader, writer in zip(self.names, readers, writers):
            os.fchmod(reader.fileno(), 0o640)
            writer.write("+")
            writer.close()
            self.assertEqual(reader.read(), f"{name}+")
            self.assertEqual((moved / f"{name}.moved").read_text(), f"{name}+")
            self.assertEqual((moved / f"{name}.moved").stat().st_mode & 0o777, 0o640)

    def test_directory_descriptor_outlives_its_split_parent(self):
        (self.directory / "child").mkdir()
        (self.directory / "child").rename(self.directory / "renamed")
        descriptor = os.open(self.directory / "renamed", os.O_DIRECTORY)
        self.addCleanup(os.close, descriptor)
        moved = (self.other_directory / "renamed").rename(make_split_directory()[1] / "moved")
        shutil.rmtree(self.other_directory)
        os.mkdir("later", dir_fd=descriptor)
        self.assertEqual(os.listdir(moved), ["later"])

    def test_links_share_contents_and_extended_attributes(self):
        for name in self.names:
            os.setxattr(self.directory / name, "user.name", name.encode())
            os.link(self.directory / name, self.directory / f"{name}.link")
        self.assertEqual(len(os.listdir(self.other_directory)), 2 * FILE_COUNT)
        for name in self.names:
            (self.directory / name).unlink()
            link = self.other_directory / f"{name}.link"
            self.assertEqual((link.read_text(), link.stat().st_nlink), (name, 1))
            self.assertEqual(os.getxattr(link, "user.name"), name.encode())

    def test_keeps_explicit_mtime_until_the_next_change(self):
        os.utime(self.directory, (1, 1))
        self.assertEqual(self.directory.stat().st_mtime, 1)
        (self.directory / "later").symlink_to("f0")
        self.assertGreaterEqual(
            self.directory.stat().st_mtime_ns, (self.directory / "later").lstat().st_ctime_ns
        )


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])

"""Usage: mount_system_calls.py MOUNT OTHER_MOUNT"""

import concurrent.futures
import ctypes
import errno
import mmap
import os
import socket
import stat

from mount_fixture import BOB, LAB, MountTest, run_as_mount_owner, run_tests


class SystemCallTest(MountTest):
    def test_changes_are_visible_at_once(self):
        for size in range(30):
            self.assertFalse((self.second / "g").exists())
            (self.first / "g").write_bytes(b"a" * size)
            self.assertEqual((self.second / "g").read_bytes(), b"a" * size)
            (self.first / "g").write_bytes(b"b" * size)
            self.assertEqual((self.second / "g").read_bytes(), b"b" * size)
            (self.first / "g").unlink()
            (self.first / "g").mkdir(0o700 + size % 2 * 0o50)
            self.assertEqual((self.second / "g").stat().st_mode, 0o40700 + size % 2 * 0o50)
            (self.first / "g").rmdir()

    def test_descriptor_keeps_replaced_file(self):
        with open(self.file, "rb") as reader:
            (self.second / "g").write_bytes(b"new")
            (self.second / "g").rename(self.second / "f")
            self.assertEqual(self.file.read_bytes(), b"new")
            self.assertEqual(os.fstat(reader.fileno()).st_size, 9)
            self.assertEqual(reader.read(), b"old bytes")

    def test_writer_follows_rename_by_other_mount(self):
        with open(self.file, "ab") as writer:
            (self.second / "d").mkdir()
            (self.second / "f").rename(self.second / "d/g")
            writer.write(b"!")
        self.assertEqual((self.second / "d/g").read_bytes(), b"old bytes!")

    def test_removed_file_stays_usable(self):
        for remove in (lambda: (self.first / "g").rename(self.file), self.file.unlink):
            (self.first / "g").touch()
            with open(self.file, "w+b", buffering=0) as temporary:
                remove()
                for _ in range(2):
                    temporary.write(b"ab")
                    os.fsync(temporary.fileno())
                os.posix_fadvise(temporary.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                self.assertEqual(os.pread(temporary.fileno(), 9, 0), b"abab")
        self.assertEqual(os.listdir(self.second), ["g"])

    def test_appends_from_both_mounts_are_kept(self):
        def append_line(index):
            with open((self.first, self.second)[index % 2] / "f", "a") as log:
                log.write(f"{index}\n")

        os.truncate(self.file, 0)
        with concurrent.futures.ThreadPoolExecutor(4) as threads:
            list(threads.map(append_line, range(100)))
        self.assertEqual(sorted(map(int, self.file.read_text().split())), list(range(100)))

    def test_directory_descriptor_never_reaches_replacement(self):
        descriptor = os.open(self.first, os.O_RDONLY)
        self.addCleanup(os.close, descriptor)
        self.second.rename(f"{self.second}.moved")
        self.second.mkdir()
        self.second.chmod(0o777)
        (self.second / "f").touch()
        os.unlink("f", dir_fd=descriptor)
        self.assertEqual(os.listdir(f"{self.second}.moved"), [])
        self.assertTrue((self.second / "f").exists())

    def test_shared_mapping_is_written_back(self):
        with open(self.file, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:3] = b"new"
        self.assertEqual((self.second / "f").read_bytes(), b"new bytes")

    def test_attributes(self):
        with run_as_mount_owner():
            os.chown(self.second / "f", BOB, LAB)
            os.chmod(self.second / "f", 0o600)
            os.truncate(self.second / "f", 3)
            os.utime(self.second / "f", ns=(0, -1_234_567_000))
        status = self.file.stat()
        self.assertEqual(
            (status.st_uid, status.st_gid, status.st_mode, status.st_size, status.st_mtime_ns),
            (BOB, LAB, 0o100600, 3, -1_234_567_000),
        )
        self.assertEqual(status.st_ino, (self.second / "f").stat().st_ino)
        self.assertFalse(os.access(self.file, os.R_OK))
        self.assert_errno(errno.EACCES, self.file.read_bytes)
        self.assert_errno(errno.EACCES, self.file.write_bytes, b"")
        self.assert_errno(errno.EPERM, self.file.chmod, 0o666)

    def test_directory_mtime_follows_children(self):
        os.utime(self.first, (5, 5))
        self.assertEqual(self.second.stat().st_mtime, 5)
        (self.first / "g").mkdir()
        self.first.chmod(0o700)
        self.assertEqual(self.second.stat().st_mtime_ns, (self.first / "g").stat().st_mtime_ns)

    def test_listing_spans_pages(self):
        names = [f"{index:04}" for index in range(1100)]
        with concurrent.futures.ThreadPoolExecutor(2) as threads:
            list(threads.map(lambda name: os.mknod((self.first, self.second)[int(name) % 2] / name), names))
        self.assertEqual(os.listdir(self.second), names + ["f"])

    def test_hard_links_share_one_file(self):
        (self.first / "d").mkdir()
        with open(self.file, "ab", buffering=0) as writer:
            os.link(self.file, self.first / "d/g")
            os.link(self.second / "d/g", self.second / "h")
            statuses = [(self.second / name).stat() for name in ("f", "d/g", "h")]
            self.assertEqual({(status.st_ino, status.st_nlink) for status in statuses}, {(self.file.stat().st_ino, 3)})
            self.file.unlink()
            (self.first / "other").touch()
            (self.first / "other").rename(self.first / "h")
            writer.write(b"!")
        self.assertEqual((self.second / "d/g").read_bytes(), b"old bytes!")
        self.assertEqual((self.first / "d/g").stat().st_nlink, 1)

    def test_fifo_and_socket(self):
        os.mkfifo(self.first / "fifo", 0o640)
        with open(self.first / "fifo", "r+b", buffering=0) as fifo:
            fifo.write(b"ACGT")
            self.assertEqual(fifo.read(4), b"ACGT")
        directory = os.open(self.first, os.O_PATH)
        self.addCleanup(os.close, directory)
        with socket.socket(socket.AF_UNIX) as server:
            server.bind(f"/proc/self/fd/{directory}/socket")
        self.assertEqual((self.second / "fifo").stat().st_mode, stat.S_IFIFO | 0o640)
        self.assertTrue((self.second / "socket").is_socket())

    def test_names_are_any_bytes(self):
        names = [b"caf\xe9", "caf\xe9".encode(), b"cafE9", b"\xed\xa0\x80", b"\xff" * 255]
        for name in names:
            os.symlink(name * 16, bytes(self.first) + b"/" + name)
        self.assertCountEqual(os.listdir(bytes(self.second)), names + [b"f"])
        for name in names:
            link = bytes(self.second) + b"/" + name
            self.assertEqual((os.readlink(link), os.lstat(link).st_size), (name * 16, len(name) * 16))

    def test_extended_attributes(self):
        value, other = bytes(range(256)), self.second / "f"
        os.setxattr(self.file, b"user.\xe9", value)
        os.setxattr(self.file, "user.empty", b"", os.XATTR_CREATE)
        self.assertEqual(os.getxattr(other, b"user.\xe9"), value)
        self.assertEqual(os.getxattr(other, "user.empty"), b"")
        self.assert_errno(errno.EEXIST, os.setxattr, other, "user.empty", b"", os.XATTR_CREATE)
        self.assert_errno(errno.ENODATA, os.setxattr, other, "user.a", b"", os.XATTR_REPLACE)
        self.assert_errno(errno.ENOSPC, os.setxattr, other, "user.a", bytes(4000))
        self.assert_errno(errno.EOPNOTSUPP, os.setxattr, other, "other.a", b"")
        os.removexattr(other, b"user.\xe9")
        self.assert_errno(errno.ENODATA, os.getxattr, self.file, b"user.\xe9")
        self.file.write_bytes(b"new")
        self.file.rename(self.first / "g")
        self.assertEqual(os.listxattr(self.second / "g"), ["user.empty"])

    def test_times_keep_nanoseconds(self):
        times = (1_000_000_000_123_456_789, -1_234_567_891)
        os.utime(self.file, ns=times)
        before = self.file.stat()
        self.file.rename(self.first / "g")
        after = (self.second / "g").stat()
        self.assertEqual((after.st_atime_ns, after.st_mtime_ns), times)
        self.assertGreater(after.st_ctime_ns, before.st_ctime_ns)
        (self.first / "g").write_bytes(b"new")
        self.assertEqual((self.second / "g").stat().st_atime_ns, times[0])

    def test_seekdir_after_deletions_skips_nothing(self):
        libc = ctypes.CDLL(None)
        libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
        libc.telldir.restype = ctypes.c_long
        name_offset = 19

        def read_names(stream, count):
            entries = (libc.readdir(stream) for _ in range(count))
            return [ctypes.string_at(entry + name_offset).decode() for entry in entries if entry]

        names = [f"{index:02}" for index in range(10)]
        for name in names:
            os.mknod(self.first / name)
        stream = ctypes.c_void_p(libc.opendir(bytes(self.first)))
        self.addCleanup(libc.closedir, stream)
        start = ctypes.c_long(libc.telldir(stream))
        self.assertEqual(read_names(stream, 7), [".", ".."] + names[:5])
        middle = ctypes.c_long(libc.telldir(stream))
        for name in names[:5]:
            os.unlink(self.second / name)
        libc.seekdir(stream, start)
        self.assertEqual(read_names(stream, 99), [".", ".."] + names[5:] + ["f"])
        libc.seekdir(stream, middle)
        self.assertEqual(read_names(stream, 99), names[5:] + ["f"])

    def test_errors_change_nothing(self):
        self.assert_errno(errno.EPERM, os.link, self.first, self.first / "g")
        self.assert_errno(errno.EEXIST, os.link, self.file, self.file)
        self.assert_errno(errno.ENAMETOOLONG, os.mkdir, self.first / ("x" * 256))
        self.assert_errno(errno.ENOTEMPTY, self.first.rmdir)
        self.assert_errno(errno.EEXIST, open, self.second / "f", "x")
        self.assertEqual(os.listdir(self.second), ["f"])


if __name__ == "__main__":
    run_tests()

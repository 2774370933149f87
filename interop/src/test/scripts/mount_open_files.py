"""Usage: mount_open_files.py USER_MOUNT SUPERUSER_MOUNT"""

import concurrent.futures
import mmap
import os
import threading

from mount_fixture import MountTest, run_tests


class OpenFileTest(MountTest):
    def test_writes_become_visible_without_close(self):
        with open(self.file, "ab", buffering=0) as log:
            log.write(b"!")
            self.wait_until(lambda: (self.second / "f").read_bytes() == b"old bytes!")

    def test_marker_does_not_overtake_writes(self):
        with open(self.file, "wb", buffering=0) as log:
            for count in range(1, 6):
                log.write(b"x")
                (self.first / f"done{count}").mkdir()
                self.assertEqual((self.second / "f").read_bytes(), b"x" * count)

    def test_reader_and_mapping_see_overwrite_by_other_mount(self):
        with open(self.file, "rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            self.assertEqual(mapping[:], b"old bytes")
            with open(self.second / "f", "r+b") as writer:
                writer.write(b"new")
            self.wait_until(lambda: mapping[:] == b"new bytes")
            self.assertEqual(os.pread(reader.fileno(), 9, 0), b"new bytes")

    def test_appends_are_never_split(self):
        finished = threading.Event()

        def append_records(directory, letter, length, count):
            with open(directory / "f", "ab", buffering=0) as log:
                for _ in range(count):
                    log.write(letter * (length - 1) + b"\n")

        def force_publications(directory):
            while not finished.is_set():
                os.close(os.open(directory / "f", os.O_WRONLY))

        os.truncate(self.file, 0)
        writers = [
            (self.first, b"a", 4093, 60),
            (self.second, b"b", 4093, 60),
            (self.first, b"c", 1 << 20, 6),
            (self.second, b"d", 1 << 20, 6),
        ]
        with concurrent.futures.ThreadPoolExecutor(6) as threads:
            publishers = [threads.submit(force_publications, path) for path in (self.first, self.second)]
            try:
                list(threads.map(lambda writer: append_records(*writer), writers))
            finally:
                finished.set()
            for publisher in publishers:
                publisher.result()
        actual = [(bytes(set(line)), len(line) + 1) for line in self.file.read_bytes().splitlines()]
        self.assertCountEqual(actual, [writer[1:3] for writer in writers for _ in range(writer[3])])

    def test_unlinked_file_keeps_attribute_changes(self):
        with open(self.file, "r+b", buffering=0) as file:
            self.file.unlink()
            os.fchmod(file.fileno(), 0o600)
            file.truncate(3)
            os.utime(file.fileno(), ns=(1, 2))
            status = os.fstat(file.fileno())
            self.assertEqual(
                (status.st_mode, status.st_nlink, status.st_size, status.st_atime_ns, status.st_mtime_ns),
                (0o100600, 0, 3, 1, 2),
            )


if __name__ == "__main__":
    run_tests()

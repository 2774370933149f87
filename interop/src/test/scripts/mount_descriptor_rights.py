"""Usage: mount_descriptor_rights.py FIRST_MOUNT SECOND_MOUNT"""

import errno
import fcntl
import os

from mount_fixture import BOB, ROOT, MountTest, run_as, run_tests


class DescriptorRightsTest(MountTest):
    def open_descriptor(self, path, flags):
        descriptor = os.open(path, flags)
        self.addCleanup(os.close, descriptor)
        return descriptor

    def append_on_second_mount(self, data):
        with open(self.second / "f", "ab") as file:
            file.write(data)

    def test_reader_sees_appends_after_chmod(self):
        reader = self.open_descriptor(self.file, os.O_RDONLY)
        self.file.chmod(0o200)
        self.append_on_second_mount(b"!")
        self.assert_errno(errno.EACCES, os.open, self.file, os.O_RDONLY)
        self.wait_until(lambda: os.pread(reader, 100, 0) == b"old bytes!")

    def test_lock_shows_current_bytes_after_last_opener_loses_access(self):
        descriptor = self.open_descriptor(self.file, os.O_RDWR)
        with run_as(BOB):
            self.file.read_bytes()
        self.file.chmod(0o600)
        (self.second / "f").write_bytes(b"new bytes")
        with run_as(BOB):
            self.assert_errno(errno.EACCES, self.file.read_bytes)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        # A read past the end would make the kernel fetch the attributes.
        self.assertEqual(os.pread(descriptor, 3, 0), b"new")

    def test_descriptor_reads_writes_and_locks_after_chown_and_rename(self):
        descriptor = self.open_descriptor(self.file, os.O_RDWR)
        with run_as(ROOT):
            os.chown(self.second / "f", BOB, BOB)
        with run_as(BOB):
            (self.second / "f").chmod(0o600)
            self.append_on_second_mount(b"!")
        moved = (self.second / "f").rename(self.second / "g")
        with run_as(BOB):
            moved.chmod(0o4600)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        self.assertEqual(os.pread(descriptor, 100, 0), b"old bytes!")
        os.pwrite(descriptor, b"new", 0)
        os.ftruncate(descriptor, 8)
        with run_as(BOB):
            self.assertEqual((moved.read_bytes(), moved.stat().st_mode & 0o7777), (b"new byte", 0o600))


if __name__ == "__main__":
    run_tests()

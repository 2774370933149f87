"""A close or an explicit mtime ends a writer's registration, although its descriptor may stay open."""

import os

from mount_fixture import MountTest, run_tests

ATIME_NANOS, MTIME_NANOS = 1_500_000_000_123_456_789, 1_600_000_000_987_654_321


class FinalPublicationTest(MountTest):
    def create_file(self, mode=0o644):
        descriptor = os.open(self.first / "new", os.O_WRONLY | os.O_CREAT, mode)
        self.addCleanup(os.close, descriptor)
        os.write(descriptor, b"first")
        return descriptor

    def write_after_close_of_copy(self, change_file, mode=0o644):
        descriptor = self.create_file(mode)
        os.close(os.dup(descriptor))
        change_file(self.second / "new")
        os.write(descriptor, b" second")
        os.fsync(descriptor)
        return descriptor

    def test_descriptor_writes_to_renamed_file_without_write_permission(self):
        self.write_after_close_of_copy(lambda path: path.rename(self.second / "moved"), mode=0o444)
        self.assertEqual((self.second / "moved").read_bytes(), b"first second")

    def test_descriptor_writes_to_remaining_hard_link(self):
        self.write_after_close_of_copy(lambda path: (os.link(path, self.second / "link"), path.unlink()))
        self.assertEqual((self.second / "link").read_bytes(), b"first second")

    def test_descriptor_writes_to_deleted_file(self):
        status = os.fstat(self.write_after_close_of_copy(os.unlink))
        self.assertEqual((status.st_size, status.st_nlink), (len(b"first second"), 0))

    def test_times_are_published_with_bytes_and_later_write_changes_mtime(self):
        descriptor = self.create_file()
        os.utime(descriptor, ns=(ATIME_NANOS, MTIME_NANOS))
        status = (self.second / "new").stat()
        self.assertEqual((status.st_size, status.st_atime_ns, status.st_mtime_ns), (5, ATIME_NANOS, MTIME_NANOS))
        os.write(descriptor, b" second")
        os.fsync(descriptor)
        self.assertGreater((self.second / "new").stat().st_mtime_ns, MTIME_NANOS)


if __name__ == "__main__":
    run_tests()

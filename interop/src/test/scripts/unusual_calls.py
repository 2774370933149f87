"""Usage, as root: unusual_calls.py MOUNT OTHER_MOUNT

Calls that stall, come from a 32-bit program, or pass through a stacked file system.
Each test is skipped if the kernel lacks the feature that it needs, which MountIT takes for a failure.
"""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import mmap
import os
import select
import stat
import struct
import subprocess
import tempfile
import unittest

from mount_appends import MEBIBYTE, open_cached_appender
from mount_fixture import ROOT, TIMEOUT_SECONDS, run_tests
from mount_page_cache import PAGE_BYTES, PageCacheTest, get_address, libc, map_shared, repeat_in_background

USERFAULTFD = 323
UFFDIO_API, UFFDIO_REGISTER, UFFDIO_COPY = 0xC018AA3F, 0xC020AA00, 0xC028AA03
MS_RDONLY, MNT_DETACH = 1, 2

# It appends 3 MiB to f with O_SYNC, and exits with the count in MiB.
APPENDER_SOURCE = """
static char record[3 << 20];
static int call_kernel(int number, int first, int second, int third) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
  return number;
}
void _start(void) {
  enum { EXIT = 1, WRITE = 4, OPEN = 5, FLAGS = %d };
  int descriptor = call_kernel(OPEN, (int) "f", FLAGS, 0);
  call_kernel(EXIT, call_kernel(WRITE, descriptor, (int) record, sizeof record) >> 20, 0, 0);
}
""" % (os.O_WRONLY | os.O_APPEND | os.O_SYNC)


class StalledWrite(contextlib.AbstractContextManager):
    """A write of the letter x, or another transfer, which waits in the kernel for each page of its buffer."""

    def __init__(self, descriptor, start_index, end_index, transfer=os.write):
        self.faults = libc.syscall(USERFAULTFD, os.O_CLOEXEC | os.O_NONBLOCK)
        if self.faults < 0:
            raise unittest.SkipTest("the kernel refuses userfaultfd")
        self.buffer, self.filled_bytes = mmap.mmap(-1, end_index, mmap.MAP_PRIVATE), 0
        fcntl.ioctl(self.faults, UFFDIO_API, struct.pack("Q16x", 0xAA))
        length = end_index + -end_index % PAGE_BYTES
        fcntl.ioctl(self.faults, UFFDIO_REGISTER, struct.pack("3Q8x", get_address(self.buffer), length, 1))
        self.threads = concurrent.futures.ThreadPoolExecutor()
        self.byte_count = self.threads.submit(transfer, descriptor, memoryview(self.buffer)[start_index:])

    def __exit__(self, *exception):
        os.close(self.faults)
        self.threads.shutdown()

    def wait_for_fault(self):
        assert select.select([self.faults], [], [], TIMEOUT_SECONDS)[0], "the write did not fault"
        os.read(self.faults, 32)

    def fill_pages(self, byte_count):
        source = ctypes.create_string_buffer(b"x" * byte_count)
        address = get_address(self.buffer) + self.filled_bytes
        fcntl.ioctl(self.faults, UFFDIO_COPY, struct.pack("3Q16x", address, ctypes.addressof(source), byte_count))
        self.filled_bytes += byte_count


def create_erofs_image(contents):
    """Block 0 has the superblock, 1 the inodes and 2 the root, whose only file is input."""

    def encode_inode(mode, size, block_index):
        return struct.pack("<4xHHI4xI12x", mode, 1, size, block_index)

    root = struct.pack("<QHBx", 1, 12, 1) + b"input"
    blocks = [
        bytes(1024) + struct.pack("<I8xB23xII", 0xE0F5E1E2, 12, 3 + len(contents) // PAGE_BYTES, 1),
        encode_inode(stat.S_IFDIR | 0o755, len(root), 2) + encode_inode(stat.S_IFREG | 0o644, len(contents), 3),
        root,
    ]
    return b"".join(block.ljust(PAGE_BYTES, b"\0") for block in blocks) + contents


class StalledAppendTest(PageCacheTest):
    @contextlib.contextmanager
    def write_back_during_append(self, appender):
        """Yields before the append's WRITE. A cached append has then replaced the other mount's "remote" in the page."""
        mapper = self.open_file(self.file, os.O_RDWR)
        size = self.file.stat().st_size
        with StalledWrite(appender, size, size + PAGE_BYTES) as append:
            append.wait_for_fault()
            with open(self.second / "f", "ab") as file:
                file.write(b"remote")
            os.fstat(appender)
            with map_shared(mapper, size + 6) as mapping:
                self.assertEqual(bytes(mapping[size:]), b"remote")
                append.fill_pages(PAGE_BYTES)
                append.wait_for_fault()
                mapping[:3] = b"new"
            yield
            append.fill_pages(PAGE_BYTES)
            self.assertEqual(append.byte_count.result(), PAGE_BYTES)
        os.fsync(appender)

    def assert_writeback_publishes_only_stores(self, appender):
        with self.write_back_during_append(appender):
            self.file.stat()
            self.assertEqual((self.second / "f").read_bytes(), b"new bytesremote")


class UnusualCallTest(StalledAppendTest):
    def test_writeback_during_cached_append_keeps_other_append(self):
        appender = open_cached_appender(self)
        os.write(appender, b"!")
        with self.write_back_during_append(appender):
            pass
        self.assertEqual((self.second / "f").read_bytes(), b"new bytes!remote" + b"x" * PAGE_BYTES)

    def test_writeback_during_first_cached_append_keeps_other_append(self):
        with self.write_back_during_append(open_cached_appender(self)):
            pass
        self.assertEqual((self.second / "f").read_bytes(), b"new bytesremote" + b"x" * PAGE_BYTES)

    def test_writeback_during_append_publishes_only_stores(self):
        appender = self.open_file(self.file, os.O_RDWR)
        fcntl.fcntl(appender, fcntl.F_SETFL, os.O_APPEND)
        self.assert_writeback_publishes_only_stores(appender)

    def test_direct_write_drops_page_that_was_read_before_its_request(self):
        reader = self.open_file(self.file, os.O_RDONLY)
        writer = self.open_file(self.file, os.O_WRONLY | os.O_DIRECT)
        with StalledWrite(writer, 0, MEBIBYTE + PAGE_BYTES) as write:
            write.wait_for_fault()
            self.assertEqual(os.pread(reader, 3, 0), b"old")
            write.fill_pages(MEBIBYTE)
            write.wait_for_fault()
            self.assertEqual(os.pread(reader, 3, 0), b"xxx")

    def test_synchronous_append_of_32_bit_program_is_published_once(self):
        if not os.path.exists("/proc/sys/abi/vsyscall32"):
            self.skipTest("the kernel runs no 32-bit programs")
        program = self.enterContext(tempfile.TemporaryDirectory()) + "/append"
        options = ["-m32", "-static", "-nostdlib", "-fno-pie", "-fno-stack-protector"]
        subprocess.run(["gcc", *options, "-o", program, "-xc", "-"], input=APPENDER_SOURCE, text=True, check=True)
        os.truncate(self.file, 0)
        sizes = set()
        with repeat_in_background(lambda: sizes.add((self.second / "f").stat().st_size)):
            for _ in range(3):
                self.assertEqual(subprocess.run([program], cwd=self.first).returncode, 3)
        self.assertEqual({size % (3 * MEBIBYTE) for size in sizes}, {0})

    def test_read_of_erofs_image_changes_only_its_buffer(self):
        row = os.urandom(4 * PAGE_BYTES)
        (self.first / "image").write_bytes(create_erofs_image(row))
        mount_point = self.enterContext(tempfile.TemporaryDirectory()).encode()
        if libc.mount(bytes(self.first / "image"), mount_point, b"erofs", MS_RDONLY, b"directio") != 0:
            self.skipTest("the kernel cannot mount an EROFS image without a loop device")
        self.addCleanup(libc.umount2, mount_point, MNT_DETACH)
        self.file.write_bytes(b"-" * 2 * len(row))
        with map_shared(self.open_file(self.file, os.O_RDWR), 2 * len(row)) as mapping:
            self.assertEqual(os.readv(self.open_file(mount_point + b"/input", os.O_RDONLY), [mapping]), len(row))
            self.assertTrue(mapping == row + b"-" * len(row))


if __name__ == "__main__":
    run_tests(uid=ROOT)

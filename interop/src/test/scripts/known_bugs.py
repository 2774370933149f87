"""Usage: known_bugs.py MOUNT OTHER_MOUNT SPATE CONFIG

The mount's open bugs. MountIT runs each test alone, and expects it to fail."""

import errno
import fcntl
import os
import signal
import subprocess
import time

from mount_appends import MEBIBYTE, RWF_NOAPPEND
from mount_fixture import ROOT, run_tests
from mount_page_cache import map_shared, repeat_in_background
from special_mounts import ThirdMountTest


class KnownBugTest(ThirdMountTest):
    def test_mapped_store_of_cached_value(self):
        descriptor, other = self.open_on_both_mounts()
        with map_shared(descriptor, 3) as mapping:
            for _ in range(5):
                self.assertEqual(bytes(mapping), b"old")
                os.pwrite(other, b"new", 0)
                os.fsync(other)
                mapping[:] = b"old"
                os.fsync(descriptor)
                self.assertEqual((self.second / "f").read_bytes(), b"old bytes")

    def test_direct_read_into_mapping(self):
        row = os.urandom(MEBIBYTE)
        (self.first / "input").write_bytes(row)
        source = self.open_file(self.first / "input", os.O_RDONLY | os.O_DIRECT)
        output = self.open_file(self.file, os.O_RDWR | os.O_TRUNC)
        os.ftruncate(output, 4 * MEBIBYTE)
        with map_shared(output, 4 * MEBIBYTE) as mapping:
            with repeat_in_background(lambda: os.close(os.open(self.file, os.O_RDONLY))):
                for offset in range(0, len(mapping), MEBIBYTE):
                    os.preadv(source, [mapping[offset : offset + MEBIBYTE]], 0)
        self.assertEqual(self.file.read_bytes().count(row), 4)

    def test_stale_pages_without_service(self):
        (self.first / "input").write_bytes(b"old bytes")
        directory = self.start_mount(self.issue_mount_token("--superuser", "--lifetime=10s"))
        descriptor = self.open_file(directory / "f", os.O_RDWR)
        self.assertEqual(os.pread(descriptor, 3, 0), b"old")
        # The opener exits, and its child reads after the end of its input.
        script = 'exec 3< "$0" 4<&0; (cat <&4; dd bs=3 count=1 status=none <&3) &'
        daemon = subprocess.Popen(["sh", "-c", script, directory / "input"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.wait_until(lambda: not os.path.exists(directory))
        self.file.write_bytes(b"new bytes")
        time.sleep(12)
        with self.subTest("inherited descriptor"):
            self.assertEqual(daemon.communicate()[0], b"")
        self.assertRaises(OSError, os.pread, descriptor, 3, 0)

    def test_scope_of_lost_lock(self):
        directory = self.start_mount()
        reader = self.open_file(directory / "f", os.O_RDWR)
        with open(directory / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            os.write(os.open(directory / "output", os.O_WRONLY | os.O_CREAT), b"!")
            self.mount.send_signal(signal.SIGSTOP)
            fcntl.flock(self.open_file(self.first / "lock", os.O_RDONLY), fcntl.LOCK_EX)
            self.file.write_bytes(b"new bytes")
            self.mount.send_signal(signal.SIGCONT)
            with self.subTest("the holder reads the next holder's bytes"):
                self.assertRaises(OSError, os.pread, reader, 100, 0)
        with self.subTest("an unrelated job fails"):
            subprocess.run(["mkdir", directory / "unrelated"], check=True)

    def test_directory_flock(self):
        local, remote = self.open_on_both_mounts(".", os.O_RDONLY)
        fcntl.flock(local, fcntl.LOCK_EX)
        self.assert_errno(errno.EAGAIN, fcntl.flock, remote, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def test_rwf_append(self):
        for descriptor in self.open_on_both_mounts(flags=os.O_WRONLY):
            os.pwritev(descriptor, [b"!"], 0, os.RWF_APPEND | os.RWF_DSYNC)
        self.assertEqual(self.file.read_bytes(), b"old bytes!!")

    def test_rwf_noappend_above_earlier_size(self):
        appender = self.open_file(self.file, os.O_WRONLY | os.O_APPEND)
        try:
            os.pwritev(appender, [b"new"], 0, RWF_NOAPPEND)
        except OSError:
            return
        self.assertEqual(self.file.read_bytes(), b"new bytes")

    def test_large_rwf_dsync_append(self):
        appender = self.open_file(self.file, os.O_WRONLY | os.O_APPEND | os.O_TRUNC)
        sizes = {0}
        with repeat_in_background(lambda: sizes.add((self.second / "f").stat().st_size)):
            os.pwritev(appender, [b"a" * 8 * MEBIBYTE], 0, os.RWF_DSYNC)
        self.assertLessEqual(sizes, {0, 8 * MEBIBYTE})

    def test_reader_of_fcntl_appends(self):
        def append_line(descriptor, line):
            os.write(descriptor, line)
            os.fsync(descriptor)

        readers = self.open_on_both_mounts(flags=os.O_RDONLY) + self.open_on_both_mounts(flags=os.O_RDONLY)
        prefixes = {reader: bytearray() for reader in readers}
        local, remote = self.open_on_both_mounts(flags=os.O_WRONLY)
        for descriptor in local, remote:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        with repeat_in_background(
            lambda: append_line(local, b"a" * 100),
            lambda: append_line(remote, b"b" * 150),
            *(lambda reader=reader: prefixes[reader].extend(os.read(reader, MEBIBYTE)) for reader in readers),
        ):
            time.sleep(5)
        self.assertTrue(all(map(self.file.read_bytes().startswith, prefixes.values())))

    def test_offset_after_append(self):
        for descriptor in self.open_on_both_mounts(flags=os.O_WRONLY | os.O_APPEND):
            os.write(descriptor, b"!")
            os.fsync(descriptor)
        self.assertEqual(os.lseek(descriptor, 0, os.SEEK_CUR), 11)

    def test_rename_of_held_moved_directory(self):
        for name in "work/task", "done", "archive":
            (self.first / name).mkdir(parents=True)
        self.open_file(self.first / "work/task", os.O_RDONLY)
        (self.second / "work/task").rename(self.second / "done/task")
        (self.first / "done/task").rename(self.first / "archive/task")


if __name__ == "__main__":
    run_tests(argument_count=4, uid=ROOT)

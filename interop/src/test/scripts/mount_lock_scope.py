"""The files, mappings and processes that a lock covers."""

import concurrent.futures
import ctypes
import errno
import fcntl
import mmap
import os
import time

from mount_fixture import BOB, ROOT, TIMEOUT_SECONDS, run_as, run_in_child, run_tests
from mount_page_cache import PageCacheTest, libc, map_shared, repeat_in_background

PR_SET_NAME = 15


class LockScopeTest(PageCacheTest):
    def setUp(self):
        super().setUp()
        self.local_lock, self.remote_lock = self.open_on_both_mounts("lock", os.O_RDONLY | os.O_CREAT)

    def test_unlock_by_close_publishes_inherited_mapping(self):
        descriptor = self.open_file(self.file, os.O_RDWR)

        def store_under_lock():
            with map_shared(descriptor, 3) as mapping:
                with open(self.first / "lock") as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX)
                    mapping[:] = b"new"
                fcntl.flock(self.remote_lock, fcntl.LOCK_EX)
                self.assertEqual((self.second / "f").read_bytes(), b"new bytes")

        run_in_child(store_under_lock)

    def test_unlock_publishes_writes_of_holder_under_other_uid(self):
        descriptor = self.open_file(self.file, os.O_WRONLY)
        with run_as(ROOT):
            fcntl.flock(self.local_lock, fcntl.LOCK_EX)
            with run_as(BOB):
                os.write(descriptor, b"new")
            fcntl.flock(self.local_lock, fcntl.LOCK_UN)
        self.assertEqual((self.second / "f").read_bytes(), b"new bytes")

    def test_lock_refreshes_private_mapping(self):
        with open(self.file, "rb") as file:
            address = libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), 0)
        self.addCleanup(libc.munmap, address, 1)
        for expected in b"1", b"2", b"3":
            with open(self.second / "f", "r+b") as file:
                file.write(expected)
            fcntl.flock(self.local_lock, fcntl.LOCK_EX)
            self.assertEqual(ctypes.string_at(address, 1), expected)
            fcntl.flock(self.local_lock, fcntl.LOCK_UN)

    def test_mapped_name_can_contain_carriage_return(self):
        path = self.file.rename(self.first / "sample\r.dat")
        with map_shared(self.open_file(path, os.O_RDWR), 3) as mapping:
            fcntl.flock(self.local_lock, fcntl.LOCK_EX)
            mapping[:] = b"new"
            fcntl.flock(self.local_lock, fcntl.LOCK_UN)
            fcntl.flock(self.remote_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.assertEqual((self.second / path.name).read_bytes(), b"new bytes")

    def test_process_name_can_contain_carriage_return(self):
        def write_file():
            libc.prctl(PR_SET_NAME, b"\rPPid:\tx")
            self.file.write_bytes(b"new")

        run_in_child(write_file)
        self.assertEqual(self.file.read_bytes(), b"new")

    def test_waiter_gets_lock_that_holder_takes_again_at_once(self):
        def hold_lock():
            time.sleep(3)
            fcntl.flock(self.local_lock, fcntl.LOCK_UN)
            fcntl.flock(self.local_lock, fcntl.LOCK_EX)

        def take_turn():
            fcntl.flock(self.remote_lock, fcntl.LOCK_EX)
            fcntl.flock(self.remote_lock, fcntl.LOCK_UN)

        fcntl.flock(self.local_lock, fcntl.LOCK_EX)
        with repeat_in_background(hold_lock):
            run_in_child(take_turn)

    def test_empty_lock_file_is_shared_across_mounts(self):
        for descriptor in self.open_on_both_mounts("index-lock", os.O_RDWR | os.O_CREAT):
            fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB, 1)
        self.assert_errno(errno.EAGAIN, fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)

    def test_lmdb_environment_is_locked_by_one_mount(self):
        for name in "lock.mdb", "data-lock":
            (self.first / name).write_bytes(bytes(8192))
            local, remote = self.open_on_both_mounts(name)
            fcntl.lockf(local, fcntl.LOCK_SH, 1)
            run_in_child(lambda: fcntl.lockf(local, fcntl.LOCK_SH, 1))
            self.assert_errno(errno.ENOLCK, fcntl.lockf, remote, fcntl.LOCK_SH, 1)
            fcntl.lockf(local, fcntl.LOCK_UN)
            fcntl.lockf(remote, fcntl.LOCK_SH, 1)

    def test_lmdb_environment_is_created_by_one_mount(self):
        local, remote = self.open_on_both_mounts("data-lock", os.O_RDWR | os.O_CREAT)
        fcntl.lockf(local, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
        self.assert_errno(errno.EAGAIN, fcntl.lockf, remote, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
        with concurrent.futures.ThreadPoolExecutor() as threads:
            waiter = threads.submit(fcntl.lockf, remote, fcntl.LOCK_SH, 1)
            os.ftruncate(local, 8192)
            fcntl.lockf(local, fcntl.LOCK_SH, 1)
            concurrent.futures.wait([waiter], TIMEOUT_SECONDS)
            fcntl.lockf(local, fcntl.LOCK_UN)
        self.assert_errno(errno.ENOLCK, waiter.result)


if __name__ == "__main__":
    run_tests()

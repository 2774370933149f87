"""Tests that the caches of a mount and its kernel never answer with stale data.

Usage: kernel_cache.py FIRST_MOUNT SECOND_MOUNT FIRST_MOUNT_PID
"""

import concurrent.futures
import contextlib
import errno
import multiprocessing
import os
import socket
import stat
import subprocess
import sys
import threading
import time

from mount_fixture import BOB, TIMEOUT_SECONDS, MountTest, is_mount_shared, pause_processes, run_as, run_tests

# A name is cached for as long as it has been in use.
WARM_UP_SECONDS = 0.15
CALLER_COUNT = 300


def describe_path(path):
    try:
        status = os.lstat(path)
    except OSError as error:
        return errno.errorcode[error.errno]
    return status.st_ino, status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns, status.st_blocks


def warm_cache(*paths):
    deadline = time.monotonic() + WARM_UP_SECONDS
    while time.monotonic() < deadline:
        for path in paths:
            describe_path(path)


@contextlib.contextmanager
def run_repeatedly(function):
    stopped = threading.Event()

    def run_loop():
        while not stopped.is_set():
            function()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        loop = executor.submit(run_loop)
        try:
            yield
        finally:
            stopped.set()
        loop.result(TIMEOUT_SECONDS)


class KernelCacheTest(MountTest):
    def setUp(self):
        super().setUp()
        # A thread that waits for a paused mount would block the setuid that resumes it.
        self.executor = self.enterContext(concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("fork")))
        self.executor.submit(os.getpid).result()

    def is_answered_by_kernel(self, path):
        """Only the kernel can answer while the mount is paused."""
        warm_cache(path)
        with pause_processes(sys.argv[3]):
            return bool(concurrent.futures.wait([self.executor.submit(describe_path, path)], 0.1).done)

    def create_tree(self, name):
        first, second = self.first / name, self.second / name
        (first / "d").mkdir(parents=True)
        (first / "d/f").write_bytes(b"old")
        (first / "d/symlink").symlink_to("f")
        (first / "d/linked").write_bytes(b"old")
        os.link(first / "d/linked", first / "other")
        return first, second

    def test_kernel_caches_entries_and_absent_names(self):
        for path in (self.file, self.first, self.first / "absent"):
            self.wait_until(lambda path=path: self.is_answered_by_kernel(path))

    def test_change_is_visible_on_both_mounts_when_it_returns(self):
        changes = {
            "create": lambda tree: (tree / "d/absent").touch(),
            "mkdir": lambda tree: (tree / "d/absent").mkdir(),
            "write": lambda tree: (tree / "d/f").write_bytes(b"longer"),
            "chmod": lambda tree: (tree / "d/f").chmod(0o600),
            "unlink": lambda tree: (tree / "d/f").unlink(),
            "replace": lambda tree: (tree / "d/f").rename(tree / "d/symlink"),
            "link": lambda tree: os.link(tree / "d/f", tree / "d/absent"),
            "write-other-name": lambda tree: (tree / "other").write_bytes(b"longer"),
            "unlink-other-name": lambda tree: (tree / "other").unlink(),
            "rename-parent": lambda tree: (tree / "d").rename(tree / "moved"),
            "set-parent-time": lambda tree: os.utime(tree / "d", (1, 1)),
        }
        names = ["d/f", "d/absent", "d/symlink", "d/linked", "moved/f", "d"]
        for change_name, apply_change in changes.items():
            for writer_index in range(2):
                with self.subTest(change=change_name, writer_index=writer_index):
                    trees = self.create_tree(f"{change_name}-{writer_index}")
                    warm_cache(*(trees[0] / name for name in names))
                    os.listdir(trees[0] / "d")
                    old_state = [describe_path(trees[0] / name) for name in names]
                    apply_change(trees[writer_index])
                    new_states = [[describe_path(tree / name) for name in names] for tree in trees]
                    self.assertNotEqual(new_states[0], old_state)
                    # The mtime of a directory that changes often is the present.
                    self.assertEqual(new_states[0][:-1], new_states[1][:-1])

    def test_polling_reader_sees_each_change(self):
        marker = self.first / "marker"
        with run_repeatedly(lambda: (describe_path(marker), os.listdir(self.first))):
            for size in range(1, 30):
                (self.second / "marker").write_bytes(bytes(size))
                self.assertEqual(marker.stat().st_size, size)
                (self.second / "marker").unlink()
                self.assertEqual((marker.exists(), os.listdir(self.first)), (False, ["f"]))

    def test_old_page_of_listing_does_not_restore_entries(self):
        (self.first / "removed").touch()
        with os.scandir(self.first) as entries:
            (self.second / "removed").unlink()
            (self.second / "f").write_bytes(b"new")
            list(entries)
        self.assertEqual(((self.first / "removed").exists(), self.file.stat().st_size), (False, 3))

    def test_listed_file_follows_rename_after_open(self):
        (self.second / "listed").mkdir()
        (self.second / "listed/f").write_bytes(b"old")
        os.listdir(self.first)
        os.listdir(self.first / "listed")
        with open(self.first / "listed/f", "rb") as reader:
            (self.second / "listed").rename(self.second / "moved")
            (self.second / "moved/f").write_bytes(b"longer")
            status = os.fstat(reader.fileno())
            self.assertEqual((status.st_nlink, status.st_size), (1, 6))

    def test_path_descriptor_of_listed_directory_follows_rename(self):
        (self.second / "d").mkdir()
        (self.second / "d").chmod(0o777)
        os.listdir(self.first)
        descriptor = os.open(self.first / "d", os.O_PATH)
        self.addCleanup(os.close, descriptor)
        (self.second / "d").rename(self.second / "moved")
        os.mkdir("child", dir_fd=descriptor)
        self.assertEqual(os.listdir(self.second / "moved"), ["child"])

    def run_local_renames(self):
        for name in ("a/busy", "b"):
            (self.first / name).mkdir(parents=True)

        def rename_twice():
            (self.first / "a/busy").rename(self.first / "b/busy")
            (self.first / "b/busy").rename(self.first / "a/busy")

        return run_repeatedly(rename_twice)

    def test_working_directory_follows_move_during_local_renames(self):
        expected_paths = {}
        with self.run_local_renames():
            for index in range(10):
                (self.first / f"a/{index}/d").mkdir(parents=True)
                name = f"{index}/d" if index % 2 else str(index)
                holder = self.enterContext(subprocess.Popen(["sleep", "infinity"], cwd=self.first / "a" / name))
                self.addCleanup(holder.kill)
                (self.second / f"a/{index}").rename(self.second / str(index))
                (self.first / name).stat()
                expected_paths[f"/proc/{holder.pid}/cwd"] = self.first / name
        self.wait_until(lambda: all(os.readlink(link) == str(path) for link, path in expected_paths.items()))
        for link, path in expected_paths.items():
            self.assertTrue(path.samefile(link))
            self.assertTrue(path.parent.samefile(f"{link}/.."))
            self.assertEqual(os.readlink(link), str(path))

    def test_moved_directory_is_found_during_local_renames(self):
        with self.run_local_renames():
            for index in range(20):
                (self.first / f"a/{index}/d").mkdir(parents=True)
                expected_inode = (self.first / f"a/{index}/d").stat().st_ino
                (self.second / f"a/{index}").rename(self.second / f"b/{index}")
                answers = self.executor.map(os.stat, [self.first / f"b/{index}/d"] * 4)
                self.assertEqual({answer.st_ino for answer in answers}, {expected_inode})

    def test_moved_directory_can_be_moved_back_at_once(self):
        for name in ("d", "parent"):
            (self.first / name).mkdir()
        self.assertFalse((self.first / "parent/d").exists())
        time.sleep(WARM_UP_SECONDS)
        (self.second / "d").rename(self.second / "parent/d")
        (self.first / "parent/d").rename(self.first / "d")
        self.assertTrue((self.second / "d").is_dir())

    def test_cached_name_needs_search_permission(self):
        for writer_index in range(2):
            trees = self.create_tree(str(writer_index))
            warm_cache(trees[0] / "d/f", trees[0] / "d/absent")
            (trees[writer_index] / "d").chmod(0o600)
            os.listdir(trees[0] / "d")
            for name in ("d/f", "d/absent"):
                self.assert_errno(errno.EACCES, os.stat, trees[0] / name)

    def test_other_user_cannot_use_cached_name(self):
        self.first.chmod(0o700)
        warm_cache(self.file)
        if is_mount_shared():
            with run_as(BOB):
                self.assert_errno(errno.EACCES, os.stat, self.file)
        self.assertEqual(self.file.read_bytes(), b"old bytes")

    def test_socket_binds_to_name_that_is_cached_as_absent(self):
        self.addCleanup(os.chdir, "/")
        os.chdir(self.first)
        warm_cache("socket")
        with socket.socket(socket.AF_UNIX) as server:
            server.bind("socket")
        self.assertTrue(stat.S_ISSOCK(os.stat("socket").st_mode))

    def test_mount_answers_after_burst_of_callers(self):
        paths = [self.first / str(index) for index in range(CALLER_COUNT)]
        barrier = threading.Barrier(CALLER_COUNT, timeout=3 * TIMEOUT_SECONDS)

        def write_and_stat(path):
            with open(path, "wb", buffering=0) as writer:
                writer.write(b"new")
                # Each close occupies a thread of the mount until its commit ends.
                barrier.wait()
            return path.stat().st_size

        with concurrent.futures.ThreadPoolExecutor(CALLER_COUNT) as callers:
            self.assertEqual(list(callers.map(write_and_stat, paths)), [3] * CALLER_COUNT)
        self.assertEqual(len(os.listdir(self.first)), CALLER_COUNT + 1)

    def test_paused_mount_serves_nothing_stale_and_blocks_no_write(self):
        marker = self.first / "marker"
        self.wait_until(lambda: self.is_answered_by_kernel(self.file))
        warm_cache(self.file, marker)
        with pause_processes(sys.argv[3]):
            (self.second / "f").unlink()
            (self.second / "marker").touch()
            answers = [self.executor.submit(path.exists) for path in (self.file, marker)]
            self.assertFalse(concurrent.futures.wait(answers, 0.2).done)
        self.assertEqual([answer.result(TIMEOUT_SECONDS) for answer in answers], [False, True])


run_tests(argument_count=3)

"""Usage: written_files.py MOUNT OTHER_MOUNT AUDIT_DIRECTORY

Checks how few commits a written file takes, and what happens if its descriptor outlives the last of them.
"""

import collections
import concurrent.futures
import errno
import json
import os
import pathlib
import statistics
import sys
import threading

from mount_fixture import BOB, MountTest, run_as, run_as_mount_owner, run_tests

AUDIT_DIRECTORY = pathlib.Path(sys.argv[3])
FILE_COUNT = 15
MTIME_NANOS = 1_234_567_890_123_456_789


class WrittenFilesTest(MountTest):
    def list_commits(self):
        """Returns the operations of this test's commits, by the name of their file."""
        operations = collections.defaultdict(list)
        with run_as_mount_owner():
            lines = [line for log in AUDIT_DIRECTORY.iterdir() for line in log.read_text().splitlines(True)]
        for line in lines:
            if self.first.name + "/" in line and line.endswith("\n"):
                event = json.loads(line)
                if event["status"] == "OK" and "repeated" not in event:
                    operations[os.path.basename(event.get("path") or event["unverified_path"])].append(event["operation"])
        return operations

    def assert_two_commits(self, write_file, mode="wb"):
        """A stall can delay a release until its descriptor registers again, so this takes the median."""
        names = [f"file-{index}" for index in range(FILE_COUNT)]
        for name in names:
            with open(self.first / name, mode, buffering=0) as file:
                write_file(file)
        # The release of this file has a commit, which follows those of the others.
        open(self.first / "last", "wb").close()
        self.wait_until(lambda: len(self.list_commits()["last"]) == 2)
        self.wait_until(lambda: all(len(self.list_commits()[name]) >= 2 for name in names))
        commits = self.list_commits()
        self.assertEqual(statistics.median(len(commits[name]) for name in names), 2, commits)

    def test_small_file_takes_two_commits(self):
        self.assert_two_commits(lambda file: file.write(bytes(4096)))

    def test_large_file_takes_two_commits(self):
        self.assert_two_commits(lambda file: file.write(bytes(100_000)))

    def test_synced_file_takes_two_commits(self):
        self.assert_two_commits(lambda file: (file.write(b"data"), os.fsync(file)))

    def test_appended_file_takes_two_commits(self):
        self.assert_two_commits(lambda file: file.write(b"line"), mode="ab")

    def test_touched_file_takes_two_commits(self):
        self.assert_two_commits(lambda file: os.utime(file.fileno()))

    def test_extracted_file_takes_two_commits(self):
        self.assert_two_commits(lambda file: (file.write(b"data"), os.utime(file.fileno(), ns=(1, MTIME_NANOS))))
        status = (self.second / "file-0").stat()
        self.assertEqual((status.st_size, status.st_atime_ns, status.st_mtime_ns), (4, 1, MTIME_NANOS))

    def test_write_after_explicit_times_advances_mtime(self):
        with open(self.file, "wb", buffering=0) as file:
            file.write(b"first ")
            os.utime(file.fileno(), ns=(1, MTIME_NANOS))
            self.assertEqual((self.second / "f").read_bytes(), b"first ")
            file.write(b"second")
        self.assertEqual((self.second / "f").read_bytes(), b"first second")
        self.assertGreater((self.second / "f").stat().st_mtime_ns, MTIME_NANOS)

    def test_only_owner_sets_times_with_writes(self):
        self.file.chmod(0o666)
        with run_as(BOB), open(self.file, "wb", buffering=0) as file:
            file.write(b"data")
            self.assert_errno(errno.EPERM, os.utime, file.fileno(), (1, 1))
        self.assertEqual((self.second / "f").read_bytes(), b"data")
        self.assertGreater((self.second / "f").stat().st_mtime, 1)

    def open_and_close_duplicate(self):
        file = self.enterContext(open(self.first / "output", "wb", buffering=0))
        file.write(b"first ")
        os.close(os.dup(file.fileno()))
        return file

    def test_descriptor_writes_after_closed_duplicate_chmod_and_rename(self):
        file = self.open_and_close_duplicate()
        (self.second / "output").chmod(0o444)
        (self.second / "directory").mkdir()
        (self.second / "output").rename(self.second / "directory/moved")
        (self.second / "output").write_bytes(b"other")
        file.write(b"second")
        file.close()
        self.assertEqual((self.second / "directory/moved").read_bytes(), b"first second")
        self.assertEqual((self.second / "output").read_bytes(), b"other")

    def test_descriptor_writes_after_closed_duplicate_and_deletion(self):
        file = self.open_and_close_duplicate()
        (self.second / "output").unlink()
        file.write(b"second")
        self.assertEqual(os.fstat(file.fileno()).st_size, len(b"first second"))
        file.close()
        self.assertFalse((self.second / "output").exists())

    def test_idle_descriptor_registers_again(self):
        self.open_and_close_duplicate()
        self.wait_until(lambda: "OPEN_FOR_WRITE" in self.list_commits()["output"])

    def test_appenders_share_registration_but_not_permission(self):
        with open(self.first / "log", "ab", buffering=0) as first:
            for _ in range(FILE_COUNT):
                with open(self.first / "log", "ab", buffering=0) as other:
                    other.write(b"other\n")
            (self.second / "log").chmod(0o444)
            self.assert_errno(errno.EACCES, os.open, self.first / "log", os.O_WRONLY)
            first.write(b"first\n")
        self.assertEqual((self.second / "log").read_bytes(), b"other\n" * FILE_COUNT + b"first\n")
        self.wait_until(lambda: "SET_ATTRIBUTES" in self.list_commits()["log"])
        # After a stall, an open replaces a registration that may have expired.
        self.assertLess(self.list_commits()["log"].count("OPEN_FOR_WRITE"), FILE_COUNT / 2)

    def test_concurrent_markers_follow_writes_to_open_files(self):
        """The jobs' changes share publications, and none may rely on one that lacks its writes."""

        def run_job(job_index):
            with open(self.first / f"log-{job_index}", "ab" if job_index % 2 else "wb", buffering=0) as log:
                for step in range(1, 21):
                    log.write(bytes(300))
                    (self.first / f"marker-{job_index}-{step}").mkdir()
                    self.assertEqual((self.second / f"log-{job_index}").stat().st_size, 300 * step)

        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            list(executor.map(run_job, range(6)))

    def test_concurrent_jobs_continue_files_after_their_first_write(self):
        """Beside other jobs' changes, a first write is published at once."""

        def run_job(job_index):
            for step in range(8):
                name = f"output-{job_index}-{step}"
                parts = [os.urandom(3000) for _ in range(step % 3 + 1)]
                with open(self.first / f"{name}.tmp", "wb", buffering=0) as file:
                    file.write(parts[0])
                    (self.first / f"{name}.tmp").rename(self.first / name)
                    self.assertEqual((self.second / name).read_bytes(), parts[0])
                    for part in parts[1:]:
                        file.write(part)
                self.assertEqual((self.second / name).read_bytes(), b"".join(parts))

        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(run_job, range(8)))

    def test_write_beside_other_changes_keeps_registration(self):
        """Only a registration follows a rename while the mount is frozen for longer than the outcomes' retention."""
        files = [self.enterContext(open(self.first / f"log-{index}", "wb", buffering=0)) for index in range(FILE_COUNT)]
        stopped = threading.Event()

        def repeat_change(directory):
            directory.mkdir()
            while not stopped.is_set():
                directory.chmod(0o700)

        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            changes = [executor.submit(repeat_change, self.first / f"busy-{index}") for index in range(6)]
            try:
                self.wait_until(lambda: all((self.first / f"busy-{index}").exists() for index in range(6)))
                for file in files:
                    file.write(b"line")
            finally:
                stopped.set()
        for change in changes:
            change.result()
        # An earlier writer whose registration had ended would register again no later than this one.
        self.open_and_close_duplicate()
        self.wait_until(lambda: "OPEN_FOR_WRITE" in self.list_commits()["output"])
        self.assertEqual([name for name, commits in self.list_commits().items() if "OPEN_FOR_WRITE" in commits], ["output"])


if __name__ == "__main__":
    run_tests(argument_count=3)

"""Usage: mount_faults.py DISPOSABLE_MOUNT OTHER_MOUNT MOUNT_PID STORE_PID,..."""

import contextlib
import mmap
import os
import pathlib
import signal
import subprocess
import sys

from mount_fixture import TIMEOUT_SECONDS, MountTest, run_tests

WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True)
input()
os.write(descriptor, b"!")
print(flush=True)
os.fsync(descriptor)
"""


@contextlib.contextmanager
def pause_stores():
    pids = [int(pid) for pid in sys.argv[4].split(",")]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class FaultTest(MountTest):
    """The tests run in the order of their names, and the last one ends the mount."""

    def test_killed_process_ends_during_outage(self):
        command = [sys.executable, "-c", WRITER, self.file]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as writer:
            writer.stdout.readline()
            with pause_stores():
                writer.stdin.write(b"\n")
                writer.stdout.readline()
                status = pathlib.Path(f"/proc/{writer.pid}/status")
                self.wait_until(lambda: "State:\tR" not in status.read_text())
                writer.kill()
                self.assertEqual(writer.wait(TIMEOUT_SECONDS), -signal.SIGKILL)
        self.wait_until(lambda: (self.second / "f").read_bytes() == b"old bytes!")

    def test_sigterm_publishes_open_files(self):
        descriptor = os.open(self.file, os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[:3] = b"new"
        os.write(os.open(self.first / "log", os.O_WRONLY | os.O_CREAT), b"line")
        os.kill(int(sys.argv[3]), signal.SIGTERM)
        self.wait_until(lambda: f" {sys.argv[1]} " not in pathlib.Path("/proc/mounts").read_text())
        self.assertEqual((self.second / "f").read_bytes(), b"new bytes")
        self.assertEqual((self.second / "log").read_bytes(), b"line")


if __name__ == "__main__":
    run_tests(argument_count=4)

"""Usage: mount_faults.py DISPOSABLE_MOUNT OTHER_MOUNT MOUNT_PID STORE_PID,..."""

import fcntl
import mmap
import os
import pathlib
import signal
import subprocess
import sys

from mount_fixture import TIMEOUT_SECONDS, MountTest, pause_processes, run_as_mount_owner, run_tests, send_signal

WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True)
input()
os.write(descriptor, b"!")
print(flush=True)
os.fsync(descriptor)
"""

LOCK_HOLDER = """
import errno, fcntl, mmap, os, sys
os.chdir(sys.argv[1])
lock, data = os.open("lock", os.O_RDONLY | os.O_CREAT), os.open("f", os.O_WRONLY)
mapping = mmap.mmap(os.open("mapped", os.O_RDWR), 0)
fcntl.flock(lock, fcntl.LOCK_EX)
print(flush=True)
input()
for change in (
    lambda: (os.write(data, b"stale"), os.fsync(data)),
    lambda: (mapping.write(b"stale"), mapping.flush()),
    lambda: os.unlink("f"),
):
    try:
        change()
    except OSError as error:
        print(errno.errorcode[error.errno])
"""

# It takes no lock. It writes while the mount is frozen.
UNRELATED_JOB = """
cd "$0"
"$1" -c '
import os
os.write(3, b"!")
input()
print(42, flush=True)
os.fsync(1)' 3>&1 > output
mkdir done
"""

# The process that locks has exited, and the writer's parent has the descriptor.
SCRIPT_UNDER_LOCK = """
cd "$0"
exec 9> script-lock
flock 9
"$1" -c '
import os
os.write(3, b"!")
input()
print("stale", flush=True)
os.fsync(1)' 3>&1 9>&- > script-output 2> /dev/null
"""

# Its writer exits without seeing an error, and the shell creates the marker.
SCRIPT_WITH_MARKER = """
cd "$0"
exec 9> marker-lock
flock 9
"$1" -c 'import os; print(42, flush=True); os.write(3, b"!"); input()' 3>&1 9>&- > marker-output
exec 9>&-
touch marker 2> /dev/null
"""


def start_job(*command):
    """Root starts the job, as a scheduler does, so that it has no ancestor of this user."""
    user = os.getuid()
    with run_as_mount_owner():
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, user=user)
        # The mount records the ancestors at the open, which precedes this byte.
        process.stdout.read(1)
    return process


def start_script(text, directory):
    return start_job("sh", "-ec", text, directory, sys.executable)


class FaultTest(MountTest):
    """The tests run in the order of their names, and the last one ends the mount."""

    def test_frozen_mount_loses_lock_and_cannot_write(self):
        (self.first / "mapped").write_bytes(b"old bytes")
        with start_job(sys.executable, "-c", LOCK_HOLDER, self.first) as holder:
            job = start_script(UNRELATED_JOB, self.first)
            script = start_script(SCRIPT_UNDER_LOCK, self.first)
            marker_script = start_script(SCRIPT_WITH_MARKER, self.first)
            # A write records its ancestors too. One of the same user would make all of these one job.
            with run_as_mount_owner():
                with pause_processes(sys.argv[3]), open(self.second / "lock") as lock:
                    for process in (holder, job, script):
                        process.stdin.write(b"\n")
                    fcntl.flock(lock, fcntl.LOCK_EX)
                    (self.second / "f").write_bytes(b"new bytes")
                self.assertEqual(holder.stdout.read().split(), [b"EIO"] * 3)
                script.wait(TIMEOUT_SECONDS)
        self.assertEqual((self.second / "mapped").read_bytes(), b"old bytes")
        self.assertEqual((job.wait(TIMEOUT_SECONDS), (self.second / "output").read_text()), (0, "42\n"))
        self.assertEqual((script.wait(TIMEOUT_SECONDS), (self.second / "script-output").read_text()), (1, ""))
        marker_script.communicate(b"\n", TIMEOUT_SECONDS)
        # A periodic publication may have preceded the freeze.
        self.assertEqual((self.second / "marker").exists(), (self.second / "marker-output").read_text() == "42\n")
        with open(self.first / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self.assertEqual((self.second / "f").read_bytes(), b"new bytes")

    def test_killed_process_ends_during_outage(self):
        command = [sys.executable, "-c", WRITER, self.file]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as writer:
            writer.stdout.readline()
            with pause_processes(sys.argv[4]):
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
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(os.open(self.first / "log", os.O_WRONLY | os.O_CREAT), b"line")
        send_signal(sys.argv[3], signal.SIGTERM)
        self.wait_until(lambda: f" {sys.argv[1]} " not in pathlib.Path("/proc/mounts").read_text())
        self.assertEqual((self.second / "f").read_bytes(), b"new bytes")
        self.assertEqual((self.second / "log").read_bytes(), b"line")
        with open(self.second / "f") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


if __name__ == "__main__":
    run_tests(argument_count=4)

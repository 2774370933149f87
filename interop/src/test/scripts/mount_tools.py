"""Usage: mount_tools.py MOUNT OTHER_MOUNT"""

import os
import pathlib
import select
import signal
import subprocess
import tempfile

from mount_fixture import MountTest, run_tests

# The checkout may be unreadable for the user who runs the tests.
SCRIPT = pathlib.Path(__file__).with_suffix(".sh").read_text()

# The script's total time is proportional to the machine's load, so the timeout applies to each command.
COMMAND_TIMEOUT_SECONDS = 120


class ToolTest(MountTest):
    def test_coreutils_tar_rsync_and_git(self):
        local_directory = self.enterContext(tempfile.TemporaryDirectory())
        shell = subprocess.Popen(
            ["bash", "-c", SCRIPT, "mount_tools.sh", local_directory, self.first / "tools"],
            env={"PATH": os.environ["PATH"], "HOME": local_directory},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
            process_group=0,
        )
        output = b""
        with shell.stdout:
            # The shell traces each command before it starts.
            while select.select([shell.stdout], [], [], COMMAND_TIMEOUT_SECONDS)[0]:
                chunk = shell.stdout.read(65536)
                if not chunk:
                    break
                output += chunk
            else:
                os.killpg(shell.pid, signal.SIGKILL)
                self.fail(f"no command started for {COMMAND_TIMEOUT_SECONDS} s:\n{output.decode()}")
        self.assertEqual((shell.wait(), output.splitlines()[-1:]), (0, [b"passed"]), output.decode())


if __name__ == "__main__":
    run_tests()

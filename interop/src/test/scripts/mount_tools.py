"""Usage: mount_tools.py MOUNT OTHER_MOUNT"""

import os
import pathlib
import subprocess
import tempfile

from mount_fixture import MountTest, run_tests

# The checkout may be unreadable for the user who runs the tests.
SCRIPT = pathlib.Path(__file__).with_suffix(".sh").read_text()


class ToolTest(MountTest):
    def test_coreutils_tar_rsync_and_git(self):
        with tempfile.TemporaryDirectory() as local_directory:
            result = subprocess.run(
                ["bash", "-c", SCRIPT, "mount_tools.sh", local_directory, self.first / "tools"],
                env={"PATH": os.environ["PATH"], "HOME": local_directory},
                capture_output=True,
                text=True,
            )
        self.assertEqual((result.returncode, result.stdout.splitlines()[-1:]), (0, ["passed"]), result.stderr)


if __name__ == "__main__":
    run_tests()

"""The base of the mount tests, whose first two arguments are two mounts of one namespace."""

import errno
import pathlib
import sys
import time
import unittest

TIMEOUT_SECONDS = 20


class MountTest(unittest.TestCase):
    def setUp(self):
        self.first, self.second = (pathlib.Path(mount, self.id()) for mount in sys.argv[1:3])
        self.first.mkdir()
        self.file = self.first / "f"
        self.file.write_bytes(b"old bytes")

    def assert_errno(self, expected, function, *arguments):
        with self.assertRaises(OSError) as raised:
            function(*arguments)
        self.assertEqual(errno.errorcode[raised.exception.errno], errno.errorcode[expected])

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            self.assertLess(time.monotonic(), deadline, "the condition did not hold in time")
            time.sleep(0.02)


def run_tests(argument_count=2):
    unittest.main(argv=sys.argv[:1] + sys.argv[1 + argument_count :])

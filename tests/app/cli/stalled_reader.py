"""A plant's process that fails must end, though nobody reads what it says."""
import contextlib
import os
import subprocess
import tempfile
import unittest


class StalledReader(unittest.TestCase):
    def test_it_does_not_keep_a_failed_process_from_ending(self) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        unread, full = os.pipe2(os.O_NONBLOCK)
        self.addCleanup(os.close, unread)
        self.addCleanup(os.close, full)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(full, b"x")
        os.set_blocking(full, True)
        for command in (["node", "--name", "out"], ["up", "--json"]):
            argv = [os.environ["FABRIC"], *command, f"{folder}/none.toml", "--dir", folder]
            self.assertEqual(subprocess.run(argv, stdout=full, stderr=full, timeout=60).returncode, 1)


if __name__ == "__main__":
    unittest.main()

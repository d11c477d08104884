"""Runs the commands of docs/first-show.md as one script, and checks what they leave behind."""
import csv
import os
import re
import signal
import subprocess
import tempfile
import unittest
from contextlib import suppress
from pathlib import Path

from running_plant import FABRIC, ROOT


class FirstShow(unittest.TestCase):
    def run_page(self, folder: Path) -> None:
        script = "".join(re.findall(r"```sh\n(.*?)```", (ROOT / "docs/first-show.md").read_text(), re.S))
        environment = {**os.environ, "PATH": f"{Path(FABRIC).parent}:{os.environ['PATH']}"}
        command = ["bash", "-e", "-c", script]
        with subprocess.Popen(command, cwd=folder, env=environment, start_new_session=True) as shell:
            try:
                self.assertEqual(shell.wait(120), 0)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(shell.pid, signal.SIGTERM)

    def test_the_recording_and_the_log_show_the_cut(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            self.run_page(folder)
            with (folder / "as-run.csv").open(encoding="utf-8-sig") as file:
                rows = [row for row in csv.DictReader(file) if row["level"] == "video"]
            self.assertCountEqual(
                [(row["destination"], row["from"], row["to"], row["result"]) for row in rows],
                [
                    ("programme", "bars", "clip", "cut"),
                    ("preview", "bars", "camera", "cut"),
                    ("programme", "clip", "camera", "cut"),
                ],
            )
            decode = "ffmpeg -v error -i programme.mkv -s 1x1 -pix_fmt rgb24 -f rawvideo -"
            means = subprocess.run(decode.split(), cwd=folder, check=True, capture_output=True).stdout
            frames = list(zip(means[0::3], means[1::3], means[2::3]))
            clip = [at for at, colour in enumerate(frames) if min(colour) > 80]
            camera = [at for at, (red, green, blue) in enumerate(frames) if blue > 80 > red + green]
            self.assertLess(max(clip), min(camera))


if __name__ == "__main__":
    unittest.main()

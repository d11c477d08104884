"""The manual's commands must last for a whole show, and not only for the seconds that an example takes."""
import re
import shlex
import subprocess
import tempfile
import time
import unittest
from itertools import pairwise
from pathlib import Path

from known_issue import known_issue
from nmos_plant import audio_sdp, free_port, tone
from running_plant import FABRIC, PLANT_FILE, ROOT


def in_manual(page: str, pattern: str) -> str:
    found = re.search(pattern, (ROOT / "docs" / page).read_text().replace("\\\n", ""))
    assert found, f"{page} has no {pattern}"
    return found[0]


class LongShow(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def outlasts_a_reboot(self, command: str, sdp: str, seconds: int) -> bool:
        leg = ("127.0.0.1", free_port())
        (self.folder / sdp).write_text(re.sub("a=source-filter.*\n", "", audio_sdp(leg)))
        with subprocess.Popen(shlex.split(command.replace("-t 3", "")), cwd=self.folder) as recorder:
            with tone(0x11, leg):
                time.sleep(8)
            try:
                self.assertIsNone(recorder.poll(), "it did not start")
                recorder.wait(seconds)
                return False
            except subprocess.TimeoutExpired:
                return True
            finally:
                recorder.kill()

    def test_ffmpeg_goes_on_recording(self) -> None:
        command = in_manual("ffmpeg-gstreamer.md", "ffmpeg .*monitor.mkv")
        self.assertTrue(self.outlasts_a_reboot(command, "monitor.sdp", 25))

    @known_issue("GStreamer has quit")
    def test_known_issue_so_does_gstreamer(self) -> None:
        command = in_manual("ffmpeg-gstreamer.md", "gst-launch.*audio.raw")
        self.assertTrue(self.outlasts_a_reboot(command, "audio.sdp", 120), "GStreamer has quit")

    def test_the_looped_clip_leaves_no_hole_in_its_sound(self) -> None:
        make = in_manual("first-show.md", "ffmpeg .*-t 4 clip.mp4")
        subprocess.run(shlex.split(make), cwd=self.folder, check=True)
        filters = in_manual("first-show.md", r"-af \S+").replace(",arealtime", "")
        play = f"ffmpeg -v error -stream_loop 3 -i clip.mp4 -map 0:a {filters} -f framecrc -"
        lines = subprocess.check_output(shlex.split(play), cwd=self.folder, text=True).splitlines()
        packets = [[int(field) for field in line.split(",")[2:4]] for line in lines if line[0] != "#"]
        self.assertGreater(len(packets), 15_000)
        self.assertEqual({after[0] - sum(before) for before, after in pairwise(packets)}, {0})

    def test_a_unit_starts_a_process_with_an_accented_name(self) -> None:
        """systemd gives %i escaped."""
        self.assertIn("--name %i", (ROOT / "packaging/process.service.in").read_text())
        (self.folder / "plant.toml").write_text(re.sub(r"\bout\b", "régie", PLANT_FILE.read_text()))
        for role, name, cause in (
            ("router", r"r\xc3\xa9gie", "régie is a node"),
            ("router", r"r\xc3\xa9gi", '"régi"'),
            ("gateway", r"r\xc3\xa9gi", "no gateway named régi"),
        ):
            command = [FABRIC, role, "plant.toml", "--name", name, "--dir", "run"]
            done = subprocess.run(command, cwd=self.folder, text=True, capture_output=True)
            self.assertIn(cause, done.stderr)


if __name__ == "__main__":
    unittest.main()

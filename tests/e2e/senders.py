"""The commands under "Send" in docs/ffmpeg-gstreamer.md, as written, against the plant that it names."""
import os
import re
import signal
import subprocess
import unittest

from running_plant import FABRIC, ROOT, RunningPlant, wait_until

PLANT = ROOT / "plants/edges.toml"
PAGE = (ROOT / "docs/ffmpeg-gstreamer.md").read_text()
FFMPEG, GSTREAMER = re.findall(r"```sh\n(.*?)```", PAGE.split("## Send")[1], re.S)[:2]


class Senders(unittest.TestCase):
    def send(self, command: str) -> None:
        self.plant = RunningPlant(PLANT)
        self.addCleanup(self.plant.stop)
        sender = subprocess.Popen(["bash", "-c", command], stdout=subprocess.DEVNULL, start_new_session=True)
        self.addCleanup(sender.wait)
        self.addCleanup(os.killpg, sender.pid, signal.SIGKILL)
        wait_until(lambda: len(self.plant.get("/api/v1/sources?status=present")) == 2, "the guest sends")
        routes = [{"destination": "monitor", "source": "guest"}]
        _, salvo = self.plant.post({"id": "take", "force": True, "routes": routes})
        self.assertEqual(salvo["outcome"], "accepted", salvo)

    def test_ffmpeg_shows_that_its_sound_is_in_step(self) -> None:
        self.send(FFMPEG)
        self.plant.wait_for("monitor", video="guest", audio="guest")

    def test_gstreamer_shows_that_its_sound_is_in_step(self) -> None:
        self.send(GSTREAMER)
        self.plant.wait_for("monitor", video="guest", audio="guest")

    def test_why_and_check_say_what_a_sender_lacks(self) -> None:
        self.send(GSTREAMER.replace("timestamp-offset=0", "timestamp-offset=123456789", 1))
        wait_until(lambda: "nothing shows" in self.plant.fabric("why", "monitor").stdout, "it is muted")
        check = subprocess.run([FABRIC, "check", PLANT], check=True, capture_output=True, text=True)
        for said in (self.plant.fabric("why", "monitor").stdout, check.stdout):
            self.assertRegex(said, "stamp both from one clock.*RTCP.*sync_by_arrival = true")


if __name__ == "__main__":
    unittest.main()

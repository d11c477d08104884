"""GStreamer merges the RTP of two twins, through cuts, while each in turn is frozen or killed."""
import itertools
import os
import shlex
import signal
import struct
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from media import PICTURE_BYTES, RATE, free_ports, holding
from running_plant import RunningPlant, wait_until

# The picture has a leg from each twin, as in ST 2022-7. Both send the sound to one port.
PLANT = """
house_rate = 25
formats.picture = {{ width = 64, height = 36 }}
formats.sound = {{ channels = 1, encoding = "L16" }}
registry = [{{ name = "reg" }}]
router = [{{ name = "hub" }}]
node = [{{ name = ["in", "left", "right"] }}]
link = [{{ a = "hub", b = ["reg", "in", "left", "right"] }}]
source = [{{ name = "cam{{1..2}}", node = "in", video = "picture", audio = "sound" }}]

[[destination]]
name = "pgm"
node = "left"
twin = "right"
link_offset = "500ms"
route = "cam1"
video = {{ format = "picture", output = [{ports[0]}, {ports[1]}] }}
audio = {{ format = "sound", output = {ports[2]} }}
"""
RECEIVE = """gst-launch-1.0 -q
    udpsrc address=127.0.0.1 port={ports[0]} caps={picture} buffer-size=2000000
    ! funnel name=legs forward-sticky-events=false
    ! rtpjitterbuffer latency=400 mode=none ! rtpvrawdepay ! filesink buffer-mode=unbuffered location=video
    udpsrc address=127.0.0.1 port={ports[1]} caps={picture} buffer-size=2000000 ! legs.
    udpsrc address=127.0.0.1 port={ports[2]} caps={sound} buffer-size=2000000
    ! rtpjitterbuffer latency=400 mode=none ! rtpL16depay ! filesink buffer-mode=unbuffered location=audio"""
PICTURE = ("application/x-rtp,media=video,clock-rate=90000,encoding-name=RAW,sampling=YCbCr-4:2:2,"
           "depth=(string)8,width=(string)64,height=(string)36,colorimetry=BT709-2")
SOUND = "application/x-rtp,media=audio,clock-rate=48000,encoding-name=L16,channels=1"
BLOCK_SAMPLES = 48


def blocks(file: Path, size: int) -> list[tuple[int, int]]:
    """The source and position of each block of the test signal, which must be whole: see docs/judge.md."""
    data = file.read_bytes() if file.exists() else b""
    found = []
    for at in range(0, len(data) - size + 1, size):
        words = struct.unpack_from(f"<{size // 8}Q", data, at)
        whole = len({(after - word) % 2**64 for word, after in itertools.pairwise(words[4:])}) == 1
        found.append((words[0] >> 8 & 0xFFFFFF if whole else -1, words[1]))
    return found


class Twins(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ports = free_ports(3)
        (self.dir / "plant.toml").write_text(PLANT.format(ports=ports))
        with holding(ports):
            self.plant = RunningPlant(self.dir / "plant.toml", options=["--test-signal"])
        self.addCleanup(self.plant.stop)
        self.await_twins(lost=None)
        receiver = subprocess.Popen(shlex.split(RECEIVE.format(ports=ports, picture=PICTURE, sound=SOUND)),
                                    cwd=self.dir)
        self.addCleanup(receiver.wait)
        self.addCleanup(receiver.kill)

    def await_twins(self, lost: str | None) -> None:
        def shows() -> bool:
            row = self.plant.get("/api/v1/destinations/pgm")
            return bool(row["status"] == "live" and row.get("lost_twin") == lost)

        wait_until(shows, f"it is live, and has lost {lost}")

    def play(self, seconds: float) -> None:
        enough = len(blocks(self.dir / "video", PICTURE_BYTES)) + seconds * RATE
        wait_until(lambda: len(blocks(self.dir / "video", PICTURE_BYTES)) >= enough, "pictures come")

    def cut(self, source: str) -> int:
        routes = [{"destination": "pgm", "source": source}]
        reply = self.plant.post({"id": str(time.time()), "routes": routes})[1]
        self.assertEqual(reply["outcome"], "accepted", reply)
        return int(reply["routes"][0]["frame"])

    def test_a_receiver_loses_nothing(self) -> None:
        left, right = (self.plant.processes[name]["pid"] for name in ("left", "right"))
        self.play(1)
        os.kill(left, signal.SIGSTOP)
        try:
            cuts = [self.cut("cam2")]
            self.await_twins(lost="left")
        finally:
            os.kill(left, signal.SIGCONT)
        self.play(1)
        self.await_twins(lost=None)
        os.kill(right, signal.SIGKILL)
        cuts.append(self.cut("cam1"))
        self.await_twins(lost="right")
        self.play(1)

        # The receiver may have begun within a picture.
        for name, size, step, in_frame in (("video", PICTURE_BYTES, 1, 1),
                                           ("audio", 2 * BLOCK_SAMPLES, BLOCK_SAMPLES, 48_000 // RATE)):
            got = blocks(self.dir / name, size)[1:]
            places = range(got[0][1], got[-1][1] + 1, step)
            self.assertGreater(places[-1] // in_frame, cuts[1])
            wanted = [(int(cuts[0] <= place // in_frame < cuts[1]), place) for place in places]
            self.assertEqual([pair for pair in zip(got, wanted) if pair[0] != pair[1]][:3], [], (name, cuts))
            self.assertEqual(len(got), len(wanted))

        log = self.plant.get("/api/v1/as-run?destination=pgm&all=true")
        first = blocks(self.dir / "video", PICTURE_BYTES)[1][1]
        lines = sorted((line["frame"], line["result"]) for line in log if line["frame"] > first)
        self.assertEqual(lines, [(frame, "cut") for frame in cuts for _ in ("video", "audio")], log)
        self.assertIn("started", [line["result"] for line in log])


if __name__ == "__main__":
    unittest.main()

"""ffmpeg sends a flash and a beep into a real plant by SRT, and records what the plant sends back."""
import json
import os
import random
import re
import shlex
import signal
import statistics
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from lossy_path import LossyPath
from media import free_ports
from running_plant import RunningPlant, wait_until
from tones import last_tones

PASSPHRASE = "correct-horse-battery"
PLANT = """
house_rate = 25
formats.raw = {{ width = 128, height = 72 }}
formats.deep = {{ width = 128, height = 72, depth = 10 }}
formats.coded = {{ width = 128, height = 72, codec = "h264", max_bit_rate = "4Mbit/s" }}
defaults.source = {{ node = "in", video = "raw", audio.encoding = "L24", input_buffer = "600ms" }}
defaults.destination = {{ node = "out", video = "raw", audio.encoding = "L24", link_offset = "500ms" }}
registry = [{{ name = "reg" }}]
router = [{{ name = "hub" }}]
node = [{{ name = ["in", "out"] }}]
link = [{{ a = "hub", b = ["reg", "in", "out"] }}]
source = [
  {{ name = "guest", video.input = {0}, audio.input = {1} }},
  {{ name = "coded", rate = 50, video = {{ format = "coded", input = {2} }}, audio.input = {3} }},
  {{ name = "deep", rate = 50, video = {{ format = "deep", input = {4} }}, audio.input = {5} }},
  {{ name = "return", rate = 50, video = {{ format = "deep", input = {6} }}, audio.input = {7} }},
]
destination = [
  {{ name = "a", route = "guest", video.output = {8}, audio.output = {9} }},
  {{ name = "b", route = "coded", rate = 50, video = {{ format = "coded", output = {10} }},\
    audio.output = {11} }},
  {{ name = "c", route = "deep", rate = 50, video = {{ format = "deep", output = {6} }},\
    audio.output = {7} }},
  {{ name = "d", route = "return", rate = 50, video = {{ format = "deep", output = {12} }},\
    audio.output = {13} }},
]
"""
MANY_LEVELS = """
house_rate = 25
formats.v = {{ width = 128, height = 72 }}
defaults.source = {{ node = "n", video = "v", audio.channels = 6, audio2.channels = 1, input_buffer = "1s" }}
defaults.destination = {{ node = "n", video = "v", audio.channels = 6, audio2.channels = 1 }}
registry = [{{ name = "reg" }}]
router = [{{ name = "hub" }}]
node = [{{ name = "n" }}]
link = [{{ a = "hub", b = ["reg", "n"] }}]
source = [
  {{ name = "guest", video.input = {0}, audio.input = {1}, audio2.input = {2} }},
  {{ name = "fast", rate = 50, video.input = {3}, audio.input = {4}, audio2.input = {5} }},
]
destination = [
  {{ name = "a", route = "guest", video.output = {6}, audio.output = {7}, audio2.output = {8} }},
  {{ name = "b", route = "fast", rate = 50, video.output = {9}, audio.output = {10}, audio2.output = {11} }},
]
gateway = [
  {{ name = "inward", listen = {12}, source = "guest" }},
  {{ name = "convert", destination = "a", source = "fast" }},
  {{ name = "outward", destination = "b", listen = {13} }},
]
"""
FFMPEG = "ffmpeg -nostdin -v fatal"
SIGNAL = """-re -f lavfi -i "color=black:s=160x90:r=25,drawbox=c=white:t=fill:enable='eq(mod(n,25),0)'[out0];
    aevalsrc='sin(2*PI*1000*t)*lt(mod(t,1),0.04)/2':s=44100[out1]" -threads 1 -c:a aac -g 25"""


class WithGateways(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        *self.ports, self.way_in, self.way_out = free_ports(16)
        (self.dir / "key").write_text(PASSPHRASE + "\n")

    def write_plant(self, **gateways: dict[str, Any]) -> Path:
        text = PLANT.format(*self.ports)
        for name, keys in gateways.items():
            text += f'[[gateway]]\nname = "{name}"\n'
            text += "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        (self.dir / "plant.toml").write_text(text)
        return self.dir / "plant.toml"

    def start(self, **gateways: dict[str, Any]) -> None:
        self.plant = RunningPlant(self.write_plant(**gateways), options=["--restart"])
        self.addCleanup(self.plant.stop)

    def ffmpeg(self, options: str) -> "subprocess.Popen[bytes]":
        tool = subprocess.Popen(shlex.split(f"{FFMPEG} {options}"), cwd=self.dir)
        self.addCleanup(tool.wait)
        self.addCleanup(tool.kill)
        return tool

    def statuses(self) -> dict[str, Any]:
        rows = json.loads(self.plant.fabric("status", "--gateways", "--json").stdout)
        return {row["name"]: row for row in rows}

    def await_status(self, name: str, **wanted: Any) -> Any:
        rows = []

        def has_them() -> bool:
            rows.append(self.statuses().get(name, {}))
            return bool(wanted.items() <= rows[-1].items())

        wait_until(has_them, f"{name} has {wanted}")
        return rows[-1]


class WithFfmpeg(WithGateways):
    def beeps_after_flashes(self) -> list[float]:
        said = subprocess.run(
            shlex.split("ffmpeg -nostdin -copyts -i back.ts -vf blackdetect=d=0.5 "
                        "-af silencedetect=n=0.1:d=0.5 -f null -"),
            cwd=self.dir, text=True, capture_output=True).stderr
        flashes, beeps = ([float(time) for time in re.findall(kind + r"_end: ?([\d.]+)", said)[:-1]]
                          for kind in ("black", "silence"))
        return [1000 * (beep - flash) for flash in flashes for beep in beeps if abs(beep - flash) <= 0.5]

    def check_lip_sync(self, url: str) -> None:
        self.ffmpeg(f"-f data -raw_packet_size 1316 -i {url} -map 0 -c copy -flush_packets 1 -f data back.ts")
        try:
            wait_until(lambda: len(self.beeps_after_flashes()) >= 9, "nine flashes come back")
        finally:
            print("beeps after flashes, in ms:", self.beeps_after_flashes(), self.statuses())
        # Half a frame and 3 ms. The median, since a stall of the host can cut the start off a beep.
        self.assertLessEqual(statistics.median(abs(gap) for gap in self.beeps_after_flashes()), 23)

    def test_h264_keeps_lip_sync_through_every_conversion(self) -> None:
        self.start(inward=dict(listen=self.way_in, source="guest", passphrase_file="key"),
                   encode=dict(destination="a", source="coded"), decode=dict(destination="b", source="deep"),
                   outward=dict(destination="d", call=self.way_out, passphrase_file="key"))
        send = f"{SIGNAL} -c:v libx264 -preset veryfast -f mpegts srt://127.0.0.1:{self.way_in}?passphrase="
        self.await_status("inward", reason="nobody has called")
        self.assertNotEqual(self.ffmpeg(send + "not-the-passphrase").wait(), 0)
        self.await_status("inward", connections=0, reason="a caller was not admitted: check its passphrase")
        first = self.ffmpeg(send + PASSPHRASE)
        self.await_status("inward", status="live")
        first.terminate()
        self.await_status("inward", reason="nobody has called")
        wait_until(lambda: '"inward" is listening' in self.plant.fabric("why", "a").stdout, "why names it")
        # Its timestamps wrap after five seconds.
        self.ffmpeg(send.replace("-f mpegts", "-output_ts_offset 95437 -f mpegts") + PASSPHRASE)
        self.check_lip_sync(f"srt://127.0.0.1:{self.way_out}?mode=listener&passphrase={PASSPHRASE}")

        status = self.await_status("inward", status="live")
        self.assertEqual(self.plant.get("/api/v1/gateways")[0]["source"], "guest")
        wait_until(lambda: re.search(r'gateway_round_trip_ns{.*"inward"} [1-9]', self.plant.get("/metrics")),
                   "metrics have its round trip")
        self.assertEqual(status["connections"], 2)
        self.assertLessEqual({"round_trip_ms", "loss_ppm"}, status.keys())
        files = [Path(f"/proc/{status['pid']}/cmdline"), self.plant.dir / "edition",
                 *self.plant.dir.glob("logs/*"), *self.plant.dir.glob("gateways/*.report")]
        for file in files:
            self.assertNotIn(PASSPHRASE.encode(), file.read_bytes(), file)

    def test_hevc_plays_after_rubbish_a_crash_and_an_edit(self) -> None:
        inward = dict(call=self.way_in, source="guest")
        self.start(inward=inward)
        url = f"srt://127.0.0.1:{self.way_in}?mode=listener"
        (self.dir / "rubbish").write_bytes(random.Random(1).randbytes(8_000_000))
        rubbish = self.ffmpeg(f"-re -f s16le -i rubbish -f s16le {url}")
        wait_until(lambda: self.statuses()["inward"].get("malformed", 0) > 100, "rubbish is counted")
        pid = self.await_status("inward", status="waiting")["pid"]
        rubbish.kill()
        rubbish.wait()
        os.kill(pid, signal.SIGKILL)

        outward = dict(destination="a", listen=self.way_out, codec="hevc")
        applied = self.plant.fabric("apply", str(self.write_plant(inward=inward, outward=outward)))
        self.assertEqual(applied.returncode, 0, applied.stderr)
        self.await_status("outward", reason="nobody has called")
        self.ffmpeg(f"{SIGNAL} -c:v libx265 -preset ultrafast -x265-params log-level=none -f mpegts {url}")
        self.check_lip_sync(f"srt://127.0.0.1:{self.way_out}")

    def test_an_output_with_no_picture_sends_black(self) -> None:
        self.start(outward=dict(destination="b", listen=self.way_out))
        self.await_status("outward", reason="nobody has called")
        watcher = self.ffmpeg(f"-analyzeduration 500000 -i srt://127.0.0.1:{self.way_out} -frames:v 100 "
                              "-fps_mode passthrough -an -pix_fmt gray -f rawvideo seen")
        self.await_status("outward", reason="no picture that it can decode is coming, so it sends black")
        self.assertEqual(watcher.wait(60), 0)
        self.assertEqual((self.dir / "seen").read_bytes(), bytes(100 * 128 * 72))

    def test_a_feed_that_is_joined_midway_plays_its_first_sound_track(self) -> None:
        self.start(inward=dict(listen=self.way_in, source="guest"),
                   outward=dict(destination="a", listen=self.way_out))
        inputs = SIGNAL.replace("-re", "-f lavfi -i anullsrc", 1)
        made = self.ffmpeg(
            f"{inputs} -map 1 -map 0 -t 130 -c:v libx264 -preset ultrafast -muxrate 800k all.ts")
        self.assertEqual(made.wait(), 0)
        whole = (self.dir / "all.ts").read_bytes()
        # The tables list the beeps first, but the first two seconds have only the silent track.
        beeps, packet_bytes, bytes_per_second = 0x101, 188, 100_000
        (self.dir / "joined.ts").write_bytes(b"".join(
            whole[at:at + packet_bytes] for at in range(0, len(whole), packet_bytes)
            if at > 2 * bytes_per_second or int.from_bytes(whole[at + 1:at + 3], "big") & 0x1FFF != beeps))
        for name in ("inward", "outward"):
            self.await_status(name, reason="nobody has called")
        self.ffmpeg(f"-re -f u8 -ar {bytes_per_second} -i joined.ts -f u8 srt://127.0.0.1:{self.way_in}")
        self.check_lip_sync(f"srt://127.0.0.1:{self.way_out}")

    def test_every_sound_level_comes_in_is_converted_and_goes_out(self) -> None:
        (self.dir / "plant.toml").write_text(MANY_LEVELS.format(*self.ports[:12], self.way_in, self.way_out))
        self.plant = RunningPlant(self.dir / "plant.toml")
        self.addCleanup(self.plant.stop)
        for name in ("inward", "outward"):
            self.await_status(name, reason="nobody has called")
        tracks = "".join(" -f lavfi -i aevalsrc=" + "|".join(f"sin(2*PI*{hertz}*t)/4" for hertz in track)
                         for track in ([300, 400], [500], [600], [700, 800], [900]))
        self.ffmpeg(f"-re -f lavfi -i color=s=160x90:r=25{tracks} -map 0 -map 1 -map 2 -map 3 -map 4 -map 5 "
                    f"-c:v libx264 -preset ultrafast -c:a aac -f mpegts srt://127.0.0.1:{self.way_in}")
        self.await_status("inward", status="live")
        self.ffmpeg(f"-f data -raw_packet_size 1316 -i srt://127.0.0.1:{self.way_out} "
                    "-map 0 -c copy -flush_packets 1 -f data back.ts")
        wanted = [300, 400, 500, 600, 700, 800, 900]
        wait_until(lambda: last_tones(self.dir / "back.ts", [2, 2, 2, 1]) == wanted, "each is in its channel")
        self.assertRegex(self.plant.get("/metrics", self.plant.processes["n"]["url"]),
                         r'source_packets_received{.*source="fast",level="audio2"} [1-9]')

        outward = self.await_status("outward", status="live")["pid"]

        def starve() -> bool:
            os.kill(outward, signal.SIGSTOP)
            time.sleep(1)  # in which more pictures come than it will queue
            os.kill(outward, signal.SIGCONT)
            time.sleep(0.5)
            return '"outward" is live, but it drops media' in self.plant.fabric("why", "b").stdout

        wait_until(starve, "why names a gateway that cannot keep up")
        os.kill(self.await_status("convert", status="live")["pid"], signal.SIGKILL)
        self.await_status("convert", status="stale", reason='its node "n" has no word from it')

    def test_a_track_that_it_cannot_decode_is_marked_and_named(self) -> None:
        self.start(inward=dict(listen=self.way_in, source="guest"))
        self.await_status("inward", reason="nobody has called")
        self.ffmpeg(f"{SIGNAL} -c:a eac3 -c:v libx264 -preset ultrafast "
                    f"-f mpegts srt://127.0.0.1:{self.way_in}")
        reason = "audio is marked, since track 1 is eac3, which it does not decode"
        self.await_status("inward", status="waiting", reason=reason)
        wait_until(lambda: f'gateway="inward",reason="{reason}"}} 1' in self.plant.get("/metrics"),
                   "metrics name it")

        def only_sound_is_marked() -> bool:
            why = self.plant.fabric("why", "a").stdout
            marked = re.findall(r"^  (video|audio)\b", why.split("Around that time")[0], re.MULTILINE)
            return '"a" is marked' in why and reason in why and marked == ["audio"]

        wait_until(only_sound_is_marked, "why names it, and the picture plays")

    def test_status_gives_the_loss_of_the_path_each_way(self) -> None:
        self.start(inward=dict(listen=self.way_in, source="guest", latency="1s"),
                   outward=dict(destination="a", listen=self.way_out))
        paths = dict(inward=LossyPath(self.way_in, 0.07, 20), outward=LossyPath(self.way_out, 0.07, 20))
        for name, path in paths.items():
            self.addCleanup(path.close)
            self.await_status(name, reason="nobody has called")
        self.ffmpeg("-re -f lavfi -i color=gray:s=128x72:r=25,noise=alls=40:allf=t -c:v libx264 -b:v 1M "
                    f"-preset ultrafast -g 25 -f mpegts srt://127.0.0.1:{paths['inward'].port}")
        self.await_status("inward", status="live")
        self.ffmpeg(f"-f data -raw_packet_size 1316 -i srt://127.0.0.1:{paths['outward'].port} "
                    "-map 0 -c copy -f data back.ts")
        for name, path in paths.items():
            wait_until(lambda: path.data_packets > 1000, "enough is sent to count")
            try:
                wait_until(lambda: 35_000 < self.statuses()[name].get("loss_ppm", 0) < 75_000,
                           f"{name} shows about 5%")
            finally:
                print(self.statuses()[name])
        # Its latency is under one round trip.
        wait_until(lambda: '"outward" loses packets' in self.plant.fabric("why", "a").stdout, "why names it")


if __name__ == "__main__":
    unittest.main()

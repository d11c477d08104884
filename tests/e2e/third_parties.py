"""ffmpeg and GStreamer send into a real plant and record from it, while a salvo cuts between them."""
import shlex
import signal
import string
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from media import RATE, SAMPLE_BYTES, SOUND_BYTES, Clip, Tap, free_ports, holding
from running_plant import RunningPlant, wait_until

CLIP_SECONDS = 60
CHECKED_FRAMES = RATE + 5  # each side of the cut, so each side has a flash
DESTINATIONS = ["to-ffmpeg", "to-gstreamer", "tap"]

# start_time_realtime gives both streams' sender reports one origin, which makes their alignment exact.
FFMPEG_SENDER = """ffmpeg -nostdin -v error -sdp_file ffmpeg.sdp
    -f rawvideo -pix_fmt uyvy422 -s 64x36 -r 25 -i ffmpeg.video -f s24be -ar 48000 -ac 2 -i ffmpeg.audio
    -map 0 -t {seconds} -vf realtime -c:v rawvideo -start_time_realtime {now}
        -f rtp rtp://127.0.0.1:{ports[0]}?pkt_size=1452&localaddr=127.0.0.1
    -map 1 -t {seconds} -af asetnsamples=48,arealtime -c:a pcm_s24be -start_time_realtime {now}
        -f rtp rtp://127.0.0.1:{ports[1]}?pkt_size=300&localaddr=127.0.0.1"""
GSTREAMER_SENDER = """gst-launch-1.0 -q
    filesrc location=gstreamer.video ! rawvideoparse format=uyvy width=64 height=36 framerate=25/1
        ! rtpvrawpay pt=96 mtu=1452 timestamp-offset=0
        ! udpsink host=127.0.0.1 port={ports[2]} bind-address=127.0.0.1
    filesrc location=gstreamer.audio blocksize=288 ! rawaudioparse pcm-format=s24be sample-rate=48000
        ! rtpL24pay pt=97 min-ptime=1000000 max-ptime=1000000 timestamp-offset=0
        ! udpsink host=127.0.0.1 port={ports[3]} bind-address=127.0.0.1"""
GSTREAMER_SDP = """v=0
c=IN IP4 127.0.0.1
m=video {ports[2]} RTP/AVP 96
a=rtpmap:96 raw/90000
a=fmtp:96 sampling=YCbCr-4:2:2; width=64; height=36; exactframerate=25; depth=8
m=audio {ports[3]} RTP/AVP 97
a=rtpmap:97 L24/48000/2
"""
RECEIVERS = [
    """ffmpeg -nostdin -v error -protocol_whitelist file,udp,rtp -localaddr 127.0.0.1 -buffer_size 4000000
        -probesize 32 -analyzeduration 0 -fpsprobesize 0 -i to-ffmpeg.sdp
        -map 0:v -c copy -flush_packets 1 -f rawvideo to-ffmpeg.video
        -map 0:a -c copy -flush_packets 1 -f s24be to-ffmpeg.audio""",
    """gst-launch-1.0 -q filesrc location=to-gstreamer.video.sdp ! sdpdemux latency=500 ! rtpvrawdepay
        ! filesink buffer-mode=unbuffered location=to-gstreamer.video""",
    """gst-launch-1.0 -q filesrc location=to-gstreamer.audio.sdp ! sdpdemux latency=500 ! rtpL24depay
        ! filesink buffer-mode=unbuffered location=to-gstreamer.audio""",
]


class ThirdParties(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.ports = free_ports(10)
        self.clips = {"ffmpeg": Clip(1, CLIP_SECONDS), "gstreamer": Clip(2, CLIP_SECONDS)}
        for name, clip in self.clips.items():
            (self.dir / f"{name}.video").write_bytes(b"".join(clip.pictures))
            (self.dir / f"{name}.audio").write_bytes(clip.sound)
        self.tap = Tap(self.ports[8], self.ports[9])
        self.addCleanup(self.tap.stop)

        self.assertEqual(self.run_tool(FFMPEG_SENDER, seconds=0.04).wait(), 0)  # only to write its own SDP
        (self.dir / "gstreamer.sdp").write_text(GSTREAMER_SDP.format(ports=self.ports))
        template = string.Template(Path(__file__).with_name("plant.toml").read_text())
        ports = {f"port{index}": port for index, port in enumerate(self.ports)}
        (self.dir / "plant.toml").write_text(template.substitute(ports))
        with holding(self.ports[4:8]):  # so that the plant does not take the receivers' ports
            self.plant = RunningPlant(self.dir / "plant.toml")
        self.addCleanup(self.plant.stop)

    def run_tool(self, command: str, seconds: float = CLIP_SECONDS) -> "subprocess.Popen[bytes]":
        words = shlex.split(command.format(ports=self.ports, seconds=seconds, now=time.time_ns() // 1000))
        tool = subprocess.Popen(words, cwd=self.dir, stdout=subprocess.DEVNULL)
        self.addCleanup(tool.wait)
        self.addCleanup(tool.send_signal, signal.SIGKILL)
        return tool

    def start_receivers(self) -> None:
        for file, path in [("to-ffmpeg", "to-ffmpeg/sdp"), ("to-gstreamer.video", "to-gstreamer/sdp/video"),
                           ("to-gstreamer.audio", "to-gstreamer/sdp/audio")]:
            (self.dir / f"{file}.sdp").write_text(self.plant.get(f"/api/v1/destinations/{path}"))
        for command in RECEIVERS:
            self.run_tool(command)
        files = [self.dir / f"{name}.{level}" for name in DESTINATIONS[:2] for level in ("video", "audio")]
        wait_until(lambda: all(each.exists() and each.stat().st_size for each in files), "all record")

    def wait_for_frames(self, count: int) -> None:
        wait_until(lambda: self.tap.newest, "a frame is out")
        start = self.tap.newest
        wait_until(lambda: self.tap.newest >= start + count, f"{count} more frames are out")

    def sound_lead(self, source: str, frames: range) -> int:
        """Checks that these frames are one stretch of the clip, and returns the sound's lead in samples."""
        clip = self.clips[source]
        first = clip.pictures.index(self.tap.picture(frames[:1]))
        sent = b"".join(clip.pictures[first:first + len(frames)])
        self.assertTrue(self.tap.picture(frames) == sent, f"the pictures are not a stretch of {source}'s")
        position = clip.sound.find(self.tap.sound(frames))
        self.assertGreaterEqual(position, 0, f"the sound is not a stretch of {source}'s")
        return (position - first * SOUND_BYTES) // SAMPLE_BYTES

    def test_a_salvo_cuts_on_the_named_frame_and_every_byte_arrives(self) -> None:
        self.start_receivers()
        self.run_tool(FFMPEG_SENDER)
        self.run_tool(GSTREAMER_SENDER)
        self.plant.wait_for("tap", video="ffmpeg", audio="ffmpeg")
        wait_until(lambda: len(self.plant.get("/api/v1/sources?status=present")) == 2, "both send")
        self.wait_for_frames(2 * CHECKED_FRAMES)

        routes = [{"destination": name, "source": "gstreamer"} for name in DESTINATIONS]
        _, salvo = self.plant.post({"id": "cut", "frame": self.tap.newest + 3 * RATE, "routes": routes})
        self.assertEqual((salvo["outcome"], salvo["rejected"]), ("accepted", 0), salvo)
        (cut,) = {route["frame"] for route in salvo["routes"]}
        wait_until(lambda: self.tap.newest > cut + CHECKED_FRAMES + 1, "the cut is out")

        self.assertLessEqual(abs(self.sound_lead("ffmpeg", range(cut - CHECKED_FRAMES, cut))), 1)
        self.assertLessEqual(abs(self.sound_lead("gstreamer", range(cut, cut + CHECKED_FRAMES))), 1)
        around = range(cut - CHECKED_FRAMES, cut + CHECKED_FRAMES)
        for name in DESTINATIONS[:2]:
            for level, expected in [("video", self.tap.picture(around)), ("audio", self.tap.sound(around))]:
                recording = self.dir / f"{name}.{level}"
                wait_until(lambda: expected in recording.read_bytes(), f"{recording.name} holds the cut")
        self.assertEqual(self.tap.breaks, 0)
        self.assertEqual(self.plant.get("/api/v1/destinations/tap")["alignment"], "assumed")
        for router in ("middle", "detour"):
            metrics = self.plant.get("/metrics", self.plant.processes[router]["url"])
            self.assertRegex(metrics, r"live_bytes_sent\S* [1-9]\d{5}", f"{router} carried no flow")


if __name__ == "__main__":
    unittest.main()

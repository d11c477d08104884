"""ffmpeg and GStreamer send H.264 into a real plant and decode its outputs, straight through cuts."""
import hashlib
import json
import os
import shlex
import shutil
import signal
import subprocess
import tempfile
import unittest
import urllib.request
import uuid
from pathlib import Path
from typing import Any

from media import free_ports, holding
from running_plant import RunningPlant, wait_until

PICTURE_BYTES = 160 * 90 * 3 // 2
CLIP_FRAMES = 3000
CHECKED_FRAMES = 25

PLANT = """
house_rate = 25
formats.v = {{ codec = "h264", width = 160, height = 90, max_bit_rate = "8Mbit/s" }}
defaults.source = {{ node = "in", video = "v", input_buffer = "600ms" }}
defaults.destination = {{ node = "out", video = "v", link_offset = "500ms" }}
registry = [{{ name = "reg" }}]
router = [{{ name = "hub" }}]
node = [{{ name = ["in", "out"] }}]
link = [{{ a = "hub", b = ["reg", "in", "out"] }}]
source = [
  {{ name = "ffmpeg", video.input = {ports[0]} }},
  {{ name = "gstreamer", video = {{ input = {ports[1]}, max_bit_rate = "4Mbit/s" }} }},
  {{ name = "narrow", video = {{ input = {ports[2]}, max_bit_rate = "100kbit/s" }} }},
  {{ name = "grey" }},
]
destination = [
  {{ name = "to-ffmpeg", video = {{ output = {ports[3]}, black_frame = "black.h264" }} }},
  {{ name = "to-gstreamer", video = {{ output = {ports[4]}, black_frame = "black.h264" }} }},
]
"""
FFMPEG = "ffmpeg -nostdin -v error"
SEND = FFMPEG + " -re -r 25 -i {clip}.h264 -c copy -f rtp rtp://127.0.0.1:{port}?localaddr=127.0.0.1"
GSTREAMER_SEND = """gst-launch-1.0 -q filesrc location=gstreamer.mp4 ! qtdemux
    ! rtph264pay config-interval=1 aggregate-mode=zero-latency
    ! udpsink host=127.0.0.1 port={port} bind-address=127.0.0.1"""
RECEIVERS = [
    FFMPEG + """ -protocol_whitelist file,udp,rtp -localaddr 127.0.0.1 -buffer_size 4000000 -threads 1
        -i to-ffmpeg.sdp -fps_mode passthrough -flush_packets 1 -f rawvideo to-ffmpeg.yuv""",
    """gst-launch-1.0 -q filesrc location=to-gstreamer.sdp ! sdpdemux latency=500 ! rtph264depay
        ! video/x-h264,stream-format=byte-stream,alignment=au
        ! filesink buffer-mode=unbuffered location=to-gstreamer.h264""",
    # Its OpenH264 decoder holds a frame back in some profiles, and so repeats or drops one when that changes.
    FFMPEG + """ -threads 1 -probesize 32 -f h264 -i to-gstreamer.h264
        -fps_mode passthrough -flush_packets 1 -f rawvideo to-gstreamer.yuv""",
]


class Compressed(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.ports = free_ports(5)
        self.known: dict[bytes, tuple[str, int]] = {}
        self.encode("black", "color=black:", "-g 1 -profile:v baseline", frames=1)
        (self.dir / "plant.toml").write_text(PLANT.format(ports=self.ports))
        with holding(self.ports[3:]):  # so that the plant does not take the receivers' ports
            self.plant = RunningPlant(self.dir / "plant.toml")
        self.addCleanup(self.plant.stop)

    def run_tool(self, command: str) -> "subprocess.Popen[bytes]":
        tool = subprocess.Popen(shlex.split(command), cwd=self.dir, stdout=subprocess.DEVNULL)
        self.addCleanup(tool.wait)
        self.addCleanup(tool.send_signal, signal.SIGKILL)
        return tool

    def pictures(self, name: str) -> list[bytes]:
        file = self.dir / f"{name}.yuv"
        data = file.read_bytes() if file.exists() else b""
        ends = range(PICTURE_BYTES, len(data) + 1, PICTURE_BYTES)
        return [hashlib.sha1(data[end - PICTURE_BYTES:end]).digest() for end in ends]

    def encode(self, name: str, pattern: str, options: str, frames: int = CLIP_FRAMES) -> None:
        for command in [f"-f lavfi -i {pattern}s=160x90:r=25 -frames:v {frames} -pix_fmt yuv420p "
                        f"-c:v libx264 -preset veryfast {options} {name}.mp4",
                        f"-i {name}.mp4 -c copy {name}.h264 -f rawvideo {name}.yuv"]:
            self.assertEqual(self.run_tool(f"{FFMPEG} {command}").wait(), 0)
        self.known |= {picture: (name, index) for index, picture in enumerate(self.pictures(name))}

    def decoded(self, destination: str) -> list[tuple[str, int]]:
        return [self.known.get(picture, ("damaged", 0)) for picture in self.pictures(destination)]

    def take(self, source: str) -> None:
        routes = [{"destination": name, "source": source} for name in ("to-ffmpeg", "to-gstreamer")]
        _, salvo = self.plant.post({"id": str(uuid.uuid4()), "force": True, "routes": routes})
        self.assertEqual((salvo["outcome"], salvo["rejected"]), ("accepted", 0), salvo)

    def test_receivers_decode_through_cuts_between_unlike_encoders(self) -> None:
        noise = "-vf noise=alls=9:allf=t -g 1"  # so that no two frames are alike
        self.encode("ffmpeg", "testsrc2=", f"{noise} -profile:v high -qp 18")
        self.encode("gstreamer", "smptebars=", f"{noise} -profile:v baseline -slices 3 -qp 26")
        self.known[hashlib.sha1(b"\x80" * PICTURE_BYTES).digest()] = ("grey", 0)
        outputs = ("to-ffmpeg", "to-gstreamer")
        for name in outputs:
            (self.dir / f"{name}.sdp").write_text(self.plant.get(f"/api/v1/destinations/{name}/sdp"))
        os.mkfifo(self.dir / "to-gstreamer.h264")
        for command in RECEIVERS:
            self.run_tool(command)
        wait_until(lambda: all(self.pictures(name) for name in outputs), "both decode the black frame")
        self.run_tool(SEND.format(clip="ffmpeg", port=self.ports[0]))
        self.run_tool(GSTREAMER_SEND.format(port=self.ports[1]))
        wait_until(lambda: len(self.plant.get("/api/v1/sources?status=present")) == 3, "both send")

        order = ["ffmpeg", "gstreamer", "ffmpeg", "grey"]
        for source in order:
            self.take(source)
            wanted = [source] * CHECKED_FRAMES
            for name in outputs:
                wait_until(lambda: [clip for clip, _ in self.decoded(name)[-CHECKED_FRAMES:]] == wanted,
                           f"{name} decodes {source}")
        for name in outputs:
            frames = self.decoded(name)
            pairs = list(zip(frames, frames[1:]))
            self.assertEqual(frames[0][0], "black")
            self.assertEqual([after[0] for before, after in pairs if before[0] != after[0]], order)
            steps = {after[1] - before[1] for before, after in pairs if before[0] == after[0] in order[:2]}
            self.assertEqual(steps, {1}, name)

    def nmos(self, process: str, path: str, patch: Any = None) -> str:
        url = f"{self.plant.processes[process]['url']}/x-nmos/{path}"
        request = urllib.request.Request(url, patch and json.dumps(patch).encode(),
                                         {"Content-Type": "application/json"}, method=patch and "PATCH")
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return str(reply.read().decode())

    def test_nmos_describes_it_and_connects_its_sender(self) -> None:
        def listed(kind: str, label: str) -> Any:
            return json.loads(self.nmos("reg", f"query/v1.3/{kind}?label={label}%20video"))

        wait_until(lambda: listed("senders", "grey") and listed("receivers", "to-ffmpeg"), "they are listed")
        (flow,), (sender,) = listed("flows", "grey"), listed("senders", "grey")
        (receiver,) = listed("receivers", "to-ffmpeg")
        self.assertEqual((flow["media_type"], flow["bit_rate"]), ("video/H264", 8000))
        self.assertEqual((sender["bit_rate"], receiver["caps"]["media_types"]), (8252, ["video/H264"]))
        api = "connection/v1.1/single"
        sdp = self.nmos("in", f"{api}/senders/{sender['id']}/transportfile")
        patch = {"master_enable": True, "sender_id": sender["id"],
                 "activation": {"mode": "activate_immediate"},
                 "transport_file": {"type": "application/sdp", "data": sdp}}
        self.nmos("out", f"{api}/receivers/{receiver['id']}/staged", patch)
        self.plant.wait_for("to-ffmpeg", video="grey")

    def why(self) -> str:
        return str(self.plant.fabric("why", "to-ffmpeg").stdout)

    def test_a_bit_rate_too_low_for_its_route_is_refused_on_air_and_marked_after_a_restart(self) -> None:
        self.take("grey")
        self.plant.wait_for("to-ffmpeg", video="grey")
        lower = PLANT.replace("output =", 'max_bit_rate = "1Mbit/s", output =')
        (self.dir / "lower.toml").write_text(lower.format(ports=self.ports))
        applied = self.plant.fabric("apply", str(self.dir / "lower.toml"))
        self.assertIn("could not play its route: the formats differ", applied.stdout)

        self.plant.up.terminate()
        self.plant.up.wait()
        shutil.rmtree(self.plant.dir / "nodes")  # sockets, which cannot be copied
        self.plant = RunningPlant(self.dir / "lower.toml", stored=self.plant.dir)
        self.addCleanup(self.plant.stop)
        status = "/api/v1/destinations/to-ffmpeg"
        wait_until(lambda: "max_bit_rate" in self.plant.get(status).get("reason", ""), "status names it")
        wait_until(lambda: "up to 1 Mbit/s" in " ".join(self.why().split()), "why names it")

    def test_a_backup_gives_back_the_black_frame(self) -> None:
        backup, rebuilt = str(self.dir / "backup.json"), self.dir / "rebuilt"
        for command in (["backup", backup], ["unpack", backup, str(rebuilt)]):
            run = self.plant.fabric(*command)
            self.assertEqual(run.returncode, 0, run.stderr)
        self.assertEqual((rebuilt / "black.h264").read_bytes(), (self.dir / "black.h264").read_bytes())

    def test_why_says_what_is_refused(self) -> None:
        self.encode("groups", "testsrc2=", "-g 25 -bf 2")
        self.encode("large", "testsrc2=", "-g 1 -qp 18")
        self.run_tool(SEND.format(clip="groups", port=self.ports[0]))
        self.run_tool(SEND.format(clip="large", port=self.ports[2]))
        self.take("ffmpeg")
        wait_until(lambda: "cannot be cut on every frame" in " ".join(self.why().split()), "why names it")
        self.take("narrow")
        wait_until(lambda: "-maxrate 100000 -bufsize 4000" in " ".join(self.why().split()), "why names it")


if __name__ == "__main__":
    unittest.main()

"""ffmpeg sends 16 channels and a commentary into a real plant, and receives them mapped, through cuts."""
import itertools
import json
import shlex
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from media import SAMPLES_PER_FRAME, free_ports, holding
from running_plant import RunningPlant, wait_until

PLANT = """
house_rate = 25
formats.wide = {{ channels = 16, encoding = "L24", packet_time = "500us" }}
defaults.source = {{ node = "in", input_buffer = "600ms" }}
defaults.destination = {{ node = "out", link_offset = "500ms", route = "cam" }}
registry = [{{ name = "reg" }}]
router = [{{ name = "hub" }}]
node = [{{ name = ["in", "out"] }}]
link = [{{ a = "hub", b = ["reg", "in", "out"] }}]
source = [{more}
  {{ name = "cam", audio = {{ format = "wide", input = {ports[0]} }} }},
  {{ name = "booth", audio = {{ channels = 1, input = {ports[1]} }}, sync_by_arrival = true }},
  {{ name = "tones", audio = "wide" }},
]
destination = [
  {{ name = "pgm", audio = {{ format = "wide", output = {ports[2]} }}, audio2.into = "audio@15-16" }},
  {{ name = "mon", audio = {{ pick = "1-2", output = {ports[3]} }} }},
]
"""
FFMPEG = "ffmpeg -nostdin -v error"
SEND = FFMPEG + """ -re -stream_loop -1 -f s{bits}be -ar 48000 -ac {channels} -i {name}.pcm -c copy
    -f rtp -payload_type 97 rtp://127.0.0.1:{port}?localaddr=127.0.0.1"""
RECEIVE = FFMPEG + """ -protocol_whitelist file,udp,rtp -localaddr 127.0.0.1 -buffer_size 4000000
    -i {name}.sdp -c copy -flush_packets 1 -f s{bits}be {name}.pcm"""
CAMERA, BOOTH = bytes(range(1, 17)), bytes([99])
SHAPES = {"pgm": (16, 3), "mon": (2, 2)}  # channels, and bytes in a sample


class ChannelMaps(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.ports = free_ports(4)
        with holding(self.ports[2:]):  # so that the plant does not take the receivers' ports
            self.plant = RunningPlant(self.write_plant())
        self.addCleanup(self.plant.stop)

    def write_plant(self, more: str = "", text: str = PLANT) -> Path:
        (self.dir / "plant.toml").write_text(text.format(ports=self.ports, more=more))
        return self.dir / "plant.toml"

    def restart(self, file: Path) -> None:
        self.plant.up.terminate()
        self.plant.up.wait()
        shutil.rmtree(self.plant.dir / "nodes")  # sockets, which cannot be copied
        self.plant = RunningPlant(file, stored=self.plant.dir)
        self.addCleanup(self.plant.stop)

    def run_tool(self, command: str) -> None:
        tool = subprocess.Popen(shlex.split(command), cwd=self.dir, stdout=subprocess.DEVNULL)
        self.addCleanup(tool.wait)
        self.addCleanup(tool.send_signal, signal.SIGKILL)

    def send(self, name: str, channels: bytes, depth: int, port: int) -> None:
        """Each sample's top byte names its channel, and the next counts the samples."""
        cycle = b"".join(bytes([each, count, 0xFF][:depth]) for count in range(256) for each in channels)
        (self.dir / f"{name}.pcm").write_bytes(cycle * 1500)
        self.run_tool(SEND.format(name=name, bits=8 * depth, channels=len(channels), port=port))

    def heard(self, name: str, last: int = 0) -> list[tuple[bytes, bytes]]:
        """The channels and counts of each instant."""
        channels, depth = SHAPES[name]
        file, width = self.dir / f"{name}.pcm", channels * depth
        data = file.read_bytes() if file.exists() else b""
        ends = range(width, len(data) + 1, width)[-last:]
        return [(data[end - width:end:depth], data[end - width + 1:end:depth]) for end in ends]

    def hear(self, **wanted: bytes) -> None:
        for name, channels in wanted.items():
            wait_until(lambda: {each for each, _ in self.heard(name, 5 * SAMPLES_PER_FRAME)} == {channels},
                       f"{name} has channels {list(channels)}")

    def fabric(self, *arguments: str, stdin: str = "") -> str:
        result = self.plant.fabric(*arguments, stdin=stdin)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return str(result.stdout)

    def nmos(self, node: str, path: str, patch: Any = None) -> Any:
        body, method = (json.dumps(patch).encode(), "PATCH") if patch else (None, "GET")
        request = Request(self.plant.processes[node]["url"] + path, body, method=method)
        with build_opener(ProxyHandler({})).open(request) as reply:
            return json.load(reply)

    def take(self, mon: str, pgm: str) -> Any:
        routes = [{"destination": "mon", "audio": mon}, {"destination": "pgm", "audio2": pgm}]
        return self.plant.post({"routes": routes})[1]

    def test_each_map_cuts_on_its_frame_and_no_sample_is_lost(self) -> None:
        self.send("cam", CAMERA, 3, self.ports[0])
        self.send("booth", BOOTH, 2, self.ports[1])
        wait_until(lambda: len(self.plant.get("/api/v1/sources?status=present")) == 3, "both send")
        for name, (_, depth) in SHAPES.items():
            self.plant.wait_for(name)
            (self.dir / f"{name}.sdp").write_text(self.plant.get(f"/api/v1/destinations/{name}/sdp"))
            self.run_tool(RECEIVE.format(name=name, bits=8 * depth))
        maps = [{"pgm": CAMERA, "mon": bytes([1, 2])},
                {"pgm": CAMERA[:14] + 2 * BOOTH, "mon": bytes([8, 7])},
                {"pgm": CAMERA[:14] + bytes([3, 4]), "mon": bytes([16, 16])}]
        self.hear(**maps[0])
        salvos = [self.take(mon="cam@8-7", pgm="booth@1")]
        self.hear(**maps[1])
        salvos.append(self.take(mon="cam:audio@16", pgm="cam@3-4"))
        self.hear(**maps[2])
        salvos.append(self.plant.call("POST", "/api/v1/undo", {})[1])
        self.hear(**maps[1])

        for place, name in enumerate(["mon", "pgm"]):
            heard = self.heard(name)
            runs = [(key, len(list(run))) for key, run in itertools.groupby(each for each, _ in heard)]
            self.assertEqual([channels for channels, _ in runs], [maps[step][name] for step in (0, 1, 2, 1)])
            records = [self.plant.get(f"/api/v1/salvos/{each['id']}") for each in salvos]
            cuts = [each["routes"][place]["frame"] for each in records]
            self.assertEqual([length for _, length in runs[1:3]],
                             [(end - start) * SAMPLES_PER_FRAME for start, end in zip(cuts, cuts[1:])])
            steps = {(after[1][0] - before[1][0]) % 256 for before, after in zip(heard, heard[1:])}
            self.assertEqual(steps, {1})

    def test_whatever_keeps_a_route_keeps_its_channels(self) -> None:
        wait_until(lambda: self.plant.get("/api/v1/sources?status=present"), "the tones are there")
        salvo = self.take(mon="tones@5-6", pgm="tones@9")
        self.assertEqual(salvo["rejected"], 0, salvo)
        self.plant.wait_for("mon", audio="tones@5-6")
        before = self.plant.wanted()
        self.fabric("backup", str(self.dir / "backup.json"))
        sheet, backup = self.fabric("export"), (self.dir / "backup.json").read_text()
        routes = [{"destination": "mon", "audio": "tones@7-8"}]
        self.plant.call("PUT", "/api/v1/saved/next", {"routes": routes})

        self.fabric("lock", "mon", "--reason", "on air")
        self.assertIn("locked", self.plant.fabric("fire", "next").stdout)
        self.fabric("unlock", "mon")
        for command, text in [("salvo - --force", sheet), ("restore - --confirm", backup)]:
            self.fabric("fire", "next")
            self.plant.wait_for("mon", audio="tones@7-8")
            self.fabric(*command.split(), stdin=text)
            self.plant.wait_for("mon", audio="tones@5-6")
            self.assertEqual(self.plant.wanted(), before)
        self.assertRegex(self.fabric("as-run"), "mon +audio +tones@5-6 +tones@7-8")

        refused = self.take(mon="tones@16-17", pgm="tones@0")["routes"]
        self.assertIn("there is no channel 17", refused[0]["reason"])
        self.assertIn("from 1 to 64", refused[1]["reason"])
        without = self.write_plant(text=PLANT.replace('"tones"', '"other"'))
        self.assertIn('"tones" is in use', self.plant.fabric("apply", str(without)).stdout)

        self.restart(self.write_plant(more='{ name = "first", audio = true },'))
        self.plant.wait_for("mon", audio="tones@5-6")
        self.assertEqual(self.plant.wanted(), before)

    def test_an_activation_of_the_same_sender_keeps_its_channels(self) -> None:
        wait_until(lambda: self.plant.get("/api/v1/sources?status=present"), "the tones are there")
        self.fabric("take", "pgm", "--audio", "tones@16-1")
        self.plant.wait_for("pgm", audio="tones@16-1")
        receivers = self.nmos("out", "/x-nmos/node/v1.3/receivers")
        receiver = next(each["id"] for each in receivers if each["label"] == "pgm audio")
        path = f"/x-nmos/connection/v1.1/single/receivers/{receiver}"
        senders = self.nmos("in", "/x-nmos/node/v1.3/senders")
        sender = next(each["id"] for each in senders if each["label"] == "tones audio")
        wait_until(lambda: self.nmos("out", f"{path}/active")["sender_id"] == sender, "IS-05 shows it")
        self.nmos("out", f"{path}/staged", {"activation": {"mode": "activate_immediate"}})
        wait_until(lambda: "nmos-" in self.fabric("history"), "the replica shows it")
        self.assertEqual(self.plant.wanted()["pgm"]["audio"], "tones@16-1")

    def test_sound_that_no_longer_fits_stops_no_take_of_another_level(self) -> None:
        self.plant.up.terminate()
        self.plant.up.wait()
        picking = PLANT.replace('format = "wide", output', 'pick = "9", output')
        picking = picking.replace(', route = "cam"', "").replace("audio@15-16", "audio@2")
        self.plant = RunningPlant(self.write_plant(text=picking))
        self.addCleanup(self.plant.stop)
        wait_until(lambda: self.plant.fabric("take", "pgm", "tones").returncode == 0, "it takes the tones")
        self.plant.wait_for("pgm", audio="tones")
        self.restart(self.write_plant(text=picking.replace('pick = "9"', 'pick = "17"')))
        wait_until(lambda: "no longer fit" in str(self.plant.get("/api/v1/destinations/pgm")), "it is marked")
        wait_until(lambda: self.plant.get("/api/v1/sources?status=present"), "the tones are there")
        self.fabric("take", "pgm", "--audio2", "tones@1")
        shown = "/api/v1/destinations/pgm"
        wait_until(lambda: self.plant.get(shown)["active"]["audio2"] == "tones@1", "that level cuts")
        self.assertIn("the formats differ", self.plant.fabric("take", "pgm", "--audio", "tones").stdout)


if __name__ == "__main__":
    unittest.main()

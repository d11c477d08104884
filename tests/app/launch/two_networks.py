"""Plays a plant across three cables under Debian's socket limits, and spoils one network at a time.

Its network namespaces are private and have no route out. Usage: two_networks.py FABRIC SMALL_BUFFERS_LIBRARY
"""
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

FABRIC, SMALL_BUFFERS = sys.argv[1:3]
PLANT = Path(__file__).with_suffix(".toml")
CABLES = {"red": "192.0.2", "blue": "203.0.113", "office": "198.51.100"}
STUDIO = "ip netns exec studio"


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def lay_cable(name: str) -> None:
    shell(f"ip link add name {name} type veth peer name {name} netns studio")
    for ip, end in (("ip -n studio", 1), ("ip", 2)):
        shell(f"{ip} address add {CABLES[name]}.{end}/24 dev {name} && {ip} link set {name} up")


class Patient(unittest.TestCase):
    def eventually(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)


class TwoNetworks(Patient):
    def setUp(self) -> None:
        shell("mount -t tmpfs none /run && ip netns add studio")
        self.addCleanup(shell, "; ".join(f"ip link delete {name}" for name in CABLES))
        shell("ip link set lo up && ip -n studio link set lo up")
        for name in CABLES:
            lay_cable(name)
        self.work = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.secrets = self.work / "secrets"
        subprocess.run([FABRIC, "credentials", PLANT, self.secrets], check=True)
        small = {**os.environ, "LD_PRELOAD": SMALL_BUFFERS, "ASAN_OPTIONS": "verify_asan_link_order=0"}
        for host, prefix in (("studio", STUDIO), ("gallery", "")):
            options = ["--host", host, "--dir", str(self.work / host), "--credentials", str(self.secrets)]
            command = [*prefix.split(), FABRIC, "up", str(PLANT), *options]
            up = self.enterContext(subprocess.Popen(command, env=small))
            self.addCleanup(up.terminate)
        listings = [self.work / host / "plant.json" for host in ("studio", "gallery")]
        self.eventually(lambda: all(listing.exists() for listing in listings))
        processes = [each for listing in listings for each in json.loads(listing.read_text())["processes"]]
        self.urls = {process["name"]: process["url"] for process in processes}

    def get(self, process: str, path: str) -> str:
        token = (self.secrets / "viewer.token").read_text().strip()
        request = Request(self.urls[process] + path, headers={"Authorization": f"Bearer {token}"})
        context = ssl.create_default_context(cafile=self.secrets / "authority.pem")
        with urlopen(request, context=context) as answer:
            return str(answer.read(), "utf-8")

    def count(self, process: str, name: str) -> float:
        return float(re.findall(rf"(?m)^fabric_{name}\b\S* (\S+)", self.get(process, "/metrics"))[0])

    def destinations(self) -> dict[str, Any]:
        return {row["name"]: row for row in json.loads(self.get("reg", "/api/v1/destinations"))}

    def live(self) -> set[str]:
        return {name for name, row in self.destinations().items() if row["status"] == "live"}

    def assert_every_packet_is_sent(self) -> None:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            listener.bind(("192.0.2.2", 6000))
            listener.settimeout(20)
            numbers = [int.from_bytes(listener.recv(2000)[2:4], "big") for _ in range(2000)]
        self.assertEqual(self.count("out", "edge_sends_failed"), 0)
        self.assertEqual((numbers[-1] - numbers[0]) % 65536, len(numbers) - 1)

    def assert_no_frame_is_marked(self, fault: str) -> None:
        before = self.count("out", "frames_marked")
        shell(fault)
        time.sleep(3)
        self.assertEqual(self.count("out", "frames_marked"), before)

    def assert_each_leg_names_its_own_address(self) -> None:
        addresses = ["192.0.2.1", "203.0.113.1"]
        senders = "/x-nmos/connection/v1.1/single/senders/"
        sender = senders + json.loads(self.get("in", senders))[0]
        active, constraints = (json.loads(self.get("in", sender + end)) for end in ("active", "constraints"))
        self.assertEqual([leg["source_ip"] for leg in active["transport_params"]], addresses)
        self.assertEqual([leg["source_ip"]["enum"][0] for leg in constraints], addresses)
        sdp = self.get("reg", "/api/v1/destinations/send/sdp")
        self.assertIn("a=group:DUP audio audio-blue", sdp)
        self.assertEqual(re.findall(r"source-filter: incl IN IP4 239.1.1.1 (\S+)", sdp), addresses)

    def test_a_plane_comes_back_when_its_interface_is_made_again(self) -> None:
        def protections() -> set[str]:
            return {self.destinations()[name]["protection"] for name in ("mon1", "send", "back")}

        for cable in ("red", "blue"):
            self.eventually(lambda: protections() == {"both"})
            shell(f"ip link delete {cable}")
            self.eventually(lambda: "both" not in protections())
            lay_cable(cable)
        self.eventually(lambda: protections() == {"both"})

    def test_so_it_does_if_a_node_hands_over_before_it_has_noticed(self) -> None:
        def protection() -> str:
            return str(self.destinations()["mon1"]["protection"])

        def hands_over() -> bool:
            return subprocess.run([FABRIC, "restart", "in", "--dir", self.work / "studio"]).returncode == 0

        for _ in range(3):  # it looks once a second
            self.eventually(lambda: protection() == "both")
            shell("ip link delete blue")
            self.eventually(lambda: protection() != "both")
            lay_cable("blue")
            self.eventually(hands_over)
        self.eventually(lambda: protection() == "both")

    def test_a_node_starts_while_an_interface_is_missing(self) -> None:
        def protections() -> set[str]:
            return {self.destinations()[name]["protection"] for name in ("mon1", "send", "back")}

        listing = json.loads((self.work / "studio/plant.json").read_text())["processes"]
        node = next(each for each in listing if each["name"] == "in")
        os.kill(node["pid"], signal.SIGKILL)
        self.eventually(lambda: "mon1" not in self.live())
        shell("ip link delete blue")
        try:
            self.addCleanup(self.enterContext(subprocess.Popen([*STUDIO.split(), *node["argv"]])).terminate)
            self.eventually(lambda: {"mon1", "send", "back"} <= self.live() and "both" not in protections())
        finally:
            lay_cable("blue")
        self.eventually(lambda: protections() == {"both"})

    def test_takes_go_on_by_one_plane_without_the_management_network(self) -> None:
        def plays(source: str) -> bool:
            access = [f"--ca={self.secrets}/authority.pem", f"--token-file={self.secrets}/operator.token"]
            row = self.destinations()["send"]
            if row["wanted"]["audio"] != source or row["status"] == "failed":
                subprocess.run([FABRIC, "take", "send", source, "--url", self.urls["reg"], *access])
            return bool(row["status"] == "live" and row["active"]["audio"] == source)

        self.eventually(lambda: "send" in self.live())
        shell("ip -n studio link set office down && ip -n studio link set red down")
        self.eventually(lambda: plays("cam2"))

    def test_trouble_with_one_peer_stays_with_it(self) -> None:
        self.eventually(lambda: self.live() == {"mon1", "mon2", "send", "back", "heard"})
        self.assertEqual(self.destinations()["off101"]["reason"], "its plain RTP is not being sent")
        self.assert_each_leg_names_its_own_address()
        self.assert_every_packet_is_sent()
        self.assertGreater(self.count("out", "edge_hosts_set_apart"), 0)

        half_the_media = "tbf rate 8mbit burst 32k limit 1500k"
        self.assert_no_frame_is_marked(f"{STUDIO} tc qdisc add dev red root {half_the_media}")
        self.eventually(lambda: self.destinations()["mon1"]["protection"] == "single")
        shell(f"{STUDIO} tc qdisc del dev red root")
        self.eventually(lambda: self.destinations()["mon1"]["protection"] == "both")
        self.assert_no_frame_is_marked("ip -n studio link set blue down")
        self.eventually(lambda: self.destinations()["send"]["protection"] == "single")
        self.assertIn("send", self.live())

        self.assertEqual(self.count("in", "datagrams_fragmented"), 0)
        self.assert_no_frame_is_marked("ip -n studio link set red mtu 1280")
        self.assertGreater(self.count("in", "datagrams_fragmented"), 0)
        log = (self.work / "studio/logs/in.log").read_text()
        self.assertIn("the path to 192.0.2.2 has an MTU of 1280", log)


class Gateway(Patient):
    def test_an_output_beyond_it_is_not_live_with_its_cable_out(self) -> None:
        shell("ip link set lo up && ip link add name out type veth peer name wall")
        self.addCleanup(shell, "ip link delete out")
        shell("ip address add 192.0.2.1/24 dev out && ip link set out up && ip link set wall up")
        shell("ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev out")
        shell("ip route add 198.51.100.0/24 via 192.0.2.2")
        work = Path(self.enterContext(tempfile.TemporaryDirectory()))
        plant = PLANT.with_name("gateway.toml")
        secrets = work / "secrets"
        subprocess.run([FABRIC, "credentials", plant, secrets], check=True)
        up = subprocess.Popen([FABRIC, "up", plant, "--dir", work / "run", "--credentials", secrets])
        self.addCleanup(self.enterContext(up).terminate)

        def says(words: str) -> bool:
            command: list[Any] = [FABRIC, "status", "--json", "--dir", work / "run"]
            command += ["--ca", secrets / "authority.pem", "--token-file", secrets / "viewer.token"]
            return words in subprocess.run(command, capture_output=True, text=True).stdout

        self.eventually(lambda: says('"live"'))
        shell("ip link set wall down")
        time.sleep(6)  # longer than a failed send is remembered
        self.eventually(lambda: says("its plain RTP is not being sent"))
        shell("ip link set wall up")
        self.eventually(lambda: says('"live"'))


if __name__ == "__main__":
    os.environ["PATH"] += ":/usr/sbin"
    if len(sys.argv) == 3:
        private = ["unshare", "--net", "--mount"] + (["--map-root-user"] if os.getuid() else [])
        if subprocess.run([*private, "true"], check=False).returncode:
            sys.exit(77)
        os.execvp("unshare", [*private, sys.executable, *sys.argv, "inside"])
    unittest.main(argv=sys.argv[:1])

"""Plays a plant across three cables under Debian's socket limits, and spoils one network at a time.

Its network namespaces are private and have no route out. Usage: two_networks.py FABRIC SMALL_BUFFERS_LIBRARY
"""
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from urllib.request import Request, urlopen

FABRIC, SMALL_BUFFERS = sys.argv[1:3]
PLANT = Path(__file__).with_suffix(".toml")
CABLES = {"red": "192.0.2", "blue": "203.0.113", "office": "198.51.100"}
STUDIO = "ip netns exec studio"


def shell(command):
    subprocess.run(command, shell=True, check=True)


class TwoNetworks(unittest.TestCase):
    def setUp(self):
        shell("mount -t tmpfs none /run && ip netns add studio && ip link set lo up && ip -n studio link set lo up")
        for name, network in CABLES.items():
            shell(f"ip link add name {name} type veth peer name {name} netns studio")
            for ip, host in (("ip -n studio", 1), ("ip", 2)):
                shell(f"{ip} address add {network}.{host}/24 dev {name} && {ip} link set {name} up")
        self.work = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.secrets = self.work / "secrets"
        subprocess.run([FABRIC, "credentials", PLANT, self.secrets], check=True)
        small = {**os.environ, "LD_PRELOAD": SMALL_BUFFERS, "ASAN_OPTIONS": "verify_asan_link_order=0"}
        for host, prefix in (("studio", STUDIO.split()), ("gallery", [])):
            options = ["--host", host, "--dir", self.work / host, "--credentials", self.secrets]
            up = self.enterContext(subprocess.Popen([*prefix, FABRIC, "up", PLANT, *options], env=small))
            self.addCleanup(up.terminate)
        listings = [self.work / host / "plant.json" for host in ("studio", "gallery")]
        self.eventually(lambda: all(listing.exists() for listing in listings))
        self.urls = {p["name"]: p["url"] for listing in listings for p in json.loads(listing.read_text())["processes"]}

    def eventually(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)

    def get(self, process, path):
        token = (self.secrets / "viewer.token").read_text().strip()
        request = Request(self.urls[process] + path, headers={"Authorization": f"Bearer {token}"})
        with urlopen(request, context=ssl.create_default_context(cafile=self.secrets / "authority.pem")) as answer:
            return answer.read().decode()

    def count(self, process, name):
        return float(re.search(rf"^fabric_{name}\b\S* (\S+)", self.get(process, "/metrics"), re.MULTILINE)[1])

    def destinations(self):
        return {row["name"]: row for row in json.loads(self.get("reg", "/api/v1/destinations"))}

    def live(self):
        return {name for name, row in self.destinations().items() if row["status"] == "live"}

    def assert_every_packet_is_sent(self):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            listener.bind(("192.0.2.2", 6000))
            listener.settimeout(20)
            numbers = [int.from_bytes(listener.recv(2000)[2:4], "big") for _ in range(2000)]
        self.assertEqual((numbers[-1] - numbers[0]) % 65536, len(numbers) - 1)

    def assert_no_frame_is_marked(self, fault):
        before = self.count("out", "frames_marked")
        shell(fault)
        time.sleep(3)
        self.assertEqual(self.count("out", "frames_marked"), before)

    def test_trouble_with_one_peer_stays_with_it(self):
        self.eventually(lambda: self.live() == {"mon1", "mon2", "send", "back", "heard"})
        self.assertEqual(self.destinations()["off101"]["reason"], "its plain RTP is not being sent")
        self.assert_every_packet_is_sent()
        self.assertGreater(self.count("out", "edge_hosts_set_apart"), 0)

        self.assert_no_frame_is_marked(f"{STUDIO} tc qdisc add dev red root tbf rate 8mbit burst 32k limit 1500k")
        self.eventually(lambda: self.destinations()["mon1"]["protection"] == "single")
        shell(f"{STUDIO} tc qdisc del dev red root")
        self.eventually(lambda: self.destinations()["mon1"]["protection"] == "both")
        self.assert_no_frame_is_marked("ip -n studio link set blue down")
        self.eventually(lambda: self.destinations()["send"]["protection"] == "single")
        self.assertIn("send", self.live())

        self.assertEqual(self.count("in", "datagrams_fragmented"), 0)
        self.assert_no_frame_is_marked("ip -n studio link set red mtu 1280")
        self.assertGreater(self.count("in", "datagrams_fragmented"), 0)
        self.assertIn("the path to 192.0.2.2 has an MTU of 1280", (self.work / "studio/logs/in.log").read_text())


if __name__ == "__main__":
    os.environ["PATH"] += ":/usr/sbin"
    if len(sys.argv) == 3:
        private = ["unshare", "--net", "--mount"] + (["--map-root-user"] if os.getuid() else [])
        if subprocess.run([*private, "true"], check=False).returncode:
            sys.exit(77)
        os.execvp("unshare", [*private, sys.executable, *sys.argv, "inside"])
    unittest.main(argv=sys.argv[:1])

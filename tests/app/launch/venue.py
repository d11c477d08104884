"""A truck joins from behind NAT on two lossy lines, as docs/venues.md says, and its lines are then spoiled.

    studio --- internet (NAT, loses 1% each way) === two lines === truck

Its network namespaces are private and have no route out. Usage: venue.py FABRIC
"""
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

from running_plant import check_reply, wait_until

FABRIC = sys.argv[1]
PLANT = Path(__file__).with_suffix(".toml")
TRUCK = ["ip", "netns", "exec", "truck"]
WORDS = b"the commentator's own words, which no line shows"
NETWORK = """
mount -t tmpfs none /run && ip link set lo up && ip netns add internet && ip netns add truck
ip -n truck link set lo up
ip link add name wan type veth peer name wan netns internet
ip address add 192.0.2.1/24 dev wan && ip link set wan up && ip route add default via 192.0.2.2 onlink dev wan
for end in 2 11 12 13; do ip -n internet address add 192.0.2.$end/24 dev wan; done
ip -n internet link set wan up
for n in 1 2; do
  ip -n internet link add name line$n type veth peer name line$n netns truck
  ip -n internet address add 10.0.$n.1/24 dev line$n && ip -n internet link set line$n up
  ip -n truck address add 10.0.$n.2/24 dev line$n && ip -n truck link set line$n up
  ip -n truck route add default via 10.0.$n.1 metric $n
done
ip netns exec truck sh -c 'for each in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $each; done'
ip netns exec internet sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
ip netns exec internet nft 'table ip net {
  chain out { type nat hook postrouting priority 100
    ip saddr 10.0.1.2 snat to 192.0.2.11 random; ip saddr 10.0.2.2 snat to 192.0.2.12 random
    ip saddr 10.0.2.3 snat to 192.0.2.13 random; }
  chain through { type filter hook forward priority 0
    meta l4proto != udp drop; iifname wan ct state new drop; numgen random mod 100 0 drop; }
}'
echo '192.0.2.1 hub.test' > /run/hosts && mount --bind /run/hosts /etc/hosts
"""
MICROPHONE = f"""
import socket, struct, time
out, began = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
for n in range(1 << 20):
    time.sleep(max(0, began + n / 1000 - time.monotonic()))
    out.sendto(struct.pack("!BBHII", 0x80, 97, n % 65536, n * 48, 1) + {WORDS!r} * 2, ("127.0.0.1", 6000))
"""


def shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True)


class Venue(unittest.TestCase):
    def setUp(self) -> None:
        shell(NETWORK)
        self.work = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.secrets = self.work / "secrets"
        subprocess.run([FABRIC, "credentials", PLANT, self.secrets], check=True)
        self.start_studio(PLANT, "studio")

    def start_studio(self, plant: Path, folder: str) -> None:
        where = ["--dir", self.work / folder, "--credentials", self.secrets]
        self.studio = self.start(FABRIC, "up", plant, "--host", "studio", "--new-plant", *where)
        wait_until(lambda: self.fabric("status", "pgm", "--check").returncode == 0, "the studio plays")

    def start(self, *argv: Any) -> "subprocess.Popen[bytes]":
        process = self.enterContext(subprocess.Popen(argv))
        self.addCleanup(process.terminate)
        return process

    def fabric(self, *words: Any) -> "subprocess.CompletedProcess[str]":
        keys = ["--ca", self.secrets / "authority.pem", "--token-file", self.secrets / "admin.token"]
        argv = [FABRIC, *words, "--url", "https://192.0.2.1:7000", *keys]
        return subprocess.run(argv, text=True, capture_output=True)

    def ask(self, *words: str) -> Any:
        return json.loads(self.fabric(*words, "--json").stdout)

    def hub_count(self, name: str) -> int:
        token = (self.secrets / "viewer.token").read_text().strip()
        request = Request("https://192.0.2.1:7006/metrics", headers={"Authorization": f"Bearer {token}"})
        context = ssl.create_default_context(cafile=self.secrets / "authority.pem")
        with urlopen(request, context=context) as answer:
            return int(re.findall(rf"(?m)^fabric_{name}\b\S* (\d+)", str(answer.read(), "utf-8"))[0])

    def await_lines(self, *wanted: str) -> None:
        def lines() -> list[str]:
            hosts = self.ask("hosts")
            check_reply("GET", "/api/v1/hosts", 200, "application/json", hosts)
            return [each["from"].split(":")[0] if each["status"] == "up" else each["status"]
                    for each in hosts[0]["lines"]]

        wait_until(lambda: lines() == list(wanted), f"the lines are {wanted}")

    def switch_to(self, camera: str) -> None:
        def plays(name: str) -> bool:
            row = self.ask("status", name)[0]
            return row["status"] == "live" and set(row["active"].values()) == {camera}

        for name in ("pgm", "return"):
            wait_until(lambda: self.fabric("take", name, camera).returncode == 0, f"{name} may take {camera}")
            wait_until(lambda: plays(name), f"{name} plays {camera}")

    def invite(self) -> str:
        answer = self.ask("invite", "truck")
        check_reply("POST", "/api/v1/admin/hosts/truck/invitation", 201, "application/json", answer)
        return str(answer["invitation"])

    def join(self, *invitation: str) -> "subprocess.Popen[bytes]":
        return self.start(*TRUCK, FABRIC, "join", *invitation, "--dir", self.work / "truck")

    def assert_refused(self, invitation: str, cause: str) -> None:
        argv = [*TRUCK, FABRIC, "join", invitation, "--dir", str(self.work / "thief")]
        run = subprocess.run(argv, text=True, capture_output=True, timeout=60)
        self.assertEqual(run.returncode, 1)
        self.assertIn(cause, run.stderr)

    def capture_while_the_words_are_heard(self) -> list[bytes]:
        """All that crosses the studio's cable until they have come out of the gallery a thousand times."""
        frames: list[bytes] = []
        done = threading.Event()
        # With a protocol before it is bound, it would also hear the gallery's own output on loopback.
        tap = self.enterContext(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0))
        tap.bind(("wan", 3))

        def listen() -> None:
            while not done.is_set():
                frames.append(tap.recv(1 << 16))

        threading.Thread(target=listen, daemon=True).start()
        with socket.socket(type=socket.SOCK_DGRAM) as speaker:
            speaker.bind(("192.0.2.1", 6100))
            speaker.settimeout(60)
            deadline = time.monotonic() + 60
            for _ in range(1000):
                while WORDS not in speaker.recv(2000):
                    self.assertLess(time.monotonic(), deadline)
        done.set()
        return list(frames)

    def assert_a_recording_is_refused(self, frames: list[bytes]) -> None:
        port = (7801).to_bytes(2, "big")
        to_blue = [each[42:] for each in frames if each[36:38] == port and len(each) <= 1514]
        names = ("datagrams_replayed_or_early", "datagrams_forged", "datagrams_from_strangers")
        before = {name: self.hub_count(name) for name in names}

        def counted() -> bool:
            with socket.socket(type=socket.SOCK_DGRAM) as out:
                for datagram in to_blue[-20:]:
                    for each in (datagram, datagram[:-1], datagram[:9]):
                        out.sendto(each, ("192.0.2.1", 7801))
            return all(self.hub_count(name) > before[name] for name in names)

        wait_until(counted, "the hub has counted each kind")

    def test_a_match_day(self) -> None:
        invitation = self.invite()
        self.assert_refused(invitation[:-5], "cut short")
        truck = self.join(invitation)
        self.start(*TRUCK, sys.executable, "-c", MICROPHONE)
        self.await_lines("192.0.2.11", "192.0.2.12")
        wait_until((self.work / "truck/plant.json").exists, "the truck says that it plays")
        self.switch_to("cam1")
        self.assert_refused(invitation, "has been used")
        held = b"".join(each.read_bytes() for each in (self.work / "truck").iterdir() if each.is_file())
        for secret in (*self.secrets.glob("*.token"), self.secrets / "link.key"):
            self.assertNotIn(secret.read_bytes().strip(), held)

        frames = self.capture_while_the_words_are_heard()
        self.assertGreater(sum(map(len, frames)), 1000 * len(WORDS))
        self.assertFalse(any(WORDS[:12] in each for each in frames))
        self.assert_a_recording_is_refused(frames)

        shell("ip -n internet link set line1 down")
        self.switch_to("cam2")
        self.await_lines("down", "192.0.2.12")
        shell("ip -n truck address flush dev line2 && ip -n truck address add 10.0.2.3/24 dev line2")
        shell("ip -n truck route add default via 10.0.2.1 metric 2")
        self.switch_to("cam1")
        self.await_lines("down", "192.0.2.13")
        shell("ip -n internet link set line1 up")
        self.await_lines("192.0.2.11", "192.0.2.13")

        # Both lines drop full-size packets, one way and with no word.
        shell("ip netns exec internet nft 'add table ip narrow; add chain ip narrow through "
              "{ type filter hook forward priority 1; }; add rule ip narrow through "
              "iifname wan ip length gt 1400 drop'")
        self.await_lines("narrow", "narrow")
        wait_until(lambda: "drops full-size" in self.fabric("status", "--nodes").stdout, "status says so")
        self.assertEqual(self.fabric("status", "--nodes", "--check").returncode, 8)
        shell("ip netns exec internet nft delete table ip narrow")
        self.await_lines("192.0.2.11", "192.0.2.13")

        edited = self.work / "edited.toml"
        edited.write_text(PLANT.read_text().replace("cam{1..2}", "cam{1..3}"))
        wait_until(lambda: self.fabric("apply", edited, "--no-wait").returncode == 0, "the change is made")
        self.switch_to("cam3")
        restart = [*TRUCK, FABRIC, "restart", "truck", "--dir", str(self.work / "truck")]
        wait_until(lambda: subprocess.run(restart).returncode == 0, "the node hands over")
        self.switch_to("cam2")
        truck.terminate()
        truck.wait()
        truck = self.join()
        self.switch_to("cam1")

        self.assertIn("revoke it first", self.fabric("invite", "truck").stderr)
        self.assertEqual(self.fabric("hosts", "--revoke", "truck", "--timeout", "60").returncode, 0)
        self.await_lines("down", "down")
        wait_until(lambda: self.ask("status", "pgm")[0]["status"] == "marked", "its camera is gone")
        self.assertEqual(self.fabric("status", "--nodes", "--check").returncode, 8)
        truck.terminate()
        truck.wait()
        self.join(self.invite())
        self.switch_to("cam2")

        # The studio is built again, from nothing but its credentials and a backup.
        backup = self.work / "backup.json"
        self.assertEqual(self.fabric("backup", backup).returncode, 0)
        self.studio.terminate()
        self.studio.wait()
        self.start_studio(edited, "rebuilt")
        self.assertEqual(self.ask("hosts")[0]["status"], "uninvited")
        wait_until(lambda: self.fabric("restore", backup, "--confirm").returncode == 0, "it is restored")
        self.switch_to("cam1")


if __name__ == "__main__":
    os.environ["PATH"] += ":/usr/sbin"
    if len(sys.argv) == 2:
        private = ["unshare", "--net", "--mount"]
        if subprocess.run([*private, "nft", "add", "table", "ip", "trial"], check=False).returncode:
            sys.exit(77)
        os.execvp("unshare", [*private, sys.executable, "-B", *sys.argv, "inside"])
    unittest.main(argv=sys.argv[:1])

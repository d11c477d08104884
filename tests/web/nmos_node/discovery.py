"""DNS-SD, through a real Avahi daemon. with_avahi.sh gives it a network of its own."""
import os
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from nmos_plant import Device
from running_plant import FABRIC, PLANT_FILE, RunningPlant, wait_until

SETTINGS = """
allowed_networks = ["127.0.0.1"]
dns_sd = { advertise = true, browse = true, priority = 0 }
"""
ON_AN_INTERFACE = """
name = "found"
house_rate = 25
dns_sd = { advertise = true }
registry = [{ name = "reg", address = "192.0.2.1" }]
node = [{ name = "box" }]
link = [{ a = "reg", b = "hub" }, { a = "box", b = "hub" }]
router = [{ name = "hub" }]
source = [{ name = "tone", node = "box", audio = true }]
destination = [{ name = "speaker", node = "box", audio = true, route = "tone", link_offset = "200ms" }]
"""


def advertised(kind: str) -> dict[str, set[str]]:
    """The text of each instance, by its address and port."""
    command = ["avahi-browse", "--parsable", "--resolve", "--terminate", f"_nmos-{kind}._tcp"]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    rows = [line.split(";") for line in lines if line.startswith("=")]
    return {f"{row[7]}:{row[8]}": set(row[9].replace('"', "").split()) for row in rows}


def beats(registry: Device) -> int:
    return sum("/health/" in path for _, path, _ in registry.heard)


class Discovery(unittest.TestCase):
    def start(self, *command: str) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        return process

    def offer(self, priority: int, statuses: list[int], **text: Any) -> Device:
        """A registry that answers a heartbeat with the last of `statuses`."""
        registry = self.enterContext(
            Device(lambda _, path: (statuses[-1] if "/health/" in path else 201, "{}"))
        )
        text = {"api_proto": "http", "api_ver": "v1.2,v1.3", "api_auth": "false", "pri": priority, **text}
        pairs = [f"{key}={value}" for key, value in text.items()]
        port = str(registry.server_port)
        self.start("avahi-publish", "--service", port, "_nmos-register._tcp", port, *pairs)
        wait_until(lambda: f"127.0.0.1:{port}" in advertised("register"), "it is advertised")
        return registry

    def play(self, text: str, *options: str) -> RunningPlant:
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        file.write_text(text)
        plant = RunningPlant(file, options=options)
        self.addCleanup(plant.stop)
        return plant

    def test_a_node_that_starts_takes_the_best_registry_whichever_answers_first(self) -> None:
        for priorities in ((0, 100), (100, 0)):
            self.start(*os.environ["AVAHI"].split())
            wait_until(lambda: subprocess.run(["avahi-browse", "-at"]).returncode == 0, "the daemon runs")
            registries = {priority: self.offer(priority, [200]) for priority in priorities}
            self.play("dns_sd = { browse = true }\n" + PLANT_FILE.read_text())
            wait_until(lambda: any(beats(each) for each in registries.values()), "a node registers")
            self.assertEqual(registries[100].heard, [])
            self.doCleanups()

    def test_a_replica_is_advertised_again_once_its_interface_is_made_again(self) -> None:
        def make_interface() -> None:
            commands = "link add near type veth peer name far", "address add 192.0.2.1/24 dev near"
            for command in (*commands, "link set far up", "link set near up"):
                subprocess.run(["ip", *command.split()], check=True)

        make_interface()
        self.addCleanup(lambda: subprocess.run(["ip", "link", "delete", "near"]))
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "plant.toml").write_text(ON_AN_INTERFACE)
        subprocess.run([FABRIC, "credentials", folder / "plant.toml", folder / "keys"], check=True)
        self.start(*os.environ["AVAHI"].split())
        self.play(ON_AN_INTERFACE, "--credentials", str(folder / "keys"))
        wait_until(lambda: advertised("register"), "it is advertised")
        subprocess.run(["ip", "link", "delete", "near"], check=True)
        wait_until(lambda: not advertised("register"), "it has gone")
        make_interface()
        wait_until(lambda: advertised("register"), "it is advertised again")

    def test_replicas_are_advertised_and_nodes_find_other_registries(self) -> None:
        plant = self.play(SETTINGS + PLANT_FILE.read_text())  # with no daemon
        replicas = [each["url"] for each in plant.processes.values() if each["role"] == "registry"]
        text = {"api_proto=http", "api_ver=v1.1,v1.2,v1.3", "api_auth=false", "pri=0"}
        expected = {url.removeprefix("http://"): text for url in replicas}

        first_daemon = self.start(*os.environ["AVAHI"].split())
        wait_until(lambda: advertised("query") == expected, "the replicas are advertised")
        first_daemon.terminate()
        first_daemon.wait()
        self.start(*os.environ["AVAHI"].split())
        for kind in ("query", "register", "registration"):
            wait_until(lambda: advertised(kind) == expected, "they are advertised by the next daemon")

        unusable = [self.offer(1, [200], api_ver="v1.2"), self.offer(1, [200], api_auth="true")]
        health = [200]
        first = self.offer(50, health)
        wait_until(lambda: beats(first), "a node registers with the only usable one")
        worst, better = self.offer(30, [200]), self.offer(20, [200])
        health.append(500)
        wait_until(lambda: beats(better), "it moves to the best of the rest")
        self.assertIn("/health/", better.heard[0][1])
        self.assertEqual([each.heard for each in (*unusable, worst)], [[]] * 3)


if __name__ == "__main__":
    unittest.main()

"""What the command line, the API and the metrics say of a plant in trouble."""
import json
import re
import socket
import subprocess
import tempfile
import unittest
import urllib.request
from pathlib import Path
from typing import Any

from running_plant import FABRIC, PLANT_FILE, RunningPlant, claim_ports, wait_until

HOSTILE = "mon\u009b2J"


class Status(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        file = Path(folder.name, "plant.toml")
        text = PLANT_FILE.read_text().replace("destination = [", f'destination = [{{ name = "{HOSTILE}" }}, ')
        file.write_text("allow_faults = true\n" + text.replace("\u009b", "\\u009b"))
        self.plant = RunningPlant(file)
        self.addCleanup(self.plant.stop)

    def row(self, name: str) -> Any:
        return self.plant.get(f"/api/v1/destinations/{name}")

    def test_a_failed_take_fails_the_check_until_it_is_acknowledged(self) -> None:
        # Scheduled, so that it is accepted while the source is still present.
        self.assertEqual(self.plant.fabric("take", "mon1", "cam2", "--in", "3").returncode, 0)
        self.inject({"kind": "essence_loss", "target": "cam2/audio"})
        wait_until(lambda: self.row("mon1")["status"] == "failed", "the take has failed")
        self.assertEqual(self.plant.fabric("status", "mon1", "--check").returncode, 8)
        self.assertRegex(self.plant.get("/metrics"), r'fabric_status_destinations\{.*status="failed"\} 1')
        self.assertEqual(self.plant.get("/api/v1/destinations/mon1/why")["status"], "failed")

        self.assertEqual(self.plant.fabric("lock", "mon1", "--reason", "on air").returncode, 0)
        self.assertNotEqual(self.plant.fabric("acknowledge", "mon1", "mon9").returncode, 0)
        self.assertEqual(self.row("mon1")["status"], "failed")
        self.assertEqual(self.plant.fabric("acknowledge", "--all").returncode, 0)
        self.assertNotIn("alarm", self.row("mon1"))
        wait_until(lambda: self.plant.fabric("status", "mon1", "--check").returncode == 0, "the check passes")
        self.assertRegex(self.plant.fabric("status", "mon1").stdout, r"LOCK\n.*\(on air\)")
        self.assertEqual(self.plant.fabric("acknowledge", "--all").returncode, 0)
        status, reply = self.plant.call("POST", "/api/v1/acknowledge", {"id": "a", "destinations": ["mon2"]})
        self.assertEqual((status, reply["action"]), (201, "acknowledge"))

    def test_metrics_name_the_source_and_the_destination_that_are_in_trouble(self) -> None:
        self.assertEqual(self.plant.fabric("take", "mon1", "cam2").returncode, 0)
        self.plant.wait_for("mon1", audio="cam2")
        self.inject({"kind": "essence_loss", "target": "cam2/audio"})
        for line in (r'source_in_trouble{.*,source="cam2",status="absent"} 1',
                     r'destination_in_trouble{.*,destination="mon1",status="marked"} 1'):
            wait_until(lambda: re.search(line, self.plant.get("/metrics")), line)

        def lost(name: str) -> int:
            metrics = self.plant.get("/metrics", self.plant.processes["out"]["url"])
            return int(re.findall(rf'destination_frames_lost{{.*,destination="{name}"}} (\d+)', metrics)[0])

        wait_until(lambda: lost("mon1") > lost("mon2") + 25, "its node counts a second against mon1 alone")

    def inject(self, fault: dict[str, str]) -> None:
        url = self.plant.processes["in"]["url"] + "/debug/faults"
        with urllib.request.urlopen(url, json.dumps(fault).encode()) as reply:
            self.assertEqual(reply.status, 200)

    def test_names_cannot_drive_the_terminal_and_processes_have_versions(self) -> None:
        for arguments in (["status"], ["status", "--json"], ["why", HOSTILE], ["watch", "--for", "0.5"]):
            printed = self.plant.fabric(*arguments).stdout
            self.assertIn("2J", printed, arguments)
            self.assertNotIn("\u009b", printed, arguments)
        rows = json.loads(self.plant.fabric("status", "--json").stdout)
        self.assertIn(HOSTILE, [row["name"] for row in rows])

        version = self.plant.fabric("--version").stdout.split()[1]
        listed = self.plant.fabric("status", "--nodes").stdout
        self.assertEqual(listed.count(version), len(self.plant.processes))


class Ports(unittest.TestCase):
    def test_a_stated_port_outlasts_a_restart_with_another_file(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        base = claim_ports(self.enterContext(socket.socket(socket.AF_UNIX)))

        def run(hubs: str, port: int) -> str:
            text = PLANT_FILE.read_text().replace('"hub"', hubs)
            text = text.replace('"gallery"', f'"gallery", port = {port}')
            (folder / "plant.toml").write_text(text)
            command = [FABRIC, "up", "plant.toml", "--dir", ".", "--base-port", str(base), "--for", "0.1"]
            ended = subprocess.run(command, cwd=folder, text=True, capture_output=True, timeout=60)
            return f"{ended.stdout}{ended.stderr}exit {ended.returncode}"

        self.assertIn("exit 0", run('"hub"', base + 100))
        self.assertIn("exit 0", run('["hub", "second"]', base + 100))
        self.assertEqual((folder / "logs/out.log").read_text().count(f"HTTP on 127.0.0.1:{base + 100}"), 2)
        self.assertRegex(run('"hub"', base + 103),
                         rf"(?s)moved: out from {base + 100} to {base + 103}\n.*exit 0")
        self.assertRegex(run('"hub"', base + 10),
                         rf'(?s)"hub" and "out" would both have port {base + 10}.*exit 1')

    def test_check_finds_stated_ports_that_clash(self) -> None:
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        text = PLANT_FILE.read_text().replace('"gallery"', '"gallery", port = 9000')
        for port, clashes in ((9002, True), (9003, False)):
            file.write_text(text.replace('name = "hub"', f'name = "hub", port = {port}'))
            checked = subprocess.run([FABRIC, "check", file], text=True, capture_output=True)
            self.assertEqual(("would both have port" in checked.stderr, checked.returncode == 1),
                             (clashes, clashes), checked.stderr)

    def test_so_does_a_port_that_is_not_stated(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        base = claim_ports(self.enterContext(socket.socket(socket.AF_UNIX)))
        for hubs in ('"hub"', '["hub", "second"]', '["hub", "second"]', '["third", "hub"]'):
            (folder / "plant.toml").write_text(PLANT_FILE.read_text().replace('"hub"', hubs))
            command = [FABRIC, "up", "plant.toml", "--dir", ".", "--base-port", str(base), "--for", "0.1"]
            said = subprocess.check_output(command, cwd=folder, text=True, stderr=subprocess.STDOUT)
            self.assertNotIn("have moved", said)
        self.assertEqual((folder / "logs/in.log").read_text().count(f"HTTP on 127.0.0.1:{base + 12}"), 4)


if __name__ == "__main__":
    unittest.main()

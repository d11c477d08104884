"""What the command line, the API and the metrics say of a plant in trouble."""
import json
import tempfile
import unittest
import urllib.request
from pathlib import Path
from typing import Any

from running_plant import PLANT_FILE, RunningPlant, wait_until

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


if __name__ == "__main__":
    unittest.main()

"""Links' first round trips on disk, and `fabric measure`, against a plant of real processes."""
import json
import os
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from running_plant import FABRIC, PLANT_FILE, RunningPlant, wait_until

LINK = "/api/v1/nodes/in/links/hub/measure"


def figure(folder: Path, process: str, peer: str) -> Any:
    file = folder / "round-trips" / process
    links = json.loads(file.read_text()) if file.exists() else {}
    return next((each for key, each in links.items() if key.startswith(f"{peer} at ")), {})


class Measuring(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        # Between two addresses the file allows a round trip of 4 ms, which forgives a busy test machine.
        self.file = self.folder / "plant.toml"
        self.file.write_text(PLANT_FILE.read_text().replace('site = "studio"', 'address = "127.0.0.2"'))

    def measure(self, plant: RunningPlant, url: str = "") -> Any:
        replies: list[tuple[int, Any]] = []

        def measured() -> bool:
            replies.append(plant.call("POST", LINK, url=url))
            return replies[-1][0] == 200

        wait_until(measured, "the link is measured")
        return replies[-1][1]["links"][0]

    def test_a_restart_keeps_the_figure_and_a_request_replaces_it_at_both_ends(self) -> None:
        stored = self.folder / "stored"
        (stored / "round-trips").mkdir(parents=True)
        first = RunningPlant(self.file)
        try:
            wait_until(
                lambda: figure(first.dir, "in", "hub") and figure(first.dir, "hub", "in"), "both ends keep it"
            )
            for name in ("in", "hub"):
                links = json.loads((first.dir / "round-trips" / name).read_text())
                for key in links:
                    if key.startswith(("in at ", "hub at ")):
                        links[key].update(first={"ns": 50_000_000, "doubt_ns": 1500}, home=None)
                (stored / "round-trips" / name).write_text(json.dumps(links))
        finally:
            first.stop()

        plant = RunningPlant(self.file, stored)
        self.addCleanup(plant.stop)
        link = self.measure(plant)
        self.assertGreater(link["before_ns"], 40_000_000)
        self.assertLess(link["round_trip_ns"], 40_000_000)
        self.assertEqual(figure(plant.dir, "in", "hub")["survey"], 1)
        wait_until(lambda: figure(plant.dir, "hub", "in")["survey"] == 1, "the other end follows")
        self.assertLess(figure(plant.dir, "hub", "in")["first"]["ns"], 40_000_000)
        self.assertLess(self.measure(plant, plant.processes["in"]["url"])["before_ns"], 40_000_000)

    def test_the_command_says_what_it_found_or_why_it_cannot(self) -> None:
        plant = RunningPlant(self.file)
        self.addCleanup(plant.stop)

        def says(code: int, words: str, *ends: str) -> bool:
            run = plant.fabric("measure", *ends)
            return run.returncode == code and words in run.stdout + run.stderr

        wait_until(lambda: says(0, "in to hub: the round trip is", "in", "hub"), "the link is measured")
        wait_until(lambda: says(1, 'did you mean "hub"', "in", "hbu"), "a wrong name is refused")
        wait_until(lambda: says(1, "no link joins", "in", "out"), "a missing link is refused")
        os.kill(plant.processes["in"]["pid"], signal.SIGKILL)
        wait_until(lambda: says(1, "the link is down", "hub", "in"), "a dead link is refused")
        wait_until(lambda: says(1, '"in" did not answer', "in", "hub"), "a dead end is named")

    def test_with_credentials_it_needs_the_admin_token(self) -> None:
        secrets = self.folder / "secrets"
        subprocess.run([FABRIC, "credentials", self.file, secrets], check=True, capture_output=True)
        plant = RunningPlant(self.file, options=["--credentials", str(secrets)])
        self.addCleanup(plant.stop)

        def measure(rank: str) -> "subprocess.CompletedProcess[str]":
            access = ["--ca", str(secrets / "authority.pem"), "--token-file", str(secrets / f"{rank}.token")]
            return plant.fabric("measure", "in", "hub", *access)

        wait_until(lambda: measure("admin").returncode == 0, "an admin has the link measured")
        wait_until(lambda: "needs the admin token" in measure("operator").stderr, "an operator is refused")


if __name__ == "__main__":
    unittest.main()

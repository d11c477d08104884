"""The as-run log on real processes and disks, as the command line gives it."""
import csv
import json
import os
import select
import shutil
import signal
import subprocess
import time
import unittest
import urllib.request
from pathlib import Path

from running_plant import RunningPlant, wait_until


class AsRun(unittest.TestCase):
    def setUp(self) -> None:
        self.plant = RunningPlant()
        self.addCleanup(self.plant.stop)

    def kill(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        pid = self.plant.processes[name]["pid"]
        with open(os.pidfd_open(pid)) as ended:
            os.kill(pid, how)
            wait_until(lambda: select.select([ended], [], [], 0)[0], f"{name} is gone")

    def start(self, name: str) -> None:
        child = subprocess.Popen(self.plant.processes[name]["argv"], stderr=subprocess.DEVNULL)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)

    def sheet(self, *options: str) -> list[dict[str, str]]:
        run = self.plant.fabric("as-run", "mon1", "--csv", *options)
        return list(csv.DictReader(run.stdout.removeprefix("\ufeff").splitlines()))

    def results(self, replica: str) -> list[str]:
        return [row["result"] for row in self.sheet("--url", self.plant.processes[replica]["url"])]

    def test_a_replica_with_a_new_disk_gets_the_takes_and_outages_from_before(self) -> None:
        self.plant.fabric("take", "mon1", "cam3", "--id", "before")
        self.plant.wait_for("mon1", video="cam3")
        node = self.plant.get("/api/v1/destinations/mon1")["node"]
        self.kill(node)
        wait_until(lambda: "unheard" in self.results("reg1"), "the log has the node's silence")
        self.start(node)
        wait_until(lambda: "started" in " ".join(self.results("reg1")).split("unheard")[-1], "it is back")

        self.kill("reg3")
        folder = Path(self.plant.processes["reg3"]["data_dir"])
        self.assertTrue((folder / "as-run.sqlite").exists())
        shutil.rmtree(folder)
        self.start("reg3")
        wait_until(lambda: {"cut", "unheard"} <= set(self.results("reg3")), "reg3 has the outage")
        wait_until(lambda: not {"missing", "horizon"} & set(self.results("reg3")), "reg3 has no gap")

    def test_a_clean_stop_leaves_no_gap(self) -> None:
        replicas = ("reg1", "reg2", "reg3")
        time.sleep(4)  # so that the log has a horizon, after which a gap can lie
        for name in replicas:
            self.kill(name, signal.SIGTERM)
        time.sleep(4)
        for name in replicas:
            self.start(name)
        for name in replicas:
            wait_until(lambda: {"started", "missing"} & set(self.results(name)) == {"started"}, "no gap")

    def test_a_cue_that_fell_in_an_outage_is_dated_by_the_frame_that_played(self) -> None:
        node = self.plant.get("/api/v1/destinations/mon1")["node"]
        self.assertEqual(self.plant.fabric("take", "mon1", "cam3", "--in", "4", "--id", "cue").returncode, 0)
        self.kill(node)
        named = self.plant.get("/api/v1/salvos/cue")["frame"]
        wait_until(lambda: self.plant.get("/api/v1/plant")["frame"] > named + 10, "the cue has passed")
        self.start(node)
        wait_until(lambda: "resumed" in self.plant.fabric("history", "cue").stdout, "the node starts on it")
        # The history goes by the node's report, and a look-up by the log, which has that a moment later.
        wait_until(lambda: "restarted" in self.plant.fabric("lookup", "cue").stdout, "the log has that")
        frame = self.plant.get("/api/v1/history/cue")["routes"][0]["levels"][0]["frame"]
        for command in ("history", "lookup"):
            self.assertIn(f"from source frame {frame}", self.plant.fabric(command, "cue").stdout)

    def test_a_file_of_0_7_0_gives_the_lines_that_it_gave_then(self) -> None:
        stored = Path(__file__).with_name("as-run-of-0.7.0")
        then = json.loads((stored / "lines.json").read_text())
        replica = self.plant.processes["reg3"]
        self.kill("reg3")
        Path(replica["data_dir"], "as-run.sqlite-wal").unlink(missing_ok=True)
        shutil.copy(stored / "as-run.sqlite", replica["data_dir"])
        self.start("reg3")
        wait_until(lambda: "started" in self.results("reg3"), "reg3 answers")
        period = f"since={then[-1]['time']}&until={int(then[0]['time'].split(':')[0]) + 1}:0"
        with urllib.request.urlopen(f"{replica['url']}/api/v1/as-run?all=true&{period}") as answer:
            lines = [line for line in json.load(answer) if line["action"] != "log"]
        for line in lines + then:
            del line["local_time"]  # this plant is in another zone
        self.assertEqual(lines, then)

    def test_an_export_says_that_it_reaches_past_the_horizon(self) -> None:
        run = self.plant.fabric("as-run", "--since", "2h", "--csv")
        self.assertEqual(run.returncode, 0)
        self.assertIn("the log is whole only from", run.stderr)
        rows = self.sheet("--since", "2h", "--takes")
        self.assertEqual([(row["action"], row["result"]) for row in rows], [("log", "horizon")])


if __name__ == "__main__":
    unittest.main()

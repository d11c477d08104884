"""Replacing a replica, forced recovery, backup and restore, on a running plant of real processes."""
import json
import os
import select
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from running_plant import FABRIC, ROOT, RunningPlant, wait_until

REPLICAS = ("reg1", "reg2", "reg3")


class Recovery(unittest.TestCase):
    def setUp(self) -> None:
        self.plant = RunningPlant()
        self.addCleanup(self.plant.stop)
        self.backup = str(self.plant.dir / "backup.json")

    def run_fabric(self, code: int, *arguments: str, says: str = "") -> str:
        run = self.plant.fabric(*arguments)
        self.assertEqual(run.returncode, code, run.stdout + run.stderr)
        self.assertIn(says, run.stdout + run.stderr)
        return run.stdout

    def log(self, name: str) -> Any:
        try:
            return self.plant.get("/api/v1/admin/log", url=self.plant.processes[name]["url"])
        except ConnectionError:
            return {}

    def kill(self, *names: str, wipe: bool = False) -> None:
        for name in names:
            process = self.plant.processes[name]
            # Its web server stops answering a moment before its other ports are free.
            with open(os.pidfd_open(process["pid"])) as ended:
                os.kill(process["pid"], signal.SIGKILL)
                wait_until(lambda: select.select([ended], [], [], 0)[0], f"{name} is gone")
            if wipe:
                shutil.rmtree(process["data_dir"])

    def start(self, *names: str) -> None:
        for name in names:
            child = subprocess.Popen(self.plant.processes[name]["argv"], stderr=subprocess.DEVNULL)
            self.addCleanup(child.wait)
            self.addCleanup(child.kill)
            self.plant.processes[name]["pid"] = child.pid
            wait_until(lambda: self.log(name), f"{name} answers")

    def wait_for_all(self) -> None:
        def caught_up() -> bool:
            logs = [self.log(name) for name in REPLICAS]
            return all(log["serving"] and log["epoch"] == logs[0]["epoch"] for log in logs)

        wait_until(caught_up, "every replica serves")

    def take(self, name: str, destination: str, source: str, **options: Any) -> None:
        route = {"destination": destination, "source": source}
        status, reply = self.plant.post({"id": name, "routes": [route], **options})
        self.assertEqual(reply["outcome"], "accepted", reply)
        if "frame" not in options:
            self.plant.wait_for(destination, video=source)

    def playing(self) -> dict[str, str]:
        return {each["name"]: each["active"]["video"] for each in self.plant.get("/api/v1/destinations")}

    def preview(self, *arguments: str) -> Any:
        """Once the replica has locked its clock and heard from the nodes."""
        plans: list[Any] = []

        def known() -> bool:
            plans.append(json.loads(self.plant.fabric(*arguments, "--json").stdout))
            return "error" not in plans[-1] and all(row["now"] for row in plans[-1]["differences"])

        wait_until(known, "there is a preview")
        return plans[-1]

    def test_a_backup_may_be_as_large_as_a_large_plants_settings_make_it(self) -> None:
        self.run_fabric(0, "backup", self.backup)
        with open(self.backup, "a") as file:
            file.write(" " * (40 << 20))
        self.run_fabric(0, "restore", self.backup, says="Nothing has changed")

    def test_a_replica_whose_write_ahead_file_is_cut_short_is_repaired(self) -> None:
        self.take("first", "mon1", "cam2")
        self.wait_for_all()
        self.kill("reg3")
        folder = Path(self.plant.processes["reg3"]["data_dir"])
        os.truncate(folder / "log.sqlite-wal", 5000)
        self.start("reg3")
        self.wait_for_all()
        self.assertTrue((folder / "corrupt.sqlite").exists())
        self.plant.url = self.plant.processes["reg3"]["url"]
        self.assertEqual(self.plant.get("/api/v1/salvos/first")["outcome"], "accepted")

    def test_a_dead_replica_is_replaced_by_an_empty_one(self) -> None:
        self.wait_for_all()
        self.kill("reg3", wipe=True)
        self.take("first", "mon1", "cam2")
        self.start("reg3")
        self.wait_for_all()
        self.kill("reg1")
        self.plant.url = self.plant.processes["reg3"]["url"]
        self.take("second", "mon2", "cam3")
        self.assertEqual(self.plant.get("/api/v1/salvos/first")["outcome"], "accepted")

    def test_only_a_replica_with_a_quorum_calls_a_name_unknown(self) -> None:
        self.wait_for_all()
        routes = [{"destination": "added", "source": "cam2"}]

        def statuses() -> list[int]:
            return [
                self.plant.call("GET", "/api/v1/destinations/added")[0],
                self.plant.call("POST", "/api/v1/nodes/added/drain", {"id": "d"})[0],
                self.plant.call("PUT", "/api/v1/saved/x", {"id": "s", "routes": routes})[0],
                self.plant.call("GET", "/api/v1/destinations/added/sdp")[0],
                self.plant.call("PUT", "/api/v1/sources/added/audio-delay", {"delay": "1ms"})[0],
                self.plant.call("DELETE", "/api/v1/inputs/added")[0],
            ]

        self.plant.url = self.plant.processes["reg1"]["url"]
        self.assertEqual(statuses(), [404, 404, 400, 404, 404, 404])
        self.kill("reg2", "reg3")
        self.assertEqual(statuses(), [503] * 6)

    def test_a_lagging_replica_recovers_alone_and_switches_nothing_back(self) -> None:
        self.wait_for_all()
        self.run_fabric(1, "recover", "--confirm", says="nothing to recover")
        self.take("kept", "mon1", "cam2")
        self.kill("reg1")
        self.plant.url = self.plant.processes["reg2"]["url"]
        self.take("lost", "mon2", "cam3")
        self.kill("reg2", "reg3")
        self.start("reg1")
        self.plant.url = self.plant.processes["reg1"]["url"]

        plan = self.preview("recover")
        self.assertEqual((plan["log"]["awaited"], plan["differences"]), (["reg2", "reg3"], []))
        self.run_fabric(0, "recover", says="May be lost")
        self.assertFalse(self.log("reg1")["serving"])
        self.run_fabric(0, "recover", "--confirm", says="reg1 leads epoch")
        self.plant.wait_for("mon2", video="cam3")
        self.take("alone", "mon3", "cam4")
        self.assertEqual(self.plant.call("GET", "/api/v1/salvos/kept")[0], 200)
        self.assertEqual(self.plant.get("/api/v1/salvos/lost")["routes"][0]["destination"], "mon2")

        self.start("reg2", "reg3")
        self.wait_for_all()
        for name in REPLICAS:
            self.assertTrue(Path(self.plant.processes[name]["data_dir"], "set-aside/1/log.sqlite").exists())
        self.kill("reg1")
        self.plant.url = self.plant.processes["reg2"]["url"]
        self.take("after", "mon4", "cam2")
        self.assertEqual(list(self.playing().values())[:4], ["cam2", "cam3", "cam4", "cam2"])

    def test_a_restore_shows_its_differences_and_waits_to_be_confirmed(self) -> None:
        self.take("saved", "mon1", "cam2")
        self.run_fabric(0, "backup", self.backup, says="5 routes")
        self.take("later", "mon1", "cam3")
        self.take("scheduled", "mon2", "cam4", frame=self.plant.get("/api/v1/plant")["frame"] + 90_000)

        rows = self.preview("restore", self.backup)["differences"]
        changes = [(row["destination"], row["now"]["video"], row["after"]["video"]) for row in rows]
        self.assertEqual(changes, [("mon1", "cam3", "cam2")])
        self.run_fabric(0, "restore", self.backup, says="Nothing has changed")
        with open(self.backup, "rb") as file:
            self.assertEqual(self.plant.call("POST", "/api/v1/admin/restore?confirm=7", file.read())[0], 409)
        self.assertEqual((self.playing()["mon1"], self.log("reg1")["epoch"]), ("cam3", 0))

        self.run_fabric(0, "restore", self.backup, "--confirm")
        self.plant.wait_for("mon1", video="cam2")
        self.wait_for_all()
        self.assertEqual(self.plant.get("/api/v1/salvos/scheduled")["routes"][0]["state"], "cancelled")
        self.take("after", "mon1", "cam4")

    def test_a_restore_cuts_a_locked_destination_only_by_override(self) -> None:
        self.run_fabric(0, "backup", self.backup)
        self.take("one", "mon1", "cam3")
        self.take("two", "mon2", "cam3")
        lock = {"id": "l", "destinations": ["mon1", "mon3"], "reason": "on air"}
        self.assertEqual(self.plant.call("POST", "/api/v1/locks", lock, {"From": "ada"})[0], 201)
        self.run_fabric(0, "restore", self.backup, says="May be lost: the lock on mon3: locked by ada")
        self.run_fabric(0, "restore", self.backup, "--confirm", says="plays: mon1: locked by ada: on air")
        self.plant.wait_for("mon2", video="cam1")
        self.plant.wait_for("mon1", video="cam3")
        self.wait_for_all()
        self.assertEqual([each["destination"] for each in self.plant.get("/api/v1/locks")], ["mon1"])

        self.run_fabric(0, "restore", self.backup, "--confirm", "--override", says="ada (on air)")
        self.plant.wait_for("mon1", video="cam1")
        self.assertEqual([each["destination"] for each in self.plant.get("/api/v1/overrides")], ["mon1"])
        cut = {"level": "video", "from": "cam3", "to": "cam1", "result": "cut"}
        log = "/api/v1/as-run?destination=mon1"
        wait_until(
            lambda: any(cut.items() <= line.items() for line in self.plant.get(log)),
            "the as-run log has the restore's cut",
        )

    def test_replicas_that_all_come_back_old_refuse_takes_until_a_recovery(self) -> None:
        data, copy = self.plant.dir / "data", self.plant.dir / "copy"
        self.kill(*REPLICAS)
        shutil.copytree(data, copy)
        self.start(*REPLICAS)
        self.wait_for_all()
        self.take("lost", "mon1", "cam3")
        self.kill(*REPLICAS, wipe=True)
        shutil.copytree(copy, data, dirs_exist_ok=True)
        self.start(*REPLICAS)
        wait_until(
            lambda: "fabric recover" in self.plant.get("/api/v1/destinations/mon1").get("reason", ""),
            "status gives the cause",
        )
        self.run_fabric(4, "take", "mon1", "cam4", says="fabric recover")
        self.run_fabric(0, "recover", "--confirm", says="0 destinations to change")
        self.plant.wait_for("mon1", video="cam3")
        self.wait_for_all()
        self.take("after", "mon1", "cam4")

    def test_replicas_that_all_come_back_empty_switch_nothing_until_told(self) -> None:
        self.take("saved", "mon1", "cam2")
        self.run_fabric(0, "backup", self.backup)
        self.take("later", "mon1", "cam3")
        self.kill(*REPLICAS, wipe=True)
        self.start(*REPLICAS)
        wait_until(
            lambda: "fabric recover" in self.plant.get("/api/v1/destinations/mon1").get("reason", ""),
            "status gives the cause",
        )
        self.run_fabric(4, "take", "mon1", "cam4", says="fabric recover")
        self.assertEqual(self.playing()["mon1"], "cam3")
        self.assertEqual(self.preview("recover")["differences"], [])
        self.run_fabric(0, "restore", self.backup, "--confirm")
        self.plant.wait_for("mon1", video="cam2")

    def test_a_backup_alone_rebuilds_a_plant_that_has_been_changed(self) -> None:
        changed = self.plant.dir / "changed.toml"
        changed.write_text(self.plant.plant_file.read_text().replace("cam{1..4}", "cam{1..5}"))
        self.run_fabric(0, "apply", str(changed))
        self.take("saved", "mon1", "cam5", force=True)  # it may not be capturing yet
        self.run_fabric(0, "backup", self.backup)
        folder = self.plant.dir / "rebuilt"
        unpacked = subprocess.run([FABRIC, "unpack", self.backup, folder], capture_output=True, text=True)
        self.assertEqual(unpacked.returncode, 0, unpacked.stderr)
        as_json = self.plant.fabric("unpack", self.backup, str(self.plant.dir / "again"), "--json")
        self.assertTrue(os.path.exists(json.loads(as_json.stdout)["plant_file"]))

        self.plant = RunningPlant(next(folder.glob("*.toml")))
        self.addCleanup(self.plant.stop)
        self.run_fabric(0, "restore", self.backup, "--confirm", says="Its cuts are salvo restore-")
        self.plant.wait_for("mon1", video="cam5")

    def test_bad_backups_are_refused_or_their_bad_routes_named(self) -> None:
        self.run_fabric(1, "backup", str(self.plant.dir / "missing/backup.json"), says="cannot write")
        self.run_fabric(0, "backup", self.backup)
        with open(self.backup) as file:
            sound = file.read()
        for text, code, says in (
            (sound[:100], 1, "line 1"),
            ('{"routes": []}', 1, "not a backup"),
            (sound.replace('"fabric_backup":1', '"fabric_backup":2'), 1, "format 1"),
            (sound.replace('"mon2"', '"gone"'), 0, 'unknown destination "gone"'),
            ("\ufeff" + sound.replace("\n", "\r\n"), 0, "0 destinations to change"),
        ):
            with self.subTest(says), open(self.backup, "w") as file:
                file.write(text)
                file.flush()
                self.run_fabric(code, "restore", self.backup, says=says)


class Unpack(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.dir = Path(folder.name)

    def unpack(self, **backup: Any) -> subprocess.CompletedProcess[str]:
        text = json.dumps({"fabric_backup": 1, "routes": [], **backup})
        command = [FABRIC, "unpack", "-", str(self.dir / "out")]
        return subprocess.run(command, input=text, capture_output=True, text=True)

    def test_files_are_written_where_the_plant_file_finds_them_and_only_inside_the_folder(self) -> None:
        outside = self.dir / "outside.sdp"
        files = {"sdp/a.sdp": "a", "../../b.sdp": "b", str(outside): "c"}
        run = self.unpack(plant="studio", plant_file={"toml": "text", "files": files})
        self.assertIn(f"to {outside}", run.stdout)
        self.assertEqual([each.name for each in self.dir.iterdir()], ["out"])
        plant = next(self.dir.rglob("studio.toml"))
        self.assertEqual([(plant.parent / name).read_text() for name in list(files)[:2]], ["a", "b"])
        self.assertIn("is not empty", self.unpack(plant_file={"toml": "other", "files": {}}).stderr)
        self.assertEqual(plant.read_text(), "text")

    def test_an_older_backup_says_that_it_has_no_plant_file(self) -> None:
        self.assertIn("holds no plant file", self.unpack().stderr)


class KeptFolder(unittest.TestCase):
    def test_format_1_still_opens(self) -> None:
        folder = ROOT / "tests/app/cli/format-1"
        plant = RunningPlant(folder / "plant.toml", stored=folder)
        self.addCleanup(plant.stop)
        plant.wait_for("mon1", video="cam2", audio="cam2")
        plant.wait_for("mon2", video="cam1", audio="cam4")
        plant.wait_for("mon3", video="cam1")
        for name in ("in-the-snapshot", "breakaway", "rejected", "cancelled"):
            state = plant.get(f"/api/v1/salvos/{name}")["routes"][0]["state"]
            self.assertEqual(state, name if name in ("rejected", "cancelled") else "accepted")
        resent = {"id": "undone", "routes": [{"destination": "mon1", "source": "cam3"}]}
        self.assertEqual(plant.post(resent)[0], 200)
        self.assertEqual(plant.wanted()["mon1"]["video"], "cam2")

    def test_locks_saved_salvos_and_an_edition_of_0_2_0_still_open(self) -> None:
        folder = ROOT / "tests/app/cli/stored-by-0.2.0"
        plant = RunningPlant(folder / "plant.toml", stored=folder)
        self.addCleanup(plant.stop)
        plant.wait_for("mon1", video="cam2")
        plant.wait_for("mon3", video="cam3")
        plant.wait_for("mon4", video="cam5", audio="cam3")
        self.assertEqual(plant.get("/api/v1/plant")["edition"], 1)
        locks = [(each["destination"], each["owner"], each["reason"]) for each in plant.get("/api/v1/locks")]
        self.assertEqual(locks, [("mon1", "ada", "in the snapshot"), ("mon4", "ada", "in the log")])
        self.assertEqual(plant.get("/api/v1/salvos/cancelled")["routes"][0]["state"], "cancelled")
        barred = plant.post({"id": "barred", "routes": [{"destination": "mon4", "source": "cam2"}]})[1]
        self.assertEqual(barred["outcome"], "rejected")
        for name, destination, source in (("early", "mon2", "cam4"), ("late", "mon3", "cam5")):
            self.assertEqual(plant.fabric("fire", name).returncode, 0)
            plant.wait_for(destination, video=source)


if __name__ == "__main__":
    unittest.main()

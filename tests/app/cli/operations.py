"""Locks, saved salvos, undo, events, `why` and `drain`, against a plant of real processes."""
import csv
import http.client
import json
import os
import select
import signal
import socket
import subprocess
import time
import unittest
from contextlib import closing
from typing import Any, Callable
from urllib.parse import urlsplit

from end_to_end import WALL, WithPlant
from running_plant import FABRIC, PATIENCE_S, PLANT_FILE, RunningPlant, wait_until


class Operations(WithPlant):
    def setUp(self) -> None:
        os.environ["USER"] = "ada"

    def read(self, *arguments: str) -> Any:
        return json.loads(self.expect(0, *arguments, "--json"))

    def test_locks(self) -> None:
        self.expect(0, "lock", "mon1", WALL, "--reason", "on <air>")
        self.expect(1, "lock", "mno1", "--reason", "x", says='did you mean "mon1"')
        self.expect(4, "take", "mon1", "cam2", says="locked by ada: on <air>")
        self.assertEqual(self.plant.get("/api/v1/destinations/mon1")["lock"]["owner"], "ada")
        self.assertEqual([each["destination"] for each in self.plant.get("/api/v1/locks")], ["mon1", WALL])
        self.expect(0, "history", "--limit", "1", says="take mon1")
        os.environ["USER"] = "bob"
        self.expect(4, "unlock", "mon1", says="locked by ada")
        self.expect(0, "take", "mon1", "cam2", "--override", says="overrode")
        self.expect(0, "unlock", "mon1", WALL, "--override")
        self.assertEqual(
            [each["action"] for each in self.plant.get("/api/v1/overrides")], ["unlock"] * 2 + ["take"]
        )
        self.expect(0, "locks", "--overrides", says="bob at 127.0.0.1")
        self.assertEqual(self.read("locks"), [])

    def test_saved_salvos(self) -> None:
        sheet = "destination,source,audio\r\nmon2,cam2,\r\nmon3,cam3,(none)\r\n"
        self.expect(1, "save", "a/b", "-", stdin=sheet.replace("cam3", "cma3"), says="cam3")
        self.expect(1, "save", "a/b", "-", stdin="Go\n" + sheet.replace("mon3", "m"), says="row 4: unknown")
        self.expect(0, "save", "a/b", "-", "--description", "the break", stdin=sheet)
        self.assertEqual(self.expect(0, "saved", "a/b").replace('"', "").splitlines(), sheet.splitlines())
        with open(self.plant.dir / "plant.json") as unwritable:
            printing = subprocess.run([FABRIC, "saved", "a/b", "--dir", self.plant.dir], stdout=unwritable)
        self.assertEqual(printing.returncode, 1)
        self.expect(4, "save", "a/b", "--current", "--revision", "0", says="already saved a salvo as")
        self.expect(0, "save", "before", "--current")
        self.expect(0, "save", "two", "--current", "mon2", "mon3")
        self.assertEqual([each["count"] for each in self.plant.get("/api/v1/saved")], [2, 5, 2])
        self.assertEqual(self.plant.get("/api/v1/saved/a%2Fb")["require"], "all")

        before = self.plant.wanted()
        self.expect(0, "fire", "a/b", "--dry-run", says="would be accepted")
        self.expect(0, "lock", "mon3", "--reason", "rehearsal")
        self.expect(4, "fire", "a/b", says="all routes were required")
        self.expect(0, "unlock", "mon3")
        self.assertEqual(self.plant.wanted(), before)
        self.expect(0, "fire", "a/b", "--id", "go")
        self.plant.wait_for("mon3", video="cam3", audio=None)
        wait_until(
            lambda: self.plant.get("/api/v1/history/go")["results"] == {"cut": 2}, "both are seen to cut"
        )
        self.expect(0, "history", says="fire a/b")
        self.expect(0, "forget", "a/b")
        self.expect(0, "fire", "a/b", "--id", "go", says="already on record")
        self.expect(4, "fire", "a/b", says="no salvo is saved")

        os.environ["USER"] = "bob"
        self.expect(0, "take", "mon2", "cam4")
        os.environ["USER"] = "ada"
        self.expect(3, "undo", says="changed since by bob")
        self.assertEqual(self.plant.wanted()["mon3"], before["mon3"])
        self.expect(0, "fire", "before")
        self.assertEqual(self.plant.wanted(), before)

    def test_the_as_run_log_names_each_level_and_is_safe_in_a_spreadsheet(self) -> None:
        start = self.read("take", "mon3", "cam1")["time"]
        self.plant.wait_for("mon3", video="cam1", audio="cam1")
        cut = self.read("take", "mon3", "--audio", "cam2", "--id", '=1+1,"é"')["routes"][0]
        self.plant.wait_for("mon3", audio="cam2")
        self.expect(4, "take", "mon3", "nowhere")
        later = self.read("take", "mon3", "--video", "cam3", "--in", "600")
        self.addCleanup(self.expect, 0, "cancel", later["id"])

        def latest(limit: int) -> list[tuple[Any, ...]]:
            lines = self.plant.get(f"/api/v1/as-run?destination=mon3&limit={limit}&since={start}")
            return [tuple(line[key] for key in ("level", "from", "to", "result")) for line in lines]

        wanted = [("video", "cam1", "cam3", "waiting"), ("audio", "cam1", "cam2", "cut")]
        wait_until(lambda: latest(200)[:2] == wanted, "the log has both takes")
        self.assertEqual(latest(1), wanted[1:])
        sheet = self.plant.fabric("as-run", "mon3", "--takes", "--csv", "--since", "1h").stdout
        *_, first, second = csv.DictReader(sheet.removeprefix("\ufeff").splitlines())
        self.assertEqual(first["salvo"], '\'=1+1,"é"')
        self.assertGreaterEqual(int(first["frame"]), cut["frame"])
        self.assertEqual(int(second["frame"]), later["routes"][0]["frame"])
        self.assertEqual(second["local_time"][11:], later["timecode"])
        self.expect(0, "history", later["id"], says="cam1 -> cam3 (video)")
        self.expect(1, "as-run", "mon33", says='unknown destination "mon33"')
        self.assertEqual(self.plant.get("/api/v1/as-run?who=nobody"), [])

    def test_a_timecode_names_a_frame(self) -> None:
        def timecode(frame: int) -> str:
            second = frame // 25 - 37 + 9 * 3600  # from TAI to Tokyo
            return f"{second // 3600 % 24:02}:{second // 60 % 60:02}:{second % 60:02}:{frame % 25:02}"

        now = self.plant.get("/api/v1/plant")["frame"]
        self.expect(4, "take", "mon4", "cam2", "--timecode", timecode(now - 50), says="is past")
        self.expect(1, "take", "mon4", "cam2", "--timecode", "12:00:00:25", says="below 25")
        scheduled = self.read("take", "mon4", "cam2", "--timecode", timecode(now + 9000))
        self.assertEqual((scheduled["frame"], scheduled["timecode"]), (now + 9000, timecode(now + 9000)))
        self.expect(0, "lookup", scheduled["id"], says=f" {timecode(now + 9000)[:8]}.")
        self.assertEqual(
            [each["id"] for each in self.plant.get("/api/v1/history?waiting=true")], [scheduled["id"]]
        )
        self.expect(0, "cancel", scheduled["id"])
        self.expect(0, "history", scheduled["id"], says="cancelled by ada")


class Events(WithPlant):
    def listen(self, replica: str, after: str, done: Callable[[str], bool]) -> tuple[str, str]:
        """The events up to the first tick at which they satisfy `done`, and that tick's id."""
        address = urlsplit(self.plant.processes[replica]["url"]).netloc
        with closing(http.client.HTTPConnection(address, timeout=PATIENCE_S)) as connection:
            connection.request("GET", "/api/v1/events", headers={"Last-Event-ID": after})
            text = ""
            with connection.getresponse() as reply:
                self.assertEqual(reply.headers["X-Accel-Buffering"], "no")
                for line in map(bytes.decode, reply):
                    if line.startswith("id: ") and done(text):
                        return text, line[4:].strip()
                    text += line
        raise AssertionError("the stream ended")

    def test_a_subscriber_resumes_or_starts_again(self) -> None:
        first, last_id = self.listen("reg1", "", bool)
        self.assertTrue(first.startswith("event: reset\n"))
        self.expect(0, "take", "mon2", "cam3", "--id", "while-away")
        self.plant.wait_for("mon2", video="cam3")
        missed, _ = self.listen("reg1", last_id, lambda text: '"results":{"cut":1}' in text)
        self.assertNotIn("event: reset", missed)
        self.assertIn('"active":{"video":"cam3"', missed)
        elsewhere, _ = self.listen("reg2", last_id, lambda text: "while-away" in text)
        self.assertTrue(elsewhere.startswith("event: reset\n"))

    def test_why_shows_what_a_salvo_waited_for(self) -> None:
        self.expect(0, "take", "mon4", "cam2", "--id", "timed")
        why = ("why", "--salvo", "timed")
        wait_until(lambda: "It waited for" in self.plant.fabric(*why).stdout, "its node has reported")
        self.assertRegex(self.plant.fabric(*why).stdout, r"NODE +ROUTES +HINT +MEDIA +ENTRY")
        self.expect(2, "why", says="--salvo")
        self.expect(2, "why", "mon4", "--salvo", "timed")

    def test_why_and_drain(self) -> None:
        self.expect(0, "take", "mon4", "(none)")
        wait_until(
            lambda: self.plant.get("/api/v1/destinations/mon4/why")["status"] == "idle", "mon4 is idle"
        )
        self.assertIn("nothing is routed", self.plant.fabric("why", "mon4").stdout)
        self.expect(5, "why", "mon4", "--at", "2h", says="does not go back")
        self.expect(2, "why", "mon4", "--at", "noon", says="19:45:10")
        self.expect(4, "drain", "hub", says="quorum")
        self.assertFalse(self.plant.get("/api/v1/nodes/hub/drain")["possible"])
        wait_until(lambda: self.plant.fabric("drain", "reg2").returncode == 0, "reg2 is drained")
        self.assertIn("drain", self.plant.get("/api/v1/nodes?name=reg2")[0])
        self.expect(4, "drain", "reg3", "--dry-run", says="quorum")
        self.expect(0, "undrain", "reg2")


class Watch(WithPlant):
    def test_it_moves_to_another_replica(self) -> None:
        command = [FABRIC, "watch", "mon1", "--dir", str(self.plant.dir), "--timeout", "30", "--for", "60"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
            assert watch.stdout is not None
            self.assertIn("mon1", watch.stdout.readline())
            os.kill(self.plant.processes["reg1"]["pid"], signal.SIGKILL)
            self.expect(0, "take", "mon1", "cam2")
            seen = any("live  cam2" in line for line in watch.stdout)
            watch.terminate()
        self.assertTrue(seen)


class WatchAcrossEdits(WithPlant):
    def test_it_follows_a_changed_plant(self) -> None:
        edited = self.plant.dir / "edited.toml"
        edited.write_text(PLANT_FILE.read_text().replace("mon{1..4}", "mon{1,2,3,9}"))
        command = [FABRIC, "watch", "mon4,MON9", "--url", self.plant.url, "--timeout", "30", "--for", "60"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
            assert watch.stdout is not None
            seen = watch.stdout.readline()
            self.expect(0, "apply", str(edited), "--force")
            for line in watch.stdout:
                seen += line
                if "mon4  removed" in seen and "  mon9  " in seen:
                    break
            watch.terminate()
        self.assertRegex(seen, "(?s)(?=.*  mon9  ).*mon4  removed")
        self.assertNotIn("mon1", seen)


class Resuming(WithPlant):
    def test_watch_prints_what_it_missed_while_its_connection_was_broken(self) -> None:
        def relay(until: Callable[[], bool]) -> None:
            with listener.accept()[0] as near, socket.create_connection((url.hostname, url.port or 0)) as far:
                while not until():
                    for end in select.select([near, far], [], [], 0.05)[0]:
                        if not (data := end.recv(65536)):
                            return
                        (far if end is near else near).sendall(data)

        def relay_until(text: str) -> None:
            while text not in output.read_text():
                relay(lambda: text in output.read_text())

        def take(source: str) -> None:
            self.expect(0, "take", "mon1", source)
            self.plant.wait_for("mon1", video=source)
            self.expect(0, "watch", "mon1", "--for", "0", "--timeout", "30", says=f"live  {source}")

        url = urlsplit(self.plant.url)
        output = self.plant.dir / "watch.txt"
        with socket.create_server(("127.0.0.1", 0)) as listener, output.open("w") as file:
            listener.settimeout(PATIENCE_S)
            command = [FABRIC, "watch", "--url", f"127.0.0.1:{listener.getsockname()[1]}", "--for", "60"]
            with subprocess.Popen([*command, "--timeout", "30"], stdout=file) as watch:
                relay_until("mon4  live")
                take("cam2")
                take("cam3")
                relay_until("mon1  live  cam3")
                watch.terminate()
        self.assertRegex(output.read_text(), "(?s)known to hold.*mon1  live  cam2.*mon1  live  cam3")


class Logs(unittest.TestCase):
    def test_json_tells_what_happened(self) -> None:
        def lines(name: str) -> list[Any]:
            return [json.loads(line) for line in (plant.dir / name).read_text().split("\n")[:-1]]

        def logged() -> list[str]:
            return [line["message"] for number in "123" for line in lines(f"logs/reg{number}.log")]

        plant = RunningPlant(options=["--json"])
        self.addCleanup(plant.stop)
        time.sleep(2)  # a replica's first contacts are not logged
        os.kill(plant.processes["in"]["pid"], signal.SIGKILL)
        wanted = {"this replica leads", "the link in - hub is down", '"in" is silent'}
        wait_until(lambda: wanted <= set(logged()), "the loss is logged")
        playing, ended = lines("up.log")[-2:]
        self.assertEqual((playing["event"], playing["console"]), ("playing", plant.url + "/"))
        self.assertEqual((ended["event"], ended["process"], ended["clean"]), ("ended", "in", False))


class Durability(WithPlant):
    def test_locks_and_saved_salvos_outlast_a_restore_and_the_leader(self) -> None:
        backup = str(self.plant.dir / "backup.json")
        self.expect(0, "lock", "mon1", "--reason", "on air")
        self.expect(0, "save", "kept", "--current", "mon2")
        self.expect(0, "backup", backup)
        before = [self.plant.get(path) for path in ("/api/v1/locks", "/api/v1/saved")]
        self.expect(0, "unlock", "mon1")
        self.expect(0, "lock", "mon2", "--reason", "since the backup")
        self.expect(0, "forget", "kept")
        self.expect(0, "restore", backup, "--confirm")

        def agree() -> bool:
            urls = [self.plant.processes[name]["url"] for name in ("reg1", "reg2", "reg3")]
            logs = [self.plant.get("/api/v1/admin/log", url) for url in urls]
            return all(log["serving"] and log["epoch"] == logs[0]["epoch"] and log["leader"] for log in logs)

        wait_until(agree, "every replica is in the new epoch")
        leader = self.plant.get("/api/v1/admin/log")["leader"]
        os.kill(self.plant.processes[leader]["pid"], signal.SIGKILL)
        # The dying leader may swallow one attempt, and then a refusal must be reported as unknown.
        during = self.plant.fabric("take", "mon1", "cam2")
        self.assertRegex(f"{during.returncode} {during.stdout}", "(?s)^4 .*on air|^5 .*later one was refused")
        self.expect(4, "take", "mon1", "cam2", says="on air")
        self.expect(0, "fire", "kept")
        self.assertNotIn("cam2", self.expect(0, "export", "mon1"))  # the unknown one did not pass the lock
        self.assertEqual([json.loads(self.expect(0, each, "--json")) for each in ("locks", "saved")], before)


if __name__ == "__main__":
    unittest.main()

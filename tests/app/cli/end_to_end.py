"""The API, the commands and the examples, against a plant of real processes."""
import json
import os
import signal
import subprocess
import sys
import unittest
from typing import Any
from urllib.parse import quote, urlsplit

from running_plant import PLANT_FILE, ROOT, SPEC, RunningPlant, resolved, wait_until

WALL = '@wall "a"/1'


def salvo(name: str, destination: str, source: str, **options: Any) -> dict[str, Any]:
    return {"id": name, "routes": [{"destination": destination, "source": source}], **options}


class WithPlant(unittest.TestCase):
    plant: RunningPlant

    @classmethod
    def setUpClass(cls) -> None:
        cls.plant = RunningPlant()
        cls.addClassCleanup(cls.plant.stop)

    def expect(self, code: int, *arguments: str, says: str = "", stdin: str = "") -> str:
        run = self.plant.fabric(*arguments, stdin=stdin)
        self.assertEqual(run.returncode, code, run.stdout + run.stderr)
        self.assertIn(says, run.stdout + run.stderr)
        return run.stdout


class Api(WithPlant):
    def test_the_description_has_exactly_the_served_endpoints(self) -> None:
        served = {(each["method"].lower(), each["path"]): each["query"] for each in self.plant.get("/api/v1")}
        described = {
            (method, path): [
                p["name"] for p in map(resolved, operation.get("parameters", [])) if p["in"] == "query"
            ]
            for path, item in SPEC["paths"].items()
            for method, operation in item.items()
            if method != "parameters"
        }
        self.assertEqual(described, {**served, ("get", "/api/v1"): []})
        for method, path in served:
            if method == "get" and "{" not in path and path != "/api/v1/events":  # which never ends
                wait_until(lambda: self.plant.call("GET", path)[0] == 200, f"{path} answers")

    def test_a_salvo_cuts_once_and_can_be_looked_up(self) -> None:
        status, first = self.plant.post(salvo("a/b é", "mon1", "cam2"), {"From": "ana"})
        self.assertEqual(
            (first["outcome"], first["rejected"], first["who"]), ("accepted", 0, "ana at 127.0.0.1")
        )
        self.assertEqual(status, 200 if "resent" in first else 201)
        self.assertEqual(first["time_ns"], first["frame"] * 40_000_000)
        self.plant.wait_for("mon1", video="cam2", audio="cam2", data="cam2")

        self.plant.post(salvo("next", "mon1", "cam3"))
        status, again = self.plant.post(salvo("a/b é", "mon1", "cam2"))
        self.assertEqual((status, again["frame"], again["resent"]), (200, first["frame"], True))
        self.assertEqual(self.plant.post(salvo("a/b é", "mon1", "cam4"))[0], 409)
        self.plant.wait_for("mon1", video="cam3")

        other = self.plant.processes["reg3"]["url"]
        self.assertEqual(
            self.plant.get("/api/v1/salvos/" + quote("a/b é", safe=""), other)["frame"], first["frame"]
        )
        self.assertEqual(self.plant.call("GET", "/api/v1/salvos/never")[0], 404)

    def test_bad_input_names_its_cause_and_changes_nothing(self) -> None:
        before = self.plant.wanted()
        good = {"destination": "mon2", "source": "cam4"}
        cases: list[tuple[Any, dict[str, str], int, str]] = [
            (json.dumps(salvo("b1", "mon2", "cam4"))[:-1], {}, 400, "malformed JSON"),
            ("[" * 100_000, {}, 400, "nested"),
            (salvo("b2", "mon2", "cam4", dryrun=True), {}, 400, "dry_run"),
            ({"id": "b3", "routes": [good, {"destination": 7}]}, {}, 400, "routes[1]"),
            (None, {"Content-Length": "16777217"}, 413, "16777216 bytes"),
            (salvo("b4", "mon2", "cma4"), {}, 200, 'did you mean \\"cam4'),
            (
                {"id": "b5", "require": "all", "routes": [good, {"destination": "mno3", "source": "cam4"}]},
                {},
                200,
                "mon3",
            ),
            (salvo("b6", "mon2", "cam4", frame=1), {}, 200, "past"),
            (salvo("b7", "mon2", "cam4", dry_run=True), {}, 200, "dry_run"),
            (salvo("b8", "mon2", "cam4"), {"Origin": "http://other.example"}, 403, "allowed_origins"),
            (
                salvo("b9", "mon2", "cam4"),
                {"Origin": "http://other.example", "Host": "other.example"},
                403,
                "origin",
            ),
        ]
        for body, headers, wanted_status, cause in cases:
            status, reply = self.plant.post(body, headers)
            self.assertEqual(status, wanted_status, reply)
            self.assertIn(cause, json.dumps(reply))
        status, reply = self.plant.call("POST", "/api/v1/locks", None, {"Content-Length": "5000000"})
        self.assertEqual(status, 413, reply)
        self.assertIn("4194304 bytes", reply["error"])
        self.plant.post(salvo("later", "mon4", "cam2"), {"Origin": "https://panel.example"})
        self.plant.wait_for("mon4", video="cam2")
        self.assertEqual(self.plant.wanted(), {**before, "mon4": dict.fromkeys(before["mon4"], "cam2")})

    def test_lists_can_be_filtered(self) -> None:
        def names(target: str) -> list[str]:
            return [each["name"] for each in self.plant.get("/api/v1/" + target)]

        self.assertEqual(names("destinations?name=MON%5B12%5D,*wall*&site=gallery"), ["mon1", "mon2", WALL])
        self.assertEqual(names("destinations?site=studio"), [])
        self.assertEqual(names("destinations?status=idle"), [])
        self.assertEqual(names("sources?node=in&name=cam4"), ["cam4"])
        self.assertEqual(names("nodes?site=studio"), ["in"])
        self.assertEqual(self.plant.get("/api/v1/destinations/" + quote(WALL, safe=""))["name"], WALL)
        self.assertIn("mon1", self.plant.call("GET", "/api/v1/destinations/mno1")[1]["error"])
        self.assertIn("one of live", self.plant.call("GET", "/api/v1/destinations?status=green")[1]["error"])

    def test_every_process_has_metrics_and_health_on_loopback(self) -> None:
        for name, process in self.plant.processes.items():
            self.assertEqual(urlsplit(process["url"]).hostname, "127.0.0.1")
            self.assertEqual(self.plant.get("/healthz", process["url"])["name"], name)
            for line in self.plant.get("/metrics", process["url"]).splitlines() or [""]:
                self.assertRegex(
                    line, rf'^(# TYPE \w+ (gauge|untyped)|fabric_\w+{{process="{name}",.*}} \d+)$'
                )


class Commands(WithPlant):
    def test_take_and_breakaway(self) -> None:
        self.expect(0, "take", "mon1", "cam2", says="accepted")
        reply = json.loads(self.expect(0, "take", "mon1", "--audio", "cam3", "--data", "(none)", "--json"))
        self.assertEqual(reply["routes"][0]["state"], "accepted")
        self.plant.wait_for("mon1", video="cam2", audio="cam3", data=None)
        self.expect(0, "status", "mon1", says="video=cam2 audio=cam3 data=(none)")
        self.expect(0, "watch", "mon1", "--for", "0", "--timeout", "30", says="video=cam2 audio=cam3")

    def test_each_failure_has_its_exit_code(self) -> None:
        self.expect(4, "take", "mon2", "cma2", says='did you mean "cam2"')
        sheet = "Title\nDESTINATION;Source\nmon2;cam2\nmno3;cam2\n"
        self.expect(3, "salvo", "-", "--require", "any", stdin=sheet, says="row 4")
        self.expect(4, "salvo", "-", stdin="destination,source\nmon2,cam3\nmno3,cam3\n", says="row 3")
        self.assertEqual(self.plant.wanted()["mon2"]["video"], "cam2")
        self.expect(1, "salvo", "-", stdin='{"routes": [}', says="line 1, column 13")
        self.expect(
            1, "salvo", "-", "--json", stdin='[{"destination": "mon2", "sorce": "cam3"}]', says='{"error"'
        )
        self.expect(1, "salvo", "absent.csv", says="absent.csv: No such file")
        self.expect(2, "take", "mon2")
        self.expect(2, "tkae", says='did you mean "take"')
        self.expect(6, "status", "--dir", str(self.plant.dir / "absent"), says="plant.json")
        self.expect(7, "lookup", "never")
        self.expect(7, "cancel", "never")
        self.expect(8, "status", "nothing-by-this-name", "--check")
        self.plant.wait_for("mon2", video="cam2")

    def test_an_empty_value_is_not_taken_for_an_absent_one(self) -> None:
        for option in ("--frame", "--in", "--timecode", "--id", "--audio", "--dir"):
            self.expect(2, "take", "mon2", "cam1", option, "", says="it is empty")
        self.expect(2, "take", "mon2", "", "--audio", "cam1", says="it is empty")
        self.expect(2, "undo", "", says="it is empty")

    def test_a_scheduled_salvo_can_be_cancelled(self) -> None:
        self.expect(0, "take", "mon3", "cam4", "--in", "600", "--id", "half/time")
        self.expect(0, "cancel", "half/time", says="cancelled")
        self.assertEqual(
            json.loads(self.expect(0, "lookup", "half/time", "--json"))["routes"][0]["state"], "cancelled"
        )
        self.expect(0, "take", "mon3", "cam3", "--id", "now")
        self.plant.wait_for("mon3", video="cam3")
        self.expect(4, "cancel", "now")

    def test_an_export_puts_the_routes_back(self) -> None:
        for form in ("--site=gallery", "--json"):
            self.plant.wait_for(quote(WALL, safe=""), video="=odd; <one>/é")
            saved = self.expect(0, "export", "*wall*", form)
            self.expect(0, "take", WALL, "cam1")
            self.plant.wait_for(quote(WALL, safe=""), video="cam1")
            self.expect(0, "salvo", "-", stdin=saved)
        self.plant.wait_for(quote(WALL, safe=""), video="=odd; <one>/é")
        self.expect(0, "export", says="\"'@wall")

    def test_check_finds_mistakes(self) -> None:
        self.expect(0, "check", str(PLANT_FILE), says="warning")
        self.expect(8, "check", str(PLANT_FILE), "--strict", "--json", says="single_point")
        broken = self.plant.dir / "broken.toml"
        broken.write_text(PLANT_FILE.read_text().replace('b = "hub"', 'b = "hob"'))
        self.expect(1, "check", str(broken), says="broken.toml:13")

    def test_a_port_in_use_is_named(self) -> None:
        port = str(urlsplit(self.plant.url).port)
        self.expect(
            1,
            "up",
            str(PLANT_FILE),
            "--dir",
            str(self.plant.dir / "second"),
            "--base-port",
            port,
            says="in use",
        )

    def test_the_examples_run(self) -> None:
        def example(name: str, *arguments: str) -> str:
            return subprocess.check_output(
                [sys.executable, ROOT / "examples" / name, *arguments], text=True, timeout=60
            )

        self.assertIn("mon4 accepted", example("fire_salvo.py", str(self.plant.dir), "mon4=cam3"))
        self.plant.wait_for("mon4", video="cam3")
        self.assertIn(
            "video: source 2, 1152 bytes", example("read_ring.py", str(self.plant.dir / "rings/out"), "mon4")
        )
        self.expect(0, "salvo", str(ROOT / "examples/salvo.csv"), "--dry-run", says="3 accepted")


class Failover(WithPlant):
    def kill_leader(self) -> str:
        leaders: list[str] = []

        def found() -> bool:
            leaders.extend(
                each["name"]
                for each in json.loads(self.expect(0, "status", "--nodes", "--json"))
                if each.get("leader")
            )
            return bool(leaders)

        wait_until(found, "there is a leader")
        os.kill(self.plant.processes[leaders[0]]["pid"], signal.SIGKILL)
        return leaders[0]

    def test_a_take_outlives_the_leader_but_not_the_quorum(self) -> None:
        dead = self.kill_leader()
        alive = [
            process
            for name, process in self.plant.processes.items()
            if name.startswith("reg") and name != dead
        ]
        urls = ",".join(process["url"] for process in [self.plant.processes[dead], *alive])
        self.expect(0, "take", "mon1", "cam2", "--url", urls, "--timeout", "30")
        self.plant.url = alive[0]["url"]
        self.plant.wait_for("mon1", video="cam2")

        os.kill(alive[1]["pid"], signal.SIGKILL)
        wait_until(
            lambda: self.plant.call("GET", "/readyz")[0] == 503, "the last replica knows that it is alone"
        )
        self.assertIn(self.plant.fabric("take", "mon1", "cam3", "--timeout", "1").returncode, (4, 5))
        self.assertNotIn("live", self.expect(8, "status", "--check", says="quorum"))
        self.expect(6, "export", says="quorum")


if __name__ == "__main__":
    unittest.main()

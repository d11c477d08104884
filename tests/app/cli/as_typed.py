"""A command sends what was typed, or sends nothing and names the cause. The replica here is a script."""
import csv
import json
import os
import re
import subprocess
import time
import unittest
from datetime import datetime
from typing import Any
from urllib.parse import unquote

from running_plant import FABRIC, PATIENCE_S
from true_answers import fabric, serve

ACCEPTED = json.dumps({"id": "a", "outcome": "accepted", "routes": []})
TAKE = ["take", "mon1", "cam2"]


class AsTyped(unittest.TestCase):
    def setUp(self) -> None:
        self.targets: list[str] = []
        self.changes: list[Any] = []
        self.listed_at: list[float] = []
        self.list_takes_s = 0
        self.url = serve(self, self.answer)

    def answer(self, method: str, target: str, body: bytes, _: object) -> tuple[int, str]:
        self.targets.append(unquote(target))
        if method != "GET":
            self.changes.append(json.loads(body))
            return 201, ACCEPTED
        if target.endswith("/why"):
            return 200, json.dumps({"status": "live", "summary": "a\nb", "findings": [], "events": []})
        if target == "/api/v1/plant":
            now = "%d:%d" % divmod(time.monotonic_ns(), 10**9)
            return 200, json.dumps({"time": now, "rate": {"numerator": 25, "denominator": 1}})
        if target.startswith("/api/v1/destinations"):
            self.listed_at.append(time.monotonic())
            time.sleep(self.list_takes_s)
            levels = {"video": "cam1"}
            return 200, json.dumps([{"name": "mon1", "status": "live", "wanted": levels, "active": levels}])
        return 200, json.dumps([{"name": "cam2"}] if target == "/api/v1/sources" else [])

    def run_fabric(self, *words: str, stdin: str = "") -> "subprocess.CompletedProcess[str]":
        command = [FABRIC, words[0], "--url", self.url, *words[1:]]
        return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=PATIENCE_S)

    def sent(self, *words: str, stdin: str = "") -> Any:
        done = self.run_fabric(*words, stdin=stdin)
        self.assertEqual(done.returncode, 0, done.stderr)
        return self.changes.pop()

    def assert_refused(self, done: "subprocess.CompletedProcess[str]", code: int, cause: str) -> None:
        self.assertEqual((done.returncode, self.changes), (code, []), done)
        self.assertIn(cause, done.stderr)

    def test_what_an_unset_variable_leaves_is_refused(self) -> None:
        for words, cause in [
            ("--id= --in=60", "--id: it is empty"),
            ("--id= --dry-run", "--id: it is empty"),
            ("--id --dry-run", "--id: it has no value before --dry-run"),
            ("--id --dryrun", "--id: it has no value"),
            ("--audio --in=60", "--audio: it has no value"),
            ("--override=", "--override: it is empty"),
            ("--force={}", "--force: it takes true or false"),
            ("--dry-run --dry-run=false", "both true and false"),
            ("--url , --dry-run", "a part of its list is empty"),
            ("--in nan", "not a number"),
        ]:
            with self.subTest(words):
                self.assert_refused(self.run_fabric(*TAKE, *words.split()), 2, cause)
        self.assert_refused(self.run_fabric("acknowledge", ""), 2, "it is empty")

    def test_that_holds_for_the_commands_that_start_processes(self) -> None:
        self.assert_refused(fabric("up", "absent.toml", "--dir", "x", "--credentials", ""), 2, "it is empty")
        self.assert_refused(fabric("up", "absent.toml", "--dir", "x", "--host=", "--json"), 2, "it is empty")
        self.assert_refused(fabric("restart", "--all=false", "--dir", "absent"), 2, "--all")

    def test_values_are_sent_as_they_were_given(self) -> None:
        self.assertEqual(self.sent(*TAKE, "--id=--in=60")["id"], "--in=60")
        self.assertEqual(self.sent(*TAKE, "--frame", "010")["frame"], 10)
        self.assertNotIn("override", self.sent(*TAKE, "--override=false"))
        file = json.dumps({"override": True, "routes": [{"destination": "mon1", "source": "cam2"}]})
        self.assertNotIn("override", self.sent("salvo", "-", "--override=false", stdin=file))
        self.assertTrue(self.sent("salvo", "-", stdin=file)["override"])
        self.assertTrue(self.sent(*TAKE, "--dry-run=Yes", "--dry-run")["dry_run"])
        names = ["[pgm]", "[a,b]", "[]", "++", "%%", "{}", "status"]
        lock = self.sent("lock", *names, "--reason", "-- on air [A]")
        self.assertEqual((lock["destinations"], lock["reason"]), (names, "-- on air [A]"))
        self.assertEqual(self.sent("acknowledge", "[pgm]")["destinations"], ["[pgm]"])
        self.assertEqual(self.sent("take", "--", "--id=", "cam2")["routes"][0]["destination"], "--id=")
        self.run_fabric("status", "[am]*[12]", "--json")
        self.assertEqual(self.targets[-1], "/api/v1/destinations?name=[am]*[12]&needs=true")

    def test_no_part_of_an_address_is_dropped(self) -> None:
        host, port = self.url.rsplit(":", 1)
        for url in [self.url + "/rehearsal", self.url + "?plant=b", self.url.replace("//", "//b@")]:
            self.assert_refused(fabric(*TAKE, "--url", url), 1, "only a host and a port")
        self.assert_refused(fabric(*TAKE, "--url", f"{host}:{int(port) + 65536}"), 1, "not an address")
        self.assertEqual(fabric(*TAKE, "--url", self.url + "/").returncode, 0)

    def test_an_empty_address_does_not_lead_to_another_plant(self) -> None:
        environment = {**os.environ, "FABRIC_URL": "", "FABRIC_DIR": "absent"}
        done = subprocess.run([FABRIC, *TAKE], capture_output=True, text=True, env=environment)
        self.assert_refused(done, 2, "FABRIC_URL is empty")

    def test_a_name_that_matches_nothing_is_not_passed_over(self) -> None:
        self.assert_refused(self.run_fabric("export", "mon1", "mno2"), 1, "mno2")
        self.assert_refused(self.run_fabric("status", "mon1", "mno2", "--check", "--json"), 8, "mno2")
        self.assertEqual(self.run_fabric("status", "MON1", "aux*", "--check", "--json").returncode, 0)

    def test_a_sheet_whose_header_was_sorted_in_is_refused(self) -> None:
        for above in ["mon1,cam9", "aux9,cam2"]:
            done = self.run_fabric("salvo", "-", stdin=f"{above}\ndestination,source\nmon2,cam2\n")
            self.assert_refused(done, 1, "row 1: it looks like a route")

    def test_a_repeated_key_is_refused(self) -> None:
        salvo = '[{"destination": "mon1", "source": "cam1", "destination": "mon2"}]'
        self.assert_refused(self.run_fabric("salvo", "-", stdin=salvo), 1, '"destination" is given twice')

    def test_a_reason_makes_no_line_of_its_own(self) -> None:
        self.assertEqual(self.run_fabric("why", "mon1").stdout.strip(), "a?b")

    def test_a_replica_that_is_only_slow_gets_the_whole_timeout(self) -> None:
        def slowly(*_: object) -> tuple[int, str]:
            time.sleep(4.5)
            return 200, '{"links": []}'

        done = fabric("measure", "a", "b", "--url", serve(self, slowly), "--timeout=40")
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_a_delay_counts_from_before_the_sheet_is_read(self) -> None:
        self.list_takes_s = 8
        sheet = 'destination,source,notes\nmon1,cam2,"a\nb,c"\n'
        salvo = self.sent("salvo", "-", "--in=60", "--timeout=50", stdin=sheet)
        self.assertLess(salvo["frame"] / 25, self.listed_at[0] + 60 + self.list_takes_s / 2)


class Periods(unittest.TestCase):
    def asked(self, now: str, *options: str) -> tuple[list[str], "subprocess.CompletedProcess[str]"]:
        """The period that `as-run` asks a plant in London for. Both it and `now` are in UTC."""
        period: list[str] = []
        tai = int(datetime.fromisoformat(f"2027-{now}+00:00").timestamp()) + 37

        def answer(_: str, target: str, *__: object) -> tuple[int, str]:
            for seconds in re.findall(r"(?:since|until)=(\d+)", target):
                period.append(time.strftime("%m-%d %H:%M", time.gmtime(int(seconds) - 37)))
            plant = {"time": f"{tai}:0", "rate": {"numerator": 25, "denominator": 1}}
            return 200, json.dumps(plant if target == "/api/v1/plant" else [])

        return period, fabric("as-run", *options, "--url", serve(self, answer, "Europe/London"))

    def test_an_export_holds_the_hours_that_were_asked_for(self) -> None:
        for now, since, until, period, says in [
            ("01-05 22:00", "19:00:00", "21:00:00", ["01-05 19:00", "01-05 21:00"], "^$"),
            ("01-05 18:00", "19:00:00", "21:00:00", ["01-04 19:00", "01-04 21:00"], "^$"),
            ("01-05 20:59", "19:00:00", "21:00:00", ["01-05 19:00", "01-05 21:00"], "still to come"),
            ("01-05 23:30", "23:00:00", "01:00:00", ["01-05 23:00", "01-06 01:00"], "still to come"),
            ("01-06 09:00", "23:00:00", "01:00:00", ["01-05 23:00", "01-06 01:00"], "^$"),
            ("03-28 09:00", "00:30:00", "01:00:00", ["03-28 00:30", "03-28 01:00"], "^$"),
            ("03-28 09:00", "01:30:00", "03:00:00", ["03-28 01:00", "03-28 02:00"], "^$"),
            ("10-31 09:00", "01:00:00", "01:30:00", ["10-31 00:00", "10-31 01:30"], "twice"),
        ]:
            with self.subTest(now=now, since=since):
                asked, done = self.asked(now, "--since", since, "--until", until)
                self.assertEqual((asked, done.returncode), (period, 0))
                self.assertRegex(done.stderr, says)

    def test_an_end_alone_is_the_nearest_such_time(self) -> None:
        for now, until, period, says in [
            ("01-05 20:59", "21:00:00", ["01-05 21:00"], "still to come"),
            ("01-05 22:00", "21:00:00", ["01-05 21:00"], "^$"),
            ("01-05 23:30", "01:00:00", ["01-06 01:00"], "still to come"),
            ("01-06 00:30", "23:00:00", ["01-05 23:00"], "yesterday"),
        ]:
            with self.subTest(now=now):
                asked, done = self.asked(now, "--until", until)
                self.assertEqual((asked, done.returncode), (period, 0))
                self.assertRegex(done.stderr, says)

    def test_a_csv_tells_the_passes_of_a_repeated_hour_apart(self) -> None:
        first = int(datetime.fromisoformat("2027-10-31 00:30+00:00").timestamp()) + 37
        take = {"local_time": "2027-10-31 01:30:00:00", "level": "video", "from": "cam1", "to": "cam2"}
        lines = [{**take, "action": "take", "result": "cut", "time": f"{tai}:0", "frame": tai * 25}
                 for tai in (first + 3600, first)]
        url = serve(self, lambda *_: (200, json.dumps(lines)), "Europe/London")
        done = fabric("as-run", "--csv", "--url", url)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual([row["utc_offset"] for row in csv.DictReader(done.stdout.splitlines())],
                         ["UTC+01:00", "UTC+00:00"])

    def test_a_period_that_ends_before_it_begins_is_refused(self) -> None:
        asked, done = self.asked("01-05 22:00", "--since", "5m", "--until", "2h")
        self.assertEqual((asked, done.returncode), ([], 2))


if __name__ == "__main__":
    unittest.main()

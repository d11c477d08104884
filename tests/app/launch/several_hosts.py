"""Hosts with folders of their own, and processes that run without `up`, when not all have the same file."""
import fcntl
import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any, Optional
from urllib.error import HTTPError
from urllib.request import urlopen

from running_plant import FABRIC, PATIENCE_S, claim_ports, wait_until

PLANT = """
name = "show"
house_rate = 25
defaults.process.host = "main"
formats.small = { width = 32, height = 18 }
registry = [{ name = "r1" }, { name = "r2" }, { name = "r3" }]
router = [{ name = "hub" }]
node = [{ name = "in" }, { name = "out" }]
link = [{ a = "hub", b = "{r1,r2,r3,in,out}" }]
source = [{ name = "cam{1..2}", node = "in", video = "small" }]
destination = [{ name = "mon{1..2}", node = "out", video = "small", route = "cam1", link_offset = "200ms" }]
"""
ROLES = {"r1": "registry", "r2": "registry", "r3": "registry", "hub": "router", "in": "node", "out": "node"}


def on_host(host: str, *names: str, text: str = PLANT) -> str:
    for name in names:
        text = text.replace(f'{{ name = "{name}" }}', f'{{ name = "{name}", host = "{host}" }}')
    return text


def with_cam0(text: str) -> str:
    return text.replace("cam{1..2}", "cam{0..2}")


def with_one_replica(text: str) -> str:
    return re.sub(r', { name = "r[23]"[^}]*}', "", text).replace("r2,r3,", "")


class Hosts(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.file = self.folder / "plant.toml"
        claim = socket.socket(socket.AF_UNIX)
        self.addCleanup(claim.close)
        self.port = claim_ports(claim)
        self.program = FABRIC
        self.wrapper: list[str] = []
        self.addresses: dict[str, str] = {}
        self.running: dict[str, "subprocess.Popen[bytes]"] = {}
        self.addCleanup(self.stop_all)

    def launch(self, key: str, host: str, command: str, *options: str) -> None:
        where = ["--dir", str(self.folder / host), "--base-port", str(self.port)]
        with (self.folder / f"{key}.out").open("w") as out:
            argv = [*self.wrapper, self.program, command, str(self.file), *where, *options]
            self.running[key] = subprocess.Popen(argv, stdout=out, stderr=out)

    def up(self, *hosts: str) -> None:
        for host in hosts:
            self.launch(host, host, "up", "--host", host)

    def alone(self, host: str, *names: str) -> None:
        for name in names:
            self.launch(name, host, ROLES[name], "--name", name)

    def stop(self, *keys: str) -> None:
        for key in keys:
            self.running[key].terminate()
        for key in keys:
            self.running.pop(key).wait()

    def stop_all(self) -> None:
        self.stop(*self.running)
        for link in self.folder.rglob("*"):  # to the shared memory of processes that ran without `up`
            if link.is_symlink() and link.exists() and link.resolve().name.startswith("fabric-"):
                link.resolve().unlink()

    def said(self, key: str) -> str:
        return (self.folder / f"{key}.out").read_text()

    def url(self, name: str = "r1") -> str:
        return f"http://{self.addresses.get(name, '127.0.0.1')}:{self.port + 3 * list(ROLES).index(name)}"

    def get(self, target: str, name: str = "r1") -> Any:
        try:
            with urlopen(self.url(name) + target, timeout=PATIENCE_S) as reply:
                return json.load(reply)
        except OSError:
            return {}

    def listed(self, host: str = "main") -> dict[str, Any]:
        listing = self.folder / host / "plant.json"
        wait_until(listing.exists, f"{host} plays")
        return {each["name"]: each for each in json.loads(listing.read_text())["processes"]}

    def fabric(self, *words: str, via: str = "r1") -> "subprocess.CompletedProcess[str]":
        where = [] if "--dir" in words else ["--url", self.url(via)]
        return subprocess.run([FABRIC, *words, *where], text=True, capture_output=True, timeout=PATIENCE_S)

    def must(self, *words: str, via: str = "r1") -> None:
        """A busy machine may rightly refuse for a moment."""
        answers: dict[str, int] = {}

        def succeeds() -> bool:
            run = self.fabric(*words, via=via)
            answers[run.stdout + run.stderr] = run.returncode
            return run.returncode == 0

        try:
            wait_until(succeeds, f"`{' '.join(words)}` succeeds")
        except AssertionError as error:
            error.add_note(f"It answered: {answers}")
            raise

    def apply(self, text: str, *options: str) -> None:
        self.file.write_text(text)
        self.must("apply", str(self.file), "--no-wait", *options)

    def await_live(self, destination: str, source: str) -> None:
        def is_live() -> bool:
            row = self.get(f"/api/v1/destinations/{destination}")
            return bool(row.get("status") == "live" and row["active"]["video"] == source)

        wait_until(is_live, f"{destination} plays {source}")

    def start(self, text: str, *hosts: str) -> None:
        self.file.write_text(text)
        self.up(*hosts)
        self.await_live("mon1", "cam1")

    def edition_of(self, name: str) -> Optional[int]:
        edition: Optional[int] = self.get("/api/v1/admin/plant", name).get("edition")
        return edition

    def children(self, host: str) -> list[int]:
        up = self.running[host].pid
        return [int(pid) for pid in Path(f"/proc/{up}/task/{up}/children").read_text().split()]

    def pid_of(self, name: str) -> int:
        word = f"\0{name}\0".encode()
        return next(pid for pid in self.children("main") if word in Path(f"/proc/{pid}/cmdline").read_bytes())

    def cut_power(self, host: str) -> None:
        """Its processes die with `up`. They, and the janitor, hold the folder longer than the ports."""
        children = [self.enterContext(open(os.pidfd_open(pid))) for pid in self.children(host)]
        self.running[host].kill()
        self.running.pop(host).wait()
        wait_until(lambda: select.select(children, [], [], 0)[0] == children, "all have gone")

    def answers(self, name: str) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port + 3 * list(ROLES).index(name))) == 0


class MissedChange(Hosts):
    def miss_a_change(self, name: str) -> None:
        text = on_host("away", name)
        self.start(text, "main", "away")
        self.stop("away")
        self.apply(with_cam0(text))
        wait_until(lambda: self.edition_of("r1") == 1, "the change is made")
        wait_until(lambda: b"cam{0..2}" in (self.folder / "main/edition").read_bytes(), "it is kept")
        self.stop("main")

    def test_a_host_joins_though_it_starts_before_the_replicas(self) -> None:
        self.miss_a_change("in")
        self.up("away")
        wait_until(lambda: self.answers("in"), "it has started on the file")
        self.up("main")
        self.must("take", "mon1", "cam0")
        self.await_live("mon1", "cam0")
        self.assertIn("starts again", self.said("away"))

    def test_so_does_a_process_that_runs_without_up(self) -> None:
        self.miss_a_change("in")
        self.alone("away", "in")
        wait_until(lambda: self.answers("in"), "it has started on the file")
        self.up("main")
        self.must("take", "mon1", "cam0")
        self.await_live("mon1", "cam0")
        wait_until(lambda: self.get("/api/v1/plant/edition").get("behind") == [], "it has joined")
        self.assertIsNone(self.running["in"].poll())

    def test_so_does_one_that_ends_with_its_supervisor(self) -> None:
        self.wrapper = ["setpriv", "--pdeathsig", "KILL"]
        self.test_so_does_a_process_that_runs_without_up()

    def test_so_does_a_replica_without_which_there_is_no_quorum(self) -> None:
        self.miss_a_change("r3")
        self.up("away")
        wait_until(lambda: self.edition_of("r3") == 0, "it has started on the file")
        self.alone("main", "r1", "hub", "in", "out")
        wait_until(lambda: self.edition_of("r3") == 1, "it runs the plant's edition")

    def change_with_a_van(self, *names: str) -> None:
        text = PLANT.replace('"hub" }]', '"hub" }, { name = "van" }]')
        text = text.replace("link = [", 'link = [{ a = "van", b = "{r1,r2,r3}" }, ')
        if "in" in names:
            text = text.replace("link = [", 'link = [{ a = "van", b = "in" }, ')
        text = on_host("away", "van", *names, text=text)
        self.start(text, "main", "away")
        self.apply(with_cam0(text))
        wait_until(lambda: b"cam{0..2}" in (self.folder / "main/edition").read_bytes(), "it is kept")

    def replace_while_off(self, *replicas: str) -> None:
        """An empty machine starts with those and a router, while the rest of a changed plant is off."""
        self.change_with_a_van(*replicas)
        self.stop("main", "away")
        shutil.rmtree(self.folder / "away")
        self.up("away")
        wait_until(lambda: self.edition_of("r2") == 0, "it has started on the file")

    def test_so_does_an_empty_one_with_most_replicas_and_a_router(self) -> None:
        self.replace_while_off("r2", "r3")
        wait_until(lambda: self.get("/api/v1/admin/log", "r2").get("awaited") == ["r1"], "it awaits r1")
        self.up("main")
        wait_until(lambda: self.edition_of("r2") == 1, "it runs the plant's edition")

    def form_a_quorum(self) -> None:
        """It has a leader, but founds no second plant."""
        wait_until(lambda: self.get("/api/v1/admin/log").get("serving"), "it has a quorum")
        refused = self.fabric("lock", "mon1", "--reason", "it has a quorum", "--timeout", "2")
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn('has yet to hear from the host "main"', refused.stdout + refused.stderr)
        self.assertIsNone(self.get("/api/v1/admin/plant/lineage")["confirmed_ns"])

    def test_so_does_an_empty_one_with_all_replicas_and_a_router(self) -> None:
        self.replace_while_off("r1", "r2", "r3")
        self.form_a_quorum()
        self.up("main")
        wait_until(lambda: self.edition_of("r2") == 1, "it runs the plant's edition")
        self.await_live("mon1", "cam1")

    def test_one_that_is_told_that_the_plant_is_new_does_without_the_others(self) -> None:
        self.file.write_text(on_host("away", "out"))
        self.launch("main", "main", "up", "--host", "main", "--new-plant")
        self.must("lock", "mon1", "--reason", "it is founded")

    def test_so_it_does_after_a_restore(self) -> None:
        self.change_with_a_van("r1", "r2", "r3")
        self.must("take", "mon1", "cam0")
        backup = str(self.folder / "backup.json")
        self.must("backup", backup)
        self.stop("main", "away")
        shutil.rmtree(self.folder / "away")
        self.up("away")
        self.form_a_quorum()
        self.must("restore", backup, "--confirm")
        self.up("main")
        self.await_live("mon1", "cam0")
        self.must("take", "mon2", "cam2")

    def replace_while_out_of_reach(self, *names: str) -> None:
        self.change_with_a_van(*names)
        wait_until((self.folder / "main/edition.since").exists, "the rest has joined the plant")
        self.stop("away")
        shutil.rmtree(self.folder / "away")
        rest = [self.pid_of(name) for name in ROLES if name not in names]
        for pid in rest:
            os.kill(pid, signal.SIGSTOP)
        try:
            self.up("away")
            self.form_a_quorum()
        finally:
            for pid in rest:
                os.kill(pid, signal.SIGCONT)
        wait_until(lambda: self.edition_of("r2") == 1, "it runs the plant's edition")

    def test_so_it_does_if_the_rest_has_played_on_out_of_reach(self) -> None:
        self.replace_while_out_of_reach("r1", "r2", "r3")
        self.must("recover", "--confirm")
        self.must("take", "mon2", "cam0")
        self.await_live("mon2", "cam0")
        self.assertNotIn("starts again", self.said("main"))

    def test_so_does_one_that_has_a_node_too(self) -> None:
        self.replace_while_out_of_reach("r1", "r2", "r3", "in")


class LostRegistry(Hosts):
    """The hosts that are left have only a file that came in by `apply`."""

    def recover_on(self, name: str) -> None:
        wait_until(lambda: self.fabric("recover", "--confirm", via=name).returncode == 0, "it recovers")
        row = "/api/v1/destinations/mon1"
        wait_until(lambda: self.get(row, name).get("active") == {"video": "cam0"}, "mon1 plays on")
        self.assertEqual(self.edition_of(name), 1)

    def change(self, text: str) -> None:
        self.apply(with_cam0(text))
        self.must("take", "mon1", "cam0")
        self.await_live("mon1", "cam0")

    def test_an_empty_machine_takes_the_edition_from_the_other_processes(self) -> None:
        text = on_host("a", "r1", "r2", "r3")
        self.start(text, "main", "a")
        self.change(text)
        self.stop("a")
        shutil.rmtree(self.folder / "a")
        self.up("a")
        self.recover_on("r1")

    def test_so_does_a_replica_that_missed_the_change(self) -> None:
        text = on_host("b", "r3", text=on_host("a", "r1", "r2"))
        self.start(text, "main", "a", "b")
        self.stop("b")
        self.change(text)
        self.stop("a")
        self.up("b")
        self.recover_on("r3")


class ComingBack(Hosts):
    def voters(self) -> Any:
        return self.get("/api/v1/admin/log").get("voters")

    def remove_the_van(self, while_off: bool = False) -> str:
        text = PLANT.replace('{ name = "out" }]', '{ name = "out" }, { name = "van", host = "van" }]')
        text = text.replace("in,out}", "in,out,van}")
        self.start(text, "main", "van")
        if while_off:
            self.stop("van")
        self.apply(PLANT)
        wait_until(lambda: self.edition_of("r1") == 1, "the change is made")
        if not while_off:
            wait_until(lambda: b"van" not in (self.folder / "van/edition").read_bytes(), "it is kept")
            self.stop("van")
        self.file.write_text(text)
        return text

    def test_a_host_that_was_removed_is_added_again_and_starts_first(self) -> None:
        self.apply(self.remove_the_van())
        wait_until(lambda: b"van" in (self.folder / "main/edition").read_bytes(), "it is kept")
        self.stop("main")
        self.up("van")
        wait_until(lambda: "Waiting" in self.said("van"), "it waits for the registry")
        self.up("main")
        self.assertEqual(list(self.listed("van")), ["van"])

    def test_what_was_removed_while_it_was_off_exits_with_0(self) -> None:
        self.remove_the_van(while_off=True)
        self.up("van")
        self.assertEqual(self.running["van"].wait(PATIENCE_S), 0, self.said("van"))
        self.launch("van", "van", "node", "--name", "van")
        self.assertEqual(self.running["van"].wait(PATIENCE_S), 0, self.said("van"))
        self.launch("van", "van", "node", "--name", "vam")
        self.assertEqual(self.running["van"].wait(PATIENCE_S), 1)

    def test_up_starts_the_successor_of_its_only_process(self) -> None:
        text = on_host("c", "r3")
        self.start(text, "main", "c")
        os.kill(self.listed("c")["r3"]["pid"], signal.SIGKILL)
        self.apply(text.replace("r3", "r4"))
        wait_until(lambda: self.voters() == ["r1", "r2", "r4"], "r4 votes")

    def test_a_host_that_missed_its_replicas_replacement_starts_first(self) -> None:
        text = on_host("c", "r3")
        self.start(text, "main", "c")
        self.stop("c")
        self.apply(text.replace("r3", "r4"))
        wait_until(lambda: self.voters() == ["r1", "r2"], "r3 has left")
        others = [self.pid_of(name) for name in ROLES if name != "r3"]
        for pid in others:
            os.kill(pid, signal.SIGSTOP)
        self.up("c")
        wait_until(lambda: "r4" in self.said("c") or (self.folder / "c/data/r4").exists(), "it has decided")
        for pid in others:
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: self.voters() == ["r1", "r2", "r4"], "r4 votes")

    def test_a_host_finds_replicas_whose_ports_are_not_in_the_files_order(self) -> None:
        def text(*replicas: str) -> str:
            rows = ", ".join(f'{{ name = "{name}", address = "127.0.1.{name[1]}" }}' for name in replicas)
            plant = re.sub("registry = .*", f"registry = [{rows}]", on_host("away", "out"))
            return plant.replace("r1,r2,r3", ",".join(replicas))

        self.addresses["r2"] = "127.0.1.2"
        self.file.write_text(text("r1", "r2", "r3"))
        self.up("main", "away")
        self.listed("away")
        self.stop("away")
        self.file.write_text(text("r2", "r3", "r4"))
        apply = ("apply", str(self.file), "--no-wait")
        wait_until(lambda: self.fabric(*apply, via="r2").returncode == 0, "the change is made")
        for _ in ("with its folder", "as a new machine"):
            self.up("away")
            self.listed("away")
            self.stop("away")
            shutil.rmtree(self.folder / "away")

    def crash_and_miss_every_replicas_replacement(self) -> None:
        text = on_host("away", "out")
        self.file.write_text(text)
        self.up("main", "away")
        self.listed("away")
        self.listed("main")  # it is listed only once it has seen the whole plant play, and `--dir` needs that
        self.cut_power("away")
        for old, new in (("r1", "r4"), ("r2", "r5"), ("r3", "r6")):
            text = text.replace(old, new)
            self.file.write_text(text)
            self.must("apply", str(self.file), "--no-wait", "--dir", str(self.folder / "main"))
            wait_until(lambda: not self.answers(old) and new in self.listed(), f"{old} has left")

    def test_a_host_that_crashed_finds_new_replicas_by_the_file(self) -> None:
        self.crash_and_miss_every_replicas_replacement()
        self.up("away")
        self.must("take", "mon1", "cam2", "--dir", str(self.folder / "main"))
        self.assertNotIn("are ignored", self.said("away"))

    def test_so_it_does_if_it_starts_before_them(self) -> None:
        self.crash_and_miss_every_replicas_replacement()
        self.stop("main")
        self.up("away")
        wait_until(lambda: "are ignored" in self.said("away"), "it has asked in vain")
        self.up("main")
        self.must("take", "mon1", "cam2", "--dir", str(self.folder / "main"))

    def test_or_by_join_though_its_file_is_a_draft(self) -> None:
        self.crash_and_miss_every_replicas_replacement()
        self.file.write_text(with_cam0(self.file.read_text()))
        self.launch("away", "away", "up", "--host", "away", "--join", self.listed()["r4"]["url"])
        self.must("take", "mon1", "cam2", "--dir", str(self.folder / "main"))
        self.assertIn("are ignored", self.said("away"))

    def test_or_by_a_join_that_answers_only_later(self) -> None:
        self.crash_and_miss_every_replicas_replacement()
        url = self.listed()["r4"]["url"]
        self.stop("main")
        applied = self.file.read_text()
        self.file.write_text(with_cam0(applied))
        self.launch("away", "away", "up", "--host", "away", "--join", url)
        wait_until(lambda: "Waiting" in self.said("away"), "it has asked in vain")
        self.file.write_text(applied)
        self.up("main")
        self.must("take", "mon1", "cam2", "--dir", str(self.folder / "main"))


class KeptPorts(Hosts):
    """Each edit adds a router, which in the file's order has the ports that `hub` or a node had."""

    def add_router(self, name: str) -> str:
        text = self.file.read_text().replace("router = [", f'router = [{{ name = "{name}" }}, ')
        text = text.replace("link = [", f'link = [{{ a = "{name}", b = "hub" }}, ')
        self.file.write_text(text)
        return text

    def await_kept_ports(self, *hosts: str) -> None:
        self.must("take", "mon1", "cam2")
        self.await_live("mon1", "cam2")
        urls = {name: each["url"] for host in hosts for name, each in self.listed(host).items()}
        self.assertEqual([urls[name] for name in ROLES], [self.url(name) for name in ROLES])

    def test_they_outlast_changes_on_air_and_restarts_in_turn(self) -> None:
        self.start(PLANT, "main")
        for applied, restarted in (("a", "b"), ("c", "d")):
            self.apply(self.add_router(applied))
            wait_until(lambda: applied in self.listed(), "it has started")
            before = {name: each["url"] for name, each in self.listed().items()}
            self.stop("main")
            self.add_router(restarted)
            self.up("main")
            self.await_kept_ports("main")
            self.assertEqual({name: self.listed()[name]["url"] for name in before}, before)

    def test_processes_that_run_without_up_keep_them(self) -> None:
        self.start(PLANT, "main")
        self.stop("main")
        self.add_router("a")
        self.alone("main", *ROLES)
        self.must("take", "mon1", "cam2")
        self.await_live("mon1", "cam2")
        self.assertIn("HTTP on " + self.url("out").removeprefix("http://"), self.said("out"))

    def test_an_empty_host_learns_them_though_it_starts_first_with_most_replicas(self) -> None:
        self.start(on_host("away", "r2", "r3", "out"), "main", "away")
        self.stop("main", "away")
        for folder in ("away", "main/data"):
            shutil.rmtree(self.folder / folder)
        self.add_router("a")
        self.up("away")
        wait_until(lambda: self.answers("r2"), "it has started in the file's order")
        self.up("main")
        self.await_kept_ports("main", "away")
        self.assertIn("starts again", self.said("away"))

    def test_a_host_that_missed_a_change_takes_those_of_one_that_did_not(self) -> None:
        self.start(on_host("away", "r3", "in"), "main", "away")
        self.stop("away")
        self.apply(self.add_router("a"))
        wait_until(lambda: b'name = "a"' in (self.folder / "main/edition").read_bytes(), "it is kept")
        self.stop("main")
        self.add_router("b")
        self.up("away")
        wait_until(lambda: self.answers("in"), "it has dealt ports to both routers at once")
        self.up("main")
        self.await_kept_ports("main", "away")
        self.assertIn("starts again", self.said("away"))
        self.assertEqual(self.listed()["a"]["url"], f"http://127.0.0.1:{self.port + 3 * len(ROLES)}")

    def test_a_log_with_later_editions_plays_when_they_are_forgotten(self) -> None:
        self.start(PLANT, "main")
        self.stop("main")
        first = self.add_router("a")
        self.start(first, "main")
        self.apply(with_cam0(first))
        self.must("take", "mon1", "cam0")
        self.stop("main")
        (self.folder / "main/edition").unlink()
        self.file.write_text(first)
        self.up("main")
        self.must("take", "mon2", "cam0")
        self.await_live("mon2", "cam0")
        self.assertEqual(self.listed()["a"]["url"], self.url("hub"))


class Restarts(Hosts):
    def restart_alone(self, text: str) -> None:
        self.stop(*self.running)
        self.file.write_text(text)
        self.alone("main", *ROLES)
        self.await_live("mon1", "cam1")

    def test_an_edition_that_a_restart_has_ended_stays_ended(self) -> None:
        self.restart_alone(PLANT)
        self.apply(PLANT.replace("mon{1..2}", "mon1"), "--force")
        wait_until(lambda: self.get("/api/v1/plant/edition").get("behind") == [], "all have taken it up")
        self.restart_alone(with_cam0(PLANT))
        self.must("lock", "mon2", "--reason", "on air")
        self.restart_alone(PLANT)
        self.assertEqual(self.edition_of("r1"), 0)
        self.assertEqual([lock["destination"] for lock in self.get("/api/v1/locks")], ["mon2"])

    def test_so_it_does_on_a_host_that_was_off_during_that_restart(self) -> None:
        text = on_host("away", "out")
        self.start(text, "main", "away")
        self.apply(text.replace("mon{1..2}", "mon1"), "--force")
        wait_until(lambda: b'"mon1"' in (self.folder / "away/edition").read_bytes(), "it is kept")
        self.stop("main", "away")
        self.file.write_text(with_cam0(text))
        self.up("main")
        self.must("lock", "mon2", "--reason", "on air")
        self.stop("main")
        self.start(text, "away", "main")
        self.await_live("mon2", "cam1")
        self.assertEqual(self.edition_of("r1"), 0)

    def test_so_it_does_on_a_replica_that_the_restart_left_out(self) -> None:
        text = on_host("away", "out", "r3")
        self.start(text, "main", "away")
        self.apply(text.replace("mon{1..2}", "mon1"), "--force")
        wait_until(lambda: b'"mon1"' in (self.folder / "away/edition").read_bytes(), "it is kept")
        self.stop("main", "away")
        self.file.write_text(with_one_replica(text))
        since = self.folder / "main/edition.since"
        since.unlink(missing_ok=True)
        self.up("main")
        self.must("lock", "mon2", "--reason", "on air")
        wait_until(since.exists, "the host knows of the restart")
        self.stop("main")
        self.start(text, "away", "main")
        self.await_live("mon2", "cam1")
        wait_until(lambda: self.edition_of("r3") == 0, "r3 has given its edition up")
        self.assertEqual([lock["destination"] for lock in self.get("/api/v1/locks")], ["mon2"])

    def test_a_stray_start_with_a_draft_leaves_the_folder_its_edition(self) -> None:
        self.restart_alone(PLANT)
        kept = (self.folder / "main/edition").read_bytes()
        self.file.write_text(with_cam0(PLANT))
        for name in ("out", "r3"):
            self.stop(name)
            self.alone("main", name)
            wait_until(lambda: self.answers(name), "it has started on the draft")
            self.assertEqual((self.folder / "main/edition").read_bytes(), kept)
        for name in ("r2", "r1", "hub", "in"):
            self.stop(name)
            self.alone("main", name)
        wait_until(lambda: b"cam{0..2}" in (self.folder / "main/edition").read_bytes(), "a quorum runs it")

    def test_a_file_that_renames_the_replicas_is_refused_until_a_log_follows(self) -> None:
        self.start(with_one_replica(PLANT), "main")
        self.must("take", "mon2", "cam2")
        self.stop("main")
        self.file.write_text(PLANT.replace("r1", "first"))
        self.up("main")
        self.assertEqual(self.running["main"].wait(PATIENCE_S), 1)
        self.assertIn("Rename that folder", self.said("main"))
        (self.folder / "main/data/r1").rename(self.folder / "main/data/first")
        self.up("main")
        self.await_live("mon2", "cam2")

    def test_so_it_is_if_the_new_name_once_waited_in_vain(self) -> None:
        self.start(with_one_replica(PLANT), "main")
        self.stop("main")
        self.file.write_text(PLANT.replace("r1", "first"))
        self.launch("first", "vain", "registry", "--name", "first")
        wait_until(lambda: self.answers("r1"), "it waits for the others")
        self.stop("first")
        (self.folder / "vain/data/first").rename(self.folder / "main/data/first")
        self.file.write_text(with_one_replica(PLANT).replace("r1", "first"))
        self.up("main")
        self.assertEqual(self.running["main"].wait(PATIENCE_S), 1)
        self.assertIn("Rename that folder", self.said("main"))

    def test_one_replica_of_three_carries_on_only_by_a_recovery_which_outlasts_their_return(self) -> None:
        text = on_host("away", "r2", "r3")
        self.start(text, "main", "away")
        self.must("take", "mon2", "cam2")
        self.await_live("mon2", "cam2")
        self.stop("main", "away")
        self.file.write_text(with_one_replica(PLANT))
        self.up("main")
        wait_until(lambda: "fabric recover --confirm" in self.said("main"), "it says what it waits for")
        self.assertIsNone(self.get("/api/v1/admin/log")["leader"])
        self.must("recover", "--confirm")
        self.await_live("mon2", "cam2")
        self.must("lock", "mon2", "--reason", "on air")
        self.stop("main")
        self.start(text, "main", "away")
        self.await_live("mon2", "cam2")
        for name in ("r2", "r3"):
            wait_until(lambda: "lock" in self.get("/api/v1/destinations/mon2", name), f"{name} has the lock")
            self.assertTrue((self.folder / "away/data" / name / "set-aside/1").exists())

    def test_an_upgrade_that_replaces_two_of_three_replicas_asks_for_a_recovery(self) -> None:
        main = self.folder / "main"
        stored = Path(__file__).parents[2] / "independent/stored/0.7.0.tar.xz"
        shutil.unpack_archive(stored, self.folder / "old")
        shutil.copytree(self.folder / "old/data/room1-registry1", main / "data/room1-registry1")
        text = (self.folder / "old/plant.toml").read_text().replace("registry{1..3}", "registry{1,4,5}")
        self.file.write_text('defaults.process.host = "main"\n' + text)
        self.up("main")
        wait_until(lambda: "needs_recovery" in self.get("/api/v1/admin/log"), "it says what it waits for")
        self.assertIsNone(self.get("/api/v1/admin/log")["leader"])
        self.stop("main")
        shutil.rmtree(main / "data/room1-registry4")
        (self.folder / "old/data/room1-registry2").rename(main / "data/room1-registry4")
        self.up("main")  # one of the two is now only renamed
        self.await_live("room1-mon1", "venue1-cam5")


class Crashes(Hosts):
    """Each process is started as its service unit does it, again and again with the same words."""

    TEXT = with_one_replica(PLANT)
    NAMES = ("r1", "hub", "in", "out")

    def setUp(self) -> None:
        super().setUp()
        self.file.write_text(self.TEXT)
        self.alone("main", *self.NAMES)
        self.await_live("mon1", "cam1")

    def crash(self, *names: str) -> None:
        for name in names:
            self.running[name].kill()
            self.running.pop(name).wait()

    def sources(self) -> list[str]:
        wait_until(lambda: self.get("/api/v1/sources"), "the replica answers")
        return [each["name"] for each in self.get("/api/v1/sources")]

    def test_a_restart_after_a_crash_enacts_no_edit(self) -> None:
        self.must("take", "mon1", "cam2")
        self.await_live("mon1", "cam2")
        for draft, names in ((self.TEXT.replace("cam{1..2}", "cam1"), ("r1",)), ("name = ", self.NAMES)):
            self.file.write_text(draft)
            self.crash(*names)
            self.alone("main", *names)
            self.assertEqual(self.sources(), ["cam1", "cam2"])
            self.await_live("mon1", "cam2")

    def test_nor_does_it_undo_a_change(self) -> None:
        self.apply(with_cam0(self.TEXT))
        self.file.write_text(self.TEXT.replace("cam{1..2}", "cam1"))
        self.crash("r1")
        self.alone("main", "r1")
        self.assertCountEqual(self.sources(), ["cam0", "cam1", "cam2"])

    def test_nor_does_a_hand_over_that_was_refused_lead_to_one(self) -> None:
        self.file.write_text(with_cam0(self.TEXT))
        self.assertEqual(self.fabric("restart", "out", "--dir", str(self.folder / "main")).returncode, 1)
        self.crash("out")
        self.alone("main", "out")
        self.must("take", "mon1", "cam2")
        self.await_live("mon1", "cam2")

    def test_a_stop_and_a_start_take_up_a_new_file_and_what_had_crashed_follows(self) -> None:
        self.crash("out")
        self.stop(*self.running)
        self.file.write_text(with_cam0(self.TEXT))
        self.alone("main", "out")
        wait_until(lambda: "started" in self.said("out"), "it runs the old file")
        self.alone("main", "r1", "hub", "in")
        self.must("take", "mon1", "cam0")
        self.await_live("mon1", "cam0")


class PowerCut(Hosts):
    def sources(self) -> list[str]:
        wait_until(lambda: self.get("/api/v1/sources"), "the replica answers")
        return [each["name"] for each in self.get("/api/v1/sources")]

    def cut_with_one_replica_stopped(self, first: str) -> None:
        self.file.write_text(PLANT)
        self.alone("main", *ROLES)
        self.await_live("mon1", "cam1")
        self.file.write_text(PLANT.replace("cam{1..2}", "cam1"))
        self.stop("r1")
        for name in list(self.running):
            self.running[name].kill()
            self.running.pop(name).wait()

        self.alone("main", first)
        wait_until(lambda: self.get("/api/v1/sources", first), "the first replica answers")
        self.alone("main", *(name for name in ROLES if name != first))
        self.await_live("mon1", "cam1")
        self.assertEqual(self.sources(), ["cam1", "cam2"])

    def test_one_replica_that_had_stopped_cleanly_enacts_no_edit(self) -> None:
        self.cut_with_one_replica_stopped(first="r1")

    def test_nor_does_it_withhold_its_vote_if_it_starts_later(self) -> None:
        self.cut_with_one_replica_stopped(first="r2")

    def cut_up_after_a_refused_edit(self) -> None:
        text = with_one_replica(PLANT)
        self.start(text, "main")
        self.must("take", "mon1", "cam2")
        self.await_live("mon1", "cam2")
        self.file.write_text(text.replace("cam{1..2}", "cam1"))
        self.assertNotEqual(self.fabric("apply", str(self.file)).returncode, 0)

        self.cut_power("main")

    def fail_to_start(self) -> None:
        with socket.create_server(("127.0.0.1", self.port)):
            self.up("main")
            self.assertEqual(self.running.pop("main").wait(PATIENCE_S), 1)

    def test_up_enacts_no_edit_that_was_refused_until_it_is_stopped_and_started(self) -> None:
        self.cut_up_after_a_refused_edit()
        self.up("main")
        self.assertEqual(self.sources(), ["cam1", "cam2"])
        self.await_live("mon1", "cam2")
        self.assertIn("are ignored", self.said("main"))
        self.stop("main")
        self.up("main")
        self.assertEqual(self.sources(), ["cam1"])

    def reboot(self) -> None:
        """After a clean stop. The notes that it left are then of another boot than the present one."""
        self.stop(*self.running)
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        for note in (self.folder / "main").glob(f"*{boot}*"):
            note.rename(note.with_name(note.name.replace(boot, "0" * len(boot))))

    def test_nor_after_a_reboot(self) -> None:
        self.start(with_one_replica(PLANT), "main")
        self.file.write_text(self.file.read_text().replace("cam{1..2}", "cam1"))
        self.reboot()
        self.up("main")
        self.assertEqual(self.sources(), ["cam1", "cam2"])
        self.stop("main")
        self.up("main")
        self.assertEqual(self.sources(), ["cam1"])

    def test_nor_do_processes_that_a_reboot_starts_one_by_one(self) -> None:
        self.file.write_text(PLANT)
        self.alone("main", *ROLES)
        self.await_live("mon1", "cam1")
        self.file.write_text(PLANT.replace("cam{1..2}", "cam1"))
        self.reboot()
        self.alone("main", *ROLES)
        self.await_live("mon1", "cam1")
        self.assertEqual(self.sources(), ["cam1", "cam2"])

    def test_nor_after_a_start_that_failed(self) -> None:
        self.cut_up_after_a_refused_edit()
        self.fail_to_start()
        self.up("main")
        self.assertEqual(self.sources(), ["cam1", "cam2"])

    def test_nor_after_one_with_another_file(self) -> None:
        self.cut_up_after_a_refused_edit()
        own, self.file = self.file, Path(shutil.copy(self.file, self.folder / "other.toml"))
        self.fail_to_start()
        self.file = own
        self.up("main")
        self.assertEqual(self.sources(), ["cam1", "cam2"])

    def test_a_start_that_fails_says_how_to_run_the_edit(self) -> None:
        self.cut_up_after_a_refused_edit()
        self.fail_to_start()
        note = self.folder / "main/last-run"
        self.assertIn(f"delete {note}", self.said("main"))
        note.unlink()
        self.up("main")
        self.assertEqual(self.sources(), ["cam1"])

    def test_so_does_one_that_lacks_the_host_that_the_edit_names(self) -> None:
        self.cut_up_after_a_refused_edit()
        self.file.write_text(self.file.read_text().replace('"main"', '"renamed"'))
        self.launch("main", "main", "up", "--host", "renamed")
        self.assertNotEqual(self.running.pop("main").wait(PATIENCE_S), 0)
        self.assertIn(f"delete {self.folder}/main/last-run", self.said("main"))

    def test_a_file_that_then_fails_to_start_can_be_mended(self) -> None:
        self.cut_up_after_a_refused_edit()
        edited = self.file.read_text()
        self.file.write_text(with_one_replica(PLANT))
        self.fail_to_start()
        self.file.write_text(edited)
        self.up("main")
        self.assertEqual(self.sources(), ["cam1"])


@unittest.skipUnless(os.geteuid() == 0, "only root can act as two users")
class Users(Hosts):
    def test_a_service_starts_after_root_has_run_one_of_its_nodes(self) -> None:
        nobody = 65534
        self.folder.chmod(0o755)
        (self.folder / "main").mkdir()
        os.chown(self.folder / "main", nobody, nobody)
        self.program = shutil.copy(FABRIC, self.folder)
        self.wrapper = f"setpriv --reuid {nobody} --regid {nobody} --clear-groups".split()
        self.start(PLANT, "main")
        node = self.listed()["out"]
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{node['pid']}").exists(), "it has gone")
        self.running["out"] = subprocess.Popen(node["argv"])
        wait_until(lambda: self.edition_of("out") == 0, "root runs the node")
        self.assertEqual((self.folder / "main/rings/out").stat().st_uid, nobody)
        self.stop("out")
        self.stop("main")
        self.start(PLANT, "main")


class Names(Hosts):
    def senders(self) -> Any:
        wait_until(lambda: self.get("/x-nmos/node/v1.3/senders", "in"), "the node lists its senders")
        return sorted(each["id"] for each in self.get("/x-nmos/node/v1.3/senders", "in"))

    def test_a_plant_keeps_its_nmos_ids_when_its_file_is_renamed(self) -> None:
        text = on_host("away", "in").replace('name = "show"', "")
        self.start(text, "main", "away")
        ids = self.senders()
        self.stop("main", "away")
        shutil.rmtree(self.folder / "away")  # a new machine, which has only the renamed file
        self.file = self.file.rename(self.folder / "monday.toml")
        self.up("away")
        wait_until(lambda: self.answers("in"), "it has started on the file")
        self.up("main")
        wait_until(lambda: "starts again" in self.said("away"), "it has learnt the plant's name")
        self.await_live("mon1", "cam1")
        wait_until(lambda: self.senders() == ids, "it has the ids that it had")

    def test_hosts_that_have_the_file_under_different_names_settle_on_one(self) -> None:
        text = on_host("a", "r1", text=on_host("b", "r2")).replace('name = "show"', "")
        for host in ("a", "b", "main"):
            self.file = self.folder / f"{host}.toml"
            self.file.write_text(text)
            self.up(host)

        def agree() -> bool:
            lineages = [self.get("/api/v1/admin/plant/lineage", name) for name in ROLES]
            kept = {(self.folder / host / "edition.name").read_text() for host in ("a", "b", "main")}
            return len(kept | {each.get("name") for each in lineages}) == 1

        self.await_live("mon1", "cam1")
        wait_until(agree, "every process has one name")

    def test_an_edition_that_an_earlier_release_left_behind_does_not_name_the_plant(self) -> None:
        text = PLANT.replace('name = "show"', "")
        self.start(text, "main")
        self.stop("main")
        (self.folder / "main/edition.name").unlink(missing_ok=True)
        self.file = self.folder / "autumn.toml"
        self.file.write_text(with_cam0(text))
        self.alone("main", *ROLES)
        self.await_live("mon1", "cam1")
        self.assertEqual(self.get("/api/v1/admin/plant/lineage")["name"], "autumn")


class InputPorts(Hosts):
    def setUp(self) -> None:
        super().setUp()
        self.taken = self.port + 60
        self.squatter = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        self.squatter.bind(("127.0.0.1", self.taken))

    def with_input(self, text: str, port: int) -> str:
        mic = f'{{ name = "mic", node = "in", audio.input = {port} }}'
        return text.replace("source = [", f"source = [{mic}, ")

    def test_a_change_is_refused_if_an_input_cannot_have_its_port(self) -> None:
        self.start(PLANT, "main")
        for port, cause in ((self.taken, "in use"), (self.taken - 1, "in use"), (self.port + 9, '"hub"')):
            self.file.write_text(self.with_input(PLANT, port))
            wait_until(lambda: cause in self.fabric("apply", str(self.file)).stdout, "it is refused")
        self.assertEqual(self.edition_of("r1"), 0)

    def test_a_node_on_another_host_starts_without_the_port_and_takes_it_when_it_can(self) -> None:
        text = on_host("away", "in")
        self.start(text, "main", "away")
        self.apply(self.with_input(text, self.taken))
        wait_until(lambda: b'"mic"' in (self.folder / "away/edition").read_bytes(), "it is kept")
        self.stop("away")
        self.up("away")
        self.listed("away")
        self.squatter.close()
        bound = f"0100007F:{self.taken:04X}"
        wait_until(lambda: bound in Path("/proc/net/udp").read_text(), "the node listens")


class Supervising(Hosts):
    def test_a_host_that_waits_for_another_outlives_the_end_of_a_process(self) -> None:
        text = PLANT.replace('{ name = "out" }]', '{ name = "out" }, { name = "booth", host = "off" }]')
        self.file.write_text(text.replace("in,out}", "in,out,booth}"))
        self.launch("main", "main", "up", "--host", "main", "--new-plant")
        self.await_live("mon1", "cam1")
        self.must("restart", "in", "--dir", str(self.folder / "main"))
        wait_until(lambda: "has handed over" in self.said("main"), "`up` follows the successor")
        os.kill(self.pid_of("r3"), signal.SIGKILL)
        wait_until(lambda: "r3 ended" in self.said("main"), "`up` tells of it")
        self.must("take", "mon1", "cam2")
        self.await_live("mon1", "cam2")

    def test_a_process_is_added_after_the_program_was_replaced(self) -> None:
        self.program = shutil.copy(FABRIC, str(self.folder / "fabric"))
        self.start(PLANT, "main")
        os.replace(shutil.copy(FABRIC, self.folder / "later"), self.program)
        text = PLANT.replace('{ name = "out" }]', '{ name = "out" }, { name = "van" }]')
        self.apply(text.replace("in,out}", "in,out,van}"))
        wait_until(lambda: "van" in self.listed(), "`up` has started it")
        self.assertEqual(self.listed()["van"]["argv"][0], self.program)

    def test_a_replica_that_comes_back_waits_for_its_forerunner(self) -> None:
        self.start(PLANT, "main")
        forerunner = self.listed()["r3"]["pid"]
        self.apply(PLANT.replace("r3", "r4"))
        wait_until(lambda: self.get("/api/v1/admin/log")["voters"] == ["r1", "r2", "r4"], "r4 votes")
        if Path(f"/proc/{forerunner}").exists():
            os.kill(forerunner, signal.SIGSTOP)
        self.apply(PLANT)
        wait_until(lambda: self.get("/api/v1/admin/log")["voters"] == ["r1", "r2", "r3"], "r3 votes")


class Commands(Hosts):
    def test_recover_finds_the_replicas_of_a_plant_that_cannot_start_without_it(self) -> None:
        self.start(on_host("away", "r2", "r3"), "main", "away")
        self.stop("main", "away")
        self.up("main")
        self.must("recover", "--confirm", "--dir", str(self.folder / "main"))
        self.await_live("mon1", "cam1")

    def test_a_plant_with_no_destinations_restores_its_own_backup(self) -> None:
        self.file.write_text(PLANT[: PLANT.index("destination =")])
        self.up("main")
        backup = str(self.folder / "backup.json")
        self.must("backup", backup)
        self.must("restore", backup, "--confirm")

    def test_a_change_is_accepted_only_once_a_folder_has_kept_it(self) -> None:
        self.start(PLANT, "main")
        self.listed()
        self.file.write_text(with_cam0(PLANT))
        words = ["apply", str(self.file), "--no-wait", "--id", "change", "--timeout", "3"]
        with (self.folder / "main/edition.lock").open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # as good as a slow disk
            codes = {self.fabric(*words).returncode}
            while self.edition_of("r1") != 1:
                codes.add(self.fabric(*words).returncode)
            self.assertNotIn(0, codes)
        self.must(*words)
        self.assertIn(b"cam{0..2}", (self.folder / "main/edition").read_bytes())

    def test_a_change_is_not_accepted_while_its_edition_cannot_be_written(self) -> None:
        self.start(PLANT, "main")
        self.listed()
        self.file.write_text(with_cam0(PLANT))
        words = ["apply", str(self.file), "--no-wait", "--id", "change", "--timeout", "3"]
        lock, edition = self.folder / "main/edition.lock", self.folder / "main/edition"
        (self.folder / "nowhere").symlink_to(self.folder / "no/such/file")
        (self.folder / "nowhere").replace(lock)  # as good as a full disk
        codes = {self.fabric(*words).returncode}
        while self.edition_of("r1") != 1:
            codes.add(self.fabric(*words).returncode)
        self.assertNotIn(0, codes)
        lock.unlink()
        wait_until(lambda: b"cam{0..2}" in edition.read_bytes(), "the edition is written unasked")
        self.must(*words)

    def test_a_replica_that_a_change_removes_answers_though_its_vote_is_still_needed(self) -> None:
        self.start(PLANT, "main")
        listed = self.listed()
        leader = self.get("/api/v1/admin/log")["leader"]
        dead, leaver, *_ = (name for name in ("r1", "r2", "r3") if name != leader)
        text = on_host("off", "r4", text=PLANT.replace(leaver, "r4"))
        body = json.dumps({"id": "change", "toml": text}).encode()
        os.kill(listed[dead]["pid"], signal.SIGKILL)
        try:
            urlopen(self.url(leaver) + "/api/v1/admin/plant", body, 20).close()
        except HTTPError:
            pass  # a slow host may rightly refuse, or not know

    def test_a_restore_does_not_undo_a_change_that_a_replica_cannot_take_up(self) -> None:
        text = on_host("away", "r1").replace('host = "away"', 'host = "away", address = "127.0.0.2"')
        self.addresses["r1"] = "127.0.0.2"
        self.start(text, "main", "away")
        taken = self.enterContext(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        taken.bind(("127.0.0.2", self.port + 3 * len(ROLES) + 3))
        self.file.write_text(with_cam0(text).replace("link = [", 'link = [{ a = "hub", b = "r1" }, '))
        self.must("apply", str(self.file), "--no-wait", via="r2")
        wait_until(lambda: "cannot take up" in (self.folder / "away/logs/r1.log").read_text(), "r1 is behind")
        backup = self.folder / "backup.json"
        self.must("backup", str(backup), via="r2")

        with self.assertRaises(HTTPError) as refusal:
            urlopen(self.url() + "/api/v1/admin/restore?confirm=0", backup.read_bytes(), PATIENCE_S)
        self.assertIn(b"has not taken up", refusal.exception.read())
        self.must("restore", str(backup), "--confirm")
        self.must("take", "mon1", "cam0", via="r2")

    def test_a_second_start_on_a_folder_leaves_the_first_its_rings(self) -> None:
        self.file.write_text(PLANT)
        self.alone("main", *ROLES)
        self.await_live("mon1", "cam1")
        ring = self.folder / "main/rings/out"
        memory = ring.stat().st_ino
        self.up("main")
        self.assertEqual(self.running["main"].wait(PATIENCE_S), 1)
        self.assertEqual(ring.stat().st_ino, memory)

        self.file = self.folder / "draft.toml"
        draft = PLANT.replace('{ name = "in" }', '{ name = "in" }, { name = "van" }')
        self.file.write_text(draft.replace("in,out}", "in,van,out}"))
        self.launch("stray", "main", "node", "--name", "out")
        self.assertEqual(self.running["stray"].wait(PATIENCE_S), 1)
        self.assertIn("already running", self.said("stray"))
        self.assertEqual(ring.stat().st_ino, memory)

    def test_recover_finds_a_fuller_replica_on_another_host(self) -> None:
        self.start(on_host("b", "r3", text=on_host("a", "r2")), "main", "a", "b")
        self.stop("b")
        self.must("lock", "mon1", "--reason", "on air")
        self.stop("a")
        os.kill(self.pid_of("r1"), signal.SIGKILL)
        self.up("a", "b")
        wait_until(lambda: self.answers("r2") and self.answers("r3"), "both have started")
        wait_until(lambda: self.fabric("recover", "--confirm", via="r3").returncode == 0, "it recovers")
        wait_until(lambda: self.get("/api/v1/locks", "r2"), "the lock is kept")

    def test_apply_says_that_it_has_acted_though_its_replica_then_leaves(self) -> None:
        self.start(PLANT, "main")
        self.listed()
        self.file.write_text(on_host("off", "r4", text=PLANT.replace("r3", "r4")))
        codes: list[int] = []

        def is_made() -> bool:
            codes.append(self.fabric("apply", str(self.file), "--timeout", "20", via="r3").returncode)
            return self.edition_of("r1") == 1

        wait_until(is_made, "the change is made")
        self.assertIn(codes[-1], (5, 8))

    def test_a_resent_apply_says_that_it_is_old(self) -> None:
        self.start(PLANT, "main")
        self.listed()
        self.apply(with_cam0(PLANT), "--id", "once")
        self.apply(PLANT)
        self.file.write_text(with_cam0(PLANT))
        wait_until(lambda: self.edition_of("r1") == 2, "it has gone back")
        again = self.fabric("apply", str(self.file), "--id", "once", "--no-wait")
        self.assertEqual(again.returncode, 0, again.stderr)
        self.assertRegex(again.stdout, "^That id was already on record.*runs edition 2")

    def test_an_empty_registry_exports_nothing(self) -> None:
        self.file.write_text(PLANT)
        self.alone("main", *ROLES)
        self.await_live("mon1", "cam1")
        self.stop("r1", "r2", "r3")
        shutil.rmtree(self.folder / "main/data")
        self.alone("main", "r1", "r2", "r3")
        wait_until(lambda: "fabric recover" in self.fabric("export").stderr, "it refuses")

    def test_a_backup_follows_a_link_and_replaces_only_plain_files(self) -> None:
        self.start(PLANT, "main")
        link, pipe = self.folder / "latest", self.folder / "pipe"
        link.symlink_to("monday.json")
        self.must("backup", str(link))
        self.assertTrue(link.is_symlink())
        self.assertIn("routes", json.loads((self.folder / "monday.json").read_text()))
        os.mkfifo(pipe)
        wait_until(lambda: "not a plain file" in self.fabric("backup", str(pipe)).stderr, "it refuses")
        self.assertTrue(pipe.is_fifo())

    def test_a_revocation_that_fails_changes_no_file(self) -> None:
        self.file.write_text(PLANT)
        keys = self.folder / "keys"

        def credentials(*options: str) -> int:
            argv = [FABRIC, "credentials", str(self.file), str(keys), *options]
            return subprocess.run(argv, capture_output=True).returncode

        self.assertEqual((credentials(), credentials("--replace", "authority")), (0, 0))
        before = {file: file.read_bytes() for file in keys.iterdir()}
        self.assertEqual(credentials("--replace", "operator", "--revoke"), 1)
        self.assertEqual({file: file.read_bytes() for file in keys.iterdir()}, before)


if __name__ == "__main__":
    unittest.main()

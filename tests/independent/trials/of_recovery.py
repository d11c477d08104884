"""Trials of recovery, restore and restarts, each by a process that has missed a change to the plant."""

import shutil
import signal
import time
from itertools import pairwise

from ..check_frames import check_contents
from ..parts import table
from ..plant import wait_for
from ..record import STARTING, Json, now
from .trial import PATIENCE, Trial, route

GUEST = "venue1-guest"
GUEST_TABLE = table("source", name=GUEST, node="venue1-node1")


class AfterAChange(Trial):
    """Salvos may be lost here, so the rings are judged, and not the record of each salvo."""

    def add_guest(self) -> str:
        """It comes first in the file, so that the file alone would number every source differently."""
        text = self.plant_text(GUEST_TABLE)
        self.record.sources[GUEST] = ["venue1-node1"] * 3
        self.change("POST", "admin/plant", {"toml": text})
        wait_for(lambda: GUEST in self.engineers.read_edition(self.running_replica()), PATIENCE)
        return text

    def give_own_disk(self, name: str, text: str) -> None:
        """It is dead, and will start on this file, in a folder that knows nothing of later changes."""
        disk, process = self.plant.folder / "own-disk", self.plant.processes[name]
        disk.mkdir()
        shutil.copy(self.plant.folder / "edition", disk)
        if name in self.replicas:
            shutil.copytree(process["data_dir"], disk / "data" / name)
        (disk / "own.toml").write_text(text)
        argv = [each for each in process["argv"] if each != "--as-kept"]
        argv[2], argv[argv.index("--dir") + 1] = str(disk / "own.toml"), str(disk)
        process["argv"] = ["timeout", "900", *argv]  # so that it has no tie to a parent

    def shuffle(self, monitors: list[str]) -> None:
        for name in monitors:
            self.put_on(name, next(self.clients.turns[name]))

    def changes(self, name: str, start: int, end: int) -> list[list[str | None]]:
        """What it went to, on frames that were due in this span."""
        runs = [run for run in self.record.outputs[name] if STARTING not in run.marks]
        due = self.record.destinations[name].due
        cuts = (new for old, new in pairwise(runs) if old.labels != new.labels)
        return [run.labels for run in cuts if start < due(run.first) < end]

    def renew(self, action: str, via: str, body: Json | None = None) -> Json:
        """Previews until the replica hears every node, and confirms. Returns the preview."""
        preview: Json = {}

        def hears_all() -> bool:
            preview.update(self.ask("POST", f"admin/{action}", body, via).body)
            unheard = {each["destination"] for each in preview.get("differences", []) if not each["now"]}
            return "differences" in preview and unheard.isdisjoint(self.monitors)

        if not wait_for(hears_all, PATIENCE):
            raise RuntimeError(f"the preview is {preview}")
        self.ask("POST", f"admin/{action}?confirm={preview['log']['epoch']}", body, via)
        return preview

    def takes_again(self, monitor: str, source: str) -> bool:
        def accepted() -> bool:
            return bool(self.take([route(monitor, source)]).reply.get("outcome") == "accepted")

        return wait_for(accepted, PATIENCE) and self.comes_to_play(monitor, source)

    def settle(self) -> None:
        pass

    def judge(self) -> None:
        self.verdict.expect("no crash", not self.record.crashes, lambda: "; ".join(self.record.crashes))
        for name, runs in self.record.outputs.items():
            for run in runs:
                check_contents(self.record, name, run, self.verdict)


class Recovery(AfterAChange):
    """The only replica that is left has missed takes, a change to the plant, and more takes."""

    claims = {
        "recover keeps": "a forced recovery switches no output whose node it hears",
        "recover takes": "afterwards a take cuts, of an added source too",
    }

    def play(self) -> None:
        left, *lost = self.draw.sample(self.replicas, 3)
        self.faults.halt("kill", [left])
        self.give_own_disk(left, self.plant_text())
        self.shuffle(self.monitors[4:7])
        self.add_guest()
        self.put_on(self.monitors[0], GUEST)
        self.shuffle(self.monitors[2:3])
        self.faults.halt("kill", lost)
        start = now() + self.link_offset
        self.faults.revive([left])
        self.renew("recover", left)
        self.comes_to_play(self.monitors[-1], self.cameras[-1])
        time.sleep(2)
        self.quiet = start, now()
        for name, source in ((self.monitors[1], GUEST), (self.monitors[-1], self.cameras[2])):
            self.verdict.expect("recover takes", self.takes_again(name, source), lambda: f"{source}, {name}")

    def judge(self) -> None:
        super().judge()
        for name in self.monitors:
            changes = self.changes(name, *self.quiet)
            self.verdict.expect("recover keeps", not changes, lambda: f"{name} went to {changes}")


class Restore(AfterAChange):
    """A backup is restored after takes, a lock and changes to the plant, which one replica has missed."""

    claims = {
        "restore preview": "the preview lists just the destinations that differ from the backup",
        "restore cuts": "each cuts once, to the backup's source, but for one that is locked",
    }
    tables = table("destination", name="old{1..3}", node="room1-node2")

    def play(self) -> None:
        gone, left, _ = self.replicas
        self.faults.halt("kill", [gone])
        self.shuffle(self.monitors[::3])
        self.backup = self.ask("GET", "admin/backup").body
        self.before = {row["name"]: row["wanted"]["video"] for row in self.ask("GET", "destinations").body}
        self.locked, guest, *others = self.changed = self.draw.sample(self.monitors, 5)
        text = self.add_guest().removesuffix(self.tables)
        self.change("POST", "admin/plant", {"toml": text})
        self.put_on(guest, GUEST)
        self.shuffle([self.locked, *others])
        self.lock([self.locked])
        wait_for(lambda: bool(self.ask("GET", f"nodes?name={gone}&status=stale").body), PATIENCE)
        self.start = now() + self.link_offset
        time.sleep(0.3)
        self.preview = self.renew("restore", left, self.backup)
        self.faults.revive([gone])
        for name in self.changed[1:]:
            self.comes_to_play(name, self.before[name])

    def judge(self) -> None:
        super().judge()
        listed = {each["destination"] for each in self.preview["differences"]} - {self.locked}
        self.verdict.expect("restore preview", listed == set(self.changed[1:]), self.preview.__repr__)
        for name in self.monitors:
            changes = self.changes(name, self.start, self.record.ended)
            right = [[self.before[name]] * 3] * (name in self.changed[1:])
            self.verdict.expect("restore cuts", changes == right, lambda: f"{name} went to {changes}")


class MissedApply(AfterAChange):
    """A node with a disk of its own misses a change, and is started on the new file while nobody answers."""

    claims = {"missed joins": "a node that missed a change joins, and its outputs play what they should"}

    def play(self) -> None:
        node = "venue1-node1"
        self.shuffle(self.monitors[:2])
        wanted = {row["name"]: row["wanted"]["video"] for row in self.ask("GET", "destinations").body}
        self.faults.halt("kill", [node])
        self.give_own_disk(node, self.plant_text(GUEST_TABLE))
        self.add_guest()

        others = [name for name in self.plant.processes if name not in (node, "room1-node2")]
        self.faults.halt("kill", others)
        self.plant.signal("room1-node2", signal.SIGSTOP)  # `up` ends with its last process
        self.faults.revive([node])
        self.plant.signal("room1-node2", signal.SIGCONT)
        self.faults.revive(others)
        joined = all(self.comes_to_play(*each) for each in wanted.items())
        joined = joined and self.takes_again(self.monitors[-1], GUEST)
        self.verdict.expect("missed joins", joined, lambda: str(self.ask("GET", "nodes").body))

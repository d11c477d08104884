"""What would spoil the run for everyone else comes after it: hostile requests, and every disk going back."""

import itertools
import json
import shutil
import time
from pathlib import Path

from .faults import Faults
from .plant import wait_for
from .record import Call, Json, now


def hostile_requests(destination: str, source: str) -> dict[str, tuple[str, bytes]]:
    """Each is a path and a body, and none may be accepted."""
    route = {"destination": destination, "source": source}
    unknown = [{"destination": f"x{number}", "source": "y"} for number in range(100_000)]
    long = {"destination": "\x9b" * 128, "source": source}
    bodies: dict[str, tuple[str, Json]] = {
        "100,000 unknown names": ("salvos", {"routes": unknown}),
        "one route many times": ("salvos", {"routes": [route] * 50_000, "require": "all"}),
        "a long name in each reason": ("salvos", {"routes": [long, *unknown[:80_000]], "require": "all"}),
        "a long source": ("salvos", {"routes": [route | {"source": "é" * 1_000_000}]}),
        "the last frame": ("salvos", {"routes": [route], "frame": 2**63 - 1}),
        "a frame past 64 bits": ("salvos", {"routes": [route], "frame": 2**64}),
        "a negative frame": ("salvos", {"routes": [route], "frame": -(2**63)}),
        "no such time": ("salvos", {"routes": [route], "timecode": "99:99:99:99999999999999999999"}),
        "no such level": ("salvos", {"routes": [route | {"audio": f"{source}:audio4294967297"}]}),
        "a lock on many unknown names": ("locks", {"destinations": ["\0"] * 200_000, "reason": "x"}),
        "an acknowledgement of nothing": ("acknowledge", {"destinations": [""]}),
        "an undo of itself": ("undo", {"salvo": "an undo of itself"}),
        "a plant that is too large": ("admin/plant", {"toml": '[[node]]\nname = "n{1..99999999999}"'}),
    }
    requests = {
        name: (path, json.dumps({"id": name} | body, ensure_ascii=False, separators=(",", ":")).encode())
        for name, (path, body) in bodies.items()
    }
    return requests | {
        "deep nesting": ("salvos", b"[" * 1_000_000),
        "not UTF-8": ("salvos", b'{"id": "\xff\xc0", "routes": [{"destination": "\xed\xa0\x80"}]}'),
        "cut short": ("salvos", b'{"id": "a", "routes": [{"destination": "'),
    }


class Epilogue:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.plant, self.record = faults, faults.plant, faults.record
        self.replicas = faults.replicas
        self.destination = faults.engineers.clients.spare[-1]
        self.sources = faults.engineers.clients.turns[self.destination]

    def note(self, kind: str, name: str, via: str, path: str, body: Json | bytes | None) -> Call:
        sent = now()
        answer = self.plant.ask(via, "POST" if body else "GET", f"/api/v1/{path}", body, 20)
        reply = {key: value for key, value in answer.body.items() if key != "routes"}
        reply["routes"] = answer.body.get("routes", [])[:1]
        said = {key: reply.get(key) for key in ("outcome", "status", "frame")}
        said["text"] = json.dumps(reply)[:900]
        self.record.epilogue.append(Call(kind, name, {}, via, sent, now(), answer.status, said))
        return self.record.epilogue[-1]

    def take(self, kind: str, via: str) -> bool:
        name = f"epilogue-{len(self.record.epilogue)}"
        body = {"id": name, "routes": [{"destination": self.destination, "source": next(self.sources)}]}
        return bool(self.note(kind, name, via, "salvos", body).reply["outcome"] == "accepted")

    def rehearse(self) -> None:
        """Dry runs, of a take set by the clock on the wall and of one that removes the picture."""
        second = int(time.time()) + 600
        timecode = time.strftime("%H:%M:%S:07", time.gmtime(second))
        route: Json = {"destination": self.destination}
        cue = {"timecode": timecode, "routes": [route | {"audio": None}]}
        wait_for(lambda: self.dry_run("timecode", str(second), cue), 10)
        wait_for(lambda: self.dry_run("no picture", "to black", {"routes": [route | {"video": None}]}), 10)

    def dry_run(self, kind: str, name: str, body: Json) -> bool:
        call = self.note(kind, name, self.replicas[0], "salvos", body | {"id": name, "dry_run": True})
        return bool(call.reply["outcome"] == "accepted")

    def status(self) -> str | None:
        path = f"/api/v1/destinations/{self.destination}"
        status: str | None = self.plant.ask(self.replicas[0], "GET", path).body.get("status")
        return status

    def restart_replicas(self, old_disks: bool) -> None:
        """The first time, their disks are copied. The second time, they get those copies."""
        self.faults.halt("kill", self.replicas)
        for name in self.replicas:
            disk, copy = Path(self.plant.processes[name]["data_dir"]), self.plant.folder / "earlier" / name
            if old_disks:
                shutil.rmtree(disk)
                copy.rename(disk)
            else:
                shutil.copytree(disk, copy)
        self.faults.revive(self.replicas)
        wait_for(lambda: self.faults.all_ready() and self.status() not in (None, "stale"), 30)

    def run(self) -> None:
        self.rehearse()
        node = self.record.destinations[self.destination].node
        requests = hostile_requests(self.destination, next(self.sources))
        for (name, (path, body)), via in zip(requests.items(), itertools.cycle(self.replicas)):
            for each in (via, node) if path == "salvos" else (via,):
                self.note("hostile", name, each, path, body)
        self.restart_replicas(old_disks=False)
        wait_for(lambda: self.take("after hostile", self.replicas[0]), 10)
        wait_for(lambda: self.status() == "live", 10)

        self.restart_replicas(old_disks=True)
        for via in self.replicas:
            self.take("gone back", via)
            self.note("gone back status", self.destination, via, f"destinations/{self.destination}", None)
        epoch = self.plant.ask(self.replicas[0], "GET", "/api/v1/admin/log").body.get("epoch")
        self.plant.ask(self.faults.leader(), "POST", f"/api/v1/admin/recover?confirm={epoch}", timeout=20)
        wait_for(lambda: self.take("recovered", self.replicas[0]), 20)
        self.faults.note_crashes()

"""What every trial has: a small plant, watchers that record its answers, and ways to ask and to break it."""

import itertools
import random
import time
from collections.abc import Callable
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

from .. import checker, rings
from ..clients import VERDICTS, Clients
from ..cues import Cues
from ..engineers import Engineers
from ..faults import Faults
from ..plant import UNDECIDED, Answer, Plant, wait_for
from ..record import FRAME, MS, SECOND, Call, Destination, Json, Record, now
from ..verdict import Verdict

MONITORS = "room1-mon*"  # any other destination is there only to load the plant
PATIENCE = 60  # seconds, for what needs only a moment on a quiet host


def frame_in(seconds: float) -> int:
    return (now() + int(seconds * SECOND)) // FRAME


def route(destination: str, source: str) -> Json:
    return {"destination": destination, "source": source}


class Trial:
    """`play` acts and keeps notes. `judge` comes afterwards, when the rings have been read."""

    claims: dict[str, str] = {}
    link_offset = 200 * MS
    capacity = "10Gbit/s"
    tables = ""

    @classmethod
    def plant_text(cls, first_sources: str = "") -> str:
        text = Path(__file__).with_name("plant.toml").read_text()
        text = text.replace("OFFSET", f"{cls.link_offset // MS}ms").replace("CAPACITY", cls.capacity)
        return text.replace("[[source]]", first_sources + "[[source]]") + cls.tables

    @classmethod
    def blank_record(cls, plant: Plant) -> Record:
        record = plant.blank_record()
        record.destinations = {
            name: Destination(each.node, cls.link_offset)
            for name, each in record.destinations.items()
            if fnmatch(name, MONITORS)
        }
        return record

    def __init__(self, plant: Plant, seed: int) -> None:
        self.plant, self.seed, self.draw = plant, seed, random.Random(f"{seed} trial")
        self.record = self.blank_record(plant)
        self.clients = Clients(plant, self.record, seed, MONITORS)
        self.engineers = Engineers(self.clients, seed)
        self.faults = Faults(self.engineers, seed)
        self.cues = Cues(self.engineers, self.faults, seed)
        self.verdict = Verdict(self.claims)
        self.replicas, self.monitors = self.clients.replicas, list(self.record.destinations)
        self.cameras = [name for name in self.record.sources if "cam" in name]
        for name in self.monitors:
            self.clients.turns[name] = itertools.cycle(self.draw.sample(self.cameras[1:-1], 6))
        self.numbers = itertools.count()

    def play(self) -> None:
        raise NotImplementedError

    def settle(self) -> None:
        self.clients.settle(self.engineers.acknowledge_failures)
        self.engineers.settle()

    def judge(self) -> None:
        checker.check(self.record, self.verdict)

    def run(self) -> None:
        with rings.reading(self.plant.folder, self.record, MONITORS):
            self.record.began = now()
            with self.clients.working([*self.clients.watchers(self.monitors), self.look_up_latest]):
                self.play()
            self.faults.note_crashes()
            self.settle()
            time.sleep(0.3)
            self.record.ended = now()

    def look_up_latest(self) -> None:
        draw = random.Random(f"{self.seed} look-ups")
        while not self.clients.stopping.wait(0.05):
            if sent := [call.id for call in self.record.calls[-100:] if call.body]:
                self.clients.call(draw.choice(self.replicas), "GET", draw.choice(sent[-8:]), timeout=0.5)

    def running_replica(self) -> str:
        return random.choice([name for name in self.replicas if name not in self.faults.halted])

    def followers(self) -> tuple[str, list[str]]:
        """The leader, and the others in a drawn order."""
        leader = self.faults.leader()
        return leader, self.draw.sample([name for name in self.replicas if name != leader], 2)

    def ask(self, method: str, path: str, body: Any = None, via: str = "") -> Answer:
        """Until it is decided, or patience ends. It is not recorded."""
        deadline = now() + PATIENCE * SECOND
        while True:
            answer = self.plant.ask(via or self.running_replica(), method, f"/api/v1/{path}", body, 20)
            if answer.status not in UNDECIDED or now() > deadline:
                return answer
            time.sleep(0.1)

    def change(self, method: str, path: str, body: Json, via: str = "") -> Json:
        """One that the trial needs in order to go on."""
        answer = self.ask(method, path, body | {"id": f"change-{next(self.numbers)}"}, via)
        if answer.body.get("outcome") != "accepted":
            raise RuntimeError(f"{method} {path} got {answer}")
        return dict(answer.body)

    def until_decided(self, send: Callable[[], Call]) -> Call:
        deadline = now() + PATIENCE * SECOND
        while (call := send()).status not in VERDICTS and now() < deadline:
            time.sleep(0.1)
        return call

    def take(self, routes: list[Json], via: str = "", **more: object) -> Call:
        name, call = f"take{next(self.numbers)}", self.clients.call
        body = {"id": name, "routes": routes} | more
        return self.until_decided(lambda: call(via or self.running_replica(), "POST", name, body))

    def next_route(self, monitor: str) -> Json:
        return route(monitor, next(self.clients.turns[monitor]))

    def fire(self, saved: str, routes: list[Json], via: str = "", **more: object) -> Call:
        """It is recorded as a salvo of the routes that were last saved, and so is checked as one."""
        name = f"fire{next(self.numbers)}"
        body = {"id": name} | more

        def send() -> Call:
            asked, sent = via or self.running_replica(), now()
            answer = self.plant.ask(asked, "POST", f"/api/v1/saved/{saved}/fire", body)
            meant = body | {"routes": routes, "require": "all", "saved": saved}
            call = Call("POST", name, meant, asked, sent, now(), answer.status, answer.body)
            self.record.calls.append(call)
            return call

        return self.until_decided(send)

    def lock(self, names: list[str]) -> None:
        self.engineers.edit(random.Random(names[0]), "lock", {"destinations": names, "reason": "on air"})

    def unlock(self, names: list[str]) -> None:
        self.engineers.edit(random.Random(names[0]), "unlock", {"destinations": names})

    def comes_to_play(self, monitor: str, source: str) -> bool:
        def plays() -> bool:
            row = self.ask("GET", f"destinations/{monitor}").body
            return bool(row.get("status") == "live" and row["active"]["video"] == source)

        return wait_for(plays, PATIENCE)

    def put_on(self, monitor: str, source: str) -> Call:
        """A stalled host may have a take refused, so this asks until one is accepted, and sees it play."""
        deadline = now() + PATIENCE * SECOND
        while now() < deadline:
            call = self.take([route(monitor, source)])
            if call.reply.get("outcome") == "accepted" and self.comes_to_play(monitor, source):
                return call
            time.sleep(0.2)
        raise RuntimeError(f"{monitor} does not come to play {source}: {call.reply}")

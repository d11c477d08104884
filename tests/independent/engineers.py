"""Engineers, who grow and shrink the running plant, lock destinations and drain. They judge nothing."""

import itertools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial

from .clients import VERDICTS, Clients
from .parts import Part, draw_part, plant_text
from .plant import SUCCESSOR, wait_for
from .record import ADDED_OFFSET, CLOCK_SLACK, FRAME, SECOND, Call, Destination, Fault, Json, now

PATHS = {
    "apply": "admin/plant",
    "acknowledge": "acknowledge",
    "lock": "locks",
    "unlock": "unlock",
    "drain": "nodes/{process}/drain",
    "undrain": "nodes/{process}/undrain",
}


class Engineers:
    def __init__(self, clients: Clients, seed: int) -> None:
        self.clients, self.plant, self.record, self.seed = clients, clients.plant, clients.record, seed
        self.stopping = clients.stopping
        self.numbers = itertools.count(1)
        self.editing = threading.RLock()  # there is one plant file, so changes go one at a time
        self.parts: list[Part] = []
        self.removed: list[str] = []

    def tasks(self) -> list[Callable[[], None]]:
        benches = [] if self.record.drawn else self.clients.benches  # parts fit only plant.toml
        return [*(partial(self.rebuild, name) for name in benches), self.keep_locks]

    def edit(self, draw: random.Random, action: str, body: Json, noted: Json | None = None) -> bool:
        """Sends until there is a verdict, and sometimes once more. `noted` is recorded for the body."""
        name, sent = f"{action}-{next(self.numbers)}", now()
        process = (noted or {}).get("processes", [""])[0]
        path = "/api/v1/" + PATHS[action].format(process=self.plant.holder(process))
        for _ in range(draw.choice([1, 2])):
            while True:
                via, timeout = draw.choice(self.clients.replicas), draw.choice([0.015, 0.5, 1])
                answer = self.plant.ask(via, "POST", path, body | {"id": name}, timeout)
                if answer.status == 404:  # it names only what the plant has, so this is no verdict
                    self.record.denials.append(f"{via} answered {name} with {answer.body}")
                elif answer.status in VERDICTS:
                    break
                if answer.status not in (0, 404, 503, 504) or now() > sent + 60 * SECOND:
                    raise RuntimeError(f"{name} got {answer}")
                time.sleep(0.05)
            call = Call(action, name, noted or body, via, sent, now(), answer.status, answer.body)
            self.record.edits.append(call)
        return bool(answer.body["outcome"] == "accepted")

    def change(self, draw: random.Random, part: Part, direction: str) -> bool:
        with self.editing:
            parts = [each for each in self.parts if each is not part] + [part] * (direction == "adds")
            text = plant_text(self.plant.text, draw, parts, self.plant.seated)
            body = {"toml": text, "force": direction == "removes"}
            if not self.edit(draw, "apply", body, {direction: part.names}):
                return False
            self.parts = parts
            if direction == "adds":  # its source's id must be seen before the source goes again
                wait_for(lambda: part.source in self.read_edition(draw.choice(self.clients.replicas)), 30)
            else:
                self.removed += part.processes
            return True

    def replace_replica(self, draw: random.Random, seat: str) -> bool:
        """As docs/changing.md says, on a host where `fabric up` runs."""
        with self.editing:
            newcomer = f"{seat}{SUCCESSOR}{next(self.numbers)}"
            seated = self.plant.seated | {seat: newcomer}
            body = {"toml": plant_text(self.plant.text, draw, self.parts, seated)}
            if not self.edit(draw, "apply", body, {"replaces": seat}):
                return False
            if not wait_for(lambda: self.plant.adopt([newcomer]), 30):
                raise RuntimeError(f"{newcomer} was added and never started")
            self.removed.append(self.plant.seat(seat, newcomer))
        return True

    def await_vote(self, seat: str) -> None:
        seen: Json = {"replicas": [self.plant.holder(each) for each in self.clients.replicas]}

        def votes() -> bool:
            seen["voters"] = self.plant.ask(seat, "GET", "/api/v1/admin/log").body.get("voters", [])
            seen["ready"] = self.plant.ask(seat, "GET", "/readyz").status
            return self.plant.holder(seat) in seen["voters"] and seen["ready"] == 200

        wait_for(votes, 30)
        self.record.replacements.append(seen)

    def read_edition(self, via: str) -> list[str | None]:
        answer = self.plant.ask(via, "GET", "/api/v1/plant/edition", timeout=0.5)
        if answer.status != 200:
            return []
        self.record.editions.append(answer.body | {"via": via, "done": now()})
        return list(answer.body["sources"])

    def until_live(self, draw: random.Random, name: str) -> bool:
        while not self.stopping.wait(0.1):
            via = draw.choice(self.clients.replicas)
            row = self.plant.ask(via, "GET", f"/api/v1/destinations/{name}", timeout=0.5).body
            if row.get("status") == "live":
                return True
        return False

    def take(self, draw: random.Random, name: str, source: str, ahead: int = 0) -> int:
        """Returns the instant named, or 0."""
        body: Json = {"id": f"take-{next(self.numbers)}", "routes": [{"destination": name, "source": source}]}
        if ahead:
            body["frame"] = now() // FRAME + ahead
        while not self.stopping.is_set():
            call = self.clients.call(draw.choice(self.clients.replicas), "POST", body["id"], body, 0.5)
            if call.status in VERDICTS:
                return call.reply["time_ns"] or 0
            time.sleep(0.05)
        return 0

    def take_and_see(self, draw: random.Random, name: str, source: str) -> bool:
        self.stopping.wait((self.take(draw, name, source) + CLOCK_SLACK - now()) / SECOND)
        return self.until_live(draw, name)

    @contextmanager
    def halted(self, kind: str, name: str, seconds: float) -> Iterator[None]:
        """Kills or pauses an added node, until so long after the block."""
        earliest = now()
        self.plant.signal(name, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        self.plant.has_ended(name, within=30 if kind == "kill" else 0)
        start = now()
        try:
            yield
            time.sleep(seconds)
        finally:
            end = now()
            if kind == "kill":
                self.plant.start(name)
            self.plant.signal(name, signal.SIGCONT)
            wait_for(lambda: self.plant.has_ended(name) or self.plant.is_healthy(name), 30)
            self.record.faults.append(Fault(kind, [name], earliest, start, end, now()))

    @contextmanager
    def draining(self, draw: random.Random, name: str) -> Iterator[bool]:
        """Asks for a drain, tells the block whether it was granted, and ends it afterwards."""
        granted = self.edit(draw, "drain", {}, {"processes": [name]})
        yield granted
        if granted:
            self.edit(draw, "undrain", {}, {"processes": [name]})

    def drain_together(self, names: list[str], seconds: float) -> None:
        """Asks to drain all of these at once, though the plant can spare only one."""

        def drain(name: str) -> None:
            earliest = now()
            with self.draining(random.Random(f"{self.seed} {name} {earliest}"), name) as granted:
                start = now()
                time.sleep(seconds)
                end = now()
            if granted:
                self.record.faults.append(Fault("drain", [name], earliest, start, end, now()))

        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(drain, names))

    def drain_in_use(self, draw: random.Random, part: Part, bench: str) -> None:
        """Drains the part's own sending node, at about the moment that its source is taken."""
        lead = draw.uniform(-0.015, 0.03)
        racer = threading.Timer(lead, self.take, (random.Random(draw.random()), bench, part.source))
        racer.start()
        time.sleep(max(0, -lead))
        with self.draining(draw, part.sender):
            racer.join()

    def remove_in_use(self, draw: random.Random, part: Part, bench: str) -> bool:
        """Tries to remove what is locked or routed, or is being taken at that very moment."""
        way = draw.choice(["locked", "routed", "racing", "racing"])
        if way == "locked":
            self.edit(draw, "lock", {"destinations": [part.destination], "reason": "on air"})
            gone = self.change(draw, part, "removes")
            if not gone:
                self.edit(draw, "unlock", {"destinations": [part.destination]})
            return gone
        ahead = draw.choice([0, 0, 15])
        if way == "routed":
            self.take(draw, bench, part.source, ahead)
            return self.change(draw, part, "removes")
        arguments = (random.Random(draw.random()), bench, part.source, ahead)
        racer = threading.Timer(draw.uniform(0, 0.02), self.take, arguments)
        with self.editing:
            racer.start()
            gone = self.change(draw, part, "removes")
        racer.join()
        return gone

    def rebuild(self, bench: str) -> None:
        """Adds a part, uses it and removes it, again and again. `bench` is this engineer's own monitor."""
        draw, turns = random.Random(f"{self.seed} {bench}"), self.clients.turns[bench]
        while not self.stopping.wait(draw.uniform(0, 0.5)):
            part = draw_part(draw, next(self.numbers))
            self.record.sources[part.source] = [part.sender] * 3
            self.record.destinations[part.destination] = Destination(part.player, ADDED_OFFSET)
            if not self.change(draw, part, "adds"):
                continue
            if not wait_for(lambda: self.plant.adopt(part.processes), 30):
                self.record.crashes.append(f"{part.processes} were added and never started")
                return
            if not self.until_live(draw, part.destination):
                return
            nodes = [name for name in part.processes if name in (part.sender, part.player)]
            if nodes and draw.random() < 0.4:
                with self.halted("kill", draw.choice(nodes), 0):
                    pass
            if not self.take_and_see(draw, part.destination, next(turns)):
                return
            for _ in range(3 if part.sender in part.processes else 0):
                self.drain_in_use(draw, part, bench)
                if not self.take_and_see(draw, bench, next(turns)):
                    return
            self.record.crashes += [f"{name} ended" for name in part.processes if self.plant.has_ended(name)]
            away = nodes and draw.random() < 0.4  # it learns that it was removed only when it returns
            kind = draw.choice(["kill", "pause"])
            with self.halted(kind, draw.choice(nodes), 2.5) if away else nullcontext():
                gone = self.remove_in_use(draw, part, bench)
            while not gone:
                if not self.take_and_see(draw, bench, next(turns)):
                    return
                gone = self.change(draw, part, "removes")

    def keep_locks(self) -> None:
        draw = random.Random(f"{self.seed} locks")
        while not self.stopping.wait(draw.uniform(0, 0.3)):
            names = draw.sample(self.clients.busy, 3)
            self.edit(draw, "lock", {"destinations": names, "reason": "on air"})
            self.stopping.wait(draw.uniform(0, 1.5))
            self.edit(draw, "unlock", {"destinations": names})

    def acknowledge_failures(self) -> None:
        rows = self.clients.read_status(self.clients.replicas[0], "destinations")
        if failed := [name for name, row in rows.items() if row[0] == "failed"]:
            self.edit(random.Random(self.seed), "acknowledge", {"destinations": failed})

    def settle(self) -> None:
        """Once the plant has healed: who is behind, who lingers, and what each edit's look-up says."""
        for via in self.clients.replicas:
            wait_for(lambda: bool(self.read_edition(via)) and not self.record.editions[-1]["behind"], 10)
        wait_for(lambda: all(map(self.plant.has_ended, self.removed)), 10)
        self.record.stopped = {name: self.plant.has_ended(name) for name in self.removed}
        edits = {call.id: call for call in self.record.edits}
        for call, via in zip(edits.values(), itertools.cycle(self.clients.replicas)):
            answer = self.plant.read(via, f"/api/v1/salvos/{call.id}")
            self.record.edits.append(call._replace(done=now(), status=answer.status, reply=answer.body))

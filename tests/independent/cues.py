"""Operators who act on cue, to meet what random traffic seldom does. They judge nothing."""

import itertools
import queue
import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from .clients import VERDICTS
from .engineers import Engineers
from .faults import Faults
from .plant import UNDECIDED
from .reach import CUTS
from .record import FRAME, MS, SECOND, Call, Fault, Json, now


def sleep_until(instant: int) -> None:
    time.sleep(max(0, instant - now()) / SECOND)


class Cues:
    def __init__(self, engineers: Engineers, faults: Faults, seed: int) -> None:
        self.engineers, self.faults, self.seed = engineers, faults, seed
        self.clients, self.record = engineers.clients, engineers.record
        self.numbers = itertools.count()
        self.failing, self.undone = self.clients.spare[0:12:3], self.clients.spare[1:12:4]

    def tasks(self) -> list[Callable[[], None]]:
        return [self.follow_faults, self.undo_unplayed]

    def decided(self, draw: random.Random, method: str, name: str, body: Json | None = None) -> Call:
        """Sends until there is a verdict."""
        deadline = now() + 60 * SECOND
        while True:
            call = self.clients.call(draw.choice(self.clients.replicas), method, name, body, 1)
            if call.status in VERDICTS or now() > deadline:
                return call
            time.sleep(0.1)

    def take(self, draw: random.Random, routes: list[Json], **more: int) -> Call:
        name = f"cue-{next(self.numbers)}"
        return self.decided(draw, "POST", name, {"id": name, "routes": routes} | more)

    def follow_faults(self) -> None:
        draw = random.Random(f"{self.seed} cues")
        while not self.clients.stopping.is_set():
            with suppress(queue.Empty):
                fault = self.faults.coming.get(timeout=0.1)
                if fault.kind == "essence_loss":
                    self.fail_and_acknowledge(draw, fault)
                elif fault.kind in CUTS and fault.targets[0] in self.faults.players:
                    self.withdraw_stale(draw, fault)
                elif fault.kind == "kill" and fault.targets[0] in self.faults.players:
                    self.withdraw_from_dead(draw, fault)

    def two_at(self, draw: random.Random, node: str) -> list[str]:
        pool = self.clients.usual + self.clients.quiet
        return draw.sample([name for name in pool if self.record.destinations[name].node == node], 2)

    def withdraw_from_dead(self, draw: random.Random, fault: Fault) -> None:
        """A cancel and a lock follow their takes at once, so the node may start again before it is missed."""
        cancelled, locked = self.two_at(draw, fault.targets[0])
        calls = [self.take(draw, [self.clients.route(draw, name)]) for name in (cancelled, locked)]
        self.clients.call(draw.choice(self.clients.replicas), "DELETE", calls[0].id, timeout=0.05)
        # The lock's answer waits for the node, so a take that meets it shows when it was in force.
        probe = threading.Timer(0.03, self.take, (random.Random(0), [self.clients.route(draw, locked)]))
        probe.start()
        self.engineers.edit(draw, "lock", {"destinations": [locked], "reason": "on air"})
        probe.join()
        self.engineers.edit(draw, "unlock", {"destinations": [locked]})

    def withdraw_stale(self, draw: random.Random, fault: Fault) -> None:
        """Takes are accepted just after their node is cut off. Past their frame, a cancel and a lock come."""
        cancelled, locked = self.two_at(draw, fault.targets[0])
        sleep_until(fault.start + 60 * MS)
        calls = [self.take(draw, [self.clients.route(draw, name)]) for name in (cancelled, locked)]
        sleep_until(fault.start + 1200 * MS)
        self.clients.call(draw.choice(self.clients.replicas), "DELETE", calls[0].id, timeout=0.1)
        self.decided(draw, "GET", calls[0].id)
        self.engineers.edit(draw, "lock", {"destinations": [locked], "reason": "on air"})
        sleep_until(fault.end + 500 * MS)
        self.engineers.edit(draw, "unlock", {"destinations": [locked]})

    def fail_and_acknowledge(self, draw: random.Random, fault: Fault) -> None:
        """Takes sources that are about to fall silent. One failure is acknowledged, and one taken over."""
        routes = [
            {"destination": name, "source": target.split("/")[0]}
            for name, target in zip(self.failing, fault.targets)
        ]
        call = self.take(draw, routes, frame=fault.start // FRAME + 12)
        for after in (1900, 2400):
            sleep_until(fault.start + after * MS)
            self.decided(draw, "GET", call.id)
        sleep_until(fault.start + 3 * SECOND)
        acknowledged, retaken = draw.sample(self.failing, 2)
        self.engineers.edit(draw, "acknowledge", {"destinations": [acknowledged]})
        self.take(draw, [self.clients.route(draw, retaken)])

    def undo_unplayed(self) -> None:
        """Two takes share a frame, so some of the first never plays. Then one of them is undone."""
        draw = random.Random(f"{self.seed} undo")
        while not self.clients.stopping.wait(0.4):
            name, frame = draw.choice(self.undone), now() // FRAME + 12
            first = {"destination": name, "source": next(self.clients.turns[name])}
            second = first if draw.random() < 0.15 else self.clients.route(draw, name)
            calls = [self.take(draw, [each], frame=frame) for each in (first, second)]
            sleep_until(frame * FRAME + draw.choice([-100, 50, 400, 400]) * MS)
            chosen = calls[draw.random() < 0.8]
            if chosen.reply.get("outcome") == "accepted":
                self.undo(draw, chosen.id)

    def undo(self, draw: random.Random, salvo: str | None) -> Call:
        """It is recorded as a salvo of the routes that the registry chose, and so is checked as one too."""
        name, sent = f"undo-{next(self.numbers)}", now()

        def until_known(method: str, path: str, body: Json | None = None) -> Call:
            while True:
                via = draw.choice(self.clients.replicas)
                answer = self.clients.plant.ask(via, method, f"/api/v1/{path}", body, 1)
                if answer.status not in UNDECIDED or now() > sent + 60 * SECOND:
                    return Call(method, name, {}, via, sent, now(), answer.status, answer.body)
                time.sleep(0.1)

        call = until_known("POST", "undo", {"id": name} | ({"salvo": salvo} if salvo else {}))
        if call.reply.get("outcome") == "accepted":
            routes = [
                {"destination": route["destination"]}
                | {run["level"]: run["to"] for run in route.get("levels", [])}
                for route in until_known("GET", f"salvos/{name}").reply["routes"]
            ]
            body = {"id": name, "undoes": salvo or call.reply["subject"], "routes": routes}
            self.record.calls.append(call._replace(body=body))
        return call

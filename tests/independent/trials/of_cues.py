"""Trials of salvos that are saved or scheduled."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from ..cues import sleep_until
from ..record import LEVELS, MS, SECOND, Call, Json, now
from ..verdict import ALWAYS
from .trial import Trial, frame_in, route

SPARES, CUES = 1000, 252  # more routes than the history keeps, and fewer takes each than may wait


class LongSchedule(Trial):
    """Takes go on beside 250,000 scheduled routes, some of which are then locked out."""

    claims = {
        "schedule taken": "a schedule within the limits is accepted, and so is a lock on it",
        "schedule kept": "afterwards just the cues of the locked destinations are cancelled",
    }
    tables = f"""
[[destination]]
name = "spare{{1..{SPARES}}}"
node = "room1-node2"
video = false
audio = false
"""

    def play(self) -> None:
        tomorrow = frame_in(86_400)
        accepted = []
        for cue in self.draw.sample(range(CUES), CUES):
            routes = [route(f"spare{each + 1}", self.cameras[cue % 8]) for each in range(SPARES)]
            body = {"frame": tomorrow + 1500 * cue, "routes": routes, "force": True}
            accepted.append(self.schedule(f"cue{cue}", body))
        for _ in range(40):
            self.take([self.next_route(each) for each in self.draw.sample(self.monitors, 3)])
            time.sleep(0.05)
        locked = [f"spare{each + 1}" for each in self.draw.sample(range(SPARES), 50)]
        lock = self.ask("POST", "locks", {"id": "lock", "destinations": locked, "reason": "rehearsal"}).body
        self.verdict.expect("schedule taken", lock.get("outcome") == "accepted", lambda: str(lock)[:300])
        for name in self.draw.sample(accepted, 3):
            said = self.ask("GET", f"salvos/{name}").body.get("routes", [])
            stopped = {each["destination"] for each in said if each["state"] != "accepted"}
            self.verdict.expect("schedule kept", stopped == set(locked), lambda: f"{name}: {stopped}")

    def schedule(self, name: str, body: Json) -> str:
        """On a host that stalls, a node may be out of contact for a moment. Nothing else may refuse it."""
        for attempt in range(100):
            reply = self.ask("POST", "salvos", body | {"id": f"{name}-{attempt}"}).body
            if "no contact" not in str(reply.get("routes", [])[:1]):
                break
            time.sleep(0.3)
        self.verdict.expect("schedule taken", reply.get("rejected") == 0, lambda: str(reply)[:500])
        return str(reply["id"])


class SavedSalvos(Trial):
    """Saved and scheduled salvos meet locks, cancels and undos."""

    claims = {"undo last": "an undo that names no salvo reaches back no further than the last"}

    def play(self) -> None:
        self.undo_after_a_failure()
        pairs = [self.monitors[first::4] for first in range(4)]  # each is on two nodes
        with ThreadPoolExecutor(len(pairs)) as pool:
            list(pool.map(self.operate, pairs))

    def undo_after_a_failure(self) -> None:
        first, second = self.draw.sample(self.monitors, 2)
        self.put_on(first, self.cameras[1])
        last = self.put_on(first, self.cameras[2])
        doomed = self.take([route(second, self.cameras[3])], frame=frame_in(1))
        last = doomed if doomed.reply["outcome"] == "accepted" else last
        sleep_until(self.faults.inject([("essence_loss", [f"{self.cameras[3]}/video"])], 2.6))
        undo = self.cues.undo(self.draw, None).reply
        right = undo["outcome"] == "rejected" or undo["subject"] == last.id
        self.verdict.expect("undo last", right, lambda: f"the last was {last.id}: {undo}")

    def save(self, name: str, routes: list[Json]) -> list[Json]:
        self.change("PUT", f"saved/{name}", {"routes": routes})
        return routes

    def operate(self, pair: list[str]) -> None:
        """Each operator has two monitors, and begins with a salvo that is scheduled under a lock."""
        draw = random.Random(f"{self.seed} {pair}")
        self.schedule_under_a_lock(pair, draw.random() < 0.5 or pair[0] == self.monitors[0])
        until = now() + 6 * SECOND
        while now() < until:
            self.meet(draw, pair)

    def schedule_under_a_lock(self, pair: list[str], lifted: bool) -> None:
        playing = self.next_route(pair[0])
        self.put_on(pair[0], playing["source"])
        routes = self.save(pair[0], [playing, self.next_route(pair[1])])
        self.lock(pair[:1])
        fired = self.fire(pair[0], routes, frame=frame_in(1.6))
        if lifted:
            self.unlock(pair[:1])
        self.take([self.next_route(pair[0])])
        sleep_until((fired.reply["time_ns"] or 0) + 300 * MS)
        self.unlock(pair[:1])

    def send(self, draw: random.Random, pair: list[str]) -> Call:
        routes = [self.next_route(each) for each in pair]
        when: Json = {"frame": frame_in(draw.uniform(0.3, 1.3))} if draw.random() < 0.7 else {}
        if draw.random() < 0.3:
            return self.take(routes, require="all", **when)
        call = self.fire(pair[0], self.save(pair[0], routes), **when)
        if draw.random() < 0.5:  # what is scheduled is a copy
            self.save(pair[0], [self.next_route(each) for each in pair])
        return call

    def meet(self, draw: random.Random, pair: list[str]) -> None:
        """A salvo, and then something else at some time from well before its frame to just after."""
        call = self.send(draw, pair)
        if call.reply["outcome"] != "accepted":
            return time.sleep(0.1)
        sleep_until(call.reply["time_ns"] + draw.choice([-1200, -400, -60, -20, 20, 300]) * MS)
        step, locked = draw.choice(["lock", "cancel", "undo"]), [draw.choice(pair)]
        if step == "lock":
            self.lock(locked)
        elif step == "cancel":
            self.cues.decided(draw, "DELETE", call.id)
        else:
            self.cues.undo(draw, call.id)
        sleep_until(call.reply["time_ns"] + 200 * MS)
        if draw.random() < 0.4:
            self.cues.undo(draw, call.id)
        if step == "lock":
            self.unlock(locked)


class Readings(Trial):
    """The as-run log is read while takes of one level cut behind takes that keep missing."""

    claims = {"as-run meanwhile": ALWAYS["as-run meanwhile"]}

    def play(self) -> None:
        silent, frame = self.cameras[1], frame_in(1.5)
        self.take([route(name, silent) for name in self.monitors], frame=frame)
        for name in self.monitors:
            behind = {"destination": name, self.draw.choice(LEVELS): self.draw.choice(self.cameras[2:-1])}
            self.take([behind], frame=frame + self.draw.randint(1, 5))
        sleep_until(self.faults.inject([("essence_loss", [f"{silent}/{each}" for each in LEVELS])], 3.5))
        for name in self.monitors[::3]:
            self.put_on(name, silent)
        time.sleep(1)

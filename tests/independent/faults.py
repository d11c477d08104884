"""Breaks the plant, one episode after another, and records when."""

import queue
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .engineers import Engineers
from .plant import Answer, seat_of, wait_for
from .reach import CORES, LONGEST_BLIP, STEPS
from .record import LEVELS, MS, SECOND, Fault, Json, now

Step = tuple[str, list[str]]
Episode = tuple[float, list[Step]]

JUMPS_MS = (-4000, -1500, -200, -30, -3, 3, 30, 200, 1500, 4000)
STEPS_US = (-700, -60, -30, 30, 60, 700)
BLIPS = (8 * MS, 10 * MS, 20 * MS, 50 * MS, LONGEST_BLIP)  # by docs/clocks.md, a shorter one may go unseen
OF_PLANT_TOML = ("drain", "lossy", "late", "link_cut", "replace")  # these rely on its names
KILLS = ("kill", "old_disk")
# The record's name for each injected fault, and its fields.
INJECTED: dict[str, Json] = {
    "isolate": {"kind": "partition"},
    "cut_control": {"kind": "partition", "control_only": True},
    "cut_sending": {"kind": "partition", "control_only": True, "one_way": True},
    "replay": {"kind": "control_replay", "amount_ms": 1500},
    "delay": {"kind": "control_delay", "amount_ms": 150},
    "link_cut": {"kind": "link_cut"},
    "essence_loss": {"kind": "essence_loss"},
    "clock_step": {"kind": "clock_step", "amount_us": 60},
    "clock_jump": {"kind": "clock_step"},
    "clock_blip": {"kind": "clock_step"},
    "joint_step": {"kind": "clock_step"},
    "lossy": {"kind": "link_impair", "loss": 0.4, "one_way": True},
    "starve": {"kind": "link_impair", "loss": 0.15},
    "slow_disk": {"kind": "disk_slow", "amount_ms": 150},
    "stalled_disk": {"kind": "disk_slow", "amount_ms": 2500},
    "late": {"kind": "link_impair", "delay_ms": 140, "one_way": True},
    "down": {"kind": "down"},
}


class Faults:
    def __init__(self, engineers: Engineers, seed: int) -> None:
        plant, record = engineers.plant, engineers.record
        self.plant, self.record, self.engineers = plant, record, engineers
        self.draw = random.Random(f"{seed} faults")
        self.replicas = record.named("registry")
        self.players = sorted({destination.node for destination in record.destinations.values()})
        self.senders = sorted({node for nodes in record.sources.values() for node in nodes})
        self.sources = list(record.sources)  # those that are added come and go
        self.halted: dict[str, Fault] = {}
        self.coming: queue.Queue[Fault] = queue.Queue()  # each fault, about when it starts
        self.slow_disks = range(0)  # when they last were, or are about to be

    def leader(self) -> str:
        for replica in self.replicas:
            leader: str | None = self.plant.ask(replica, "GET", "/api/v1/admin/log").body.get("leader")
            if leader:
                return seat_of(leader)
        return self.replicas[0]

    def one(self, names: list[str]) -> list[str]:
        return [self.draw.choice([name for name in names if name not in self.halted])]

    def site(self, name: str) -> list[str]:
        return [other for other in self.record.roles if other.split("-")[0] == name.split("-")[0]]

    def together(self) -> list[str]:
        """A source node with one or both of its routers, or its whole venue."""
        sender = self.one(self.senders)
        routers = [name for name in self.site(sender[0]) if self.record.roles[name] == "router"]
        return self.draw.choice([sender + self.one(routers), sender + routers, self.site(sender[0])])

    def all_ready(self) -> bool:
        return all(self.plant.ask(name, "GET", "/readyz").status == 200 for name in self.replicas)

    def essentials(self) -> Iterator[Episode]:
        """Enough to exercise every promise in under a minute."""
        yield 1, [("kill", [self.leader()])]
        yield 3, [("cut_control", self.one(self.players))]
        yield 4, [("kill", self.one(self.record.named("router")))]
        yield 0.5, [("kill", self.replicas)]
        yield 2.5, [("isolate", self.site(self.leader()))]
        yield 1, [("pause", [self.leader()])]
        yield 4, [
            ("essence_loss", [f"{name}/audio" for name in self.draw.sample(self.sources, 4)]),
            ("clock_step", self.one(self.senders)),
        ]
        yield 0.3, [("kill", self.one(self.players))]
        yield 1, [("drain", CORES)]
        yield 1.5, [("delay", self.one(self.players)), ("clock_blip", self.one(self.senders))]
        yield 3, [("lossy", self.one(CORES)), ("starve", self.one(self.players))]
        yield 1.5, [("slow_disk", self.replicas), ("joint_step", self.together())]
        yield 1, [("clock_jump", self.one(self.replicas))]

    def random_episode(self) -> Episode:
        leader, router = [self.leader()], self.one(self.record.named("router"))
        player, sender, replica = self.one(self.players), self.one(self.senders), self.one(self.replicas)
        pair = self.draw.sample(self.replicas, 2)
        if self.draw.random() < 0.12:
            return 2.5, [("clock_jump", self.draw.choice([sender, sender, player, router, replica]))]
        if self.draw.random() < 0.15:
            kind = self.draw.choice(["clock_blip", "joint_step"])
            stepped = self.draw.choice([sender, self.together()])
            witness = [(self.draw.choice(["kill", "pause"]), router)]  # lost at that very moment
            return 1.5, [(kind, stepped), *witness * (router[0] not in stepped and self.draw.random() < 0.4)]
        if self.draw.random() < 0.06:
            return self.draw.choice([0.3, 4.5]), [("drain", self.draw.choice([CORES, pair]))]
        if self.draw.random() < 0.1:
            return self.draw.choice([0, 0.3, 1.5]), [("replace", self.draw.choice([leader, replica]))]
        if self.draw.random() < 0.1:
            slowed = [player, sender, router, leader, self.site(player[0]), list(self.record.roles)]
            return self.draw.choice([1.5, 4.5]), [("overload", self.draw.choice(slowed))]
        if self.draw.random() < 0.05:
            return 0.3, [("interrupt", self.draw.choice([leader, replica]))]
        if self.draw.random() < 0.1:
            stalled = [("stalled_disk", self.draw.choice([leader, pair, self.replicas]))]
            absent = [f"{name}/video" for name in self.draw.sample(self.sources, 8)]
            beside = [("starve", player), ("essence_loss", absent)]
            return 4.5, self.draw.choice([stalled, [("late", self.one(CORES))], [("delay", replica)], beside])
        halt = self.draw.choice(["kill", "pause"])
        cut = self.draw.choice(["isolate", "cut_control", "cut_sending"])
        silent = [f"{name}/{self.draw.choice(LEVELS)}" for name in self.draw.sample(self.sources, 8)]
        plane = self.draw.choice(["red", "blue"])
        choices: list[list[Step]] = [
            [(halt, leader)],
            [(halt, replica)],
            [(halt, pair)],
            [(halt, self.replicas)],
            [("old_disk", replica)],
            [(halt, player)],
            [(halt, sender)],
            [(halt, router)],
            [(halt, router + self.replicas)],
            [(halt, leader + player)],
            [(cut, leader)],
            [(cut, player)],
            [(cut, sender)],
            [(cut, self.site(replica[0]))],
            [(cut, self.site(sender[0]))],
            [(cut, player), (halt, leader)],
            [("replay", player), ("replay", leader)],
            [("lossy", self.one(CORES))],
            [("starve", player)],
            [("delay", player)],
            [("delay", leader)],
            [("slow_disk", self.draw.choice([leader, self.replicas]))],
            [("essence_loss", silent)],
            [("essence_loss", silent), (halt, leader)],
            [("link_cut", [f"core-{plane}", f"{self.draw.choice(player + sender).split('-')[0]}-{plane}"])],
        ]
        steps, more = self.draw.sample(choices, 2)
        struck = [name for _, names in steps + more for name in names]
        planes = {name.split("-")[1] for name in struck if self.record.roles.get(name) == "router"}
        if self.draw.random() < 0.5 and len(set(struck)) == len(struck) and len(planes) < 2:
            steps = steps + more
        return self.draw.choice([0.05, 0.3, 1.5, 2.5, 4.5]), steps

    def episode_of(self, only: str) -> Episode:
        """The first drawn that begins with this KIND or KIND:ROLE."""
        for _ in range(5000):
            episode = self.random_episode()
            kind, names = episode[1][0]
            if self.record.drawn and any(each in OF_PLANT_TOML for each, _ in episode[1]):
                continue
            if only in ("", kind, f"{kind}:{self.record.roles.get(names[0])}"):
                return episode
        raise ValueError(f"no episode begins with {only}")

    def open(self) -> None:
        """One node is dead from the start until it must be stale."""
        time.sleep(1)
        long_dead = self.one(self.players)[0]
        self.halt("kill", [long_dead])
        for episode in self.essentials():
            self.play(*episode)
            if long_dead and now() > self.halted[long_dead].start + 13 * SECOND:
                self.revive([long_dead])
                long_dead = ""

    def run(self, seconds: float, opening: bool, only: str) -> None:
        """The opening runs to its end even if time is up."""
        deadline = now() + seconds * SECOND
        if opening:
            self.open()
        while now() < deadline:
            self.play(*self.episode_of(only))
        self.note_crashes()

    def play(self, seconds: float, steps: list[Step]) -> None:
        alone = {
            "drain": self.engineers.drain_together,
            "replace": self.replace,
            "overload": self.overload,
            "interrupt": self.interrupt,
        }
        if steps[0][0] in alone:
            alone[steps[0][0]](steps[0][1], seconds)
            steps = []
        halts = [step for step in steps if step[0] not in INJECTED]
        injections = [step for step in steps if step[0] in INJECTED]
        injections += [
            ("down", [name]) for _, names in halts for name in names if self.record.roles[name] == "router"
        ]
        until = self.inject(injections, seconds) if injections else 0
        for kind, names in halts:
            self.halt(kind, names)
            until = max(until, now() + int(seconds * SECOND))
        # A process that starts knows of no injected fault, so those end first.
        time.sleep(max(0, until - now()) / SECOND)
        self.revive([name for _, names in halts for name in names])
        if any(kind == "old_disk" for kind, _ in halts):  # the promise allows one bad disk at a time
            wait_for(self.all_ready, 30)
        time.sleep(self.draw.uniform(0.3, 1.8))

    def replace(self, names: list[str], seconds: float) -> None:
        """Replaces a replica, dead or alive. At some moment of that, another is paused for so long."""
        (seat,) = names
        wait_for(self.all_ready, 30)  # one that is unproven would wait for the leaver, as the manual says
        other = self.one([name for name in self.replicas if name != seat])
        if self.draw.random() < 0.5:
            self.halt("kill", names)
            time.sleep(self.draw.choice([0, 1]))

        def pause() -> None:
            earliest = now()
            self.plant.signal(other[0], signal.SIGSTOP)
            start = now()
            time.sleep(seconds)
            end = now()
            self.plant.signal(other[0], signal.SIGCONT)
            self.record.faults.append(Fault("pause", other, earliest, start, end, now()))

        with self.engineers.editing:
            start, pauser = now(), threading.Timer(self.draw.choice([0.005, 0.02, 0.1, 0.5, 1.2]), pause)
            pauser.start()
            if not wait_for(lambda: self.engineers.replace_replica(self.draw, seat), 30):
                raise RuntimeError(f"{seat} could not be replaced: {self.record.edits[-1]}")
        pauser.join()
        self.engineers.await_vote(seat)
        if dead := self.halted.pop(seat, None):
            self.record.faults.append(dead._replace(end=start, latest=now()))
        self.record.faults.append(Fault("replace", names, start, start, now(), now()))

    def interrupt(self, names: list[str], seconds: float) -> None:
        """Kills or pauses a replica within a few milliseconds of asking it for a big salvo."""
        clients, name = self.engineers.clients, f"interrupted-{len(self.record.faults)}"
        chosen = self.draw.sample(clients.usual, min(60, len(clients.usual)))
        body = {"id": name, "routes": [clients.route(self.draw, each) for each in chosen]}
        asking = threading.Thread(target=clients.call, args=(names[0], "POST", name, body, 1))
        asking.start()
        time.sleep(self.draw.uniform(0, 0.008))
        self.halt(self.draw.choice(["kill", "pause"]), names)
        time.sleep(seconds)
        self.revive(names)
        asking.join()

    def overload(self, names: list[str], seconds: float) -> None:
        """Leaves them a small share of the time, in short turns, as a host that is far too busy would."""
        start, stall = now(), self.draw.choice([0.02, 0.06, 0.2])
        while now() < start + seconds * SECOND:
            for number, longest in ((signal.SIGSTOP, stall), (signal.SIGCONT, 0.005)):
                for name in names:
                    self.plant.signal(name, number)
                time.sleep(self.draw.uniform(0, longest))
        self.record.faults.append(Fault("overload", names, start, start, now(), now()))

    def inject(self, steps: list[Step], seconds: float, **fields: object) -> int:
        """Returns once they have begun, with the time of their end."""
        start = now() + 150 * MS
        end = start + int(seconds * SECOND)
        events = []
        for kind, seats in steps:
            names = [self.plant.holder(seat) for seat in seats]
            event = INJECTED[kind] | {"start_ns": start} | ({} if kind in STEPS else {"duration_s": seconds})
            event |= fields
            if kind == "clock_jump":
                self.record.jumps_ms.append(self.draw.choice(JUMPS_MS))
                event["amount_us"] = 1000 * self.record.jumps_ms[-1]
            elif kind in ("clock_blip", "joint_step"):
                event["amount_us"] = self.draw.choice(STEPS_US)
            if kind == "clock_blip":
                back = start + self.draw.choice(BLIPS)
                events.append(event | {"target": names, "start_ns": back, "amount_us": -event["amount_us"]})
            self.coming.put(Fault(kind, seats, start, start, end, end))
            if kind == "essence_loss":
                events += [event | {"target": name} for name in names]
            elif kind == "link_cut":
                events.append(event | {"target": names[0], "peer": names[1]})
            else:
                events.append(event | {"target": names})
        if any(kind == "slow_disk" for kind, _ in steps):
            self.slow_disks = range(start, end)
        running = [name for name in list(self.plant.processes) if name not in self.halted]

        def tell(name: str) -> Answer:  # an added process may be paused, and reads it when it wakes
            timeout = 20 if name in self.record.roles else 0.1
            return self.plant.ask(name, "POST", "/debug/faults", events, timeout)

        with ThreadPoolExecutor(len(running)) as pool:
            answers = list(pool.map(tell, running))
        self.record.crashes += [
            f"{name} answered a fault with {answer.status} {answer.body}"
            for name, answer in zip(running, answers)
            if answer.status != 200 and name in self.record.roles  # an added process may have gone
        ]
        self.record.told[str(start)] = [name for name, each in zip(running, answers) if each.status == 200]
        told = max(start, now())  # on a starved host this can be after the end, and a clock steps even then
        self.record.faults += [Fault(kind, names, start, told, end, max(end, told)) for kind, names in steps]
        time.sleep(max(0, start - now()) / SECOND)
        return end

    def halt(self, kind: str, names: list[str]) -> None:
        self.note_crashes()
        earliest = now()
        for name in names:
            self.plant.signal(name, signal.SIGKILL if kind in KILLS else signal.SIGSTOP)
        for name in names:
            if kind in KILLS:
                self.plant.has_ended(name, within=30)
                self.handle_disk(name, kind)
            self.halted[name] = Fault(kind, [name], earliest, now(), 0, 0)
            self.coming.put(self.halted[name])

    def handle_disk(self, name: str, kind: str) -> None:
        """A replica's old disk is the one that it had when first killed, or else an empty one."""
        if name not in self.replicas:
            return
        disk = self.plant.processes[name]["data_dir"]
        saved = self.plant.folder / "old" / self.plant.holder(name)
        if kind == "old_disk":
            shutil.rmtree(disk)
            if saved.exists():
                saved.rename(disk)
        elif not saved.exists():
            shutil.copytree(disk, saved)

    def revive(self, names: list[str]) -> None:
        ended = []
        for name in names:
            fault, end = self.halted.pop(name), now()
            if fault.kind in KILLS:
                self.plant.start(name)
            else:
                self.plant.signal(name, signal.SIGCONT)
            ended.append(fault._replace(end=end))
        for fault in ended:  # a busy host can take seconds to start a process
            wait_for(lambda: self.plant.is_healthy(fault.targets[0]), 30)
            self.record.faults.append(fault._replace(latest=now()))

    def note_crashes(self) -> None:
        for name in self.record.roles:
            if name not in self.halted and self.plant.has_ended(name):
                self.record.crashes.append(
                    f"{name} ended ({self.plant.exit_status(name)}) by {self.record.at(now())}"
                )
                self.plant.start(name)

"""Trials of links that are lossy, full or late."""

import time

from ..cues import sleep_until
from ..plant import wait_for
from ..record import MS, SECOND, now
from ..verdict import ALWAYS
from .trial import PATIENCE, Trial, route


class AbsentBesideLossy(Trial):
    """A node that is routed a big source which is absent must still repair its other routes."""

    claims = {"repair goes_on": "with half a second to spare, lossy links cost under a tenth of the frames"}
    link_offset = 500 * MS
    tables = """
[[source]]
name = "venue1-big"
node = "venue1-node2"
video = { width = 320, height = 180, packets_per_frame = 900 }

[[destination]]
name = "wall"
node = "room1-node1"
video = { width = 320, height = 180, packets_per_frame = 900 }
route = "venue1-big"
"""

    def play(self) -> None:
        self.faults.halt("kill", ["venue1-node2"])
        start, loss = now(), self.draw.uniform(0.25, 0.3)
        self.lossy = start, self.faults.inject([("lossy", ["venue1-red", "venue1-blue"])], 7, loss=loss)
        self.take([route(name, self.cameras[1]) for name in self.monitors[1:]])
        sleep_until(self.lossy[1])
        self.faults.revive(["venue1-node2"])

    def judge(self) -> None:
        super().judge()
        name = self.monitors[0]
        first, end = map(self.record.destinations[name].first_due_from, self.lossy)
        lost = sum(
            len(range(max(run.first, first), min(run.last + 1, end)))
            for run in self.record.outputs[name]
            if any(run.marks)
        )
        self.verdict.expect("repair goes_on", 10 * lost < end - first, lambda: f"{lost} of {end - first}")


class FullLinks(Trial):
    """The links between the sites have room for two sources, while nodes die and takes ask for more."""

    claims = {
        "capacity kept": "no more sources are ever wanted than a link has room for, dead nodes' included",
        "capacity freed": "a take is accepted once there is room for it",
    }
    capacity = "2.9Mbit/s"  # a source's picture and sound alone are 0.998 Mbit/s

    def play(self) -> None:
        first, last = self.cameras[0], self.cameras[-1]
        for dead, others in (("venue1-node1", self.cameras[4:-1]), ("room1-node2", self.cameras[1:-1])):
            self.faults.halt("kill", [dead])
            until = now() + 2 * SECOND
            while now() < until:
                self.take([route(self.draw.choice(self.monitors[:2]), self.draw.choice(others))])
                time.sleep(0.1)
            self.faults.revive([dead])
            self.comes_to_play(self.monitors[6], first)
            self.comes_to_play(self.monitors[7], last)
        for name in self.monitors[1::2]:
            self.put_on(name, first)
        freed = wait_for(self.takes_a_third, PATIENCE)
        self.verdict.expect("capacity freed", freed, lambda: str(self.record.calls[-1]))

    def takes_a_third(self) -> bool:
        return bool(self.take([route(self.monitors[0], self.cameras[2])]).reply["outcome"] == "accepted")

    def judge(self) -> None:
        super().judge()
        for listing in (each for each in self.record.listings if each.what == "destinations"):
            wanted = {row[2] for row in listing.rows.values()}
            when = self.record.at(listing.sent)
            self.verdict.expect("capacity kept", len(wanted) <= 2, lambda: f"{wanted} at {when}")


class LatePlane(Trial):
    """One plane is later than the link offset, by each quarter of a frame in turn."""

    claims = {"P6 late": ALWAYS["P6 late"]}
    link_offset = 80 * MS

    def play(self) -> None:
        router = f"venue1-{self.draw.choice(['red', 'blue'])}"
        self.put_on(self.monitors[0], self.cameras[1])
        for delay in range(self.draw.randint(84, 90), 120, 10):
            sleep_until(self.faults.inject([("late", [router])], 3.8, delay_ms=delay, peer="role:router"))

"""Everything that one run saw. It holds facts and no verdicts, so it can be saved and checked again."""

import gzip
import json
import os
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]

MS = 1_000_000
SECOND = 1000 * MS
FRAME = 40 * MS
LEVELS = ("video", "audio", "data")
STARTING = 2  # the ring's mark for a node that has no routes yet
ABSENT = 3  # and for a level of which no packet came
CLOCK_MARKS = (5, 6)
# Plant time follows the leading oscillator, which starts 5 ms out and drifts 20 ppm: enough for half an hour.
CLOCK_SLACK = 50 * MS
ADDED_OFFSET = 80 * MS  # the link offset of every destination that is added
TAI_LEAD = 37 * SECOND  # over UTC
TIME_ANCHOR = "CHECKER_TIME_ANCHOR"  # in the environment: true time less the monotonic clock
NEVER = 1 << 80


def anchor_time() -> None:
    """As a plant starts, since it ignores later steps of the host's date. Child processes inherit this."""
    os.environ[TIME_ANCHOR] = str(time.time_ns() + TAI_LEAD - time.monotonic_ns())


def now() -> int:
    """True time, which is TAI."""
    if TIME_ANCHOR not in os.environ:
        anchor_time()
    return time.monotonic_ns() + int(os.environ[TIME_ANCHOR])


def instant_of(text: str) -> int:
    """From the API's SECONDS:NANOSECONDS."""
    seconds, nanoseconds = map(int, text.split(":"))
    return seconds * SECOND + nanoseconds


class Call(NamedTuple):
    """One request about a salvo. `status` is 0 if no answer came."""

    method: str
    id: str
    body: Json
    via: str
    sent: int
    done: int
    status: int
    reply: Json


class Listing(NamedTuple):
    """One status read. A destination's row is its status, protection and wanted sources."""

    what: str
    via: str
    sent: int
    done: int
    confirmed: bool
    rows: dict[str, list[Any]]
    streamed: bool = False  # pieced together from events


class Fault(NamedTuple):
    """It may have acted from `earliest` to `latest`, and was surely in force from `start` to `end`."""

    kind: str
    targets: list[str]
    earliest: int
    start: int
    end: int
    latest: int


class Run(NamedTuple):
    """Consecutive frames of one destination that look alike. The lists have one item a level."""

    first: int
    last: int
    labels: list[str | None]  # the sources that the slot names
    marks: list[int]
    payloads: list[str | None]  # a source's name, "blank", "corrupt" or "slipped"
    due_error: int  # the slot's due time less the right one
    late: bool
    unread_before: bool  # the reader lost frames just before this run
    skew: int  # the largest, in true capture time
    skew_at_start: int = 0  # the same, without the end of the audio


class Line(NamedTuple):
    """Of the as-run log."""

    salvo: str
    level: str
    was: str | None
    to: str | None
    frame: int
    result: str


class Glimpse(NamedTuple):
    """The end of one destination's as-run log, as it was read during the run."""

    destination: str
    via: str
    sent: int
    done: int
    lines: list[Line]


class Destination(NamedTuple):
    node: str
    link_offset: int

    def due(self, frame: int) -> int:
        return (frame + 1) * FRAME + self.link_offset

    def first_due_from(self, instant: int) -> int:
        return -((self.link_offset - instant) // FRAME) - 1


@dataclass
class Record:
    roles: dict[str, str]
    sources: dict[str, list[str]]  # each level's node
    destinations: dict[str, Destination]
    began: int = 0
    healed: int = 0  # calls from here on are the last look-ups
    ended: int = 0
    calls: list[Call] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    told: dict[str, list[str]] = field(default_factory=dict)  # who took each injected fault, by its time
    outputs: dict[str, list[Run]] = field(default_factory=dict)
    crashes: list[str] = field(default_factory=list)
    sample: list[str] = field(default_factory=list)  # one clean frame's levels, in hex
    edits: list[Call] = field(default_factory=list)  # verdicts on changes of plant, locks and drains
    editions: list[Json] = field(default_factory=list)
    stopped: dict[str, bool] = field(default_factory=dict)  # whether each removed process ended
    put_backs: dict[str, list[int]] = field(default_factory=dict)  # each destination's frames, by the history
    jumps_ms: list[int] = field(default_factory=list)  # the size of each `clock_jump`
    resumed_ticks: int = 0
    denials: list[str] = field(default_factory=list)  # edits that got 404
    results: dict[str, dict[str, str]] = field(default_factory=dict)  # the history, by id and destination
    as_run: dict[str, list[Line]] = field(default_factory=dict)
    glimpses: list[Glimpse] = field(default_factory=list)
    is04: list[Listing] = field(default_factory=list)  # the nodes that it lists, or whose receivers it lists
    replacements: list[Json] = field(default_factory=list)  # what each new replica said of the voters
    drawn: bool = False  # the plant is not plant.toml, so its planes are not known
    transits: dict[str, dict[str, int]] = field(default_factory=dict)  # if so, to each node from each process
    sending: dict[str, list[list[int]]] = field(default_factory=dict)  # and each flow's lag and packet time
    epilogue: list[Call] = field(default_factory=list)  # `method` is the step, and `reply` an extract

    def named(self, role: str) -> list[str]:
        return [name for name, its_role in self.roles.items() if its_role == role]

    def during(self, start: int, end: int) -> list[Fault]:
        """The faults that may have acted at some time in this span."""
        return [fault for fault in self.faults if fault.earliest <= end and start <= fault.latest]

    def throughout(self, start: int, end: int) -> list[Fault]:
        """The faults that were surely in force for all of it."""
        return [fault for fault in self.faults if fault.start <= start and end <= fault.end]

    def is_well(self, row: list[str]) -> bool:
        """Of a destination's row. On a drawn plant, a link offset may be too short for one of the planes."""
        return row[0] == "live" and (row[1] == "both" or self.drawn)

    def at(self, instant: int) -> str:
        return f"{(instant - self.began) / SECOND:.3f} s"

    def save(self, path: Path) -> None:
        path.write_bytes(gzip.compress(json.dumps(vars(self)).encode(), 1))


def load(path: Path) -> Record:
    saved = json.loads(gzip.decompress(path.read_bytes()))
    saved["destinations"] = {name: Destination(*row) for name, row in saved["destinations"].items()}
    saved["outputs"] = {name: [Run(*row) for row in rows] for name, rows in saved["outputs"].items()}
    saved["as_run"] = {name: [Line(*row) for row in rows] for name, rows in saved["as_run"].items()}
    glimpses = (Glimpse(*row) for row in saved.get("glimpses", []))
    saved["glimpses"] = [each._replace(lines=[Line(*row) for row in each.lines]) for each in glimpses]
    for kind, keys in ((Call, "calls edits epilogue"), (Listing, "listings is04"), (Fault, "faults")):
        saved |= {key: [kind(*row) for row in saved[key]] for key in keys.split()}
    return Record(**saved)

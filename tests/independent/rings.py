"""Reads every output ring, as docs/ring.md describes, in a process of its own."""

import mmap
import os
import struct
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from fnmatch import fnmatch
from multiprocessing import get_context
from pathlib import Path

from . import payload
from .record import ADDED_OFFSET, CLOCK_SLACK, MS, Destination, Record, Run, now

ENTRY = struct.Struct("128sIIQQIII4x")
LEVEL = struct.Struct("IIIBB2x")
NO_SOURCE = 0xFFFFFFFF


def spread(instants: list[int]) -> int:
    """How far apart they lie. Only their low 48 bits count, since data carries no more."""
    relative = [(instant - instants[0] + (1 << 47)) % (1 << 48) for instant in instants]
    return max(relative, default=0) - min(relative, default=0)


class Output:
    """One destination's slots. Sources go by their ids, since some are added after the reader starts."""

    def __init__(self, ring: mmap.mmap, index: int, record: Record) -> None:
        heads, entries = struct.unpack_from("QQ", ring, 16)
        name, _, _, self.slots, self.slot_bytes, self.slot_count, _, _ = ENTRY.unpack_from(
            ring, entries + index * ENTRY.size
        )
        self.name: str = name.split(b"\0")[0].decode()
        self.destination: Destination = record.destinations.get(self.name, Destination("", ADDED_OFFSET))
        self.ring = ring
        # A cast view loads the head in one piece.
        self.head = memoryview(ring)[heads + 8 * index:heads + 8 * index + 8].cast("Q")
        # An added destination may have played before its ring was found.
        self.next: int = max(self.head[0] - 1, 0) if self.name in record.destinations else 0
        self.looked = 0
        self.unread = False
        self.runs: list[Run] = []
        self.sample: list[bytes] = []

    def poll(self) -> None:
        looking, head = now(), self.head[0]
        for write in range(self.next, head):
            at = self.slots + write % self.slot_count * self.slot_bytes
            slot = self.ring[at:at + self.slot_bytes]
            if slot[:8] == self.ring[at:at + 8] == struct.pack("Q", write + 1):
                self.add(self.describe(slot))
                self.unread = False
            else:
                self.unread = True
        self.next, self.looked = head, looking

    def describe(self, slot: bytes) -> Run:
        frame, due = struct.unpack_from("qq", slot, 8)
        levels = list(LEVEL.iter_unpack(slot[32:32 + 3 * LEVEL.size]))
        contents = [slot[offset:offset + size] for _, offset, size, _, _ in levels]
        found = [payload.decode(level, data) for level, data in enumerate(contents)]
        playing = [essence for essence in found if essence]
        if len(playing) == 3:
            self.sample = contents
        at_start = spread([essence.captured for essence in playing])
        skew = max(at_start, spread([essence.captured_by_end for essence in playing]))
        # The picture gives the true due time. A frame is late only if it was seen missing after that.
        true_due = due + CLOCK_SLACK
        if found[0]:
            true_due = found[0].captured + self.destination.due(0)
        return Run(
            frame,
            frame,
            [None if level[0] == NO_SOURCE else str(level[0]) for level in levels],
            [level[4] for level in levels],
            [self.identify(level, contents[level], found[level], frame) for level in range(3)],
            due - self.destination.due(frame),
            self.looked > true_due + 5 * MS,
            self.unread,
            skew,
            at_start,
        )

    def identify(self, level: int, data: bytes, found: payload.Essence | None, frame: int) -> str:
        if not found:
            return "blank" if data == payload.BLANK[level] else "corrupt"
        if found.frame != (frame & 0xFFFF if level == 2 else frame):
            return "slipped"
        return str(found.identity // 256)

    def add(self, frame: Run) -> None:
        last = self.runs[-1] if self.runs else None
        # A large skew starts a run of its own, so that the checker can tell which frames had it.
        if (
            last
            and last.last + 1 == frame.first
            and last[2:7] == frame[2:7]
            and not frame.unread_before
            and (last.skew > 15_000) == (frame.skew > 15_000)
        ):
            self.runs[-1] = last._replace(
                last=frame.last,
                skew=max(last.skew, frame.skew),
                skew_at_start=max(last.skew_at_start, frame.skew_at_start),
            )
        else:
            self.runs.append(frame)


def outputs_of(path: Path, record: Record) -> list[Output]:
    """None until the node has made the ring."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        if file.read(8) == b"\0FABRING":
            ring = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
            version, count = struct.unpack_from("II", ring, 8)
            assert version == 1, f"{path} has version {version}"
            return [Output(ring, index, record) for index in range(count)]
    return []


def with_names(record: Record, outputs: dict[str, list[Run]], first: list[str]) -> dict[str, list[Run]]:
    lists = [*(edition["sources"] for edition in record.editions), first]
    names = {str(number): name for each in lists for number, name in enumerate(each) if name}

    def named(run: Run) -> Run:
        return run._replace(
            labels=[label and names.get(label, label) for label in run.labels],
            payloads=[found and names.get(found, found) for found in run.payloads],
        )

    return {name: [named(run) for run in runs] for name, runs in outputs.items()}


def read(folder: Path, record: Record, pattern: str) -> tuple[dict[str, list[Run]], list[str]]:
    with suppress(PermissionError):  # as the plant does, so that a busy host costs the record no frames
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))
    outputs: list[Output] = []
    opened: set[str] = set()
    while not (folder / "stop-reading").exists() and (folder / "plant.json").exists():
        for name in set(os.listdir(folder / "rings")) - opened:
            if found := outputs_of(folder / "rings" / name, record):
                opened.add(name)
                outputs += [each for each in found if fnmatch(each.name, pattern)]
        for output in outputs:
            output.poll()
        if not (folder / "reading").exists():  # a write can wait for a busy disk
            (folder / "reading").touch()
        time.sleep(0.005)
    return {output.name: output.runs for output in outputs}, [data.hex() for data in outputs[0].sample]


@contextmanager
def reading(folder: Path, record: Record, pattern: str = "*") -> Iterator[None]:
    """Fills in the record's outputs with all that the rings show meanwhile, for names that fit."""
    first = list(record.sources)
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        result = pool.submit(read, folder, record, pattern)
        try:
            while not (folder / "reading").exists() and not result.done():
                time.sleep(0.05)
            if result.done():
                result.result()  # raises the reader's error
            yield
        finally:
            (folder / "stop-reading").touch()
        outputs, record.sample = result.result()
        record.outputs = with_names(record, outputs, first)

"""Reads every output ring, as docs/ring.md describes, in a process of its own."""

import mmap
import os
import struct
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from multiprocessing import get_context
from pathlib import Path

from . import payload
from .record import CLOCK_SLACK, MS, Destination, Record, Run, now

ENTRY = struct.Struct("128sIIQQIII4x")
LEVEL = struct.Struct("IIIBB2x")
NO_SOURCE = 0xFFFFFFFF


def spread(instants: list[int]) -> int:
    """How far apart they lie. Only their low 48 bits count, since data carries no more."""
    relative = [(instant - instants[0] + (1 << 47)) % (1 << 48) for instant in instants]
    return max(relative, default=0) - min(relative, default=0)


class Output:
    """One destination's slots."""

    def __init__(self, ring: mmap.mmap, index: int, record: Record) -> None:
        heads, entries = struct.unpack_from("QQ", ring, 16)
        name, _, _, self.slots, self.slot_bytes, self.slot_count, _, _ = ENTRY.unpack_from(
            ring, entries + index * ENTRY.size
        )
        self.name: str = name.split(b"\0")[0].decode()
        self.destination: Destination = record.destinations[self.name]
        self.sources = list(record.sources)
        self.ring = ring
        # A cast view loads the head in one piece.
        self.head = memoryview(ring)[heads + 8 * index:heads + 8 * index + 8].cast("Q")
        self.next: int = self.head[0] - 1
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
        skew = max(
            spread([essence.captured for essence in playing]),
            spread([essence.captured_by_end for essence in playing]),
        )
        # The picture gives the true due time. A frame is late only if it was seen missing after that.
        true_due = due + CLOCK_SLACK
        if found[0]:
            true_due = found[0].captured + self.destination.due(0)
        return Run(
            frame,
            frame,
            [None if level[0] == NO_SOURCE else self.sources[level[0]] for level in levels],
            [level[4] for level in levels],
            [self.identify(level, contents[level], found[level], frame) for level in range(3)],
            due - self.destination.due(frame),
            self.looked > true_due + 5 * MS,
            self.unread,
            skew,
        )

    def identify(self, level: int, data: bytes, found: payload.Essence | None, frame: int) -> str:
        if not found:
            return "blank" if data == payload.BLANK[level] else "corrupt"
        if found.frame != (frame & 0xFFFF if level == 2 else frame):
            return "slipped"
        return self.sources[found.identity // 256]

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
            self.runs[-1] = last._replace(last=frame.last, skew=max(last.skew, frame.skew))
        else:
            self.runs.append(frame)


def read(folder: Path, record: Record) -> tuple[dict[str, list[Run]], list[str]]:
    with suppress(PermissionError):  # as the plant does, so that a busy host costs the record no frames
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))
    outputs = []
    for node in {destination.node for destination in record.destinations.values()}:
        with (folder / "rings" / node).open("rb") as file:
            ring = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        magic, version, count = struct.unpack_from("8sII", ring)
        assert (magic, version) == (b"\0FABRING", 1), f"{node}'s ring begins {magic!r}, version {version}"
        outputs += [Output(ring, index, record) for index in range(count)]
    while not (folder / "stop-reading").exists() and (folder / "plant.json").exists():
        for output in outputs:
            output.poll()
        (folder / "reading").touch()
        time.sleep(0.005)
    return {output.name: output.runs for output in outputs}, [data.hex() for data in outputs[0].sample]


@contextmanager
def reading(folder: Path, record: Record) -> Iterator[None]:
    """Fills in the record's outputs with all that the rings show meanwhile."""
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        result = pool.submit(read, folder, record)
        try:
            while not (folder / "reading").exists() and not result.done():
                time.sleep(0.05)
            if result.done():
                result.result()  # raises the reader's error
            yield
        finally:
            (folder / "stop-reading").touch()
        record.outputs, record.sample = result.result()

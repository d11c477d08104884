"""Reads every frame of every ring, with the plant's test signal or a foreign sender's."""

import gc
import mmap
import os
import struct
import time
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from .. import payload
from ..rings import ENTRY, LEVEL
from . import senders


class Frame(NamedTuple):
    number: int
    due: int
    alignment: int
    fallback: int
    labels: list[str]
    marks: list[int]
    contents: list[str]  # a source, a foreign sender, "blank" or "corrupt"
    places: list[int]  # the frame of a test signal, or the sample of a foreign stream
    after_unread: bool = False  # the reader missed the write before it

    def is_clean(self) -> bool:
        return not any(self.marks)


def read(folder: Path, sources: list[str]) -> dict[str, list[Frame]]:
    """By DESTINATION@NODE, until the folder has a file `stop-reading`."""
    gc.disable()  # a collection of so many frames outlasts a ring
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))

    @lru_cache(maxsize=512)
    def identify(level: int, data: bytes) -> tuple[str, int]:
        if data == payload.BLANK[level]:
            return "blank", 0
        if found := senders.decode(level, data):
            return found
        own = payload.decode(level, data)
        return (sources[own.identity // 256], own.frame) if own else ("corrupt", 0)

    def describe(slot: bytes) -> Frame:
        levels = list(LEVEL.iter_unpack(slot[32:32 + 2 * LEVEL.size]))
        found = [identify(index, slot[each[1]:each[1] + each[2]]) for index, each in enumerate(levels)]
        number, due, alignment, fallback = struct.unpack_from("qqBB", slot, 8)
        labels = [sources[each[0]] if each[0] < len(sources) else "" for each in levels]
        contents, places = [each[0] for each in found], [each[1] for each in found]
        return Frame(number, due, alignment, fallback, labels, [each[4] for each in levels], contents, places)

    outputs = {}
    for path in (folder / "rings").iterdir():
        with path.open("rb") as file:
            ring = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        count, heads, entries = struct.unpack_from("IQQ", ring[12:16] + bytes(4) + ring[16:32])
        for index in range(count):
            name, _, _, slots, size, slot_count, _, _ = ENTRY.unpack_from(ring, entries + index * ENTRY.size)
            head = memoryview(ring)[heads + 8 * index:heads + 8 * index + 8].cast("Q")
            outputs[name.rstrip(b"\0").decode() + "@" + path.name] = ring, head, slots, size, slot_count
    unread = {name: output[1][0] for name, output in outputs.items()}
    frames: dict[str, list[Frame]] = {name: [] for name in outputs}
    missed: set[str] = set()
    while not (folder / "stop-reading").exists() and (folder / "plant.json").exists():
        for name, (ring, head, slots, size, slot_count) in outputs.items():
            written = head[0]
            for write in range(unread[name], written):
                at = slots + write % slot_count * size
                slot = ring[at:at + size]
                if slot[:8] == ring[at:at + 8] == struct.pack("Q", write + 1):
                    frames[name].append(describe(slot)._replace(after_unread=name in missed))
                    missed.discard(name)
                else:
                    missed.add(name)
            unread[name] = written
        time.sleep(0.01)
    return frames

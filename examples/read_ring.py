#!/usr/bin/env python3
"""Prints a destination's next frames from its ring. For example: read_ring.py run/rings/gallery1 mon1 5"""
import mmap
import struct
import sys
import time
import zlib
from typing import Optional

# The structures of src/base/media/ring_layout.h.
HEADER = struct.Struct("=QIIQQ")
ENTRY = struct.Struct("=128sIIQQIIII")
SLOT = struct.Struct("=QqqB7x")
LEVEL = struct.Struct("=IIIBB2x")
MAGIC, VERSIONS = 0x474E495242414600, (1, 2)
SHARED, SLOT_UNIT = 1 << 31, 64
ESSENCES = ("video", "audio", "data")
OVERWRITTEN = "overwritten before it was read"


def word(ring: mmap.mmap, offset: int) -> int:
    return int.from_bytes(ring[offset:offset + 8], sys.byteorder)


def shared_level(ring: mmap.mmap, slot: bytes, level: int) -> Optional[bytes]:
    """In layout 2, the bytes that another destination's slot holds, unless they have been overwritten."""
    record = SLOT.size + level * LEVEL.size
    _, offset, size, *_ = LEVEL.unpack_from(slot, record)
    holder = offset % SHARED * SLOT_UNIT
    before, frame = word(ring, holder), SLOT.unpack_from(ring, holder)[1]
    start = holder + LEVEL.unpack_from(ring, holder + record)[1]
    found = ring[start:start + size]
    return found if 0 != before == word(ring, holder) and frame == SLOT.unpack_from(slot)[1] else None


def describe(ring: mmap.mmap, slot: bytes, level_count: int) -> str:
    text = f"frame {SLOT.unpack_from(slot)[1]}"
    for level in range(level_count):
        source, offset, size, essence, mark = LEVEL.unpack_from(slot, SLOT.size + level * LEVEL.size)
        found = shared_level(ring, slot, level) if offset >= SHARED else slot[offset:offset + size]
        if found is None:
            return OVERWRITTEN
        content = f"source {source}, {size} bytes, crc {zlib.crc32(found):08x}"
        text += f" | {ESSENCES[essence]}: {f'marked {mark}' if mark else content}"
    return text


def main(path: str, name: str, frames: str = "25") -> None:
    with open(path, "rb") as file:
        ring = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    magic, version, count, heads, entries = HEADER.unpack_from(ring)
    if magic != MAGIC or version not in VERSIONS:
        sys.exit(f"{path} is not a ring of layout 1 or 2")
    table = [ENTRY.unpack_from(ring, entries + i * ENTRY.size) for i in range(count)]
    names = [entry[0].split(b"\0")[0].decode() for entry in table]
    if name not in names:
        sys.exit(f"this ring has {', '.join(names)}, but not {name}")
    index = names.index(name)
    level_count, slots, slot_bytes, slot_count = table[index][2:6]

    head = heads + 8 * index
    first = word(ring, head)
    for write in range(first, first + int(frames)):
        while word(ring, head) <= write:
            time.sleep(0.002)
        start = slots + write % slot_count * slot_bytes
        before, slot, after = word(ring, start), ring[start:start + slot_bytes], word(ring, start)
        print(describe(ring, slot, level_count) if before == after == write + 1 else OVERWRITTEN)


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    main(*sys.argv[1:])

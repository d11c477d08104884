#!/usr/bin/env python3
"""Prints a destination's next frames from its ring. For example: read_ring.py run/rings/gallery1 mon1 5"""
import mmap
import struct
import sys
import time
import zlib

# The structures of src/base/media/ring_layout.h.
HEADER = struct.Struct("=QIIQQ")
ENTRY = struct.Struct("=128sIIQQIIII")
SLOT = struct.Struct("=QqqB7x")
LEVEL = struct.Struct("=IIIBB2x")
MAGIC, VERSION = 0x474E495242414600, 1
ESSENCES = ("video", "audio", "data")


def word(ring: mmap.mmap, offset: int) -> int:
    return int.from_bytes(ring[offset:offset + 8], sys.byteorder)


def describe(slot: bytes, level_count: int) -> str:
    text = f"frame {SLOT.unpack_from(slot)[1]}"
    for level in range(level_count):
        source, offset, size, essence, mark = LEVEL.unpack_from(slot, SLOT.size + level * LEVEL.size)
        content = f"source {source}, {size} bytes, crc {zlib.crc32(slot[offset:offset + size]):08x}"
        text += f" | {ESSENCES[essence]}: {f'marked {mark}' if mark else content}"
    return text


def main(path: str, name: str, frames: str = "25") -> None:
    with open(path, "rb") as file:
        ring = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    magic, version, count, heads, entries = HEADER.unpack_from(ring)
    if (magic, version) != (MAGIC, VERSION):
        sys.exit(f"{path} is not a ring of version {VERSION}")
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
        print(
            describe(slot, level_count) if before == after == write + 1 else "overwritten before it was read"
        )


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    main(*sys.argv[1:])

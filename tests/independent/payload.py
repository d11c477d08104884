"""Decodes the test signal, as docs/judge.md describes it."""

import struct
from functools import lru_cache
from typing import NamedTuple

from .record import MS

WORD = (1 << 64) - 1
PICTURE_BYTES = 32 * 18 * 2
BLOCK_SAMPLES = 48
BLOCK_BYTES = BLOCK_SAMPLES * 2
BLOCKS = 40
BLANK = (b"\x80\x10" * (PICTURE_BYTES // 2), bytes(BLOCKS * BLOCK_BYTES), b"")


class Essence(NamedTuple):
    identity: int
    frame: int  # data carries only the low 16 bits
    captured: int  # and the low 48 of this
    captured_by_end: int  # the same instant, reckoned back from audio's last block


def mix(word: int) -> int:
    product = word * 0x9E3779B97F4A7C15 & WORD
    return product ^ product >> 32


def block(data: bytes) -> tuple[int, int, int] | None:
    """Identity, position and capture time, if every word is right."""
    words = struct.unpack(f"<{len(data) // 8}Q", data)
    identity, position, captured = words[0] & 0xFFFFFFFF, words[1], words[2]
    key = mix(mix(position) + identity & WORD)
    step = mix(key) | 1
    right = [(key << 32 | identity) & WORD, position, captured, mix(captured ^ key)]
    right += [key + index * step & WORD for index in range(4, len(words))]
    return (identity, position, captured) if list(words) == right else None


def video(data: bytes) -> Essence | None:
    found = block(data) if len(data) == PICTURE_BYTES else None
    return Essence(*found, found[2]) if found else None


def audio(data: bytes) -> Essence | None:
    """Every block must be there, in order, and from one flow: no sample is lost or repeated."""
    blocks = [
        found for at in range(0, len(data), BLOCK_BYTES) if (found := block(data[at:at + BLOCK_BYTES]))
    ]
    if len(data) != BLOCKS * BLOCK_BYTES or len(blocks) != BLOCKS:
        return None
    identity, position, captured = blocks[0]
    frame, remainder = divmod(position, BLOCKS * BLOCK_SAMPLES)
    if remainder or any(
        found[:2] != (identity, position + n * BLOCK_SAMPLES) for n, found in enumerate(blocks)
    ):
        return None
    return Essence(identity, frame, captured, blocks[-1][2] - (BLOCKS - 1) * MS)


def user_words(packet: bytes, did: int, count: int) -> list[int] | None:
    """The user data of one RFC 8331 ancillary packet, if its checksum holds."""
    bits, size = int.from_bytes(packet[4:], "big"), (len(packet) - 4) * 8
    *words, checksum = (bits >> size - 10 * n & 0x3FF for n in range(1, count + 5))
    sound = words[0] & 0xFF == did and words[2] & 0xFF == count and (sum(words) - checksum) & 0x1FF == 0
    return [word & 0xFF for word in words[3:]] if sound else None


def ancillary(data: bytes) -> Essence | None:
    if len(data) != 60:
        return None
    timecode, stamp = user_words(data[8:40], 0x60, 16), user_words(data[40:], 0x52, 8)
    if not timecode or not stamp:
        return None
    identity = sum(word >> 4 << 4 * n for n, word in enumerate(timecode[1::2]))
    captured = int.from_bytes(stamp[2:], "big")
    return Essence(identity, int.from_bytes(stamp[:2], "big"), captured, captured)


@lru_cache(maxsize=2048)  # many destinations output the same bytes
def decode(level: int, data: bytes) -> Essence | None:
    found = (video, audio, ancillary)[level](data)
    return found if found and found.identity % 256 == level else None

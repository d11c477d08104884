"""Clips to send, and a receiver that keeps what it hears by frame number."""
import contextlib
import random
import select
import socket
import struct
import threading
import time
from typing import Iterator

RATE = 25
ROW_BYTES = 64 * 2
PICTURE_BYTES = ROW_BYTES * 36
SAMPLE_BYTES = 6
SAMPLES_PER_FRAME = 48_000 // RATE
SOUND_BYTES = SAMPLE_BYTES * SAMPLES_PER_FRAME


class Clip:
    """Dim, quiet noise in which no frame repeats. Each second starts with a flash and a beep."""

    def __init__(self, seed: int, seconds: int) -> None:
        noise = random.Random(seed)
        dim, bright = (bytes(base + value % 32 for value in range(256)) for base in (16, 200))
        self.pictures: list[bytes] = []
        self.sound = bytearray(noise.randbytes(seconds * RATE * SOUND_BYTES))
        self.sound[0::3] = bytes(len(self.sound) // 3)
        beep = bytes(0x40 if sample % 48 < 24 else 0xC0 for sample in range(SAMPLES_PER_FRAME) for _ in "LR")
        for frame in range(seconds * RATE):
            self.pictures.append(noise.randbytes(PICTURE_BYTES).translate(dim if frame % RATE else bright))
            if frame % RATE == 0:
                self.sound[frame * SOUND_BYTES:(frame + 1) * SOUND_BYTES:3] = beep


@contextlib.contextmanager
def holding(ports: list[int]) -> Iterator[None]:
    """Binds each port, and the next for RTCP."""
    with contextlib.ExitStack() as sockets:
        for port in ports + [port + 1 for port in ports]:
            sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
        yield


def free_ports(count: int) -> list[int]:
    while True:
        base = random.randrange(11_000, 11_900, 2)
        ports = list(range(base, base + 2 * count, 2))
        with contextlib.suppress(OSError), holding(ports):
            return ports


class Tap(threading.Thread):
    """Third-party receivers keep no timestamps, so this one tells which frame number carried what."""

    def __init__(self, video_port: int, audio_port: int) -> None:
        super().__init__(daemon=True)
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
        for each, port in zip(self.sockets, (video_port, audio_port)):
            each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            each.bind(("127.0.0.1", port))
        self.pictures: dict[int, bytearray] = {}
        self.sounds: dict[int, bytearray] = {}
        self.expected: dict[int, tuple[int, int]] = {}  # each stream's next sequence number and SSRC
        self.breaks = 0
        self.newest = 0  # the last whole picture
        self.running = True
        self.start()

    def run(self) -> None:
        while self.running:
            for ready in select.select(self.sockets, [], [], 0.1)[0]:
                self.take(self.sockets.index(ready), ready.recv(2000))

    def stop(self) -> None:
        self.running = False
        self.join()
        for each in self.sockets:
            each.close()

    def take(self, stream: int, packet: bytes) -> None:
        flags, sequence, timestamp, ssrc = struct.unpack_from(">xBHII", packet)
        self.breaks += self.expected.get(stream, (sequence, ssrc)) != (sequence, ssrc)
        self.expected[stream] = ((sequence + 1) % 2**16, ssrc)
        clock_rate = (90_000, 48_000)[stream]
        near = int(time.time() * clock_rate)
        frame, ticks = divmod(near + (timestamp - near + 2**31) % 2**32 - 2**31, clock_rate // RATE)
        if stream == 1:
            sound = self.sounds.setdefault(frame, bytearray(SOUND_BYTES))
            sound[ticks * SAMPLE_BYTES:ticks * SAMPLE_BYTES + len(packet) - 12] = packet[12:]
            return
        self.take_rows(self.pictures.setdefault(frame, bytearray(PICTURE_BYTES)), packet[14:])
        if flags & 0x80:
            self.newest = frame

    @staticmethod
    def take_rows(picture: bytearray, payload: bytes) -> None:
        rows = [struct.unpack_from(">HHH", payload)]
        while rows[-1][2] & 0x8000:
            rows.append(struct.unpack_from(">HHH", payload, 6 * len(rows)))
        data = payload[6 * len(rows):]
        for length, row, offset in rows:
            start = row * ROW_BYTES + 2 * (offset & 0x7FFF)
            picture[start:start + length], data = data[:length], data[length:]

    def picture(self, frames: range) -> bytes:
        return b"".join(self.pictures[frame] for frame in frames)

    def sound(self, frames: range) -> bytes:
        return b"".join(self.sounds[frame] for frame in frames)

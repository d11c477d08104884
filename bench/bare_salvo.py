"""The floor for a salvo between machines: its messages and syncs, with no checks, margin or link delay.

The operators tell the first replica. That one tells each venue, which sends to every room through one core
router in each plane. It also syncs, as do the other replicas, which then tell every room. A room is ready
once it has heard from every venue and from one of those replicas. Nothing is sent again.
"""

import os
import random
import socket
import struct
import tempfile
import time
from dataclasses import dataclass

PORT = 10_993
GAP_S = 0.25
MESSAGE = struct.Struct("!Ib")  # the salvo, and what this is: a venue's number, or one of these
REQUEST, JOIN, APPEND, SYNCED, ENTRY = range(-5, 0)
SIZE = 1400


@dataclass
class Machines:
    replicas: list[str]
    rooms: list[str]
    cores: list[str]  # the red ones, then the blue
    venues: list[str]
    operators: str


def presses(begin: float, seconds: float) -> list[float]:
    """The same on every machine, and at random phases of the bare loop's ticks."""
    dice = random.Random(begin)
    return [begin + (number + dice.random() / 2) * GAP_S for number in range(int(seconds / GAP_S))]


class Machine:
    """It plays every part that has its address."""

    def __init__(self, machines: Machines, address: str) -> None:
        self.machines = machines
        self.address = address
        self.link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.link.bind((address, PORT))
        self.disk = tempfile.TemporaryFile(buffering=0)
        self.heard: dict[int, set[int]] = {}
        self.ready: dict[int, float] = {}

    def send(self, to: list[str], salvo: int, kind: int) -> None:
        for address in to:
            self.link.sendto(MESSAGE.pack(salvo, kind).ljust(SIZE), (address, PORT))

    def sync(self) -> None:
        os.pwrite(self.disk.fileno(), bytes(SIZE), 0)
        os.fdatasync(self.disk.fileno())

    def hear(self, salvo: int, kind: int) -> None:
        machines = self.machines
        if kind == REQUEST:
            self.send(machines.venues, salvo, JOIN)
            self.send(machines.replicas[1:], salvo, APPEND)
            self.sync()
            self.send(machines.replicas[1:], salvo, SYNCED)
        elif kind == JOIN:
            venue, pairs = machines.venues.index(self.address), len(machines.cores) // 2
            self.send(machines.cores[venue % pairs::pairs], salvo, venue)
        elif kind == APPEND:
            self.sync()
        elif kind == SYNCED:
            self.send(machines.rooms, salvo, ENTRY)
        elif self.address in machines.cores:
            self.send(machines.rooms, salvo, kind)
        else:
            self.heard.setdefault(salvo, set()).add(kind)
            if len(self.heard[salvo]) > len(machines.venues):
                self.ready.setdefault(salvo, time.time())


def play(machines: Machines, address: str, begin: float, seconds: float) -> list[float | None]:
    """Of a room: the milliseconds from each press until it was ready. No two parts may share an address."""
    machine = Machine(machines, address)
    due = presses(begin, seconds)
    if address == machines.operators:
        for salvo, date in enumerate(due):
            time.sleep(max(date - time.time(), 0))
            machine.send(machines.replicas[:1], salvo, REQUEST)
    machine.link.settimeout(GAP_S)
    while time.time() < begin + seconds + 1:
        try:
            machine.hear(*MESSAGE.unpack_from(machine.link.recv(SIZE)))
        except TimeoutError:
            continue
    if address not in machines.rooms:
        return []
    ready = machine.ready
    return [1000 * (ready[salvo] - date) if salvo in ready else None for salvo, date in enumerate(due)]

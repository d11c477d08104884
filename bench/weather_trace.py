#!/usr/bin/env python3
"""Makes a trace for drills from the output of record_weather on several machines. See docs/drills.md.

The trace goes to stdout, and each machine's figures to stderr.
"""

import argparse
import bisect
import json
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

UNIT_US = 100  # of a trace
SHORTEST_US = 2500  # leaving out shorter waits keeps a trace small; a `wan` with jitter can stand for them
STEP_US = 1000
FLOOR_WINDOW_US = 5_000_000  # short enough to follow a steered date, and longer than any queue

Span = tuple[int, int]


@dataclass
class Machine:
    address: str = ""
    length_us: int = 0
    sent: int = 0
    cpus: dict[str, list[Span]] = field(default_factory=dict)
    probes: dict[str, list[Span]] = field(default_factory=lambda: defaultdict(list))  # by sender


def read(path: Path) -> Machine:
    machine = Machine()
    for kind, name, *numbers in map(str.split, path.read_text().splitlines()):
        if kind == "machine":
            machine.address, machine.length_us = name, int(numbers[0]) * 1_000_000
        elif kind == "sent":
            machine.sent = int(name)
        elif kind == "cpu":
            machine.cpus[name] = []
        else:
            spans = machine.cpus if kind == "stall" else machine.probes
            spans[name].append((int(numbers[-2]), int(numbers[-1])))
    return machine


class Way:
    """How much longer than the quickest probes those from one machine to another took."""

    def __init__(self, probes: list[Span]) -> None:
        probes = sorted(probes)
        floors: dict[int, int] = {}
        for sent, came in probes:
            window = sent // FLOOR_WINDOW_US
            floors[window] = min(floors.get(window, came - sent), came - sent)
        self.floor = statistics.median(floors.values())
        self.sent = [sent for sent, _ in probes]
        self.waits = [came - sent - floors[sent // FLOOR_WINDOW_US] for sent, came in probes]

    def wait_at(self, time: int) -> int:
        """At least: what is sent then does not pass the probe before it."""
        last = bisect.bisect(self.sent, time) - 1
        return 0 if last < 0 else max(self.sent[last] + self.waits[last] - time, 0)


def shared_waits(ways: list[Way], length_us: int) -> Iterable[Span]:
    """A wait that most of a machine's ways have at once is that machine's."""
    for time in range(STEP_US, length_us, STEP_US) if ways else ():
        yield time, time + statistics.median_low(way.wait_at(time) for way in ways)


def lane(spans: Iterable[Span], length_us: int) -> list[int]:
    numbers: list[int] = []
    began = ended = 0
    for start, end in spans:
        if end - max(start, ended) >= SHORTEST_US and end <= length_us and start // UNIT_US > began:
            numbers += [start // UNIT_US - began, (end - start) // UNIT_US]
            began, ended = start // UNIT_US, end
    return numbers


def describe(machine: Machine, inward: list[Way], expected: int) -> str:
    stalls = [end - start for cpu in machine.cpus.values() for start, end in cpu]
    cpu_us = machine.length_us * len(machine.cpus)
    rates = [f"{sum(each > ms * 1000 for each in stalls) * 1e6 / cpu_us:.2f}" for ms in (3, 10, 30)]
    waits = sorted(wait for way in inward for wait in way.waits)
    ranks = [f"{waits[int(share * (len(waits) - 1))] / 1000:.1f}" for share in (0.5, 0.99, 0.999, 1)]
    floor = statistics.mean(way.floor for way in inward) / 1000
    return (f"{machine.address}: stalled {sum(stalls) / cpu_us:.1%}, over 3, 10, 30 ms {', '.join(rates)} "
            f"times a CPU second, longest {max(stalls, default=0) / 1000:.0f} ms; probes took {floor:.1f} ms "
            f"plus {', '.join(ranks)} at p50, p99, p99.9, max; {expected - len(waits)} of {expected} lost")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="one from each machine")
    machines = {machine.address: machine for machine in map(read, parser.parse_args().records)}
    ways = {(sender, to): Way(probes) for to in machines for sender, probes in machines[to].probes.items()}
    traces = []
    for address, machine in machines.items():
        if not machine.probes or not machine.probes.keys() <= machines.keys():
            sys.exit(f"{address} needs probes, and the record of each machine that sent them")
        inward = [way for (_, to), way in ways.items() if to == address]
        outward = [way for (sender, _), way in ways.items() if sender == address]
        print(describe(machine, inward, sum(machines[each].sent for each in machine.probes)), file=sys.stderr)
        length = machine.length_us
        traces.append({
            "length_s": length // 1_000_000,
            "cpus": [lane(stalls, length) for stalls in machine.cpus.values()],
            "out": lane(shared_waits(outward, length), length),
            "in": lane(shared_waits(inward, length), length),
        })
    print('{"machines":[\n' + ",\n".join(json.dumps(each, separators=(",", ":")) for each in traces) + "\n]}")


if __name__ == "__main__":
    main()

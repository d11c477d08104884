#!/usr/bin/env python3
"""Relays the same plain RTP through the fabric, GStreamer and a baseline, on the same cores.

rtp_load sends L16 audio and checks every byte that returns, on the other half of the cores. It all runs in a
network namespace of its own, so it needs root.
"""
import argparse
import contextlib
import json
import math
import os
import resource
import statistics
import string
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Callable, Iterator, Optional

from plants import BUILD, Plant, cpu_seconds, pinned, running, started, wait_until

# Inputs, outputs, and milliseconds in a packet. The last overloads 32 cores, so it runs only when named.
SHAPES = {
    "1to1000": (1, 1000, 1),
    "100to100": (100, 100, 1),
    "2400to9000": (2400, 9000, 4),
    "2400to9000-fast": (2400, 9000, 1),
}
SIZES = ("small", "large")
CPUS = sorted(os.sched_getaffinity(0))
HALF = len(CPUS) // 2
RELAY_CPUS, LOAD_CPUS = CPUS[:HALF], CPUS[HALF:]
TRUNK_HEADER_BYTES = 32  # a label, and the RTP header with its clock stamp


@dataclass
class Case:
    inputs: int
    outputs: int
    packet_ms: int
    large: bool
    offload: bool
    burst: Optional[str] = None

    @property
    def channels(self) -> int:
        return 12 // self.packet_ms if self.large else 1

    @property
    def payload_bytes(self) -> int:
        return 96 * self.channels * self.packet_ms


@dataclass
class Relay:
    pids: list[int]
    plant: Optional[Plant] = None

    def forwarded(self) -> float:
        """The bytes that its routers have sent."""
        try:
            return self.plant.counter("live_bytes_sent", "router") if self.plant else math.nan
        except OSError:  # too overloaded to answer
            return math.nan

    def cpu(self) -> dict[str, float]:
        """CPU time by kind of process: the plant's names without their numbers."""
        names = self.plant.each("name") if self.plant else [""] * len(self.pids)
        times: dict[str, float] = defaultdict(float)
        for name, pid in zip(names, self.pids):
            times[name.rstrip(string.digits)] += cpu_seconds([pid])
        return times


# These two agree with relay_ports.h.
def input_port(index: int) -> int:
    return 2000 + 2 * index


def output_port(index: int) -> int:
    return 10000 + 2 * index


def plant_text(case: Case) -> str:
    """Input nodes, two routers in a row, and output nodes, on one plane. No node should fill a core."""
    inputs_a_node, outputs_a_node = 150 * case.packet_ms, min(250 * case.packet_ms, 500)
    senders, receivers = math.ceil(case.inputs / inputs_a_node), math.ceil(case.outputs / outputs_a_node)
    text = f"""
        formats.sound = {{ channels = {case.channels}, packet_time = "{case.packet_ms}ms" }}
        defaults.source = {{ audio = "sound", locked_within = "1us", input_buffer = "20ms" }}
        defaults.destination = {{ audio = "sound", plane = "red", link_offset = "40ms" }}
        defaults.link.capacity = "100Gbit/s"
        registry = [{{ name = "registry" }}]
        router = [{{ name = ["near", "far"] }}]
        node = [{{ name = ["in{{0..{senders - 1}}}", "out{{0..{receivers - 1}}}"] }}]
        [[link]]
        a = "near"
        b = ["far", "registry"]
    """
    burst = f'audio.burst = "{case.burst}"\n' if case.burst else ""
    for side, rank, count in (("in", "near", senders), ("out", "far", receivers)):
        text += "".join(f'[[link]]\na = "{side}{i}"\nb = "{rank}"\n' for i in range(count))
    for i in range(case.inputs):
        text += f'[[source]]\nname = "s{i}"\nnode = "in{i % senders}"\naudio.input = {input_port(i)}\n'
    # Outputs of one input are neighbours, as an engineer would patch them.
    for place, i in enumerate(sorted(range(case.outputs), key=lambda output: output % case.inputs)):
        text += (
            f'[[destination]]\nname = "d{i}"\nnode = "out{place // outputs_a_node}"\n'
            f'route = "s{i % case.inputs}"\naudio.output = {output_port(i)}\n{burst}'
        )
    return text


@contextlib.contextmanager
def fabric(case: Case) -> Iterator[Relay]:
    with running(plant_text(case), pinned(RELAY_CPUS)) as plant:
        yield Relay(plant.each("pid"), plant)


@contextlib.contextmanager
def listening(commands: list[list[str]], case: Case) -> Iterator[Relay]:
    def all_bound() -> bool:
        last = input_port(case.inputs - 1)
        sockets = subprocess.check_output(["ss", "-Hlun", f"sport <= {last}"])
        return len(sockets.splitlines()) >= case.inputs

    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(started(pinned(RELAY_CPUS) + command)) for command in commands]
        wait_until(all_bound, "the relay listens")
        yield Relay([process.pid for process in processes])


def gstreamer(case: Case) -> "contextlib.AbstractContextManager[Relay]":
    """A thread for each input, a hundred to a process."""

    def branch(index: int) -> list[str]:
        clients = ",".join(f"127.0.0.1:{output_port(i)}" for i in range(index, case.outputs, case.inputs))
        return [
            "udpsrc",
            "address=127.0.0.1",
            f"port={input_port(index)}",
            "retrieve-sender-address=false",
            "!",
            "multiudpsink",
            f"clients={clients}",
            "bind-address=127.0.0.1",
            "sync=false",
            "async=false",
        ]

    groups = [range(first, min(first + 100, case.inputs)) for first in range(0, case.inputs, 100)]
    return listening(
        [["gst-launch-1.0", "-q", *(word for i in group for word in branch(i))] for group in groups], case
    )


def baseline(case: Case) -> "contextlib.AbstractContextManager[Relay]":
    return listening([[str(BUILD / "baseline_relay"), str(case.inputs), str(case.outputs)]], case)


def fabric_in_bursts(case: Case) -> "contextlib.AbstractContextManager[Relay]":
    """For receivers that take all the jitter that AES67 allows a sender."""
    return fabric(replace(case, burst="16ms"))


RELAYS: dict[str, Callable[[Case], "contextlib.AbstractContextManager[Relay]"]] = {
    "fabric": fabric,
    "fabric-16ms": fabric_in_bursts,
    "gst": gstreamer,
    "base": baseline,
}


Figures = dict[str, float]


def measure(case: Case, relay: Relay, seconds: float) -> Figures:
    command = [
        *pinned(LOAD_CPUS),
        BUILD / "rtp_load",
        "--inputs",
        case.inputs,
        "--outputs",
        case.outputs,
        "--channels",
        case.channels,
        "--packet-ms",
        case.packet_ms,
        "--offload",
        case.offload,
        "--measure-ms",
        int(seconds * 1000),
        "--threads",
        len(LOAD_CPUS),
    ]
    with started(command, stdout=subprocess.PIPE) as load, ThreadPoolExecutor() as pool:
        assert load.stdout
        load.stdout.readline()
        began, cpu, before = time.monotonic(), relay.cpu(), pool.submit(relay.forwarded)
        load.stdout.readline()
        cores = {kind: (end - cpu[kind]) / (time.monotonic() - began) for kind, end in relay.cpu().items()}
        forwarded = relay.forwarded() - before.result()
        # From before the first question until after the last, so that a slow answer cannot flatter them.
        router_cpu = sum(end - cpu[kind] for kind, end in relay.cpu().items() if kind in ("near", "far"))
        tally = json.load(load.stdout)
    offered = case.outputs * seconds * 1000 / case.packet_ms
    figures = {
        "k/core": tally["good"] / seconds / sum(cores.values()) / 1000,
        **{f"{key}%": 100 * tally[key] / offered for key in ("good", "silent", "wrong", "unread")},
        **{key: tally[key] for key in ("p50_ms", "p99_ms")},
        **{f"{kind}-cores".lstrip("-"): used for kind, used in cores.items()},
    }
    if relay.plant:
        figures["routers-k/core"] = forwarded / (TRUNK_HEADER_BYTES + case.payload_bytes) / router_cpu / 1000
    return figures


def compare(case: Case, names: list[str], seconds: float) -> dict[str, Figures]:
    """Runs each relay once. The fabric's multiples are of the best peer in this same round."""
    results = {}
    for name in names:
        with RELAYS[name](case) as relay:
            results[name] = measure(case, relay, seconds)
        time.sleep(0.2)
    peers = [name for name in names if not name.startswith("fabric")]
    for name, figures in results.items():
        if peers and name not in peers:
            best = max(results[peer]["k/core"] for peer in peers)
            figures |= {"times": figures["k/core"] / best, "routers-times": figures["routers-k/core"] / best}
    return results


def spread(values: list[float]) -> str:
    """The median, and the range if there is one."""
    picked = min(values), statistics.median(values), max(values)
    low, middle, high = (f"{float(f'{value:.3g}'):g}" for value in picked)
    return middle if low == high else f"{middle} ({low}-{high})"


def describe(rounds: list[Figures]) -> str:
    columns = {key: [figures[key] for figures in rounds] for key in rounds[0]}
    return ", ".join(f"{key} {spread(values)}" for key, values in columns.items() if any(values))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option, choices in (("--shapes", SHAPES), ("--sizes", SIZES), ("--relays", RELAYS)):
        parser.add_argument(option, nargs="+", choices=list(choices), default=list(choices))
    parser.set_defaults(shapes=list(SHAPES)[:-1])
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--rounds", type=int, default=1, help="how many times the relays take turns")
    parser.add_argument(
        "--offload",
        action="store_true",
        help="receivers take batches whole, so that no relay pays for cutting them up",
    )
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    print(f"{len(RELAY_CPUS)} CPUs for each relay, at load {os.getloadavg()[0]:.0f}")
    for shape in options.shapes:
        for size in options.sizes:
            case = Case(*SHAPES[shape], size == "large", options.offload)
            rounds = [compare(case, options.relays, options.seconds) for _ in range(options.rounds)]
            print(f"{shape}, {12 + case.payload_bytes} bytes")
            for name in options.relays:
                print(f"  {name}: {describe([results[name] for results in rounds])}", flush=True)


if __name__ == "__main__":
    main()

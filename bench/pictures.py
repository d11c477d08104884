"""Loads one router with full-size pictures, from stand-ins for nodes that check every packet."""
import contextlib
import json
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Iterable

import variants
from plants import BASE_PORT, BUILD, cpu_seconds, pinned, started

CPUS = sorted(os.sched_getaffinity(0))
FLOWS_A_STAND_IN = 8
WARM_UP_S = 4
READY_MIB = 64  # the router is next to its sources, and so keeps no backlog
FAULTS = ("lost", "wrong", "late")


@dataclass
class Passage:
    cores: float  # that the routers used
    withheld_s: float  # by the host, from all CPUs
    tally: dict[str, float]

    @property
    def clean(self) -> bool:
        return not any(self.tally[fault] for fault in FAULTS)

    def __str__(self) -> str:
        shares = {fault: self.tally[fault] / self.tally["sent"] for fault in FAULTS}
        faults = "".join(f"{share:.2g} {fault}, " for fault, share in shares.items() if share)
        worst = self.tally["worst_ms"]
        return f"{faults}{self.cores:.1f}c used, worst {worst:.0f}ms, {self.withheld_s:.1f}s withheld"


def withheld_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def keep_to(pids: Iterable[int], cpus: list[int]) -> None:
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cpus)


def bare_loop(cores: int) -> str:
    return subprocess.check_output([BUILD / "bare_router", str(cores)], text=True).strip()


def summed(stand_ins: list["subprocess.Popen[str]"]) -> dict[str, float]:
    tallies = [json.loads(one.communicate(timeout=20)[0].splitlines()[-1]) for one in stand_ins]
    tally = {key: sum(one[key] for one in tallies) for key in tallies[0]}
    return tally | {"worst_ms": max(one["worst_ms"] for one in tallies)}


def through_router(flows: int, cores: int, seconds: float, routers: int = 1) -> Passage:
    """With more routers, each is a plant of its own with a share of the flows, and all share the cores."""
    each = flows // routers
    nodes = -(-each // FLOWS_A_STAND_IN)
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        plant = Path(name) / "plant.toml"
        plant.write_text(variants.full_pictures(each, nodes, nodes))
        begins = time.time() + WARM_UP_S
        hubs, stand_ins = [], []
        for index in range(routers):
            common = [plant, "--base-port", int(BASE_PORT) + 100 * index]
            hub = [*pinned(CPUS[:cores]), BUILD / "fabric", "router", *common, "--name", "hub"]
            hub += ["--dir", Path(name) / str(index), "--reserve-mib", READY_MIB]
            hubs.append(stack.enter_context(started(hub, stderr=subprocess.DEVNULL)).pid)
            load = [*pinned(CPUS[cores:]), BUILD / "trunk_load", *common, "--from", int(begins * 1e9)]
            load += ["--measure-ms", int(seconds * 1000), "--name"]
            for node in (f"{side}{number + 1}" for side in ("in", "out") for number in range(nodes)):
                stand_ins.append(stack.enter_context(started([*load, node], stdout=subprocess.PIPE)))
        time.sleep(begins - time.time())
        began, cpu, withheld = time.monotonic(), cpu_seconds(hubs), withheld_seconds()
        time.sleep(seconds)
        used = (cpu_seconds(hubs) - cpu) / (time.monotonic() - began)
        withheld = withheld_seconds() - withheld
        tally = summed(stand_ins)
    return Passage(used, withheld, tally)

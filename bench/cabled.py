#!/usr/bin/env python3
"""Measures routers that have a host to themselves, with the service's privileges and without. It needs root.

`cost` gives a router CPUs of its own, which take its interrupts too, and counts all their busy time.
`takes` plays a plant through two routers under the judge.
"""
import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import cables
from pictures import CPUS, FLOWS_A_STAND_IN, READY_MIB, WARM_UP_S, Passage, summed, withheld_seconds
from plants import BASE_PORT, BUILD, pinned, started


def busy_seconds(cpus: list[int]) -> float:
    """From the time that they idled, which the kernel measures, where it only samples the rest."""
    rows = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
    away = sum(int(rows[f"cpu{cpu}"][column]) for cpu in cpus for column in (4, 5))
    return len(cpus) * time.monotonic() - away / os.sysconf("SC_CLK_TCK")


def picture(lines: int) -> str:
    return f"formats.hd = {{ width = {lines * 16 // 9}, height = {lines}, depth = 10 }}"


def cost(options: argparse.Namespace) -> bool:
    flows, own = options.flows, CPUS[: options.cores]
    nodes = -(-flows * options.lines**2 // (FLOWS_A_STAND_IN * 1080**2))
    names = [f"{side}{number + 1}" for side in ["in", *(f"out{fan}-" for fan in range(options.fan))]
             for number in range(nodes)]
    text = f"""{picture(options.lines)}
        registry = [{{ name = "registry" }}]
        node = [{{ name = {json.dumps(names)} }}]
        link = [{{ a = "hub", b = {json.dumps(["registry", *names])}, capacity = "{options.gbit}Gbit/s" }}]
        source = [{{ name = "cam{{1..{flows}}}", node = "in{{1..{nodes}}}", video = "hd" }}]
        defaults.destination = {{ video = "hd", link_offset = "40ms", plane = "red" }}
    """
    for fan in range(options.fan):
        text += f'[[destination]]\nname = "mon{fan}-{{1..{flows}}}"\nnode = "out{fan}-{{1..{nodes}}}"\n'
        text += f'route = "cam{{1..{flows}}}"\n'
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        host = stack.enter_context(cables.Host("hub", 1))
        host.take_interrupts_on(own)
        if options.software:
            host.segment_in_software()
        common = [*cables.write_plant(Path(name), [host], text, options.encrypt), "--base-port", BASE_PORT]
        hub = [*host.enter, *cables.as_service(not options.unprivileged), *pinned(own), BUILD / "fabric"]
        role = ["router", *common, "--name", "hub", "--dir", name, "--reserve-mib", READY_MIB, "--new-plant"]
        stack.enter_context(started([*hub, *role], stderr=subprocess.DEVNULL))
        begins = time.time() + WARM_UP_S
        load = [*pinned(CPUS[options.cores:]), BUILD / "trunk_load", *common, "--from", int(begins * 1e9)]
        load += ["--measure-ms", int(options.seconds * 1000), "--name"]
        stand_ins = [stack.enter_context(started([*load, node], stdout=subprocess.PIPE)) for node in names]
        time.sleep(begins - time.time())
        began, busy, withheld = time.monotonic(), busy_seconds(own), withheld_seconds()
        time.sleep(options.seconds)
        used = (busy_seconds(own) - busy) / (time.monotonic() - began)
        passage = Passage(used, withheld_seconds() - withheld, summed(stand_ins))
    print(f"{flows} to {options.fan} {'clean' if passage.clean else 'NOT CLEAN'}, "
          f"{flows / used:.1f} a core ({passage})")
    return not passage.tally["wrong"]


def two_routers(lines: int, offset_ms: int) -> str:
    """The second keeps a backlog, since its link is said to be long."""
    return f"""{picture(lines)}
        allow_faults = true
        defaults.link.capacity = "100Gbit/s"
        defaults.destination = {{ video = "hd", audio = true, link_offset = "{offset_ms}ms", plane = "red" }}
        registry = [{{ name = "registry" }}]
        node = [{{ name = "{{in,out1,out2}}" }}]
        link = [
          {{ a = "near", b = "{{in,out1,registry}}" }},
          {{ a = "near", b = "far", latency = "1ms" }},
          {{ a = "far", b = "out2" }},
        ]
        source = [{{ name = "cam{{1..6}}", node = "in", video = "hd", audio = true }}]
        destination = [{{ name = "mon{{1..2}}", node = "out{{1..2}}", route = "cam1" }}]
    """


def single_takes(a_second: float) -> str:
    """Most are of a source that nobody is watching."""
    drawn = "salvo_routes = 0, single_share = 1, breakaway_share = 0, zipf = 0, fixed_share = 0"
    return f"traffic = {{ changes_per_s = {a_second}, surge_factor = 1, {drawn} }}"


def takes(options: argparse.Namespace) -> bool:
    text = two_routers(options.lines, 40).replace('b = "out2"', f'b = "out2", loss = {options.loss}')
    with cables.Host("near", 1) as near, cables.Host("far", 2) as far:
        for host, cpu in zip((near, far), CPUS):
            host.take_interrupts_on([cpu])
            if options.software:
                host.segment_in_software()
        unprivileged = [near, far] if options.unprivileged else []
        with cables.playing([near, far], text, unprivileged, options.encrypt) as plant:
            report = plant.judge(single_takes(5), options.seconds)
            counts = plant.counters("far")
    singles, frames = report["take_ms"]["single"], report["frames"]
    times = [each for each in singles["samples"] if each is not None]
    print(f"takes {singles['count']}:{statistics.median(times):.0f}/{max(times):.0f}"
          f"!{singles['failed']}, "
          f"{frames['clean']} of {frames['total']} frames clean, "
          f"{counts['kernel_packets_forwarded'] / counts['packets_received']:.0%} by the kernel",
          *report["violation_counts"])
    return not report["violations"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measure", choices=["cost", "takes"])
    parser.add_argument("--unprivileged", action="store_true", help="so the routers forward in user space")
    parser.add_argument("--software", action="store_true", help="cut batches up at each end of each cable")
    parser.add_argument("--encrypt", action="store_true", help="each cable: the kernel then forwards nothing")
    parser.add_argument("--lines", type=int, default=1080, help="of each 10-bit picture at 50 Hz")
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--flows", type=int, default=32, help="cost: through the router")
    parser.add_argument("--fan", type=int, default=1, help="cost: outputs for each")
    parser.add_argument("--cores", type=int, default=1, help="cost: that the router has")
    parser.add_argument("--gbit", type=int, default=100, help="cost: of a link. At 25 it keeps a backlog")
    parser.add_argument("--loss", type=float, default=0, help="takes: on the last link")
    options = parser.parse_args()
    if obstacle := cables.obstacle():
        print(f"not run: {obstacle}")
        return 0
    cables.enter_private_network()
    return 0 if (cost if options.measure == "cost" else takes)(options) else 1


if __name__ == "__main__":
    raise SystemExit(main())

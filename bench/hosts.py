#!/usr/bin/env python3
"""Prints a plant file that spreads some number of Larkspurs over machines. See docs/scale.md."""

import argparse
import itertools
import json
import math
import sys
from collections.abc import Iterator
from pathlib import Path

PLANES_MS = {"red": 0, "blue": 3}
VENUES_MS = (1, 2, 3, 5, 7, 9)
CORES_MS = (1, 1.5, 2)
ROOMS = 3
ROOM_NODES = 12

HEAD = """name = "larkspurs-on-hosts"
house_rate = 50
allow_faults = true # the machines are near each other, so the links inject their delays
formats.small = {{ width = 32, height = 18, depth = 8, packets_per_frame = 6 }}
formats.mono = {{ channels = 1, encoding = "L16", packet_time = "1ms" }}
defaults.process.clock = {{ max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }}
defaults.source = {{ {levels}, data = true }}
defaults.destination = {{ {levels}, data = true, link_offset = "{offset}" }}"""
FULL_LEVELS = 'video = "small", audio = "mono"'
THIN_LEVELS = "video = { width = 8, height = 2 }"


def entry(table: str, **keys: object) -> None:
    print(f"\n[[{table}]]")
    for key, value in keys.items():
        print(f"{key} = {json.dumps(value)}")


def dealt(nodes: list[str], machines: int) -> list[list[str]]:
    return [nodes[first::machines] for first in range(machines)]


class Writer:
    """Takes the next address for each machine. A host's name is its address."""

    def __init__(self, options: argparse.Namespace, addresses: Iterator[str]) -> None:
        self.addresses = addresses
        self.share: float = min(options.larkspurs, 1)
        self.room_machines: int = options.room_machines
        self.venue_machines: int = options.venue_machines
        self.cores: int = options.core_routers
        self.twins: bool = options.twins
        self.split_audio: float = options.split_audio
        self.wan: dict[str, object] = {
            "capacity": options.capacity,
            "mtu": options.mtu,
            "latency": options.latency,
            "max_asymmetry": options.latency,
        }

    def machine(self, site: str) -> dict[str, object]:
        address = next(self.addresses)
        return {"site": site, "host": address, "address": address}

    def replicas(self, region: str = "r1") -> None:
        for number in range(1, ROOMS + 1):
            room = f"{region}-room{number}"
            entry("registry", name=f"{room}-registry", **self.machine(room))
            for plane in PLANES_MS:
                border = f"{room}-{plane}-border1"
                entry("link", a=f"{room}-registry", b=border, plane=plane, media=False, **self.wan)

    def room(self, region: str, room: str) -> None:
        """Each of a room's machines has its own border and access routers."""
        count = max(round(ROOM_NODES * self.share), 2, self.room_machines)
        if self.twins:  # the same number on each machine
            count += -count % self.room_machines
        nodes = [f"{room}-node{n}" for n in range(1, count + 1)]
        for bay, here in enumerate(dealt(nodes, self.room_machines), 1):
            place = self.machine(room)
            for plane in PLANES_MS:
                border, access = f"{room}-{plane}-border{bay}", f"{room}-{plane}-access{bay}"
                entry("router", name=[border, access], **place)
                for core, delay in zip(range(1, self.cores + 1), itertools.cycle(CORES_MS)):
                    router = f"{region}-core-{plane}{core}"
                    entry("link", a=router, b=border, plane=plane, delay=f"{delay}ms", **self.wan)
                entry("link", a=access, b=[border, *here], plane=plane)
            entry("node", name=here, **place)
        # Neighbours in the list are on neighbouring machines, so each machine has one partner.
        twins = {"twin": [nodes[place ^ 1] for place in range(count)]} if self.twins else {}
        entry("destination", name=f"{room}-mon{{1..{round(3000 * self.share)}}}", node=nodes, **twins)

    def core(self, region: str) -> None:
        for plane in PLANES_MS:
            for core in range(1, self.cores + 1):
                place = self.machine(f"{region}-core")
                entry("router", name=f"{region}-core-{plane}{core}", **place, **{"clock.priority": 64})
        entry("link", mesh=f"{region}-core-{{red,blue}}{{1..3}}", media=False, **self.wan)

    def venue(self, region: str, venue: str, delay: int) -> None:
        nodes = [f"{venue}-node{n}" for n in range(1, max(round(4 * self.share), 2) + 1)]
        for bay, here in enumerate(dealt(nodes, self.venue_machines), 1):
            place = self.machine(venue)
            entry("router", name=f"{venue}-{{red,blue}}-{{access,border}}{bay}", **place)
            entry("node", name=here, **place)
            for plane, extra in PLANES_MS.items():
                border = f"{venue}-{plane}-border{bay}"
                entry("link", a=[*here, border], b=f"{venue}-{plane}-access{bay}", plane=plane)
                cores = f"{region}-core-{plane}{{1..{self.cores}}}"
                entry("link", a=border, b=cores, plane=plane, delay=f"{delay + extra}ms", **self.wan)
        cameras = f"{venue}-cam{{1..{round(400 * self.share)}}}"
        entry("source", name=cameras, node=nodes, split_audio=self.split_audio)

    def region(self, region: str, crossing: float) -> None:
        for number in range(1, ROOMS + 1):
            self.room(region, f"{region}-room{number}")
        self.core(region)
        for number, delay in enumerate(VENUES_MS, 1):
            self.venue(region, f"{region}-venue{number}", delay)
        entry(
            "audience",
            destinations=f"{region}-room{{1..3}}-mon{{1..{round(3000 * self.share)}}}",
            sources=f"{region}-venue{{1..6}}-cam{{1..{round(400 * self.share)}}}",
            zipf=0.8,
            cold=0.1,
            crossing=crossing,
        )

    def join(self, regions: int) -> None:
        """With few regions, a core router has several links to each, which share the flows that cross."""
        fan = math.ceil(min(4, self.cores) / (regions - 1))
        for plane, (a, b) in itertools.product(PLANES_MS, itertools.combinations(range(1, regions + 1), 2)):
            for core in range(self.cores):
                peers = [f"r{b}-core-{plane}{(core + step) % self.cores + 1}" for step in range(fan)]
                entry("link", a=f"r{a}-core-{plane}{core + 1}", b=peers, plane=plane, delay="2ms", **self.wan)


def add_shape_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--room-machines", type=int, choices=[1, 2, 3, 4, 6, 8, 10, 12], default=1)
    parser.add_argument("--twins", action="store_true", help="each output plays on two machines of its room")
    parser.add_argument("--venue-machines", type=int, choices=[1, 2], default=1)
    parser.add_argument("--core-routers", type=int, choices=range(3, 17), default=3, help="in each plane")
    parser.add_argument("--control-only", action="store_true", help="no audio, and a picture of 32 bytes")
    parser.add_argument("--capacity", default="2Gbit/s", help="of a link between machines")
    parser.add_argument("--link-offset", default="40ms")
    parser.add_argument("--tick", help="by default the plant works out its own")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--latency", default="2ms", help="one way, at worst")
    parser.add_argument("--split-audio", type=float, default=0, help="the share of sources with two clocks")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspurs", type=float, choices=[0.25, 0.5, *range(1, 11)])
    parser.add_argument(
        "addresses",
        type=Path,
        help="a file of them: 3 replicas, then each region's room machines, core routers and venue machines",
    )
    add_shape_options(parser)
    options = parser.parse_args()
    if options.twins and options.room_machines % 2:
        sys.exit("twins need an even number of --room-machines")
    regions = math.ceil(options.larkspurs)
    addresses = options.addresses.read_text().split()
    at_sites = ROOMS * options.room_machines + len(VENUES_MS) * options.venue_machines
    in_region = at_sites + len(PLANES_MS) * options.core_routers
    if len(addresses) < (needed := ROOMS + regions * in_region):
        sys.exit(f"{options.addresses}: {needed} addresses are needed; repeat one to share its machine")

    levels = THIN_LEVELS if options.control_only else FULL_LEVELS
    print(HEAD.format(levels=levels, offset=options.link_offset))
    if options.tick:
        print(f'tick = "{options.tick}"')
    writer = Writer(options, iter(addresses))
    writer.replicas()
    for region in range(1, regions + 1):
        writer.region(f"r{region}", 0.2 if regions > 1 else 0)
    if regions > 1:
        writer.join(regions)


if __name__ == "__main__":
    main()

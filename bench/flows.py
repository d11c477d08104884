#!/usr/bin/env python3
"""What pictures of each size cost a source's node, a router and a destination's node, under the judge.

A load is COUNTxSIZE, or several joined by `+`. A size is raw 10-bit lines (`1080p`), or the Mbit/s of
raw pictures (`207`) or of JPEG XS ones (`207xs`). Each flow has one destination, on one plane.
"""
import argparse
import subprocess
import time

import wide
from plants import Plant, cpu_seconds


def format_of(size: str) -> str:
    if size.endswith("xs"):
        return f'codec = "jpeg-xs", width = 1920, height = 1080, max_bit_rate = "{size[:-2]}Mbit/s"'
    if size.endswith("p"):
        return f"width = {int(size[:-1]) * 16 // 9}, height = {size[:-1]}, depth = 10"
    return f"width = 500, height = {round(float(size) * 2)}, depth = 10"


def plant_for(
    load: str, senders: int, receivers: int, viewers: int, ring_layout: int = 1, offset: str = "40ms"
) -> str:
    ins, outs = f"in{{1..{senders}}}", f"out{{1..{receivers}}}"
    layout = f", ring_layout = {ring_layout}" if ring_layout != 1 else ""
    text = f"""
        defaults.link.capacity = "400Gbit/s"
        registry = [{{ name = "registry" }}]
        router = [{{ name = "hub" }}]
        node = [{{ name = ["{ins}", "{outs}"]{layout} }}]
        link = [{{ a = "hub", b = ["registry", "{ins}", "{outs}"] }}]
    """
    parts = (part.split("x", 1) for part in load.split("+"))
    for n, size in enumerate(size for count, size in parts for _ in range(int(count))):
        text += f"""
            [[source]]
            name = "cam{n}"
            node = "in{n % senders + 1}"
            video = {{ {format_of(size)} }}
            [[destination]]
            name = "mon{n}-{{1..{viewers}}}"
            node = "out{n % receivers + 1}"
            video = {{ {format_of(size)} }}
            route = "cam{n}"
            link_offset = "{offset}"
            plane = "red"
        """
    return text


def measure(plant_text: str, seconds: float) -> str:
    figures: list[str] = []

    def beside(plant: Plant) -> None:
        sides = {
            side: [each["pid"] for each in plant.processes if each["name"].startswith(side)]
            for side in ("in", "hub", "out")
        }
        time.sleep(1)
        began, before = time.monotonic(), {side: cpu_seconds(pids) for side, pids in sides.items()}
        time.sleep(seconds - 1)
        for side, pids in sides.items():
            figures.append(f"{side} {(cpu_seconds(pids) - before[side]) / (time.monotonic() - began):.3f}")

    report = wide.drill(plant_text, "", seconds, beside)
    return f"cores {' '.join(figures)}, {wide.cost(report)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="+", metavar="LOAD")
    parser.add_argument("--senders", type=int, default=2, help="nodes")
    parser.add_argument("--receivers", type=int, default=1, help="nodes")
    parser.add_argument("--viewers", type=int, default=1, help="destinations of each flow, on one node")
    parser.add_argument("--ring-layout", type=int, default=1)
    parser.add_argument("--link-offset", default="40ms")
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    for load in options.loads:
        ends = (options.senders, options.receivers)
        plant = plant_for(load, *ends, options.viewers, options.ring_layout, options.link_offset)
        try:
            found = measure(plant, options.seconds)
        except (wide.WrongAnswer, OSError, subprocess.TimeoutExpired) as error:
            found = f"FAILED {str(error)[-100:]}"
        print(f"{load}: {found}", flush=True)


if __name__ == "__main__":
    main()

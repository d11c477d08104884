#!/usr/bin/env python3
"""Simulates drills with slow machines three ways, and prints a table row for each run. See docs/twins.md.

  alone   the drill's own plant
  twins   every output also plays on another machine of its room
  pool    only the outputs of the nodes that the drill slows do, on a spare machine, from the start. No pool
          that must first find the slow machine could do better.
"""
import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from plants import BUILD, ROOT

# For each drill: the nodes of a room, and in the same order those that are their twins.
TWINS = {
    "slow-spells": ("{room}-node{1..6}", ["{room}-node{4..6}", "{room}-node{1..3}"]),
    "virtual-machines": ("{room}-node{1..3}{a,b}", ["{room}-node{2..3}{a,b}", "{room}-node1{a,b}"]),
    "slow-machine": ("{room}-node{01..12}", ["{room}-node{07..12}", "{room}-node{01..06}"]),
}

# A seventh machine in each room of slow-spells, for the outputs of its second.
POOL = """name = "{room}-mon{1..20}"
node = "{room}-node1"

[[destination]]
each = "room"
name = "{room}-mon{21..40}"
node = "{room}-node2"
twin = "{room}-node7"

[[destination]]
each = "room"
name = "{room}-mon{41..120}"
node = "{room}-node{3..6}"
"""


def plant_text(drill: str, way: str, text: str) -> str:
    nodes, twins = TWINS[drill]
    line = f'node = "{nodes}"\n'
    if way == "twins":
        return text.replace(line, f"{line}twin = {json.dumps(twins)}\n")
    if way == "pool":
        text = text.replace('bay = "{1..6}"', 'bay = "{1..7}"')
        return text.replace(f'name = "{{room}}-mon{{1..120}}"\n{line}', POOL)
    return text


def run(drill: str, way: str, seed: int, options: list[str]) -> Any:
    drills = ROOT / "drills"
    text = (drills / f"{drill}.toml").read_text()
    plant = drills / re.findall(r'^plant = "(.*)"', text, re.MULTILINE)[0]
    # A drill's rate into each host was fitted to its load, which twins double. All three ways get the same.
    text = re.sub(r"(?<=mbit_per_s = )\d+", lambda rate: str(2 * int(rate[0])), text)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "traces").symlink_to(drills / "traces")
        (folder / "plant.toml").write_text(plant_text(drill, way, plant.read_text()))
        (folder / "drill.toml").write_text(re.sub(r"(?m)^plant = .*", 'plant = "plant.toml"', text))
        command = [BUILD / "fabric-lab", "drill", folder / "drill.toml", "--simulate", "--seed", str(seed)]
        command += [*options, "--report", folder / "report.json"]
        subprocess.run([str(word) for word in command], stdout=subprocess.DEVNULL, check=False)
        return json.loads((folder / "report.json").read_text())


def describe(report: Any) -> list[str]:
    def takes(kind: str) -> str:
        times = report["take_ms"][kind]
        figures = ", ".join(f"{times[key] or 0:.0f}" for key in ("p50_of_rest", "p99_of_rest"))
        return f"{kind} {times['failed']}/{times['count']} failed, {figures}"

    return [
        *(takes(kind) for kind in ("salvo", "small_salvo", "single")),
        f"{report['clean_share']:.4%} clean {report['frames']['unclean']}",
        f"{report['work_per_s']['trunk_bytes'] / 1e6:.0f} MB/s",
        f"broken {report['violation_counts']}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("drill", choices=TWINS)
    parser.add_argument("ways", nargs="+", choices=["alone", "twins", "pool"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    options, rest = parser.parse_known_args()
    if "pool" in options.ways and options.drill != "slow-spells":
        parser.error("only slow-spells has a pool")
    for seed in options.seeds:
        for way in options.ways:
            cells = describe(run(options.drill, way, seed, rest))
            print("|", " | ".join([f"{way}, {seed}", *cells]), "|", flush=True)


if __name__ == "__main__":
    main()

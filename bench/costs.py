#!/usr/bin/env python3
"""Prints the cores, clean frames and failed takes of whole plants under the judge, a line for each case.

A case may be followed by `+udp`, for no shared memory. To compare two builds, run this in turn with
FABRIC_BUILD set to each.
"""
import argparse
import json
import os
import random
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import variants
from pictures import withheld_seconds
from plants import BUILD, ROOT

HD_FLOWS = 4
HD_GBIT = 1920 * 1080 * 20 * 50 / 1e9
SWITCHES = {"udp": "FABRIC_NO_SHARED_MEMORY"}
DRILLS = {"larkspur": "match-day", "many-nodes": "many-nodes", "small-national": "small-national"}


def drill_of(name: str, folder: Path) -> Path:
    if name in DRILLS:
        return ROOT / f"drills/{DRILLS[name]}.toml"
    if name == "hd-hop":
        direct = 'link = [{ a = "in1", b = "out1" }, '
        plant, script = variants.full_pictures(HD_FLOWS, 1, 1, offset_ms=60).replace("link = [", direct), ""
    else:
        plant = variants.half()
        rate = int(name.removeprefix("changes-"))
        script = f"cpus = 12\ntraffic = {{ changes_per_s = {rate}, salvo_routes = 250, surge_factor = 1 }}"
    (folder / "plant.toml").write_text(plant)
    (folder / "drill.toml").write_text(f'plant = "plant.toml"\nsettle_s = 1\n{script}\n')
    return folder / "drill.toml"


def line_of(name: str, report: Any) -> str:
    takes = " ".join(
        f"{kind} {each['failed']}/{each['count']} p50 {each['p50'] and round(each['p50'])}"
        for kind, each in report["take_ms"].items()
        if kind in ("salvo", "single") and each["count"]
    )
    rate = f" {HD_FLOWS * HD_GBIT / report['cores']:.1f} Gbit/s a core" if name == "hd-hop" else ""
    broken = {kind: count for kind, count in report["violation_counts"].items() if kind != "limit"}
    return (
        f"{report['cores']:.2f} cores{rate}, {100 * report['clean_share']:.4f}% clean, {takes} "
        f"{report['pss_mib']:.0f} MiB {broken or ''}"
    )


def measure(case: str, seconds: float, seed: int) -> str:
    name, *switches = case.split("+")
    environment = {**os.environ, **{SWITCHES[each]: "1" for each in switches}}
    with tempfile.TemporaryDirectory() as temporary:
        report = Path(temporary) / "report.json"
        command = [BUILD / "fabric-lab", "drill", drill_of(name, report.parent), "--report", report]
        withheld = withheld_seconds()
        ran = subprocess.run(
            [*map(str, command), "--seconds", str(seconds), "--seed", str(seed)],
            env=environment,
            capture_output=True,
            text=True,
            check=False,
        )
        if not report.exists():
            return f"no report: {ran.stderr.strip()[-200:]}"
        withheld = withheld_seconds() - withheld
        return f"{line_of(name, json.loads(report.read_text()))} withheld {withheld:.1f}s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help=f"{', '.join(DRILLS)}, hd-hop, or changes-N for N a second")
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    for case in options.cases:
        print(f"{case}: {measure(case, options.seconds, options.seed)}", flush=True)


if __name__ == "__main__":
    main()

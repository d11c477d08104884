#!/usr/bin/env python3
"""Runs drawn-day on a range of seeds, and prints a line for each and one for all their takes."""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

INCONCLUSIVE = 3  # as a drill exits

Report = dict[str, Any]


def run(lab: Path, drill: str, seed: int, options: list[str]) -> Report:
    with tempfile.NamedTemporaryFile() as file:
        command = [str(lab), "drill", drill, "--seed", str(seed), "--report", file.name, *options]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        text = Path(file.name).read_text()
    error = done.stderr.strip() or f"exit {done.returncode}"
    report: Report = json.loads(text) if text else {"seed": seed, "error": error}
    return report


def frames_over(report: Report) -> list[float]:
    return [math.inf if sample is None else sample for sample in report["frames_over_floor"]["samples"]]


def describe_takes(samples: list[float]) -> str:
    if not samples:
        return "no takes"
    ordered = sorted(samples)
    p50, p99 = (ordered[math.ceil(len(ordered) * share) - 1] for share in (0.5, 0.99))
    failed = ordered.count(math.inf)
    return f"{failed} of {len(ordered)} takes failed; frames over the floor p50 {p50:.2f}, p99 {p99:.2f}"


def describe(report: Report) -> str:
    if "error" in report:
        return f"seed {report['seed']}: {report['error']}"
    takes = report["frames_over_floor"]
    lines = [
        f"seed {report['seed']}: {describe_takes(frames_over(report))}; "
        f"floor p99 {takes['floor_ms']['p99']} ms; {report['clean_share']:.4%} clean; "
        f"{report['cores']:.2f} cores, {report['rss_mib']:.0f} MiB"
    ]
    failed = [take for take in takes["worst"] if take["take_ms"] is None]
    lines += ["{id} failed: {slowest}".format(**take) for take in failed[:2]]
    broken = sorted(report["violations"], key=lambda each: bool(each["kind"] == "limit"))
    lines += ["{promise} {kind} at {at_s:.3f} s, {where}: {what}".format(**each) for each in broken[:2]]
    return "\n    ".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False, epilog="Other options go to the drill, such as --simulate."
    )
    parser.add_argument("--drill", default="drawn-day", help="or drawn-faults")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=10, help="how many")
    parser.add_argument("--jobs", type=int, default=1, help="how many run at once; more only with --simulate")
    parser.add_argument("--lab", type=Path, default=Path(__file__).parent.parent / "build/fabric-lab")
    arguments, options = parser.parse_known_args()

    samples: list[float] = []
    outcomes: set[str] = set()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        seeds = range(arguments.first, arguments.first + arguments.seeds)
        for report in pool.map(lambda seed: run(arguments.lab, arguments.drill, seed, options), seeds):
            print(describe(report), flush=True)
            outcomes.add(report.get("outcome", "failed"))
            samples += [] if "error" in report else frames_over(report)
    print(f"all: {describe_takes(samples)}")
    return 1 if "failed" in outcomes else INCONCLUSIVE if "inconclusive" in outcomes else 0


if __name__ == "__main__":
    sys.exit(main())

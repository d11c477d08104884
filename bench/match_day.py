#!/usr/bin/env python3
"""Runs match-day on fresh seeds and pools the take times. A published p99 needs 1,000 salvos, or 2,000 s."""
import argparse
import json
import math
import random
import subprocess
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
KINDS = ("salvo", "cold_salvo", "single", "single_in_room")
PLOTTED = ("salvo", "single_in_room")


def run(seconds: int, seed: int) -> Any:
    with tempfile.NamedTemporaryFile() as report:
        command = ["drill", "match-day", "--seconds", str(seconds), "--seed", str(seed)]
        subprocess.run([str(ROOT / "build/fabric-lab"), *command, "--report", report.name],
                       stdout=subprocess.DEVNULL, check=False)
        return json.load(report)


def percentile(ordered: list[float], share: float) -> float:
    return ordered[math.ceil(share * len(ordered)) - 1]


def describe_run(report: Any) -> str:
    return (f"seed {report['seed']}: {report['cores']:.2f} cores, {report['rss_mib']:.0f} MiB resident, "
            f"{report['pss_mib']:.0f} MiB shared once, live after {report['launch_s']:.1f} s, "
            f"{report['clean_share']:.6%} clean, worst destination {report['worst_destination_clean']:.4%}, "
            f"{report['outcome']}, the host stalled for {report['host']['stalled_ms']:.0f} ms, "
            f"{len(report['violations'])} violations, not clean: {json.dumps(report['frames']['unclean'])}")


def pool(kind: str, reports: list[Any]) -> list[float]:
    samples = [sample for report in reports for sample in report["take_ms"][kind]["samples"]]
    return sorted(math.inf if sample is None else sample for sample in samples)


def describe_takes(kind: str, times: list[float]) -> str:
    shares = (0.5, 0.9, 0.99, 1) if times else ()
    figures = ", ".join(f"p{share * 100:g} {percentile(times, share):.1f}" for share in shares)
    return f"{kind}: {len(times)} takes, {times.count(math.inf)} failed, {figures} ms"


def describe_spread(kind: str, times: list[float]) -> str:
    """Counts takes by the millisecond: `40:7` is seven from 40 to 41 ms, and `inf:2` is two that failed."""
    bins = Counter(time if math.isinf(time) else math.floor(time) for time in times)
    return f"histogram of {kind}: " + " ".join(f"{start}:{count}" for start, count in bins.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=400)
    parser.add_argument("--save", type=Path, help="write the runs' reports here, as one JSON list")
    options = parser.parse_args()
    reports = []
    for _ in range(options.runs):
        reports.append(run(options.seconds, random.randrange(1 << 30)))
        if options.save:
            options.save.write_text(json.dumps(reports))
        print(describe_run(reports[-1]), flush=True)
    for kind in KINDS:
        print(describe_takes(kind, pool(kind, reports)))
    for kind in PLOTTED:
        print(describe_spread(kind, pool(kind, reports)))
    outcomes = {report["outcome"] for report in reports}
    return 1 if "failed" in outcomes else 3 if "inconclusive" in outcomes else 0


if __name__ == "__main__":
    raise SystemExit(main())

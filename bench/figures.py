#!/usr/bin/env python3
"""Runs drills with the programs in $FABRIC_BUILD, and prints a table row for each.

Each argument is a drill and its options, such as "squeezed --cpus 12 --seconds 10".
"""
import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from match_day import percentile
from plants import BUILD

KINDS = ("salvo", "small_salvo", "single", "renamed")


def withheld_s() -> float:
    """The CPU time that a hypervisor has kept from this machine."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def takes(figures: Any) -> str:
    """How many failed, and the median, p99 and slowest of the rest."""
    times = sorted(each for each in figures["samples"] if each is not None)
    spread = " ".join(f"{percentile(times, share):.1f}" for share in (0.5, 0.99, 1) if times)
    return f"{figures['failed']}/{figures['count']} {spread}".strip()


def row(drill: str) -> list[str]:
    before = withheld_s()
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / "report.json"
        command = [str(BUILD / "fabric-lab"), "drill", *drill.split(), "--keep", f"{folder}/run"]
        lab = subprocess.run([*command, "--report", str(file)], capture_output=True, text=True, check=False)
        if not file.exists():
            return [lab.stderr.strip()[-100:]]
        report = json.loads(file.read_text())
    return [
        f"{withheld_s() - before:.1f}",
        f"{report['cores']:.1f}",
        f"{report['rss_mib']:.0f} {report['pss_mib']:.0f}",
        f"{100 * report['clean_share']:.4f}",
        *(takes(report["take_ms"][kind]) for kind in KINDS),
        " ".join([report["outcome"], *sorted({each["kind"] for each in report["violations"]})]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("drills", nargs="+", metavar="DRILL")
    for drill in parser.parse_args().drills:
        print("|", " | ".join([drill.split()[0], *row(drill)]), "|", flush=True)


if __name__ == "__main__":
    main()

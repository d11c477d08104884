#!/usr/bin/env python3
"""Runs match day in each weather, and on fewer and fewer CPUs. Give it a machine that does nothing else.

A case is one of:
  a drill      match-day, noisy, stormy or slow-machine
  N            that many CPUs
  burst:N      N CPUs for the second fifth of the run; simulate it, since pinned processes escape
  every-route  a salvo to every destination that ever switches
"""
import argparse
import json
import os
import random
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import variants
from plants import BUILD, ROOT

CASES = ["match-day", "noisy", "stormy", "slow-machine", "every-route", "24", "20", "16", "12", "8"]
PLANTS = {1: variants.LARKSPUR, 2: variants.half(), 4: variants.quarter()}


def event_of(case: str, options: argparse.Namespace) -> str:
    fifth = options.seconds / 5
    if case == "every-route":
        routes = 8100 // options.divide
        return f'{{ kind = "salvo", id = "all", routes = {routes}, at_s = {fifth} }}'
    if case.startswith("burst:"):
        return f'{{ kind = "squeeze", cpus = {case[6:]}, at_s = {fifth}, duration_s = {fifth} }}'
    return ""


def drill_text(case: str, plant: Path, options: argparse.Namespace) -> str:
    event = event_of(case, options)
    text = (ROOT / "drills" / f"{'match-day' if event or case.isdigit() else case}.toml").read_text()
    text = re.sub(r"^plant = .*", f'plant = "{plant}"', text, flags=re.MULTILINE)
    text = text.replace("changes_per_s = 600", f"changes_per_s = {600 // options.divide}")
    text = text.replace("salvo_routes = 500", f"salvo_routes = {500 // options.divide}")
    if event:
        return f"event = [{event}]\n{text}"
    return f"cpus = {case}\n{text}" if case.isdigit() else text


def withheld_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def run(case: str, options: argparse.Namespace) -> Any:
    with tempfile.TemporaryDirectory() as name:
        plant, drill, report = (Path(name) / file for file in ("plant.toml", "drill.toml", "report.json"))
        plant.write_text(PLANTS[options.divide])
        drill.write_text(drill_text(case, plant, options))
        command = [BUILD / "fabric-lab", "drill", drill, "--seconds", options.seconds, "--seed", options.seed]
        command += ["--report", report]
        command += ["--simulate"] if options.simulate else ["--keep", f"{name}/run"]
        command += ["--base-port", os.environ["FABRIC_BASE_PORT"]] if "FABRIC_BASE_PORT" in os.environ else []
        subprocess.run([str(word) for word in command], stdout=subprocess.DEVNULL, check=False)
        logs = [log.read_text() for log in Path(name).glob("run/logs/*.log")]
        behind = {word: sum(f"behind ({word})" in log for log in logs) for word in ("slow", "overloaded")}
        return {**json.loads(text), "behind": behind} if (text := report.read_text()) else None


def describe(report: Any) -> str:
    parts = [f"{kind} {times['failed']}/{times['count']} failed, p50 {times['p50']}, p99 {times['p99']}"
             for kind, times in report["take_ms"].items() if kind in ("salvo", "single")]
    unclean = ", ".join(f"{count} {flaw}" for flaw, count in report["frames"]["unclean"].items())
    parts += [f"{report['clean_share']:.4%} clean ({unclean})", f"{report['cores']:.1f} cores"]
    parts += [f"{count} {word}" for word, count in report["behind"].items() if count]
    return "; ".join([*parts, f"broken {report['violation_counts']}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--divide", type=int, choices=PLANTS, default=1, help="the media and traffic by this")
    parser.add_argument("--simulate", action="store_true")
    options = parser.parse_args()
    print(f"seed {options.seed}")
    for case in options.cases:
        before = withheld_seconds()
        report = run(case, options)
        figures = describe(report) if report else "it did not run"
        print(f"{case}: {figures}; {withheld_seconds() - before:.0f} s withheld", flush=True)
        if report and event_of(case, options):
            print(f"  frames lost, by second: {report['unexcused_by_second']}", flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs a drill on real processes, and says where their memory is: memory.py DRILL [SECONDS [OPTION...]]."""
import collections
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from plants import BASE_PORT, BUILD, started

COLUMNS = ("media", "heap", "rings", "program", "libraries", "peak", "pss", "reserved")


def children(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    near = [int(word) for path in lists for word in path.read_text().split()]
    return near + [far for child in near for far in children(child)]


def kind_of(name: str, on_arena: bool) -> str:
    if name.startswith("/dev/shm"):
        return "rings"
    if name.startswith("/"):
        return "program" if name.endswith("/fabric") else "libraries"
    return "media" if on_arena else "heap"


def resident_mib(pid: int) -> dict[str, float]:
    """The media's arena is told by the advice about huge pages that it was given."""
    sizes: dict[str, float] = collections.defaultdict(float)
    name, size = "", 0.0
    for words in map(str.split, Path(f"/proc/{pid}/smaps").read_text().splitlines()):
        if not words[0].endswith(":"):
            name = words[5] if len(words) > 5 else ""
        elif words[0] == "Rss:":
            size = int(words[1]) / 1024
        elif words[0] == "Pss:":
            sizes["pss"] += int(words[1]) / 1024
        elif words[0] == "VmFlags:":
            sizes[kind_of(name, "nr" in words and ("hg" in words or "nh" in words))] += size
    sizes["peak"] = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024
    return sizes


def main(drill: str, seconds: str = "10", *options: str) -> None:
    roles: dict[str, list[dict[str, float]]] = collections.defaultdict(list)
    with tempfile.NamedTemporaryFile() as report:
        command = [BUILD / "fabric-lab", "drill", drill, "--seconds", seconds, "--report", report.name]
        with started([*command, *options, "--base-port", BASE_PORT], stdout=subprocess.DEVNULL) as lab:
            time.sleep(float(seconds) + 2)
            for pid in children(lab.pid):
                argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if argv[1] in ("registry", "router", "node"):
                    roles[argv[1]].append(sizes := resident_mib(pid))
                    sizes["reserved"] = int(dict(zip(argv, argv[1:])).get("--reserve-mib", 0))
                    roles["all"].append(sizes)
            lab.wait()
        figures = json.loads(Path(report.name).read_text())
    print(f"{'MiB':14}", *(f"{column:>9}" for column in COLUMNS))
    for role, processes in sorted(roles.items(), reverse=True):
        sums = (sum(each[column] for each in processes) for column in COLUMNS)
        print(f"{len(processes):4} {role:9}", *(f"{total:9.0f}" for total in sums))
    print(f"{figures['cores']:.2f} cores, {figures['rss_mib']:.0f} MiB", end="")
    print(f", {figures['clean_share']:.4%} clean", end="")
    for kind in ("salvo", "single"):
        takes = figures["take_ms"][kind]
        print(f", {kind} {takes['failed']}/{takes['count']} failed, p50 {takes['p50']}", end="")
    print(",", json.dumps(figures["host"]))


if __name__ == "__main__":
    main(*sys.argv[1:])

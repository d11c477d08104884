#!/usr/bin/env python3
"""Counts the CPU, wake-ups and sends of each kind of process, a second, as a plant plays its first routes."""
import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import variants
from plants import BASE_PORT, BUILD, cpu_seconds, fetch, started, wait_until

COUNTERS = ("wake_ups", "socket_sends", "pipe_sends", "socket_receives", "clock_exchanges", "slots_late",
            "sends_hurried", "frames_marked", "packets_asked_again")


def switches(pid: int) -> int:
    texts = (path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    return sum(int(count) for text in texts for count in re.findall(r"ctxt_switches:\s*(\d+)", text))


def read(process: Any) -> dict[str, float]:
    text = fetch(process["url"] + "/metrics").decode()
    metrics = dict(re.findall(r"^fabric_(\w+?)(?:_total)?(?:{.*})? (\S+)$", text, re.MULTILINE))
    return {"time": time.monotonic(), "cpu_ms": 1000 * cpu_seconds([process["pid"]]),
            "switches": switches(process["pid"]), **{name: float(metrics.get(name, 0)) for name in COUNTERS}}


def kind_of(name: str) -> str:
    return re.sub(r"\d+|-?(red|blue)", "", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plant", help="a plant file, or `quarter` for a quarter of Larkspur")
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        plant, listing = Path(options.plant), Path(name) / "run/plant.json"
        if options.plant == "quarter":
            plant = Path(name) / "plant.toml"
            plant.write_text(variants.quarter())
        with started([BUILD / "fabric", "up", plant, "--dir", listing.parent, "--base-port", BASE_PORT],
                     stdout=subprocess.DEVNULL):
            wait_until(listing.exists, "the plant plays")
            time.sleep(2)
            processes = json.loads(listing.read_text())["processes"]
            before = [read(process) for process in processes]
            time.sleep(options.seconds)
            after = [read(process) for process in processes]
    columns = ("processes", "cpu_ms", "switches", *COUNTERS)
    rates: dict[str, Counter[str]] = defaultdict(Counter)
    for process, old, new in zip(processes, before, after):
        rate = {key: (new[key] - old[key]) / (new["time"] - old["time"]) for key in new} | {"processes": 1}
        for kind in (kind_of(process["name"]), "~all"):
            rates[kind].update(rate)
    print(f"{'':16}", *columns)
    for kind, total in sorted(rates.items()):
        print(f"{kind:16}", *(f"{total[column]:{len(column)}.0f}" for column in columns))


if __name__ == "__main__":
    main()

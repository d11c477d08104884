#!/usr/bin/env python3
"""far.py FIRST SEEDS: simulates drawn plants with the probes in, and says what held each slow take."""

import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

STEPS = "hinted planned entry media held order ready cut last".split()
Take = dict[str, float]


def run(seed: int) -> dict[str, Take]:
    command = f"build/fabric-lab drill drawn-day --simulate --scale 0.03 --seconds 8 --seed {seed}".split()
    done = subprocess.run(command, env=os.environ | {"FABRIC_PLANS": "1"}, capture_output=True, text=True)
    if "\n  P" in done.stdout:
        print(seed, done.stdout.partition("\n  P")[2][:300])
    lines = [line.split() for line in done.stderr.splitlines() if line.startswith(("PLAN", "TAKE"))]
    plans = {line[1]: line[2:] for line in lines if line[0] == "PLAN"}
    takes = {}
    for _, name, routes, took, floor, frame, due, *floors in (line for line in lines if line[0] == "TAKE"):
        if name not in plans:
            continue
        nodes, asked, leader, *times = plans[name]
        take = takes[name] = {"over": (float(took) - float(floor)) / float(frame), "routes": int(routes)}
        take |= {"nodes": int(nodes), "own": asked == leader, "frame": float(frame), "floor": float(floor)}
        take |= {step: max((int(time) - int(due)) / 1e3, 0) for step, time in zip(STEPS, times)}
        take["from_replica"] = take["hinted"] + float(dict(each.split(":") for each in floors)[asked])
        take["beyond"] = (float(took) - take["from_replica"]) / float(frame)
    return takes


def cause(take: Take) -> str:
    costs = {
        "detour": take["from_replica"] - take["floor"],
        "entry": take["entry"] - take["from_replica"],
        "media": take["media"] - take["from_replica"],
        "order": take["order"] - take["from_replica"],
        "writing ahead": take["held"] - take["from_replica"],
        "second hints": take["ready"] - max(take[step] for step in ("entry", "media", "held", "order")),
        "frames": take["last"] - take["ready"] - take["frame"],
    }
    return max(costs, key=lambda name: costs[name])


def main() -> None:
    first, seeds = map(int, sys.argv[1:3])
    with ThreadPoolExecutor(int(os.environ.get("JOBS", 4))) as pool:
        takes = [each for some in pool.map(run, range(first, first + seeds)) for each in some.items()]
    takes.sort(key=lambda each: each[1]["over"])
    for name, take in [each for each in takes if each[1]["over"] > 1.5]:
        print(name, cause(take), *(f"{key}={value:.4g}" for key, value in take.items()))
    for limit in (1.5, 2):
        print(f"over {limit}:", dict(Counter(cause(take) for _, take in takes if take["over"] > limit)))
    failed = sum(take["over"] == float("inf") for _, take in takes)
    for key in ("over", "beyond"):
        frames = sorted(take[key] for _, take in takes)
        shares = [f"p{share} {frames[len(takes) * share // 100]:.2f}" for share in (50, 90, 95, 99)]
        print(f"{key}: {failed} of {len(takes)} failed;", *shares)


if __name__ == "__main__":
    main()

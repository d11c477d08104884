#!/usr/bin/env python3
"""Compares the link offset that a running plant advises with the least that the judge finds clean.

Each seed draws a long link's delay, jitter and loss. The plant file states none of the loss, and the
destinations take one plane. Everything is simulated.
"""
import argparse
import json
import random
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PLANT = """house_rate = {rate}
allow_faults = true
formats.v = {{ width = 32, height = 18, packets_per_frame = 6 }}
defaults.source = {{ node = "venue", video = "v", audio = true }}
defaults.destination = {{ node = "gallery", video = "v", audio = true, link_offset = "{offset}ms" }}
defaults.link = {{ plane = "red", max_asymmetry = "1us" }}
registry = [{{ name = "reg" }}]
router = [{{ name = "{{hub,far}}" }}]
node = [{{ name = "{{gallery,venue}}" }}]
link = [{{ a = "hub", b = "{{reg,gallery}}" }}, {{ a = "far", b = "venue" }},
        {{ a = "far", b = "hub", {kind} = "{delay}ms" }}]
source = [{{ name = "cam{{1..4}}" }}]
destination = [{{ name = "mon{{1..4}}", route = "cam{{1..4}}", plane = "red" }}]
"""
DRILL = """plant = "plant.toml"
seconds = {seconds}
[[event]]
kind = "wan"
target = "far"
peer = "hub"
loss = {loss}
{more}
[[event]]
kind = "request"
at_s = {seconds_but_one}
path = "/api/v1/destinations/mon1"
"""


def draw(seed: int) -> dict[str, Any]:
    dice = random.Random(seed)
    return {
        "rate": dice.choice([25, 50]),
        "kind": dice.choice(["delay", "hidden_delay"]),
        "delay": round(80 ** dice.random(), 1),
        "loss": round(0.001 * 50 ** dice.random(), 4),
        "more": dice.choice(
            ["", "", f"burst_ms = {dice.randint(2, 10)}", f"jitter_ms = {dice.randint(1, 5)}"]
        ),
    }


def play(lab: str, case: dict[str, Any], seed: int, offset: int, seconds: int) -> tuple[int, int]:
    """The frames that were not clean, and the offset that was advised near the end."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "plant.toml").write_text(PLANT.format(offset=offset, **case))
        (folder / "drill.toml").write_text(DRILL.format(seconds=seconds, seconds_but_one=seconds - 1, **case))
        command = [lab, "drill", f"{folder}/drill.toml", "--simulate", "--seed", str(seed)]
        run = subprocess.run(
            [*command, "--report", f"{folder}/report.json"],
            env={"SPDLOG_LEVEL": "debug"},
            capture_output=True,
            text=True,
        )
        frames = json.loads((folder / "report.json").read_text())["frames"]
    advised = re.search(r'link_offset_needed_ms\\?":(\d+)', run.stdout + run.stderr)
    return frames["total"] - frames["clean"] if frames["total"] else -1, int(advised[1]) if advised else 0


def compare(options: argparse.Namespace, seed: int) -> int:
    case = draw(seed)
    advised = play(options.lab, case, seed, 1000, 120)[1]
    assert advised > 0, f"seed {seed} got no advice"
    lost = play(options.lab, case, seed + 1, advised, options.seconds)[0]
    short, least = int(case["delay"]), 3 * advised if lost else advised
    while not options.only_advised and least - short > max(1, least // 30):
        middle = (short + least) // 2
        if play(options.lab, case, seed + 1, middle, options.seconds)[0]:
            short = middle
        else:
            least = middle
    found = "" if options.only_advised else f"; least {least} ms; ratio {advised / least:.2f}"
    heading = f"{seed}{' FAILED' if lost else ''}: {list(case.values())}"
    print(f"{heading}: advised {advised} ms, which lost {lost}{found}", flush=True)
    return lost


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", default=str(Path(__file__).resolve().parents[1] / "build/fabric-lab"))
    parser.add_argument("--first", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=450)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--only-advised", action="store_true", help="do not seek the least")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    with ThreadPoolExecutor(options.jobs) as pool:
        return 1 if any(list(pool.map(lambda seed: compare(options, seed), seeds))) else 0


if __name__ == "__main__":
    raise SystemExit(main())

#!/usr/bin/env python3
"""Simulates open salvos in crowds of cues, cancels, stalls and failovers, and keeps the drills that fail."""
import argparse
import pathlib
import random
import re
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

FOUND = pathlib.Path(__file__).resolve().parents[2] / "tests/drills/found/plants"
# These have pick_frames and plain sound.
PLANTS = [FOUND / f"seed-{1799595580000000 + each}.toml" for each in (684, 1019, 1190, 4242, 5139, 6690)]
HEAD = """heals = true
warm_up_ms = 200
poll_ms = 200
seconds = 9.5
settle_s = 3
linearizable = true
keeps_editions = false
"""
LEVELS = ["source"] * 5 + ["video"]
NODES = ("out1", "out2")


def routes(dice: random.Random, count: int) -> str:
    each = (
        f'{{ destination = "mon{to}", {dice.choice(LEVELS)} = "cam{dice.randint(1, 4)}" }}'
        for to in sorted(dice.sample(range(1, 5), count))
    )
    return f"[{', '.join(each)}]"


def crowd(dice: random.Random, number: int) -> Iterator[str]:
    start = 300_000 + number * 1_700_000 + dice.randint(0, 40_000)
    width = dice.choice([60_000, 150_000, 250_000])

    def event(kind: str, within: int, rest: str) -> str:
        return f'kind = "{kind}", at_us = {start + dice.randint(0, within)}, {rest}'

    node, delay, draw = dice.choice(NODES), dice.randint(40, 200), dice.random()
    if draw < 0.55:
        yield event("pause", 0, f'target = "{node}", duration_ms = {dice.randint(60, 380)}')
    elif draw < 0.8:
        yield event("control_delay", 0, f'target = "{node}", amount_ms = {delay}, duration_ms = {2 * delay}')
    else:
        loss = f'target = "cam{dice.randint(1, 4)}", duration_ms = {dice.randint(100, 600)}'
        yield event("essence_loss", 0, loss)
    start += 5_000
    for turn in range(dice.randint(4, 8)):
        name, draw = f"s{number}-{turn}", dice.random()
        count = dice.randint(2, 4) if turn == 0 and dice.random() < 0.8 else dice.choice([1, 1, 1, 2, 3])
        more = ', require = "all"' if draw < 0.24 else ""
        if draw < 0.2:
            more = f", scheduled_in_ms = {dice.randint(60, 350)}"
        salvo = f'id = "{name}", routes = {routes(dice, count)}{more}'
        yield event("salvo", width if turn else 10_000, salvo)
        if dice.random() < 0.15:
            after = dice.randint(0, dice.choice([30_000, 400_000]))
            yield f'kind = "cancel", after_sent = "{name}", at_us = {after}, id = "{name}"'
    if number == 3 and dice.random() < 0.4:
        body = f'{{ id = "lock", destinations = ["mon{dice.randint(1, 4)}"], reason = "on air" }}'
        yield event("request", width + 200_000, f'method = "POST", path = "/api/v1/locks", body = {body}')
    if dice.random() < 0.75:
        kind = dice.choice(["kill", "pause", "partition", "power_loss"])
        fault = f'target = "registry:leader", duration_ms = {dice.randint(150, 600)}'
        yield event(kind, width + 40_000, fault)
    node, draw = dice.choice(NODES), dice.random()
    if draw < 0.2:
        kind = dice.choice(["kill", "power_loss"])
        yield event(kind, width + 200_000, f'target = "{node}", duration_ms = {dice.randint(150, 500)}')
    elif draw < 0.45:
        cut = f'target = "{node}", peer = "role:registry", control_only = true'
        yield event("partition", width + 50_000, f"{cut}, duration_ms = {dice.randint(150, 700)}")


def fails(options: argparse.Namespace, seed: int) -> bool:
    dice = random.Random(seed)
    plant = dice.choice(PLANTS)
    events = "".join(f"  {{ {each} }},\n" for number in range(4) for each in crowd(dice, number))
    drill = options.keep / f"seed-{seed}.toml"
    drill.write_text(f'plant = "{plant}"\nseed = {seed}\n{HEAD}event = [\n{events}]\n')
    command = [options.lab, "drill", drill, "--simulate"]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if run.returncode == 0:
        drill.unlink()
        return False
    charge = re.search(r"^  ((P\d|drill) .*)", run.stdout, re.MULTILINE)
    print(seed, charge.group(1) if charge else run.stderr, flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", default="build/fabric-lab")
    parser.add_argument("--keep", type=pathlib.Path, default=pathlib.Path("failures"))
    parser.add_argument("--first", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    options.keep.mkdir(exist_ok=True)
    seeds = range(options.first, options.first + options.seeds)
    with ThreadPoolExecutor(options.jobs) as pool:
        failed = sum(pool.map(lambda seed: fails(options, seed), seeds))
    print(f"{failed} of {options.seeds} seeds failed")


if __name__ == "__main__":
    main()

"""Where the time of a run across machines went, from the plant's own record of each salvo's phases."""

import bisect
import gzip
import json
import math
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BIG = 100  # routes
MOST_SINGLES = 500  # that are looked up, evenly over the run
SAMPLE_S = 0.02
TAI_AHEAD_S = 37
STATES = ("computing", "sending", "waiting for the disk", "withheld", "idle")

# What hosts.py's delays allow a cold salvo, and the crossings between machines on its way.
FLOOR_MS, CROSSINGS, FRAME_MS = 22, 5, 20

Sample = list[float]  # the date, and the ticks so far in each of the STATES


def sample_cpus(until: Callable[[], bool]) -> list[Sample]:
    """The kernel's time is taken for sending, since it carries the sockets and tunnels."""
    samples: list[Sample] = []
    while not until():
        with open("/proc/stat") as stat:
            user, nice, system, idle, disk, hard, soft, stolen = map(int, stat.readline().split()[1:9])
        samples.append([round(time.time(), 3), user + nice, system + hard + soft, disk, stolen, idle])
        time.sleep(SAMPLE_S)
    return samples


def look_up(record: Any, get: Callable[[str], Any]) -> list[Any]:
    """The phases of the operators' big salvos and of some single takes, where the replica still has them."""
    asked: dict[str, tuple[float, int]] = {}
    for method, _, body, _, due, *_ in record["testimony"]["exchanges"]:
        if method == "POST":
            salvo = json.loads(body)
            asked[salvo["id"]] = (due / 1e9 - TAI_AHEAD_S, len(salvo["routes"]))
    singles = [name for name, (_, routes) in asked.items() if routes == 1]
    chosen = [name for name, (_, routes) in asked.items() if routes >= BIG]
    chosen += singles[::len(singles) // MOST_SINGLES + 1]
    with ThreadPoolExecutor(8) as pool:
        answers = pool.map(get, (f"/api/v1/salvos/{name}?phases=true" for name in chosen))
        return [{"due": asked[name][0], "routes": asked[name][1], **answer.get("phases", {})}
                for name, answer in zip(chosen, answers)]


def places(plant: Path) -> tuple[dict[str, str], dict[str, str]]:
    """Each machine's kind, in the plant file's order, and each node's machine."""
    tables = tomllib.loads(plant.read_text())
    kinds = {each["address"]: "replica" for each in tables["registry"]}
    for each in tables["router"]:
        kind = next(kind for kind in ("room", "core", "venue") if kind in each["site"])
        kinds.setdefault(each["address"], kind)
    return kinds, {name: each["address"] for each in tables["node"] for name in each["name"]}


def at_share(values: Iterable[float | None], share: float) -> float:
    """What never came counts as infinitely slow."""
    ordered = sorted(math.inf if each is None else each for each in values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)] if ordered else math.nan


def spread(times: list[float | None]) -> str:
    return f"{at_share(times, 0.5):.0f} ({at_share(times, 0.99):.0f})"


def by_share(salvos: list[list[float | None]]) -> list[str]:
    """Of each salvo's times at its nodes: when half had finished, 90% and the last."""
    return [spread([at_share(times, share) for times in salvos]) for share in (0.5, 0.9, 1)]


def ready(node: Any) -> float | None:
    times = node["media_ms"], node["entry_ms"]
    return None if None in times else float(max(times))


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def heading(text: str, *columns: str) -> None:
    print(f"\n{text}\n")
    row(*columns)
    row(*("---" for _ in columns))


def print_steps(big: list[Any], singles: list[Any]) -> None:
    heading(f"Ms after a replica had the request, for {len(big)} big salvos and {len(singles)} single takes: "
            "the median (the slowest 1%).", "", "Half of the nodes", "90%", "The last", "A single take")
    steps: dict[str, Callable[[Any], list[float | None]]] = {
        "nodes have the hint": lambda salvo: [node["hint_ms"] for node in salvo["nodes"]],
        "nodes have the new media": lambda salvo: [node["media_ms"] for node in salvo["nodes"]],
        "the first replica has applied it": lambda salvo: [salvo["stored_ms"]],
        "nodes have the entry": lambda salvo: [node["entry_ms"] for node in salvo["nodes"]],
        "nodes have both": lambda salvo: [ready(node) for node in salvo["nodes"]],
        "the leader has picked": lambda salvo: [salvo.get("pick", {}).get("made_ms")],
        "the named frame": lambda salvo: [salvo["frame_ms"]],
        "from the last node's having both to that frame":
            lambda salvo: [salvo["frame_ms"] - at_share(map(ready, salvo["nodes"]), 1)],
    }
    for words, times in steps.items():
        row(words, *by_share([times(salvo) for salvo in big]), spread([times(each)[0] for each in singles]))


def print_picks(big: list[Any]) -> None:
    heading("What set the frames of the big salvos that were open, and ms from the last node's having both.",
            "Set by", "Salvos", "To the pick", "From that to the frame", "Most often")
    picked = [salvo for salvo in big if "pick" in salvo]
    for cause, count in Counter(salvo["pick"]["set_by"] for salvo in picked).most_common():
        its = [salvo for salvo in picked if salvo["pick"]["set_by"] == cause]
        row(cause, count,
            spread([each["pick"]["made_ms"] - at_share(map(ready, each["nodes"]), 1) for each in its]),
            spread([each["frame_ms"] - each["pick"]["made_ms"] for each in its]),
            "{}, {} times".format(*Counter(each["pick"]["node"] for each in its).most_common(1)[0]))


def spent(samples: list[Sample], salvo: Any, share: float) -> list[float]:
    """A machine's ticks from the press until that share of the nodes was ready, or a second at most."""
    end = salvo["due"] + min(at_share(map(ready, salvo["nodes"]), share) / 1000, 1)
    first = max(bisect.bisect(samples, [salvo["due"]]) - 1, 0)
    last = min(bisect.bisect(samples, [end]), len(samples) - 1)
    return [after - before for before, after in zip(samples[first][1:], samples[last][1:])]


def shares(ticks: Iterable[list[float]]) -> dict[str, str]:
    sums = [sum(column) for column in zip([0.0] * len(STATES), *ticks)]
    return {state: f"{each / max(sum(sums), 1):.0%}" for state, each in zip(STATES, sums)}


def print_machines(big: list[Any], cpus: dict[str, list[Sample]], plant: Path) -> None:
    kinds, machine_of = places(plant)
    heading("CPU time from each big salvo's press until 90% of its nodes were ready.", "Machine", *STATES)
    for kind in dict.fromkeys(kinds.values()):
        machines = [cpus[address] for address in kinds if kinds[address] == kind]
        row(kind, *shares(spent(samples, salvo, 0.9) for samples in machines for salvo in big).values())

    def routes_at(salvo: Any, address: str) -> int:
        return sum(node["routes"] for node in salvo["nodes"] if machine_of[node["name"]] == address)

    heading("Why the last were last: each room machine, beside the other rooms' while those salvos waited.",
            "Machine", "Salvos", "It awaited", "Routes; the others'", "Withheld; the others'",
            "Idle; the others'")
    last = [(machine_of[salvo["nodes"][-1]["name"]], salvo) for salvo in big]
    for address, count in Counter(address for address, _ in last).most_common(5):
        its = [salvo for machine, salvo in last if machine == address]
        others = [each for each in kinds if kinds[each] == "room" and each != address]
        own = shares(spent(cpus[address], salvo, 1) for salvo in its)
        rest = shares(spent(cpus[each], salvo, 1) for salvo in its for each in others)
        awaited = Counter(salvo.get("waited_for", {}).get("step", "a report") for salvo in its)
        routes = [sum(routes_at(salvo, each) for salvo in its for each in group) / count / max(len(group), 1)
                  for group in ([address], others)]
        row(address, count, ", ".join(f"{step} {times}" for step, times in awaited.most_common()),
            "{:.0f}; {:.0f}".format(*routes),
            *(f"{own[state]}; {rest[state]}" for state in ("withheld", "idle")))


def print_bare(records: list[Any]) -> None:
    rooms = [each for each in records if each["salvos"]]
    if not rooms:
        return print("\nThere is no record of `bare` on these machines.")
    heading("The bare salvo, with no link delays, in ms after the press.",
            "Salvos", "Half of the rooms", "90%", "The last")
    salvos = [list(times) for times in zip(*(each["salvos"] for each in rooms))]
    row(len(salvos), *by_share(salvos))
    heading("The bare loop.", "Writing ahead, ms", "Clean frames")
    for ahead in rooms[0]["frames"]:
        clean, frames = (sum(each["frames"][ahead][column] for each in rooms) for column in (0, 1))
        row(ahead, f"{clean / frames:.4%}")


def load(path: Path) -> Any:
    return json.loads(gzip.decompress(path.read_bytes()))


def save(path: Path, value: Any) -> None:
    path.write_bytes(gzip.compress(json.dumps(value).encode()))


def print_table(out: Path, name: str, plant: Path, half_trip_ms: float) -> None:
    report = json.loads((out / f"{name}.json").read_text())
    floor = FLOOR_MS + CROSSINGS * half_trip_ms
    heading(f"The limit is the plant's cold floor of {FLOOR_MS} ms, {CROSSINGS} crossings of "
            f"{half_trip_ms:.2f} ms, and the wait for a frame.",
            "Ms after the press", "Failed", "Median", "p99")
    row("the limit", "", f"{floor + FRAME_MS / 2:.0f}", f"{floor + FRAME_MS:.0f}")
    for kind in ("salvo", "single"):
        takes = report["take_ms"][kind]
        row(kind, f"{takes['failed']} of {takes['count']}", takes["p50"], takes["p99"])

    sought = [salvo for path in out.rglob(f"{name}/phases.json.gz") for salvo in load(path)]
    salvos = [salvo for salvo in sought if salvo.get("nodes")]
    big = [salvo for salvo in salvos if salvo["routes"] >= BIG]
    print_steps(big, [salvo for salvo in salvos if salvo["routes"] == 1])
    print_picks(big)
    print(f"\n{len(sought) - len(salvos)} more had no phases: they were refused, or have been forgotten.")
    cpus = {each["address"]: each["samples"] for each in map(load, out.rglob(f"{name}/cpus-*.json.gz"))}
    if big:
        print_machines(big, cpus, plant)
    print_bare([load(path) for path in out.rglob(f"{name}/bare-*.json.gz")])

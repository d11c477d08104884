"""A plant from `fabric-lab draw`, with the one format that the ring reader decodes.

Its sites, routers, links, clocks, replicas, packet sizes, lags and link offsets stay as they were drawn,
but for a link offset that has become too short for its first route.
"""

import re
import subprocess
import tomllib
from collections import defaultdict
from itertools import product
from pathlib import Path

from .record import FRAME, LEVELS, MS, Destination, Json, Record

SCALE = "0.024"  # as many destinations as plant.toml has
AT_EACH_PROCESS = MS // 2
REWRITES = {
    r"^(house_rate|rate) = .*": r"\1 = 25",
    r"width = \d+, height = \d+, depth = \d+, interlaced = \w+": "width = 32, height = 18",
    r'channels = \d+, encoding = "\w+"': 'channels = 1, encoding = "L16"',
    r"^audio\d.*\n": "",
}
DEFAULT_LEVELS = {
    "video": "{ width = 32, height = 18, packets_per_frame = 2 }",
    "audio": '{ channels = 1, encoding = "L16" }',
    "data": "true",
}


def with_every_level(table: str) -> str:
    if not table.startswith(("[[source]]", "[[destination]]")):
        return table
    return table.rstrip() + "".join(
        f"\n{level} = {value}" for level, value in DEFAULT_LEVELS.items() if f"\n{level} = " not in table
    )


def out_of_reach(fabric: Path, file: Path) -> set[str]:
    """The destinations whose first route cannot be in time, now that it has every level."""
    said = subprocess.run([str(fabric), "check", str(file)], capture_output=True, text=True)
    return set(re.findall(r'^error: first route: .* link offset of "(\w+)"', said.stdout + said.stderr, re.M))


def with_more_time(table: str, late: set[str]) -> str:
    if not table.startswith("[[destination]]") or late.isdisjoint(names_of(table)):
        return table
    return re.sub(r'link_offset = "(\d+)ms"', lambda found: f'link_offset = "{int(found[1]) + 5}ms"', table)


def draw_plant(fabric: Path, seed: int, folder: Path) -> Path:
    command = [str(fabric.with_name("fabric-lab")), "draw", "--seed", str(seed), "--scale", SCALE]
    text = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    for pattern, replacement in REWRITES.items():
        text = re.sub(pattern, replacement, text, flags=re.MULTILINE)
    folder.mkdir(parents=True, exist_ok=True)
    file, tables = folder / "drawn.toml", list(map(with_every_level, text.split("\n\n")))
    for _ in range(100):
        file.write_text("\n\n".join(tables))
        if not (late := out_of_reach(fabric, file)):
            return file
        tables = [with_more_time(table, late) for table in tables]
    raise RuntimeError(f"the first routes of {late} are out of reach")


def names_of(pattern: str) -> list[str]:
    stem, first, last = re.findall(r"(\w+)\{(\d+)\.\.(\d+)\}", pattern)[0]
    return [f"{stem}{number}" for number in range(int(first), int(last) + 1)]


def span_of(text: str) -> int:
    """Of a time or a sum. The red plane has no extra delay."""
    parts = re.findall(r"([\d.]+)([mu])s", text)
    return sum(round(float(number) * (MS if unit == "m" else 1000)) for number, unit in parts)


def transits_to(node: str, plant: Json, roles: dict[str, str]) -> dict[str, int]:
    """From each process, by the slowest path with the fewest hops in the red plane, which is the quicker."""
    links: defaultdict[str, dict[str, int]] = defaultdict(dict)
    for link in (each for each in plant["link"] if each.get("media", True)):
        for ends in product(link["a"], link["b"]):
            a, b = (end.replace("{plane}", "red") for end in ends)
            links[a][b] = links[b][a] = span_of(link.get("delay", "")) + span_of(link.get("jitter", ""))
    transits = {node: AT_EACH_PROCESS}
    front = [node]
    while front:
        reached: dict[str, int] = {}
        for near in front:
            for far in links[near].keys() - transits.keys():
                reached[far] = max(reached.get(far, 0), transits[near] + links[near][far] + AT_EACH_PROCESS)
        transits |= reached
        front = [name for name in reached if roles[name] == "router"]
    return transits


def sending_of(source: Json) -> list[list[int]]:
    """Each level's lag, and the longest time between its packets."""
    video, audio = source["video"], source["audio"]
    gaps = FRAME // video.get("packets_per_frame", 1), span_of(audio.get("packet_time", "1ms")), FRAME
    lags = (span_of(source[level].get("lag", "")) if source[level] is not True else 0 for level in LEVELS)
    return [[lag, gap] for lag, gap in zip(lags, gaps)]


def blank_record(file: Path, roles: dict[str, str]) -> Record:
    plant = tomllib.loads(file.read_text())
    sources = {
        name: [each["node"], each["audio"].get("node", each["node"]), each["node"]]
        for each in plant["source"]
        for name in names_of(each["name"])
    }
    destinations = {
        name: Destination(each["node"], int(each["link_offset"].removesuffix("ms")) * MS)
        for each in plant["destination"]
        for name in names_of(each["name"])
    }
    transits = {each.node: transits_to(each.node, plant, roles) for each in destinations.values()}
    sending = {name: sending_of(each) for each in plant["source"] for name in names_of(each["name"])}
    return Record(roles, sources, destinations, drawn=True, transits=transits, sending=sending)

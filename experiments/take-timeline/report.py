#!/usr/bin/env python3
"""report.py FOLDER: prints when each step of the big salvos ended, in ms from when they were due."""

import bisect
import itertools
import re
import statistics
import struct
import sys
from collections import defaultdict
from pathlib import Path

WINDOW_MS = 50
WEIGHED = {"joins", "backfill", "head start"}  # other takes' are among them, so a share counts as the last
Note = tuple[float, str, int, int]


def read(path: Path) -> list[Note]:
    notes = struct.iter_unpack("q16sii", path.read_bytes())
    return sorted((time / 1e6, what.rstrip(b"\0").decode(), a, b) for time, what, a, b in notes if time)


def kind_of(name: str) -> str | None:
    """Only the far venue and the faster plane can be the last."""
    if "blue" in name or re.match("venue[1-5]", name):
        return None
    return name if name.startswith("core") else re.sub(r"\d+", "", name)


def share(times: list[tuple[float, int]], part: float) -> float:
    sums = list(itertools.accumulate(weight for _, weight in times))
    return times[bisect.bisect_left(sums, part * sums[-1])][0]


def print_lateness(notes: list[Note]) -> None:
    """How late each step was at its last node, and the margins that it was given, in ms."""
    series: dict[str, dict[float, int]] = defaultdict(dict)
    for time, what, a, b in notes:
        if what.endswith(" m"):
            series[what + "argin"][time], series[what + "argin for stalls"][time] = a, b
        elif what.startswith("#") and len(what) > 1:
            series[what][b] = max(series[what].get(b, a), a)
    for what, values in sorted(series.items()):
        ordered = sorted(values.values())
        shares = [f"p{part} {ordered[len(ordered) * part // 100] / 1e3:.1f}" for part in (10, 50, 90, 99)]
        print(what[1:], len(ordered), *shares)
        if "big" in what:
            print("   ", *(f"{value / 1e3:.1f}" for value in values.values()))


def main() -> None:
    files = {path.name: read(path) for path in Path(sys.argv[1]).iterdir() if kind_of(path.name)}
    dues = [time - late / 1e3 for time, _, late, _ in files["lab"]]
    rows: dict[tuple[str, str], list[tuple[float, float, float]]] = defaultdict(list)
    turns: dict[int, list[float]] = defaultdict(list)
    for due in dues:
        if sum(abs(due - other) < WINDOW_MS for other in dues) > 1:
            continue
        seen: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(list)
        for name, notes in files.items():
            window = notes[bisect.bisect(notes, (due,)):bisect.bisect(notes, (due + WINDOW_MS,))]
            steps = {what for _, what, _, _ in window}
            kind = kind_of(name) or ""
            if kind.endswith("registry"):
                kind = "leader" if "planning" in steps else "follower"
                kind += ", asked" if "read" in steps else ""
            firsts = set()
            for time, what, a, b in window:
                if what[0] == "#" or what in ("hint", "push") and what in firsts:
                    continue
                firsts.add(what)
                ahead, size = (a / 1e3, b) if what.endswith("forecast") else (0, max(a, 1))
                seen[kind, what].append((time - due + ahead, size))
        if fetched := seen.get(("room-node", "fetched")):
            turns[int(due / 1e3) % 3].append(max(fetched)[0])
        for key, times in seen.items():
            times.sort()
            weighed = key[1] in WEIGHED
            first, last = (share(times, 0.05), share(times, 0.95)) if weighed else (times[0][0], times[-1][0])
            rows[key].append((first, last, sum(a for _, a in times) if weighed else max(a for _, a in times)))
    for turn, spans in sorted(turns.items()):
        print(f"media came, turn {turn}:", *(f"{span:.1f}" for span in sorted(spans)))
    print_lateness(max(files.values(), key=lambda notes: sum(note[1] == "planning" for note in notes)))
    print(f"{'where':20} {'step':16} salvos  first   last  worst   size")
    in_order = sorted(rows.items(), key=lambda row: statistics.median(sample[1] for sample in row[1]))
    for (kind, what), samples in in_order:
        firsts_, lasts, sizes = zip(*samples)
        print(f"{kind:20} {what:16} {len(samples):6} {statistics.median(firsts_):6.2f} "
              f"{statistics.median(lasts):6.2f} {max(lasts):6.2f} {statistics.median(sizes):6.0f}")


if __name__ == "__main__":
    main()

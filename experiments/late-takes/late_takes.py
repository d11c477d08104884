#!/usr/bin/env python3
"""late_takes.py REPORT.json FOLDER: a drill's figures, and what the traces show around each late take."""

import json
import re
import struct
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

SPANS = ("step", "woke", "write", "ckpt", "asrun", "poll", "status", "report", "apply", "fwd", "consider",
         "skim", "check", "starts")


class Line(NamedTuple):
    time: float
    who: str
    words: list[str]


def read(folder: Path) -> list[Line]:
    lines = []
    for path in folder.iterdir():
        who = re.sub(r"room(\d)-registry", r"R\1", path.stem).replace("room", "r").replace("-node", "n")
        for time, text in struct.iter_unpack("d120s", path.read_bytes()):
            if not time:
                break
            lines.append(Line(time, who, text.split(b"\0")[0].decode().split() or ["cut short"]))
    return sorted(lines)


def spread(values: list[float]) -> str:
    """The median, p90, p99 and the most."""
    ordered = sorted(values) or [0]
    return "/".join(f"{ordered[int((len(ordered) - 1) * part)]:.3g}" for part in (0.5, 0.9, 0.99, 1))


def print_figures(report: Any) -> None:
    for kind in ("salvo", "small_salvo", "single", "renamed"):
        if (of := report["take_ms"][kind])["count"]:
            print(f"{kind[:3]} !{of['failed']} {spread([each for each in of['samples'] if each])}", end=" ")
    unclean = {cause: count for cause, count in report["frames"]["unclean"].items() if count}
    print(f"{report['cores']:.1f}c", unclean, report["violation_counts"], *report.get("host", {}).values())


def print_plans(lines: list[Line], due: dict[str, float]) -> None:
    plans = [line for line in lines if line.words[0] == "plan" and line.words[1] in due]
    for name, least, most in (("one", 1, 1), ("big", 100, 9000)):
        mine = [line for line in plans if least <= int(line.words[2]) <= most]
        print(name, "armed", sum(line.words[3] == "A" for line in mine), "at",
              spread([line.time - due[line.words[1]] for line in mine]),
              *(f"{what} {spread([float(line.words[at]) for line in mine])}"
                for what, at in (("e", 6), ("m", 9), ("h", 12), ("w", 18))))
    big = [[float(line.words[at]) for at in (5, 6, 8, 9, 14)] for line in plans if int(line.words[2]) > 100]
    print("by e", spread([each[0] + each[1] for each in big]), "m",
          spread([each[2] + each[3] for each in big]), "s", spread([each[4] for each in big]))
    came: dict[str, dict[str, float]] = defaultdict(dict)
    for _, step, salvo, late in (line.words for line in lines if line.words[0] == "came"):
        came[step][salvo] = max(came[step].get(salvo, -99), float(late))
    print(*(f"{step} {spread(list(came[step].values()))}" for step in sorted(came)))


def print_take(take: Any, lines: list[Line], due: float) -> None:
    cause = re.sub(r'"|room|-node|-registry|its |reached | behind time| the frame| ms', "", take["slowest"])
    print(f"*{take['at_s']:.3f} x{take['routes']} {take['take_ms']} {cause[-48:]}:", end="")
    for time, who, (what, *rest) in (line for line in lines if -2 < line.time - due < 300):
        if what in ("plan", "push", "arm") and rest[0] == take["id"]:
            text = "".join(each if each.isalpha() else f"{float(each):+.0f}" for each in rest[2:-2])
            print(f" {time - due:.0f}{who}{what[:2]}{text or ','.join(rest[1:])}", end="")
        elif what in SPANS and who[0] == "R" and float(rest[0]) > 3 and time - due - float(rest[0]) < 15:
            switches = rest[-1] if what == "step" else ""
            print(f" {time - due:.0f}{who}{what[:4]}{','.join(rest[:2])}{switches}", end="")
    print()


def print_late_frames(lines: list[Line], start: float) -> None:
    """By tenth of a second: how many were held for a take or not, and what held their nodes up."""
    late: dict[int, list[Line]] = defaultdict(list)
    for line in lines:
        if line.words[0] == "late":
            late[int((line.time - start) / 100)].append(line)
    for _, group in sorted(late.items(), key=lambda item: -len(item[1]))[:4]:
        nodes = Counter(line.who for line in group)
        near = [line for line in lines if line.who in nodes and line.words[0] in SPANS
                and group[0].time - 5 < line.time < group[-1].time + 5]
        worst = sorted(near, key=lambda line: -float(line.words[1]))[:2]
        held = sum(line.words[2] == "1" for line in group)
        print(f"late {(group[0].time - start) / 1e3:.3f} {held}/{len(group)} on {len(nodes)}",
              max(float(line.words[1]) for line in group), *(",".join(line.words) for line in worst))


def main() -> None:
    report = json.loads(Path(sys.argv[1]).read_text())
    print_figures(report)
    lines = read(Path(sys.argv[2]))
    due = {}
    for time, _, words in lines:
        if words[0] == "due" and (found := re.search('"id":"(.*?)"', "".join(words))):
            due[found[1]] = time - float(words[1])
    worst = [take for take in report["frames_over_floor"]["worst"] if take["id"] in due]
    if not worst:
        return
    start = due[worst[0]["id"]] - worst[0]["at_s"] * 1e3
    lines = [line for line in lines if 0 < line.time - start < report["seconds"] * 1e3]
    for what in SPANS:
        if times := [float(words[1]) for _, who, words in lines if words[0] == what and who[0] == "R"]:
            print(f"{what} {len(times)}:{sorted(times)[len(times) // 2]}/{max(times)}", end=" ")
    print("doubts", sum(line.words[0] == "doubt" for line in lines))
    print_plans(lines, due)
    print_late_frames(lines, start)
    shown: list[float] = []
    for take in sorted(worst, key=lambda take: (take["take_ms"] is not None, take["routes"] < 100)):
        if all(abs(take["at_s"] - other) > 0.05 for other in shown):
            shown.append(take["at_s"])
            print_take(take, lines, due[take["id"]])


if __name__ == "__main__":
    main()

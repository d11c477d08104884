"""Holds the as-run log, and what each undo chose, against the rings."""

from bisect import bisect_left

from .check_answers import told
from .history import Salvo, Take, levels_of
from .reach import died_about
from .record import LEVELS, STARTING, Glimpse, Line, Record, Run
from .verdict import Verdict


def shown(runs: list[Run], level: int, frame: int) -> str | None:
    """The source on this level, if the frame was read and its node had routes."""
    index = bisect_left(runs, frame, key=lambda run: run.last)
    if index == len(runs) or runs[index].first > frame or STARTING in runs[index].marks:
        return None
    return runs[index].labels[level]


def is_unknown(record: Record, name: str, level: int, source: str | None) -> bool:
    """Whether a restart left it unknown that this source played. What follows it then need not name it."""
    return (LEVELS[level], source, "unconfirmed") in (
        (line.level, line.to, line.result) for line in record.as_run.get(name, [])
    )


def is_restarting(record: Record, name: str, frame: int) -> bool:
    due = record.destinations[name].due(frame)
    return died_about(record, name, due, due)


def played_of(lines: list[Line]) -> list[Line]:
    return [line for line in lines if line.result in ("cut", "resumed", "reverted") and line.frame]


def check_line(record: Record, name: str, line: Line, glimpse: Glimpse | None, verdict: Verdict) -> None:
    """During the run `from` may be unknown, until the node has reported on an earlier take."""
    runs, level = record.outputs[name], LEVELS.index(line.level)
    before, after = shown(runs, level, line.frame - 1), shown(runs, level, line.frame)
    if line.result == "resumed":  # its frame is one by which it was playing
        before = None
    elif line.was == "(unknown)" and (glimpse or is_unknown(record, name, level, before)):
        before = None
    elif before and before != line.was and is_restarting(record, name, line.frame):
        # A node that starts has its routes before their media, so what came before may be only blanks.
        before = None if next(run for run in runs if run.last >= line.frame - 1).marks[level] else before
    if after:
        log = f"{glimpse.via} at {record.at(glimpse.done)}" if glimpse else "the log"
        verdict.expect(
            "as-run meanwhile" if glimpse else "as-run true",
            after == line.to and before in (None, line.was),
            lambda: f"{name} went from {before} to {after} at "
            f"{record.at(record.destinations[name].due(line.frame))}, but {log} has {line}",
        )


def check_glimpses(record: Record, verdict: Verdict) -> None:
    first = {
        (each.destination, line): each for each in reversed(record.glimpses) for line in played_of(each.lines)
    }
    for (name, line), glimpse in first.items():
        if name in record.outputs:
            check_line(record, name, line, glimpse, verdict)


def check_log(record: Record, name: str, verdict: Verdict) -> None:
    runs, lines = record.outputs[name], record.as_run[name]
    destination, played = record.destinations[name], played_of(lines)
    for line in played:
        check_line(record, name, line, None, verdict)
    listed = {(line.level, line.frame, line.to) for line in played}
    # What a node did just before it died cannot be known, but must not be denied.
    doubted = {(line.level, line.to) for line in lines if line.result in ("unconfirmed", "resumed")}
    for old, new in zip(runs, runs[1:]):
        for level, key in enumerate(LEVELS):
            before, after = shown(runs, level, new.first - 1), shown(runs, level, new.first)
            if before and after and before != after:
                verdict.expect(
                    "as-run whole",
                    (key, new.first, after) in listed
                    or ((key, after) in doubted and is_restarting(record, name, new.first)),
                    lambda: f"{name} {key} went from {before} to {after} on {new.first}, at "
                    f"{record.at(destination.due(new.first))}; the log has "
                    f"{[line for line in lines if (line.level, line.to) == (key, after)][-2:]}",
                )


def check_levels(record: Record, salvo: Salvo, verdict: Verdict) -> None:
    """A look-up names the sources of a take that is still waiting, too."""
    asked = {route["destination"]: levels_of(route) for route in salvo.body["routes"]}
    for call in (call for call in salvo.verdicts if call.method == "GET"):
        for route in (route for route in call.reply["routes"] if route["state"] == "accepted"):
            named = {LEVELS.index(each["level"]): each["to"] for each in route.get("levels", [])}
            right = named == asked[route["destination"]]
            verdict.expect("as-run asked", right, lambda: f"{route}: {told(record, call)}")


def played_unread(runs: list[Run], takes: list[Take], level: int, source: str, undo: Take) -> bool:
    """Whether a take of this source was named for a frame before the undo that the reader missed."""
    return any(
        old.last < take.frame < min(new.first, undo.place)
        for old, new in zip(runs, runs[1:])
        if new.unread_before
        for take in takes
        if take.levels.get(level) == source and take.state != "rejected"
    )


def check_undo(
    record: Record, name: str, takes: list[Take], undo: Take, undone: Take, verdict: Verdict
) -> None:
    runs = record.outputs[name]
    for level, source in undo.levels.items():
        before = shown(runs, level, undone.cuts[0] - 1) if undone.cuts else None
        before = None if is_unknown(record, name, level, before) else before
        earlier = {run.labels[level] for run in runs if run.first < undo.place}
        if not before and source not in earlier and played_unread(runs, takes, level, source, undo):
            verdict.notes["undos went back to what may have played in frames that were not read"] += 1
            continue
        verdict.expect(
            "undo played",
            source == before if before else source in earlier,
            lambda: f"{name}: {undo} undid {undone}, before which level {level} played {before}",
        )


def check(record: Record, salvos: dict[str, Salvo], takes: dict[str, list[Take]], verdict: Verdict) -> None:
    """Call it once the cuts have been explained."""
    check_glimpses(record, verdict)
    for salvo in salvos.values():
        check_levels(record, salvo, verdict)
    for name, its_takes in takes.items():
        if name in record.as_run:
            check_log(record, name, verdict)
        by_id = {take.salvo: take for take in its_takes}
        for take in its_takes:
            if take.salvo in salvos and (undone := salvos[take.salvo].body.get("undoes")):
                check_undo(record, name, its_takes, take, by_id[undone], verdict)

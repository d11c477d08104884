"""Checks what each frame holds, and whether the frames that no fault excuses are clean."""

from bisect import bisect_right
from dataclasses import replace
from itertools import groupby

from .lives import spans_of
from .reach import CUTS, LONGEST_BLIP, STEPS, aftermath, harms_media, is_of_one_plane, is_of_registry
from .reach import until_routed
from .record import CLOCK_MARKS, CLOCK_SLACK, FRAME, MS, NEVER, SECOND, STARTING, Record, Run
from .verdict import Verdict

ONE_SAMPLE = SECOND / 48_000
LONGEST_MUTE = 2 * SECOND  # by docs/clocks.md
SETTLING = 1500 * MS  # by then a new link is up, and flows have left an old one


def clocks_of(record: Record, run: Run, unmarked: bool = False) -> set[str]:
    return {
        record.sources[source][level]
        for level, source in enumerate(run.labels)
        if source and not (unmarked and run.marks[level])
    }


def just_jumped(record: Record, clocks: set[str], run: Run, kinds: list[str]) -> bool:
    """Whether all the run was captured as this one clock jumped, or while it recovered."""
    faults = aftermath(record, run.last * FRAME, (run.first + 2) * FRAME + CLOCK_SLACK)
    return any(fault.kind in kinds and clocks <= set(fault.targets) for fault in faults)


def check_contents(record: Record, name: str, run: Run, verdict: Verdict) -> None:
    destination, frames = record.destinations[name], run.last - run.first + 1
    due = destination.due(run.first)

    def evidence() -> str:
        return f"{name} at {record.at(due)}: {run}"

    right = ["blank" if mark else source for source, mark in zip(run.labels, run.marks)]
    verdict.expect("P2 intact", run.payloads == right and run.due_error == 0, evidence, frames)
    clocks = clocks_of(record, run, unmarked=True)
    # When all its clocks step at once, so does the signal's notion of true time, within one frame.
    captured = run.first * FRAME
    stepped = frames <= 2 and any(
        fault.kind in STEPS
        and clocks <= set(fault.targets)
        and fault.earliest - 2 * FRAME - CLOCK_SLACK < captured
        and captured < fault.start + CLOCK_SLACK + LONGEST_BLIP * (fault.kind == "clock_blip")
        for fault in record.faults
    )
    if len(clocks) > 1:
        skew = run.skew_at_start if stepped else run.skew
        verdict.expect("P3 two_clocks", skew <= ONE_SAMPLE, evidence, frames)
        for fault in record.during(run.first * FRAME - SECOND, (run.last + 1) * FRAME):
            if fault.kind in ("clock_blip", "joint_step") and clocks & set(fault.targets):
                verdict.expect("P3 stepped", skew <= ONE_SAMPLE, evidence)
    elif run.marks.count(0) > 1:
        # A clock that makes up a jump runs up to 4% off, so only the frame's start can be compared.
        turning = just_jumped(record, clocks, run, ["clock_jump", "clock_blip", "joint_step"])
        skew = run.skew_at_start if stepped or turning else run.skew
        verdict.expect("P3 aligned", skew <= ONE_SAMPLE, evidence, frames)
    if any(mark in CLOCK_MARKS for mark in run.marks):
        clocks = clocks_of(record, run)
        parted = frames <= 2 and just_jumped(record, clocks, run, ["clock_jump"])
        right_mark = run.marks[0] not in CLOCK_MARKS and (len(clocks) > 1 or parted)
        verdict.expect("P3 marks", right_mark, evidence, frames)


def check_mutes(record: Record, name: str, verdict: Verdict) -> None:
    """Clocks are judged by when a frame was captured."""
    for muted, group in groupby(record.outputs[name], lambda run: run.marks[1] in CLOCK_MARKS):
        runs = list(group)
        if muted:
            start, end = runs[0].first * FRAME, (runs[-1].last + 1) * FRAME
            nodes = {record.destinations[name].node}.union(*(clocks_of(record, run) for run in runs))
            causes = [
                fault.start + LONGEST_BLIP if fault.kind in STEPS else fault.latest
                for fault in record.during(start - LONGEST_MUTE, end)
                if any(each in nodes or record.roles.get(each) == "router" for each in fault.targets)
            ]
            lasted = end - max([start, *causes])
            if lasted > LONGEST_MUTE:
                verdict.notes[f"mutes outlasted their cause by over {lasted // SECOND} s"] += 1
            verdict.expect(
                "P3 unmutes",
                lasted <= LONGEST_MUTE,
                lambda: f"{name} was muted from {record.at(start)} to {record.at(end)}: {runs[-1].labels}",
            )


def check_routes_kept(record: Record, name: str, old: Run, new: Run, verdict: Verdict) -> None:
    destination = record.destinations[name]
    verdict.expect("P2 intact", old.last < new.first, lambda: f"{name}: frame {new.first} after {old.last}")
    if None not in old.labels:
        faults = record.during(destination.due(old.last) - CLOCK_SLACK, destination.due(new.first))
        killed = any(fault.kind == "kill" and destination.node in fault.targets for fault in faults)
        kept = None not in new.labels and (STARTING not in new.marks or STARTING in old.marks)
        verdict.expect("P5 keeps_routes", kept or killed, lambda: f"{name}: {new} after {old}")


def statement_for(record: Record, due: int, nodes: set[str]) -> str | None:
    """Which promise says that this frame is clean, if any does."""
    faults = aftermath(record, due, due + CLOCK_SLACK)
    planes = {fault.targets[0].split("-")[1] for fault in faults if is_of_one_plane(record, fault)}
    if len(planes) > 1 or any(harms_media(record, fault, nodes) for fault in faults):
        return None
    if record.drawn and any("router" in map(record.roles.get, fault.targets) for fault in faults):
        return None  # the route may have only one plane, and may pass through any site
    if planes:
        return "P6 hitless"
    if any(is_of_registry(record, fault) or fault.kind in CUTS for fault in record.during(due, due)):
        return "P5 plays_on"
    if any(call.method == "apply" and call.sent <= due < call.sent + SETTLING for call in record.edits):
        return "edit hitless"
    return "P3 clean"


def check_clean(record: Record, name: str, run: Run, clean: bool, edges: list[int], verdict: Verdict) -> None:
    """Judges the run in pieces, between the instants at which the faults that bear on it can change."""
    destination = record.destinations[name]
    nodes = {destination.node} | clocks_of(record, run)
    frame = run.first
    while frame <= run.last:
        due = destination.due(frame)
        end = min(run.last + 1, destination.first_due_from(edges[bisect_right(edges, due)]))
        if statement := statement_for(record, due, nodes):
            verdict.expect(statement, clean, lambda: f"{name} at {record.at(due)}: {run}", end - frame)
        frame = end


def check(record: Record, verdict: Verdict) -> None:
    record = replace(record, faults=[until_routed(record, fault) for fault in record.faults])
    edges = sorted(
        [NEVER]
        + [call.sent + after for call in record.edits if call.method == "apply" for after in (0, SETTLING)]
        + [
            edge
            for fault in record.faults
            for edge in (
                fault.earliest - CLOCK_SLACK,
                fault.earliest,
                fault.latest,
                fault.latest + 3 * SECOND,
            )
        ]
    )
    added = spans_of(record)
    for name, runs in record.outputs.items():
        for run in runs:
            check_contents(record, name, run, verdict)
        check_mutes(record, name, verdict)
        if name in added:  # no frame is owed once its removal is asked for
            end = record.destinations[name].first_due_from(added[name].surely_until - CLOCK_SLACK)
            runs = [run._replace(last=min(run.last, end - 1)) for run in runs if run.first < end]
        for run in runs:
            check_clean(record, name, run, not any(run.marks) and not run.late, edges, verdict)
        for old, new in zip(runs, runs[1:]):
            check_routes_kept(record, name, old, new, verdict)
            if not new.unread_before:
                skipped = old._replace(first=old.last + 1, last=new.first - 1, payloads=["skipped"] * 3)
                check_clean(record, name, skipped, False, edges, verdict)
    two_clocks = [run for runs in record.outputs.values() for run in runs if len(clocks_of(record, run)) > 1]
    if two_clocks:
        verdict.expect("P3 plays", any(not any(run.marks) for run in two_clocks), lambda: "none ever played")
    unread = sum(run.unread_before for runs in record.outputs.values() for run in runs)
    verdict.notes["gaps where the ring reader fell behind, which shows that the host stalled"] = unread

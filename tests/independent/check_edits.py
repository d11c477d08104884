"""Checks changes to the running plant, and locks."""

from dataclasses import replace
from itertools import pairwise

from .check_answers import told
from .check_as_run import shown
from .check_frames import check_contents
from .history import Salvo, Take, may_restate
from .lives import Span, edits_of, locks_of, spans_of
from .record import CLOCK_SLACK, NEVER, SECOND, Record, Run
from .verdict import Verdict


def unread(record: Record, start: int, end: int) -> bool:
    """Whether the ring reader fell behind in this span, as it does when the host starves it."""
    return any(
        record.destinations[name].due(old.last) < end and start < record.destinations[name].due(new.first)
        for name, runs in record.outputs.items()
        for old, new in pairwise(runs)
        if new.unread_before
    )


def once_playing(record: Record, verdict: Verdict) -> Record:
    """The record with each added destination's output from its first clean frame that was read."""
    outputs = dict(record.outputs)
    for name, span in spans_of(record).items():
        if name not in record.destinations:
            continue
        runs = outputs.pop(name, [])
        first = next((index for index, run in enumerate(runs) if not any(run.marks)), len(runs))
        source = next(each for each in span.opening.body["adds"] if each in record.sources)
        for run in runs[:first]:
            check_contents(record, name, run, verdict)
        if runs[first:]:
            outputs[name] = runs[first:]
        plays = first < len(runs) and runs[first].payloads == [source] * 3
        if not plays and any(run.unread_before for run in runs[:first + 1]):
            verdict.notes["added destinations began in frames that were not read"] += 1
            if runs[first:]:  # its first route stands in for those, so what follows must still be explained
                frame = record.destinations[name].first_due_from(span.opening.sent - SECOND)
                begun = Run(frame, frame, [source] * 3, [0] * 3, [source] * 3, 0, False, False, 0)
                outputs[name] = [begun, runs[first]._replace(unread_before=True), *runs[first + 1:]]
        elif runs or not unread(record, span.opening.sent, span.surely_until):
            verdict.expect("edit plays", plays, lambda: f"{name} began with {runs[:first + 1]}")
        else:
            verdict.notes["added destinations came and went while the ring reader was behind"] += 1
    return replace(record, outputs=outputs)


def check_answers(record: Record, verdict: Verdict) -> None:
    first = {call.id: call for call in reversed(record.edits)}
    for call in record.edits:
        if call is not first[call.id]:
            verdict.expect(
                "edit same_answer",
                call.reply.get("outcome") == first[call.id].reply["outcome"],
                lambda: f"{told(record, first[call.id])} BUT {told(record, call)}",
            )


def check_listed(record: Record, spans: dict[str, Span], verdict: Verdict) -> None:
    added = {name for call in record.edits for name in call.body.get("adds", [])} - set(record.sources)
    for listing in record.listings:
        for name in added if listing.confirmed else []:
            if (name in record.destinations) == (listing.what == "destinations"):
                span = spans.get(name)
                if name in listing.rows:
                    right = span and span.perhaps(listing.sent, listing.done)
                else:
                    right = not (span and span.surely(listing.sent, listing.done))
                verdict.expect(
                    "edit listed",
                    right,
                    lambda: f"{listing.via} at {record.at(listing.sent)} (events: {listing.streamed}) "
                    f"{'lists' if name in listing.rows else 'lacks'} {name}, {span and span.told(record)}",
                )


def check_editions(record: Record, verdict: Verdict) -> None:
    names: dict[tuple[str, int], str] = {}
    for edition in record.editions:
        moved = [
            name
            for kind in ("sources", "destinations")
            for number, name in enumerate(edition[kind])
            if name and names.setdefault((kind, number), name) != name
        ]
        verdict.expect("edit ids", not moved, lambda: f"edition {edition['edition']} moved {moved}")
    changes = len(edits_of(record, "apply"))
    for via, last in {edition["via"]: edition for edition in record.editions}.items():
        verdict.expect(
            "edit taken_up",
            (last["edition"], last["behind"]) == (changes, []),
            lambda: f"after {changes} changes {via} has edition {last['edition']}; behind: {last['behind']}",
        )
    for seen in record.replacements:
        right = seen["ready"] == 200 and sorted(seen["voters"]) == sorted(seen["replicas"])
        verdict.expect("edit voters", right, lambda: str(seen))
    for name, stopped in record.stopped.items():
        verdict.expect("edit stops", stopped, lambda: f"{name} still runs")


def check_in_use(record: Record, takes: dict[str, list[Take]], verdict: Verdict) -> None:
    locks = locks_of(record)
    removals = {call.id: call for call in reversed(record.edits) if "removes" in call.body}
    for call in removals.values():
        names = call.body["removes"]
        users = [name for name in names for span in locks[name] if span.surely(call.sent, call.done)]
        for destination, its_takes in takes.items():
            stand = [take for take in its_takes if take.state == "accepted"]
            users += [
                f"{destination} by {take}"
                for take in stand
                if destination not in names
                and take.levels.get(0) in names
                and not any(take.before(other) and other.sent < call.done for other in stand)
            ]
        verdict.expect(
            "edit in_use",
            not users or call.reply["outcome"] == "rejected",
            lambda: f"{users}: {told(record, call)}",
        )


def check_held(record: Record, name: str, take: Take, lock: Span, verdict: Verdict) -> None:
    """However slowly the two were stored, a take that stands makes no change long into the lock."""
    runs, due = record.outputs[name], record.destinations[name].due(take.frame)
    if take.state != "rejected" and not take.overrides and lock.surely(due - SECOND, due + CLOCK_SLACK):
        changed = any(
            shown(runs, level, take.frame - 1) not in (None, source)
            and shown(runs, level, take.frame) == source
            for level, source in take.levels.items()
        )
        right = take.state != "accepted" or take.frame not in take.cuts or not changed
        verdict.expect("lock holds", right, lambda: f"{name}: {take}, {lock.told(record)}")


def check_locks(
    record: Record, salvos: dict[str, Salvo], takes: dict[str, list[Take]], verdict: Verdict
) -> None:
    locks = locks_of(record)
    for salvo in salvos.values():
        for call in salvo.verdicts[:1]:
            asked = salvo.calls[0].sent, call.done
            for route in call.reply["routes"]:
                spans = locks[route["destination"]]
                if route.get("locked"):
                    right = any(span.perhaps(*asked) for span in spans)
                    verdict.expect("lock lifts", right, lambda: told(record, call))
                there = takes.get(route["destination"], [])
                passes = "override" in salvo.body or any(
                    may_restate(take, there, record.destinations[route["destination"]], *asked)
                    for take in there
                    if take.salvo == call.id
                )
                if any(span.surely(*asked) for span in spans) and not passes:
                    verdict.expect("lock rejects", route["state"] == "rejected", lambda: told(record, call))
    for name, its_takes in takes.items():
        for span in locks[name]:
            for take in its_takes:
                check_held(record, name, take, span, verdict)
                lock = span.opening
                if may_restate(take, its_takes, record.destinations[name], lock.sent, lock.done):
                    continue
                due = record.destinations[name].due(take.place) if take.acknowledged < NEVER else 0
                if take.acknowledged < span.opening.sent and span.opening.done + SECOND < due:
                    verdict.expect(
                        "lock cancels",
                        take.state == "cancelled",
                        lambda: f"{name}: {take}, {span.told(record)}",
                    )


def check(record: Record, salvos: dict[str, Salvo], takes: dict[str, list[Take]], verdict: Verdict) -> None:
    check_answers(record, verdict)
    check_listed(record, spans_of(record), verdict)
    check_editions(record, verdict)
    check_in_use(record, takes, verdict)
    check_locks(record, salvos, takes, verdict)

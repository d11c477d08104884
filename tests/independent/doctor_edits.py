"""Forgeries for the statements about changes of plant, locks and put-backs."""

from collections.abc import Iterator
from dataclasses import replace

from .lives import locks_of, spans_of
from .record import ABSENT, Call, Json, Record

Forgery = tuple[str, Record]


def concerned(record: Record) -> set[str]:
    """A few destinations that between them met every kind of edit."""
    added = [name for name in spans_of(record) if name in record.outputs]
    benches = {
        route["destination"]
        for call in record.calls
        for route in call.body.get("routes", [])
        if "guest" in route.get("source", "")
    }
    locked = sorted(set(locks_of(record)) - set(added))
    undone = [call.body["routes"][0]["destination"] for call in record.calls if "undoes" in call.body]
    failed = [
        route["destination"]
        for call in record.calls
        for route in call.reply.get("routes", [])
        if route["state"] == "failed" and call.id.startswith("cue")
    ]
    return {*added, *benches, *undone[:1], *failed[:1], *locked[:2], *list(record.put_backs)[:1]}


def with_edits(record: Record, method: str, key: str, reply: Json) -> Record:
    def changed(call: Call) -> Call:
        return call._replace(reply=call.reply | reply) if call.method == method and key in call.body else call

    return replace(record, edits=[changed(call) for call in record.edits])


def forged_changes(record: Record) -> Iterator[Forgery]:
    denied = record.edits[-1]._replace(reply={"outcome": "not_found"})
    yield "edit same_answer", replace(record, edits=[*record.edits, denied])
    last = record.editions[-1]
    yield "edit ids", replace(record, editions=[*record.editions, last | {"sources": last["sources"][1:]}])
    for forged in ({"edition": last["edition"] + 1}, {"behind": [{"name": "core-red"}]}):
        yield "edit taken_up", replace(record, editions=[*record.editions, last | forged])
    for voters, ready in ((["old", "new"], 200), (["new"], 503)):
        seen = {"replicas": ["new"], "voters": voters, "ready": ready}
        yield "edit voters", replace(record, replacements=[seen])
    yield "edit stops", replace(record, stopped=dict.fromkeys(record.stopped, False))
    yield "edit listed", with_edits(record, "apply", "removes", {"outcome": "rejected"})
    granted = with_edits(record, "apply", "removes", {"outcome": "accepted"})
    added = spans_of(record)
    unlisted = [
        each._replace(rows={name: row for name, row in each.rows.items() if name not in added})
        for each in record.listings
    ]
    yield "edit listed", replace(record, listings=unlisted)
    yield "edit in_use", replace(granted, edits=[call for call in granted.edits if call.method == "apply"])
    yield "edit in_use", replace(granted, calls=[])
    ringless = {name: runs for name, runs in record.outputs.items() if name not in added}
    yield "edit plays", replace(record, outputs=ringless)


def forged_locks(record: Record, name: str, scheduled: Call) -> Iterator[Forgery]:
    """`scheduled` was accepted for the destination over a second ahead, and stood."""
    yield "lock lifts", with_edits(record, "lock", "reason", {"outcome": "rejected"})
    yield "lock rejects", with_edits(record, "unlock", "destinations", {"outcome": "rejected"})
    instant = scheduled.done + 1
    lock = Call(
        "lock", "forged", {"destinations": [name]}, "", instant, instant, 201, {"outcome": "accepted"}
    )
    for statement in ("lock cancels", "lock holds"):
        yield statement, replace(record, edits=[*record.edits, lock])


def forged_cuts(record: Record) -> Iterator[Forgery]:
    late = {name: [frame + 1 for frame in frames] for name, frames in record.put_backs.items()}
    yield "P2 put_back", replace(record, put_backs=late)
    black = {
        name: [run._replace(marks=[ABSENT] * 3) for run in runs] for name, runs in record.outputs.items()
    }
    for statement in ("P2 has_media", "edit hitless"):
        yield statement, replace(record, outputs=black, faults=[])

    def failed(call: Call) -> Call:
        routes = [
            route | {"state": "failed"} if route["state"] == "accepted" else route
            for route in call.reply.get("routes", [])
        ]
        return call._replace(
            body=call.body and call.body | {"force": True}, reply=call.reply | {"routes": routes}
        )

    yield "P2 forced", replace(record, calls=[failed(call) for call in record.calls])

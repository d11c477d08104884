"""Checks the statuses that say worse than `live`: `failed`, `degraded`, a lossy plane, and IS-04's list."""

from itertools import pairwise

from .check_status import read
from .history import Take
from .lives import Span, edits_of, spans_of
from .reach import HALTS
from .record import FRAME, MS, SECOND, Listing, Record
from .verdict import Verdict

EVIDENCE = 2200 * MS  # the oldest report that a status may rest on


def check_failed(
    record: Record, name: str, takes: list[Take], reads: list[Listing], verdict: Verdict
) -> None:
    """An acknowledgement or another take clears a failure. One that raced it may or may not have."""
    clearings = [
        (None, call.sent, call.done)
        for call in edits_of(record, "acknowledge")
        if name in call.body["destinations"]
    ]
    failures = [take for take in takes if take.state == "failed"]
    others = [(take, take.sent, take.acknowledged) for take in takes if take.state != "rejected"]
    for listing in reads:
        status = listing.rows[name][0]
        standing, possible = [], []
        for failure in (take for take in failures if take.sent < listing.done):
            after = [
                (sent, done)
                for take, sent, done in (*clearings, *others)
                if take is not failure
                and sent < listing.done
                and (done > failure.sent or (take and not take.before(failure)))
            ]
            standing += [failure] * (failure.failed < listing.sent and not after)
            cleared = any(failure.failed < sent and done < listing.sent for sent, done in after)
            possible += [failure] * (not cleared)
        if standing:
            right = status in ("failed", "stale")
            verdict.expect("P4 failed", right, lambda: f"{read(record, listing, name)}: {standing[0]}")
        if status == "failed" or (failures and not possible and failures[0].sent < listing.sent):
            verdict.expect("P4 cleared", status != "failed" or possible, lambda: read(record, listing, name))


def check_degraded(record: Record, name: str, reads: list[Listing], verdict: Verdict) -> None:
    """All between two good frames, marked or skipped, is one run of losses. A long one is an outage."""
    destination = record.destinations[name]
    unmarked = [(index, run) for index, run in enumerate(record.outputs[name]) if not any(run.marks)]
    losses = [
        (destination.due(old.last + 1), destination.due(new.first))
        for (at, old), (until, new) in pairwise(unmarked)
        if not any(run.unread_before for run in record.outputs[name][at + 1:until + 1])
    ]
    short = [(start, end) for start, end in losses if 0 < end - start < 500 * MS]
    for listing in reads if len(short) > 1 else []:
        # Whichever report the status rests on, these had happened, and under 4 s before it.
        since, until = listing.done - 3900 * MS, listing.sent - EVIDENCE
        seen = [end - start for start, end in short if since < start and end < until]
        if len(seen) > 1 and sum(seen) >= 3 * FRAME:
            faults = record.during(listing.sent - 4 * SECOND, listing.done)
            if not any(fault.kind == "kill" and destination.node in fault.targets for fault in faults):
                status = listing.rows[name][0]
                verdict.expect("P4 degraded", status != "live", lambda: read(record, listing, name))


def check_plane(record: Record, listing: Listing, added: dict[str, Span], verdict: Verdict) -> None:
    """Every route passes the router at fault. But the far end of a link plays the fault, so an added router
    that was never told of it gives its own room a sound path."""
    for kind, lasted in (("lossy", EVIDENCE), ("late", 3 * SECOND)):
        span = listing.sent - lasted, listing.done
        for fault in (each for each in record.throughout(*span) if each.kind == kind):
            plane, told = fault.targets[0].split("-")[1], record.told.get(str(fault.earliest), [])
            spared = {
                name.split("-")[0]
                for name, life in added.items()
                if f"-{plane}-spare" in name and name not in told and life.perhaps(*span)
            }
            for name, row in listing.rows.items():
                if row[0] == "live" and name.split("-")[0] not in spared:
                    verdict.expect(f"P6 {kind}", row[1] != "both", lambda: read(record, listing, name))


def check_is04(record: Record, verdict: Verdict) -> None:
    for listing in record.is04:
        for fault in record.throughout(listing.sent - 12 * SECOND, listing.done):
            for name in fault.targets if fault.kind in HALTS else []:
                verdict.expect("P4 is04", name not in listing.rows, lambda: read(record, listing, name))
        if listing.sent > record.healed:
            players = {each.node for each in record.destinations.values()} & set(record.roles)
            missing = (set(record.named("node")) if listing.what == "nodes" else players) - set(listing.rows)
            verdict.expect("P4 is04_back", not missing, lambda: f"{listing.what}: {missing} are missing")


def check(record: Record, takes: dict[str, list[Take]], verdict: Verdict) -> None:
    confirmed = [each for each in record.listings if each.what == "destinations" and each.confirmed]
    for name, its_takes in takes.items():
        reads = [each for each in confirmed if name in each.rows]
        check_failed(record, name, its_takes, reads, verdict)
        check_degraded(record, name, reads, verdict)
    added = spans_of(record)
    for listing in confirmed:
        check_plane(record, listing, added, verdict)
    check_is04(record, verdict)

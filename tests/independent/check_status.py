"""Checks every status read against the outputs, the acknowledged takes and the faults."""

from bisect import bisect_left

from .history import Take
from .lives import Span, spans_of
from .reach import HALTS, is_of_one_plane, without_quorum
from .record import CLOCK_SLACK, MS, SECOND, Listing, Record
from .verdict import Verdict


def read(record: Record, listing: Listing, name: str) -> str:
    when = f"{record.at(listing.sent)} to {record.at(listing.done)}"
    return f"{listing.via}{' events' * listing.streamed}, {when}: {name} {listing.rows.get(name)}"


def was_output(record: Record, name: str, wanted: list[str], listing: Listing) -> bool:
    destination, runs = record.destinations[name], record.outputs.get(name, [])
    first = destination.first_due_from(listing.sent - 3 * SECOND)
    last = destination.first_due_from(listing.done + CLOCK_SLACK)
    for index in range(bisect_left(runs, first, key=lambda run: run.last), len(runs)):
        run = runs[index]
        unread = run.unread_before and first < run.first and (not index or runs[index - 1].last < last)
        if unread or (run.first <= last and run.payloads == wanted):
            return True
        if run.first > last:
            break
    return False


def check_wanted(
    record: Record, name: str, takes: list[Take], listings: list[Listing], verdict: Verdict
) -> None:
    """Each level must show the last take acknowledged and due, or one that may have come after it."""
    destination = record.destinations[name]
    for level in range(3):
        known = [take for take in takes if level in take.levels and take.state != "rejected"]
        binding = sorted(
            (
                (max(take.acknowledged, destination.due(take.frame) + CLOCK_SLACK), take)
                for take in known
                if take.state == "accepted"
            ),
            key=lambda pair: -pair[0],
        )
        floor = takes[0]
        for listing in listings:
            while binding and binding[-1][0] < listing.sent:
                floor = max(floor, binding.pop()[1], key=lambda take: (take.place, take.sent))
            source = listing.rows[name][2 + level]
            right = source == floor.levels[level] or any(
                take.levels[level] == source
                and not take.before(floor)
                and take.sent < listing.done
                and take.cancelled > listing.sent
                for take in known
            )
            verdict.expect("P1 wanted", right, lambda: f"{read(record, listing, name)} after {floor}")


def check_stale(record: Record, listing: Listing, verdict: Verdict) -> None:
    of_nodes = listing.what == "nodes"
    for statement, age in (
        ("P4 stale", 12 * SECOND),
        ("P4 stale_soon", (4 if of_nodes else 2) * SECOND + 200 * MS),
    ):
        dead = {
            target
            for fault in record.throughout(listing.sent - age, listing.done)
            if fault.kind in HALTS
            for target in fault.targets
        }
        for name, row in listing.rows.items() if dead else []:
            if (name if of_nodes else record.destinations[name].node) in dead:
                verdict.expect(statement, row[0] == "stale", lambda: read(record, listing, name))


def check_live(record: Record, listing: Listing, unread: set[str], verdict: Verdict) -> None:
    live = [name for name, row in listing.rows.items() if row[0] == "live"]
    for name in set(live) - unread:
        verdict.expect(
            "P4 live",
            was_output(record, name, listing.rows[name][2:], listing),
            lambda: read(record, listing, name),
        )
    faults = record.throughout(listing.sent - 50 * MS, listing.done)
    if not listing.confirmed or without_quorum(record, listing.via, faults):
        verdict.expect("P4 quorum", not live, lambda: read(record, listing, live[0]))


def check_protection(record: Record, listing: Listing, added: dict[str, Span], verdict: Verdict) -> None:
    for fault in record.throughout(listing.sent - 3 * SECOND, listing.done):
        bypassed = any(
            name.startswith(f"{fault.targets[-1]}-spare")
            and span.perhaps(listing.sent - 3 * SECOND, listing.done)
            for name, span in added.items()
        )
        if bypassed or fault.kind in ("lossy", "late", "overload") or not is_of_one_plane(record, fault):
            continue
        site = fault.targets[-1].split("-")[0]
        for name, row in listing.rows.items():
            if row[0] == "live" and (site == "core" or any(end.startswith(site) for end in [name, *row[2:]])):
                verdict.expect(
                    "P6 shown", row[1] != "both", lambda: f"{read(record, listing, name)} in {fault[:2]}"
                )


def check(record: Record, takes: dict[str, list[Take]], verdict: Verdict) -> None:
    last: dict[str, Listing] = {}
    confirmed = []
    added = spans_of(record)
    for listing in sorted(record.listings, key=lambda listing: listing.sent):
        everything = set(record.roles) if listing.what == "nodes" else set(record.outputs) - set(added)
        missing = everything - set(listing.rows)
        verdict.expect("P4 listed", not missing, lambda: read(record, listing, min(missing)))
        check_stale(record, listing, verdict)
        if listing.streamed and listing.confirmed:  # it spans from the tick's time to the tick's arrival
            verdict.expect("P4 dated", listing.sent <= listing.done, lambda: read(record, listing, "a tick"))
        if listing.what == "destinations" and not missing:
            check_live(record, listing, set(added) - set(takes), verdict)
            if not record.drawn:
                check_protection(record, listing, added, verdict)
            last[listing.via] = listing
            confirmed += [listing] if listing.confirmed else []
    for name, its_takes in takes.items():
        check_wanted(record, name, its_takes, [each for each in confirmed if name in each.rows], verdict)
        for listing in (each for each in last.values() if name in each.rows):
            well = record.is_well(listing.rows[name])
            verdict.expect("P4 recovers", well, lambda: read(record, listing, name))

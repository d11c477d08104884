"""Checks that a cancel or lock reaches every take not known to have cut, even at a node that is cut off."""

from .check_answers import told
from .history import Salvo, Take
from .lives import locks_of
from .reach import CUTS, HALTS
from .record import CLOCK_SLACK, SECOND, Record
from .verdict import Verdict


def is_unheard(record: Record, node: str, start: int, end: int) -> bool:
    """Whether no replica at all can have heard from the node in this span."""
    replicas = set(record.named("registry"))
    return any(
        fault.kind in CUTS + HALTS and node in fault.targets and replicas.isdisjoint(fault.targets)
        for fault in record.throughout(start, end)
    )


def check_cancel(record: Record, salvo: Salvo, name: str, take: Take, verdict: Verdict) -> None:
    """From the first answer that shows a cancel to be in the log."""
    destination = record.destinations[name]
    said = [
        (call, route)
        for call in salvo.accounts
        for route in call.reply["routes"]
        if route["destination"] == name and route["state"] != "rejected"
    ]
    logged = [pair for pair in said if pair[0].method == "DELETE" or pair[1]["state"] == "cancelled"]
    if not logged:
        return
    first, route = min(logged, key=lambda pair: pair[0].done)
    frames = {each["frame"] for call, each in said if call.sent > first.done} - {None}
    verdict.expect(
        "cancel no_frame",
        frames <= {route["frame"] or take.place},
        lambda: f"{name}: {take} was given {frames} after {told(record, first)}",
    )
    # Its node has been silent since before the take was sent, so nothing can be known of it.
    if is_unheard(record, destination.node, take.sent, first.done):
        verdict.expect(
            "cancel cut_off",
            route["state"] == "cancelled" and route.get("unconfirmed"),
            lambda: f"{name}: {told(record, first)}",
        )


def check(record: Record, salvos: dict[str, Salvo], takes: dict[str, list[Take]], verdict: Verdict) -> None:
    locks = locks_of(record)
    for name, its_takes in takes.items():
        destination = record.destinations[name]
        for take in (take for take in its_takes if take.salvo in salvos and take.state != "rejected"):
            check_cancel(record, salvos[take.salvo], name, take, verdict)
            for lock in (span.opening for span in locks[name] if take.acknowledged < span.opening.sent):
                due = destination.due(take.frame)
                if is_unheard(record, destination.node, take.sent, lock.done):
                    right = take.state == "cancelled"
                elif take.frame != take.place and lock.sent < due + CLOCK_SLACK:
                    right = take.state != "accepted" or take.replaced or due < lock.done + SECOND
                else:
                    continue
                verdict.expect("lock withdraws", right, lambda: f"{name}: {take}, {told(record, lock)}")

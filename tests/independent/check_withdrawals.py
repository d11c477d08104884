"""Checks that a cancel or lock reaches every take not known to have cut, even at a node that is cut off."""

from collections import defaultdict

from .check_answers import told
from .history import Salvo, Take, may_restate
from .lives import Span, locks_of
from .reach import CUTS, HALTS, aftermath
from .record import CLOCK_SLACK, NEVER, SECOND, Call, Record
from .verdict import Verdict


def is_unheard(record: Record, node: str, start: int, end: int) -> bool:
    """Whether no replica at all can have heard from the node in this span."""
    replicas = set(record.named("registry"))
    return any(
        fault.kind in CUTS + HALTS and node in fault.targets and replicas.isdisjoint(fault.targets)
        for fault in record.throughout(start, end)
    )


def lost_a_witness(record: Record, due: int, by: int) -> bool:
    """Whether a replica that might have heard of a cut on that frame was away at some time since."""
    replicas = set(record.named("registry"))
    return due < by and any(
        fault.kind in CUTS + HALTS and not replicas.isdisjoint(fault.targets)
        for fault in record.during(due, by)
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
        # If a replica is lost too, the answer is "unknown" until the node says whether it cut on its frame.
        unknown = first.status == 504 and route["state"] == "accepted"
        left_open = unknown and lost_a_witness(record, destination.due(take.place), first.done)
        settled = take.state == "cancelled" or take.replaced or take.cuts == [take.place]
        verdict.expect(
            "cancel cut_off",
            (route["state"] == "cancelled" and route.get("unconfirmed")) or (left_open and settled),
            lambda: f"{name}: {told(record, first)}",
        )


def in_force_by(lock: Span, locks: list[Span], met: list[Call]) -> int:
    """When the lock was answered, or sooner if a take met a lock that can have been no other."""
    sure = (call for call in met if [each for each in locks if each.perhaps(call.sent, call.done)] == [lock])
    return min([lock.opening.done, *(call.done for call in sure)])


def is_under_way(record: Record, name: str, take: Take, lock: Call, in_force: int) -> bool:
    """Whether the lock's reply let it stand, on a near first frame for which its node was back."""
    destination = record.destinations[name]
    due = destination.due(take.place)
    met = [each for route in lock.reply.get("routes", []) for each in route.get("withdrew", [])]
    stands = any(each["salvo"] == take.salvo and each["state"] == "accepted" for each in met)
    has_cut = take.frame == take.place and take.cuts == [take.place]
    is_back = not is_unheard(record, destination.node, take.sent, due)
    return stands and is_back and has_cut and due < in_force + SECOND


def check_locks(
    record: Record, name: str, take: Take, locks: list[tuple[Call, int]], verdict: Verdict
) -> None:
    destination = record.destinations[name]
    due = destination.due(take.frame)
    for lock, in_force in (pair for pair in locks if take.acknowledged < pair[0].sent):
        if is_unheard(record, destination.node, take.sent, in_force):
            right = take.state == "cancelled" or is_under_way(record, name, take, lock, in_force)
        elif take.frame != take.place and lock.sent < due + CLOCK_SLACK:
            right = take.state != "accepted" or take.replaced or due < in_force + SECOND
        else:
            continue
        verdict.expect("lock withdraws", right, lambda: f"{name}: {take}, {told(record, lock)}")


def check_whole(record: Record, salvo: Salvo, locks: dict[str, list[Span]], verdict: Verdict) -> None:
    """Of a salvo that requires all its routes. A cut that is on record before the stop comes must stand."""
    last = salvo.verdicts[-1].reply
    stopped = [route["destination"] for route in last["routes"] if route["state"] == "cancelled"]
    if not stopped:
        return
    stops = [call for call in salvo.calls if call.method == "DELETE" and call.status in (200, 409)]
    stops += [span.opening for name in stopped for span in locks[name]]
    sent = min((call.sent for call in stops if call.sent > salvo.acknowledged), default=NEVER)
    struck = {each for fault in aftermath(record, sent, last["time_ns"] + SECOND) for each in fault.targets}
    if sent < last["time_ns"] and struck.isdisjoint(record.named("registry")):
        stood = [each for each in last["routes"] if each["state"] == "accepted" and not each.get("replaced")]
        verdict.expect("lock whole", not stood, lambda: f"{last['id']} stopped at {stopped}, not {stood}")


def check(record: Record, salvos: dict[str, Salvo], takes: dict[str, list[Take]], verdict: Verdict) -> None:
    locks = locks_of(record)
    met = defaultdict(list)
    for salvo in salvos.values():
        for call in salvo.verdicts[:1]:
            for route in (route for route in call.reply["routes"] if route.get("locked")):
                met[route["destination"]].append(call._replace(sent=salvo.calls[0].sent))
            if salvo.body.get("require") == "all":
                check_whole(record, salvo, locks, verdict)
    for name, its_takes in takes.items():
        its_locks = [(span.opening, in_force_by(span, locks[name], met[name])) for span in locks[name]]
        for take in (take for take in its_takes if take.salvo in salvos and take.state != "rejected"):
            check_cancel(record, salvos[take.salvo], name, take, verdict)
            binding = [
                (lock, at)
                for lock, at in its_locks
                if not may_restate(take, its_takes, record.destinations[name], lock.sent, at)
            ]
            check_locks(record, name, take, binding, verdict)

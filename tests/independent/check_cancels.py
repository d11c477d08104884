"""Holds all that is said about a cancelled or finished take against the output. No fault excuses it."""

import re

from .check_answers import told
from .check_as_run import shown
from .history import Salvo, Take
from .lives import spans_of
from .reach import aftermath, died_about
from .record import CLOCK_SLACK, NEVER, Call, Json, Record
from .verdict import Verdict

# One salvo's takes, by destination.
Routes = dict[str, Take]
NEVER_CUTS = ("rejected", "cancelled", "failed", "replaced", "done")


def is_vouched_for(route: Json) -> bool:
    return not route.get("unconfirmed") and not route.get("fired")


def check_stopped(record: Record, call: Call, name: str, take: Take, verdict: Verdict) -> None:
    """Of a salvo that a lock cancelled whole, some takes may have been replaced already. They never play."""
    verdict.expect(
        "cancel stops",
        (take.state == "cancelled" or (call.method == "lock" and take.replaced))
        and not take.cuts
        and not take.fired,
        lambda: f"{name}: {take} cut on {take.cuts}, after {told(record, call)}",
    )


def check_status(record: Record, call: Call, takes: Routes, verdict: Verdict) -> None:
    """A cancel that was answered with 200."""
    for route in call.reply["routes"]:
        name = route["destination"]
        if name in takes and route["state"] != "rejected":
            to_come = call.sent - CLOCK_SLACK < record.destinations[name].due(takes[name].frame)
            right = (route["state"] != "accepted" or route.get("replaced")) and not route.get("fired")
            verdict.expect(
                "cancel answer",
                right and (to_come or not route.get("unconfirmed")),
                lambda: f"{name}: {told(record, call)}",
            )


def check_answers(record: Record, salvo: Salvo, takes: Routes, verdict: Verdict) -> None:
    known: dict[str, tuple[Call, Json]] = {}  # what was last said of each route since it was cancelled
    for call in salvo.accounts:
        if (call.method, call.status) == ("DELETE", 200):
            check_status(record, call, takes, verdict)
        for route in call.reply["routes"]:
            name = route["destination"]
            if name in known and known[name][0].done < call.sent:
                earlier, said = known[name]
                verdict.expect(
                    "cancel lasts",
                    route["state"] == "cancelled" and route.get("fired", False) >= said.get("fired", False),
                    lambda: f"{name}: {told(record, earlier)} BUT {told(record, call)}",
                )
            if route["state"] == "cancelled" and name in takes:
                known[name] = call, route
                if is_vouched_for(route):
                    check_stopped(record, call, name, takes[name], verdict)


def check_locks(record: Record, takes: dict[str, Routes], verdict: Verdict) -> None:
    for call in record.edits:
        for route in call.reply.get("routes", []) if call.method == "lock" else []:
            claim = re.match(r'cancelled (its take in|the whole of) salvo "(.*?)"', route.get("reason", ""))
            if claim and is_vouched_for(route):
                # Any one of the lock's routes may carry the doubt about the rest of the salvo.
                naming = [each for each in call.reply["routes"] if f'"{claim[2]}"' in each.get("reason", "")]
                whole = "whole" in claim[1] and all(map(is_vouched_for, naming))
                for name, take in takes.get(claim[2], {}).items():
                    if name == route["destination"] or (whole and take.state != "rejected"):
                        check_stopped(record, call, name, take, verdict)


def check_ending(record: Record, name: str, take: Take, verdict: Verdict) -> None:
    """What the last look-up and the history say, once the plant has healed."""
    if take.state == "cancelled":
        # A take may be accepted for a node that has restarted and still awaits its timelines.
        node, faults = record.destinations[name].node, aftermath(record, take.sent, NEVER)
        restarted = any(fault.kind == "kill" and node in fault.targets for fault in faults)
        verdict.expect("cancel settles", restarted or not take.unconfirmed, lambda: f"{name}: {take}")
    if take.unchanged and take.scheduled:
        played = {level: shown(record.outputs[name], level, take.frame) for level in take.levels}
        right = all(source in (None, take.levels[level]) for level, source in played.items())
        verdict.expect("P4 history", right, lambda: f"{name}: {take} is unchanged, but it played {played}")
    if result := record.results.get(take.salvo, {}).get(name):
        fitting = {
            "accepted": "replaced" if take.replaced else "done" if take.unchanged else "cut",
            "cancelled": "reverted" if take.fired else "unconfirmed" if take.unconfirmed else "cancelled",
        }.get(take.state, take.state)
        destination = record.destinations[name]
        if take.state == "accepted" and result in ("resumed", "unconfirmed"):
            span = destination.due(take.place), destination.due(take.frame)
            fitting = result if died_about(record, name, *span) else fitting
        verdict.expect(
            "P4 history",
            result == fitting and not (result in NEVER_CUTS and take.cuts),
            lambda: f"{name}: {take} cut on {take.cuts}, and the history says {result}",
        )


def check(record: Record, salvos: dict[str, Salvo], takes: dict[str, list[Take]], verdict: Verdict) -> None:
    """Call it once the cuts have been explained."""
    routes: dict[str, Routes] = {name: {} for name in salvos}
    added = spans_of(record)
    for name, its_takes in takes.items():
        for take in (take for take in its_takes if take.salvo in routes):
            routes[take.salvo][name] = take
            if name not in added:  # its node may have gone before it could report
                check_ending(record, name, take, verdict)
    for name, salvo in salvos.items():
        check_answers(record, salvo, routes[name], verdict)
    check_locks(record, routes, verdict)

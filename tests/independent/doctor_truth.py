"""Forgeries for withdrawals, the as-run log, undo, the statuses below `live`, IS-04 and the epilogue."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from .doctor_edits import Forgery
from .history import Salvo
from .record import FRAME, SECOND, Call, Fault, Glimpse, Json, Line, Record


def with_status(record: Record, change: Callable[[list[Any]], list[Any]]) -> Record:
    listings = [
        each._replace(rows={name: change(row) for name, row in each.rows.items()}) for each in record.listings
    ]
    return replace(record, listings=listings)


def with_routes(record: Record, change: Callable[[Call, Json], Json]) -> Record:
    def changed(call: Call) -> Call:
        routes = [change(call, route) for route in call.reply.get("routes", [])]
        return call._replace(reply=call.reply | {"routes": routes})

    return replace(record, calls=list(map(changed, record.calls)))


def forged_withdrawals(record: Record, salvo: Salvo, name: str) -> Iterator[Forgery]:
    """The salvo cut this destination, and its last call is the final look-up."""

    def renamed(call: Call, route: Json) -> Json:
        return route | {"frame": 1} if route["state"] == "cancelled" and call.sent > record.healed else route

    yield "cancel no_frame", with_routes(record, renamed)
    last = salvo.calls[-1]
    deaf = Fault("cut_control", [record.destinations[name].node], 0, 0, record.ended, record.ended)
    too_late = last._replace(method="DELETE", status=409)
    yield "cancel cut_off", replace(record, faults=[deaf], calls=[*record.calls, too_late])
    vouched = with_routes(record, lambda _, route: route | {"unconfirmed": False})
    yield "cancel cut_off", replace(vouched, faults=[deaf._replace(targets=record.named("node"))])
    sent = salvo.acknowledged + 1
    lock = Call("lock", "forged", {"destinations": [name]}, last.via, sent, sent, 201, last.reply)
    locked = replace(record, edits=[*record.edits, lock])
    yield "lock withdraws", replace(locked, faults=[deaf])

    whole = [call._replace(body=call.body and call.body | {"require": "all"}) for call in salvo.calls]
    stopped = last.reply["routes"][0] | {"state": "cancelled"}
    in_part = last._replace(reply=last.reply | {"routes": [*last.reply["routes"], stopped]})
    cancel = in_part._replace(method="DELETE", sent=sent)
    yield "lock whole", replace(record, faults=[], calls=[*whole, cancel, in_part])

    def later(call: Call, route: Json) -> Json:
        return route | {"frame": route["frame"] + 1} if call is last and route["frame"] else route

    yield "lock withdraws", with_routes(locked, later)


def forged_as_run(record: Record, salvo: str, name: str) -> Iterator[Forgery]:
    def logged(change: Callable[[Line], Line]) -> Record:
        lines = [change(line) if line.salvo == salvo else line for line in record.as_run[name]]
        return replace(record, as_run=record.as_run | {name: lines})

    yield "as-run true", logged(lambda line: line._replace(was=line.to))
    yield "as-run true", logged(lambda line: line._replace(to=line.was))
    yield "as-run true", logged(lambda line: line._replace(was="(unknown)"))
    for slip in (-1, 1):
        yield "as-run true", logged(lambda line: line._replace(frame=line.frame + slip))
    early = [line._replace(frame=line.frame - 1) for line in record.as_run[name] if line.salvo == salvo]
    yield "as-run meanwhile", replace(record, glimpses=[Glimpse(name, "", 0, 0, early)])
    yield "as-run whole", logged(lambda line: line._replace(result="replaced"))

    yield "as-run asked", with_routes(record, lambda _, route: route | {"levels": []})

    def unplayed(call: Call) -> Call:
        routes = [{"destination": route["destination"], "source": "nothing"} for route in call.body["routes"]]
        return call._replace(body=call.body | {"routes": routes})

    calls = [unplayed(call) if "undoes" in call.body else call for call in record.calls]
    yield "undo played", replace(record, calls=calls)


def forged_health(record: Record, name: str) -> Iterator[Forgery]:
    green = with_status(record, lambda row: ["live", "both", *row[2:]])
    yield "P4 failed", green
    yield "P6 lossy", green
    yield "P6 late", replace(green, faults=[Fault("late", ["core-red"], 0, 0, record.ended, record.ended)])
    yield "P4 cleared", with_status(record, lambda row: ["failed", *row[1:]])
    lossy = [
        run._replace(first=frame, last=frame, marks=[4 * (frame % 4 == 0)] * 3)
        for run in record.outputs[name]
        for frame in range(run.first, run.last + 1)
        if frame * FRAME < record.ended - SECOND
    ]
    yield "P4 degraded", replace(record, outputs=record.outputs | {name: lossy})
    nodes = dict.fromkeys(record.named("node"), ["forged"])
    for what in ("nodes", "receivers"):
        kept = [each._replace(rows=nodes) if each.what == what else each for each in record.is04]
        yield "P4 is04", replace(record, is04=kept)
    yield "P4 is04_back", replace(record, is04=[each._replace(rows={}) for each in record.is04])


def forged_epilogue(record: Record) -> Iterator[Forgery]:
    def said(step: str, http_status: int = 200, **reply: str) -> Record:
        calls = [
            call._replace(status=http_status, reply=call.reply | reply) if call.method == step else call
            for call in record.epilogue
        ]
        return replace(record, epilogue=calls)

    unwarned = {"outcome": "accepted", "frame": 0, "text": ""}
    for statement, step in (("wall clock", "timecode"), ("warns black", "no picture")):
        yield statement, replace(record, epilogue=[Call(step, "0", {}, "", 0, 0, 200, unwarned)])
    yield "hostile refused", said("hostile", 0)
    yield "hostile refused", said("hostile", outcome="accepted")
    yield "hostile survived", said("after hostile", outcome="unknown")
    yield "old refuses", said("gone back", outcome="accepted")
    yield "old refuses", said("gone back status", status="live")
    yield "old recovers", said("gone back", text="no quorum")
    yield "old recovers", said("recovered", outcome="rejected")

"""Lays out in order all that a record holds about one destination, to trace a failure."""

from collections.abc import Iterator

from .history import salvos_of
from .record import SECOND, Json, Record

Event = tuple[int, str]


def own(name: str, routes: list[Json]) -> list[Json]:
    return [
        {key: value for key, value in route.items() if key != "destination"}
        for route in routes
        if route["destination"] == name
    ]


def requests(record: Record, name: str) -> Iterator[Event]:
    for salvo in salvos_of(record).values():
        for call in salvo.calls if own(name, salvo.body["routes"]) else []:
            options = {key: value for key, value in call.body.items() if key not in ("id", "routes")}
            asked = f" {own(name, call.body['routes'])} {options}" if call.body else ""
            yield call.sent, (
                f"{call.method} {call.id}{asked} via {call.via}: {call.status} at {record.at(call.done)} "
                f"{own(name, call.reply.get('routes', []))}"
            )
    for call in record.edits:
        if any(name in names for names in call.body.values() if isinstance(names, list)):
            routes = own(name, call.reply.get("routes", []))
            yield call.sent, f"{call.id} {call.body}: {call.status} at {record.at(call.done)} {routes}"


def outputs(record: Record, name: str) -> Iterator[Event]:
    due = record.destinations[name].due
    for run in record.outputs.get(name, []):
        flags = " late" * run.late + " after unread frames" * run.unread_before
        yield due(run.first), f"RING {run.first} to {run.last} {run.labels} {run.marks} {run.skew} ns{flags}"
    for line in record.as_run.get(name, []):
        if line.frame:
            yield due(line.frame), f"as-run {' '.join(map(str, line))}"


def statuses(record: Record, name: str) -> Iterator[Event]:
    last = None
    for listing in sorted(record.listings, key=lambda listing: listing.sent):
        if listing.confirmed and (row := listing.rows.get(name)) != last and listing.what == "destinations":
            yield listing.sent, f"status via {listing.via} by {record.at(listing.done)}: {row}"
            last = row


def story(record: Record, name: str, start: float, end: float) -> str:
    """From `start` to `end`, in seconds of the run."""
    events = [*requests(record, name), *outputs(record, name), *statuses(record, name)]
    for fault in record.faults:
        events += [(fault.start, f"FAULT {fault.kind} {fault.targets} until {record.at(fault.end)}")]
        events += [(fault.end, f"FAULT {fault.kind} {fault.targets} ends")]
    lines = [
        f"{record.at(at):>9} {text}"
        for at, text in sorted(events)
        if start <= (at - record.began) / SECOND <= end
    ]
    return "\n".join([f"{name} is on {record.destinations[name].node}.", *lines])

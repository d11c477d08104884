"""Sorts the calls into salvos, and the salvos into each destination's takes."""

from collections import defaultdict
from dataclasses import dataclass, field

from .record import CLOCK_SLACK, LEVELS, NEVER, SECOND, Call, Destination, Json, Record


@dataclass
class Salvo:
    body: Json
    calls: list[Call]  # in the order of sending

    @property
    def sendings(self) -> list[Call]:
        return [call for call in self.calls if call.body == self.body]

    @property
    def verdicts(self) -> list[Call]:
        """The answers that say what the log holds for this id."""
        return [
            call
            for call in self.calls
            if call.status in (200, 201) and not call.reply.get("dry_run") and call.body in ({}, self.body)
        ]

    @property
    def accounts(self) -> list[Call]:
        """The verdicts, and the refused or undecided cancels that list the routes."""
        return [
            call
            for call in self.calls
            if call in self.verdicts or (call.method == "DELETE" and call.reply.get("routes"))
        ]

    @property
    def acknowledged(self) -> int:
        return min(
            (call.done for call in self.verdicts if call.reply["outcome"] == "accepted"), default=NEVER
        )


@dataclass(eq=False)
class Take:
    """One route of one salvo."""

    salvo: str
    levels: dict[int, str]
    sent: int
    acknowledged: int = NEVER
    cancelled: int = NEVER
    failed: int = NEVER  # when an answer first said so
    taken_over: bool = False  # its first answer said that it was replaced, so it was never owed a cut
    state: str = "rejected"  # as last looked up; also for dry runs and ids that are not on record
    replaced: bool = False  # a look-up said that it never played
    unchanged: bool = False  # a look-up said that it had no cut to make, under a lock
    scheduled: bool = False
    fired: bool = False  # an answer said that it cut, though cancelled
    unconfirmed: bool = False  # as last looked up
    forced: bool = False
    overrides: bool = False
    saved: bool = False  # its salvo is a saved one, which passes a lock if it changes nothing there
    place: int = -1  # the frame first named, which orders takes
    frame: int = -1  # the frame last named
    named: set[int] = field(default_factory=set)
    cuts: list[int] = field(default_factory=list)  # the frames on which it was seen to fire

    def before(self, other: "Take") -> bool:
        """Whether it is surely the earlier. On one frame the order of concurrent requests is open."""
        return self.place < other.place or (self.place == other.place and self.acknowledged < other.sent)

    def __str__(self) -> str:
        return f"{self.salvo} ({self.state}, first named {self.place}, last {self.frame}, {self.levels})"


def may_restate(take: Take, takes: list[Take], destination: Destination, start: int, end: int) -> bool:
    """Whether it is a saved salvo's, and the destination may have had its sources in this span."""

    def was_replaced(other: Take, level: int) -> bool:
        return any(
            later.state == "accepted"
            and later.frame in later.cuts
            and other.before(later)
            and later.levels.get(level, other.levels[level]) != other.levels[level]
            and destination.due(later.frame) + CLOCK_SLACK < start
            for later in takes
        )

    def may_stand(other: Take) -> bool:
        ended = min(other.cancelled, other.failed)
        if other.overrides and destination.due(other.place) > end + SECOND:
            return False  # no salvo passes by an override that is scheduled for later
        return other.state != "rejected" and other.sent < end and start <= ended and not take.before(other)

    others = [other for other in takes if other is not take and may_stand(other)] if take.saved else []
    return take.saved and all(
        any(other.levels.get(level) == source and not was_replaced(other, level) for other in others)
        for level, source in take.levels.items()
    )


def salvos_of(record: Record) -> dict[str, Salvo]:
    salvos: dict[str, Salvo] = {}
    for call in sorted(record.calls, key=lambda call: call.sent):
        salvos.setdefault(call.id, Salvo(call.body, [])).calls.append(call)
    return salvos


def levels_of(route: Json) -> dict[int, str]:
    return {
        level: source for level, key in enumerate(LEVELS) if (source := route.get(key, route.get("source")))
    }


def learn(record: Record, takes: dict[str, Take], call: Call, is_prompt: bool) -> None:
    for route in call.reply["routes"]:
        take = takes[route["destination"]]
        take.state = route["state"]
        if take.state == "accepted" and route.get("replaced") and is_prompt:
            take.taken_over = True
        if take.taken_over and route.get("replaced"):
            take.state, take.cancelled = "replaced", min(take.cancelled, call.done)
        take.replaced |= route.get("replaced", False)
        take.unchanged |= route.get("unchanged", False)
        take.fired |= route.get("fired", False)
        take.unconfirmed = route.get("unconfirmed", False)
        if take.state == "cancelled":
            take.cancelled = min(take.cancelled, call.done)
        if take.state == "failed":
            take.failed = min(take.failed, call.done)
        if take.state != "rejected":
            take.acknowledged = min(take.acknowledged, call.done)
            take.place = record.destinations[route["destination"]].first_due_from(call.reply["time_ns"])
            take.frame = take.place if route["frame"] is None else route["frame"]
            take.named |= {take.place, take.frame}


def takes_of(record: Record, salvos: dict[str, Salvo]) -> dict[str, list[Take]]:
    """Each destination's takes in the order of sending, after one that stands for its first route."""
    result: defaultdict[str, list[Take]] = defaultdict(list)
    for name, runs in record.outputs.items():
        first = {level: source for level, source in enumerate(runs[0].labels) if source}
        result[name].append(
            Take("the first route", first, 0, 0, state="accepted", place=0, frame=0, cuts=[0])
        )
    for name, salvo in salvos.items():
        takes = {
            route["destination"]: Take(
                name,
                levels_of(route),
                salvo.calls[0].sent,
                forced="force" in salvo.body,
                overrides="override" in salvo.body,
                saved="saved" in salvo.body,
                scheduled="frame" in salvo.body,
            )
            for route in salvo.body["routes"]
        }
        for call in salvo.accounts:
            learn(record, takes, call, call.done == salvo.acknowledged and "frame" not in salvo.body)
        if all(call.status == 503 for call in salvo.sendings):
            for (
                take
            ) in takes.values():  # whatever look-ups say later, the operator was told that it never fires
                take.state = "rejected"
        for destination, take in takes.items():
            result[destination].append(take)
        for call in salvo.calls:
            for route in call.body["routes"] if call.body not in ({}, salvo.body) else []:
                result[route["destination"]].append(Take(f"{name} reused", levels_of(route), call.sent))
    return {name: sorted(result[name], key=lambda take: take.sent) for name in record.outputs}

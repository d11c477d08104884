"""Holds each rejected route to its stated cause, so that a registry cannot pass by refusing everything."""

import re

from .check_answers import told
from .history import Salvo, levels_of
from .lives import drains_of, spans_of
from .reach import aftermath, harms_media
from .record import CLOCK_SLACK, FRAME, LEVELS, MS, NEVER, SECOND, Call, Json, Record
from .verdict import Verdict

FOR_ANOTHER = "all routes were required, and another was rejected"
CONFIRMING = 5 * MS  # a clock, on a node whose neighbours are all near
NOTICE = SECOND // 2  # enough for any salvo on a calm plant


class Refusals:
    def __init__(self, record: Record, verdict: Verdict) -> None:
        self.record, self.verdict = record, verdict
        self.added, self.drains = spans_of(record), drains_of(record)

    def nodes_of(self, asked: Json) -> set[str]:
        senders = (self.record.sources.get(source, []) for source in levels_of(asked).values())
        return {self.record.destinations[asked["destination"]].node}.union(*senders)

    def is_true(self, salvo: Salvo, call: Call, asked: Json, reason: str) -> bool | None:
        """Whether a cause that owes nothing to timing can have held. None for any other cause."""
        span = salvo.calls[0].sent, call.done
        if reason.startswith("unknown") or "has been removed" in reason:
            return "no-such-source" in asked.values() or any(
                name in self.added and not self.added[name].surely(*span) for name in asked.values()
            )
        if reason.endswith("is drained"):
            named = (node for node in self.nodes_of(asked) if f'"{node}"' in reason)
            return "force" not in salvo.body and any(
                drain.perhaps(*span) for node in named for drain in self.drains[node]
            )
        if reason == FOR_ANOTHER:
            return salvo.body.get("require") == "all" and any(
                route.get("reason") != FOR_ANOTHER for route in call.reply["routes"]
            )
        if " is past" in reason:
            jumped = any(fault.kind == "clock_jump" for fault in aftermath(self.record, *span))
            latest = call.done + CLOCK_SLACK + 5 * SECOND * jumped
            return bool(salvo.body.get("frame", NEVER) * FRAME < latest)
        if self.record.drawn and "link offset" in reason:
            return self.is_out_of_reach(asked, reason)
        return None

    def is_out_of_reach(self, asked: Json, reason: str) -> bool:
        """Whether the flow that it names can need more than the link offset, by the manual's sums."""
        named = re.match(r'the (\w+) of "(\w+)"', reason)
        if not named:
            return False
        level, source, levels = LEVELS.index(named[1]), named[2], levels_of(asked)
        destination = self.record.destinations[asked["destination"]]
        lag, packet = self.record.sending[source][level]
        wait = packet if named[1] == "audio" and FRAME % packet else 0
        if len(levels) < len(LEVELS) or len(set(self.record.sources[source])) > 1:
            wait = CONFIRMING + packet
        transit = self.record.transits[destination.node][self.record.sources[source][level]]
        return levels.get(level, source) == source and lag + transit + wait > destination.link_offset

    def is_troubled(self, salvo: Salvo, call: Call, asked: Json, reason: str) -> bool:
        """Whether a fault may explain any other cause."""
        nodes, faults = self.nodes_of(asked), aftermath(self.record, salvo.calls[0].sent, call.done)
        if "too soon" in reason:
            return bool(faults) or salvo.body.get("frame", NEVER) * FRAME < call.done + NOTICE
        if not self.added.keys().isdisjoint(nodes):  # it may still be starting
            return True
        return any(
            harms_media(self.record, fault, nodes)
            or not nodes.isdisjoint(fault.targets)
            or (self.record.drawn and "no path" in reason)
            or ("absent" not in reason and any(map(self.is_shared, fault.targets)))
            for fault in faults
        )

    def is_shared(self, name: str) -> bool:
        return self.record.roles.get(name) in ("registry", "router")

    def check(self, salvo: Salvo, call: Call) -> None:
        if "saved" in salvo.body:  # it is fired only after its save has been acknowledged
            self.verdict.expect("P2 cause", call.reply["routes"], lambda: told(self.record, call))
        for asked, route in zip(salvo.body["routes"], call.reply["routes"]):
            reason = route.get("reason", "")

            def evidence() -> str:
                return f"{asked} got {route}: {told(self.record, call)}"

            if route["state"] != "rejected":
                self.verdict.expect("P2 accepts", True, evidence)
            elif (true := self.is_true(salvo, call, asked, reason)) is not None:
                self.verdict.expect("P2 cause", true, evidence)
            elif not route.get("locked"):  # which `lock lifts` checks
                self.verdict.expect("P2 accepts", self.is_troubled(salvo, call, asked, reason), evidence)


def check(record: Record, salvos: dict[str, Salvo], verdict: Verdict) -> None:
    refusals = Refusals(record, verdict)
    for salvo in salvos.values():
        for call in salvo.verdicts[:1] if "undoes" not in salvo.body else []:
            refusals.check(salvo, call)

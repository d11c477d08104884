"""Checks a whole record."""

from collections import Counter

from . import check_answers, check_cuts, check_frames, check_status
from .history import Salvo, salvos_of, takes_of
from .record import MS, Record
from .verdict import Verdict


def summary(record: Record, salvos: dict[str, Salvo]) -> list[str]:
    statuses = Counter(f"{call.method} {call.status or 'unanswered'}" for call in record.calls)
    routes = Counter(
        route["state"] + (" and renamed" if route.get("renamed") else "")
        for salvo in salvos.values()
        for call in salvo.verdicts[-1:]
        for route in call.reply["routes"]
    )
    leads = sorted(
        (salvo.calls[0].reply["time_ns"] - salvo.calls[0].sent) // MS
        for salvo in salvos.values()
        if salvo.calls[0].status == 201 and "frame" not in salvo.body
    )
    lines = [
        f"{title}: " + ", ".join(f"{count} {name}" for name, count in sorted(counts.items()))
        for title, counts in (
            ("Faults", Counter(fault.kind for fault in record.faults)),
            ("Calls", statuses),
            ("Routes", routes),
        )
    ]
    if leads:
        lines.append(
            f"From sending to the instant named: median {leads[len(leads) // 2]} ms, "
            f"p99 {leads[len(leads) * 99 // 100]} ms, longest {leads[-1]} ms."
        )
    return lines


def check(record: Record) -> Verdict:
    verdict = Verdict()
    salvos = salvos_of(record)
    takes = takes_of(record, salvos)
    check_answers.check(record, salvos, verdict)
    check_cuts.check(record, takes, verdict)
    check_frames.check(record, verdict)
    check_status.check(record, takes, verdict)
    verdict.expect("no crash", not record.crashes, lambda: "; ".join(record.crashes))
    verdict.summary = summary(record, salvos)
    return verdict

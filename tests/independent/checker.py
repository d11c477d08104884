"""Checks a whole record."""

from collections import Counter

from . import check_answers, check_cancels, check_cuts, check_drains, check_edits, check_frames
from . import check_as_run, check_epilogue, check_health, check_overload, check_refusals, check_status
from . import check_withdrawals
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
    edits = {call.id: call for call in record.edits}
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
            ("Edits", Counter(f"{call.method} {call.reply.get('outcome')}" for call in edits.values())),
        )
    ]
    streamed = sum(listing.streamed for listing in record.listings)
    lines.append(
        f"Status reads pieced together from events: {streamed}, {record.resumed_ticks} after resuming."
    )
    if leads:
        lines.append(
            f"From sending to the instant named: median {leads[len(leads) // 2]} ms, "
            f"p99 {leads[len(leads) * 99 // 100]} ms, longest {leads[-1]} ms."
        )
    return lines


def check(record: Record, verdict: Verdict | None = None) -> Verdict:
    verdict = verdict or Verdict()
    salvos = salvos_of(record)
    serving = check_edits.once_playing(record, verdict)
    takes = takes_of(serving, salvos)
    check_answers.check(record, salvos, verdict)
    check_refusals.check(record, salvos, verdict)
    check_cuts.check(serving, takes, verdict)
    check_edits.check(record, salvos, takes, verdict)
    check_cancels.check(record, salvos, takes, verdict)
    check_overload.check(record, salvos, verdict)
    check_drains.check(record, takes, verdict)
    check_frames.check(serving, verdict)
    check_status.check(record, takes, verdict)
    check_withdrawals.check(record, salvos, takes, verdict)
    check_as_run.check(record, salvos, takes, verdict)
    check_health.check(serving, takes, verdict)
    check_epilogue.check(record, verdict)
    verdict.expect("no crash", not record.crashes, lambda: "; ".join(record.crashes))
    verdict.summary = summary(record, salvos)
    return verdict

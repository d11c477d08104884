"""Checks what a registry that is past its capacity refuses, and what it leaves no trace of."""

from bisect import bisect_left

from .check_answers import told
from .history import Salvo
from .record import MS, SECOND, Call, Record
from .verdict import Verdict

FULL = 64  # waiting requests


def is_shed(call: Call) -> bool:
    """A query that has waited 1 s to be written is turned away too, by the limit in docs/api.md."""
    waited = call.method == "GET" and call.done - call.sent >= SECOND and "outcome" not in call.reply
    return call.status == 503 and "quorum" not in call.reply.get("reason", "") and not waited


def waiting_at(changes: list[Call], refusal: Call) -> int:
    """How many may have been waiting. One that its sender gave up on can lie in a paused replica's socket."""
    return sum(
        call.sent < refusal.done and refusal.sent < (call.done if call.status else call.sent + 10 * SECOND)
        for call in changes
    )


def check_no_trace(record: Record, salvo: Salvo, verdict: Verdict) -> None:
    """Until a sending gets something other than 503, the id is free."""
    taken = next((call for call in salvo.calls if call.body and call.status != 503), None)
    for call in salvo.calls[1:] if salvo.calls[0].status == 503 else []:
        if taken and not call.body and taken.sent < call.done:
            continue  # a look-up that overlaps that sending may see it
        if call.status in (200, 201, 404, 409):
            free = call.status != 409 and not call.reply.get("resent") if call.body else call.status == 404
            verdict.expect("shed no_trace", free, lambda: told(record, call))
        if call.body and call.status != 503:
            break


def check(record: Record, salvos: dict[str, Salvo], verdict: Verdict) -> None:
    changes = [call for call in record.calls + record.edits if call.method != "GET" and not is_shed(call)]
    refusals = sorted(filter(is_shed, record.calls), key=lambda call: call.sent)
    for call in refusals:
        verdict.expect("shed when_full", waiting_at(changes, call) >= FULL, lambda: told(record, call))
    for call in record.calls:
        if call.status and not call.body:
            index = bisect_left(refusals, call.sent - 100 * MS, key=lambda each: each.sent)
            if any(each.via == call.via and each.sent < call.done for each in refusals[index:]):
                verdict.expect("shed spares", not is_shed(call), lambda: told(record, call))
    for salvo in salvos.values():
        check_no_trace(record, salvo, verdict)

"""Checks the answers to hostile requests, and those of a registry whose disks all went back."""

from .check_answers import told
from .record import FRAME, SECOND, TAI_LEAD, Record
from .verdict import Verdict


def check(record: Record, verdict: Verdict) -> None:
    for call in record.epilogue:
        said = call.reply
        if call.method == "hostile":
            refused = call.status not in (0, 500) and said["outcome"] != "accepted"
            verdict.expect("hostile refused", refused, lambda: told(record, call))
        elif call.method == "gone back":
            verdict.expect("old refuses", said["outcome"] == "rejected", lambda: told(record, call))
        elif call.method == "gone back status":
            verdict.expect("old refuses", said["status"] in ("pending", "stale"), lambda: told(record, call))
    if refusals := [call for call in record.epilogue if call.method == "gone back"]:
        named = any("fabric recover" in call.reply["text"] for call in refusals)
        verdict.expect("old recovers", named, lambda: told(record, refusals[0]))
    last = {call.method: call for call in record.epilogue}
    if "timecode" in last:
        cue = last["timecode"]  # its id is the second that it named, in UTC
        frame = (int(cue.id) * SECOND + TAI_LEAD) // FRAME + 7
        verdict.expect("wall clock", cue.reply["frame"] == frame, lambda: f"not {frame}: {told(record, cue)}")
    if "no picture" in last:
        black = last["no picture"]
        verdict.expect("warns black", "picture" in black.reply["text"], lambda: told(record, black))
    for kind, statement in (("after hostile", "hostile survived"), ("recovered", "old recovers")):
        if kind in last:
            call = last[kind]
            verdict.expect(statement, call.reply["outcome"] == "accepted", lambda: told(record, call))

"""Shows that the checker accuses nobody of what it has not seen, by hiding frames from a record."""

import random
from dataclasses import replace

from .checker import check
from .record import FRAME, Record, Run
from .verdict import ALWAYS


def without(runs: list[Run], hidden: set[int]) -> list[Run]:
    """A ring's last frame stays in it, so the reader always sees that one."""
    seen: list[Run] = []
    unread = False
    for run in runs:
        unread |= run.unread_before
        for frame in range(run.first, run.last + 1):
            if frame in hidden and frame != runs[-1].last:
                unread = True
            elif unread or frame == run.first:
                seen.append(run._replace(first=frame, last=frame, unread_before=unread))
                unread = False
            else:
                seen[-1] = seen[-1]._replace(last=frame)
    return seen


def blinded(record: Record, seed: int) -> Record:
    """As if the ring reader had been starved, for up to 1.6 s at a time."""
    draw, frame = random.Random(seed), record.began // FRAME
    hidden: set[int] = set()
    while frame < record.ended // FRAME:
        start = frame + draw.randint(3, 20)
        frame = start + draw.choice([1, 2, 5, 15, 40])
        hidden.update(range(start, frame))
    return replace(record, outputs={name: without(runs, hidden) for name, runs in record.outputs.items()})


def false_accusations(record: Record, seeds: range) -> list[str]:
    true = check(record).failures
    return [
        f"{statement}: {evidence[0]}"
        for seed in seeds
        for statement, evidence in check(blinded(record, seed)).evidence.items()
        if statement in ALWAYS and evidence and not true[statement]
    ]

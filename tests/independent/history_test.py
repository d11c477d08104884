"""What excuses a take from a lock. The stored record that the forgeries start from has no such take."""

import unittest
from dataclasses import replace
from typing import Any

from .check_withdrawals import is_under_way
from .history import Take, may_restate
from .record import Call, Destination, Fault, Record

MONITOR = Destination("node", 0)
LOCKED = MONITOR.due(500)


def cut(source: str, frame: int) -> Take:
    sent = MONITOR.due(frame - 10)
    return Take(source, {0: source}, sent, sent, state="accepted", place=frame, frame=frame, cuts=[frame])


def passes(*others: Take) -> bool:
    saved = replace(cut("cam1", 600), saved=True)
    return may_restate(saved, [*others, saved], MONITOR, LOCKED, LOCKED + 1)


class MayRestate(unittest.TestCase):
    def test_what_plays_or_is_just_being_replaced(self) -> None:
        self.assertTrue(passes(cut("cam2", 100), cut("cam1", 200)))
        self.assertTrue(passes(cut("cam1", 100), cut("cam2", 500)))

    def test_not_what_played_earlier(self) -> None:
        self.assertFalse(passes(cut("cam1", 100), cut("cam2", 200)))

    def test_not_what_was_called_off(self) -> None:
        self.assertFalse(passes(replace(cut("cam1", 200), cuts=[], state="cancelled", cancelled=LOCKED - 1)))

    def test_not_an_override_that_is_scheduled_for_later(self) -> None:
        self.assertTrue(passes(replace(cut("cam1", 505), overrides=True)))
        self.assertFalse(passes(replace(cut("cam1", 590), sent=0, overrides=True)))

    def test_not_what_is_to_play_after_it(self) -> None:
        self.assertFalse(passes(replace(cut("cam1", 700), sent=0, acknowledged=0)))


def stands(frame: int = 520, back: int = 510, said: str = "accepted", moved: int = 0, **fate: Any) -> bool:
    """The node is dead from before the take until frame `back`."""
    end = MONITOR.due(back)
    record = Record({}, {}, {"monitor": MONITOR}, faults=[Fault("kill", ["node"], 0, 0, end, end)])
    take = replace(cut("cam1", frame), sent=LOCKED - 1, frame=frame + moved, **fate)
    reply = {"routes": [{"withdrew": [{"salvo": "cam1", "state": said}]}]}
    lock = Call("lock", "lock", {}, "", LOCKED, LOCKED, 200, reply)
    return is_under_way(record, "monitor", take, lock, LOCKED)


class UnderWay(unittest.TestCase):
    def test_a_near_take_whose_node_is_back_for_it(self) -> None:
        self.assertTrue(stands())

    def test_no_other(self) -> None:
        self.assertFalse(stands(back=520))
        self.assertFalse(stands(frame=525))
        self.assertFalse(stands(moved=1))
        self.assertFalse(stands(said="cancelled"))
        self.assertFalse(stands(said="cancelled", replaced=True))
        self.assertFalse(stands(cuts=[], replaced=True))
        self.assertFalse(stands(cuts=[]))

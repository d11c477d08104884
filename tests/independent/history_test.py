"""What excuses a saved salvo from a lock. The stored record that the forgeries start from fires none."""

import unittest
from dataclasses import replace

from .history import Take, may_restate
from .record import Destination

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

    def test_not_what_is_to_play_after_it(self) -> None:
        self.assertFalse(passes(replace(cut("cam1", 700), sent=0, acknowledged=0)))

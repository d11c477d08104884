"""Bookings and dates through the commands, on a plant of real processes."""
import json
import os
import unittest
from typing import Any

from end_to_end import WithPlant
from running_plant import wait_until


class Bookings(WithPlant):
    def setUp(self) -> None:
        os.environ["USER"] = "ada"

    def booking(self, name: str) -> Any:
        return self.plant.get("/api/v1/bookings/" + name)

    def test_tomorrow_is_booked_changed_backed_up_and_cancelled(self) -> None:
        times = ["--start", "tomorrow 23:00", "--end", "01:30"]
        self.expect(0, "book", "a/b", "mon1=cam2", *times, "--dry-run", says="would be accepted")
        self.expect(7, "bookings", "a/b")
        self.expect(0, "book", "a/b", "mon1=cam2", *times, "--then", "CAM1")
        self.expect(4, "book", "a/b", "mon2=cam2", *times, says="that name is taken")
        self.expect(4, "book", "c", "mon1=cam3", *times, says='"mon1" is in the booking "a/b" of ada')
        self.expect(4, "book", "c", "mno1=cam3", *times, says='did you mean "mon1"')
        self.expect(4, "book", "c", "mon2=cam3", "--start", "yesterday 12:00", "--end", "1h", says="is past")
        self.expect(2, "book", "c", "mon2=cam3", "--end", "2031-02-30 12:00", says="takes a date")
        self.expect(0, "rebook", "a/b", "--end", "3h")
        booked = self.booking("a%2Fb")
        self.assertEqual((booked["local_start"][11:16], booked["local_end"][11:16]), ("23:00", "02:00"))
        self.assertEqual((booked["owner"], booked["status"], booked["then"]), ("ada", "booked", "cam1"))
        self.expect(0, "bookings", "--check", says="a/b")

        backup = str(self.plant.dir / "backup.json")
        self.expect(0, "backup", backup)
        os.environ["USER"] = "bob"
        self.expect(4, "unbook", "a/b", says="only an override")
        self.expect(0, "unbook", "a/b", "--override")
        self.expect(0, "bookings", says="by bob")
        self.expect(0, "restore", backup, "--confirm")
        wait_until(lambda: self.booking("a%2Fb") == booked, "the backup has put it back")

    def test_one_runs_and_is_on_record(self) -> None:
        self.expect(0, "book", "short", "mon2=cam3", "--end", "6s", "--then", "cam2")
        wait_until(lambda: self.booking("short")["status"] == "ended", "it has ended")
        self.plant.wait_for("mon2", video="cam2")
        self.expect(0, "bookings", "short", says="cut at")
        period = ["--since", "yesterday 00:00", "--until", "tomorrow 00:00"]
        self.expect(0, "as-run", "mon2", *period, says='"short" of ada (booking)')

    def test_a_resend_keeps_the_times_that_it_first_meant(self) -> None:
        for place, start in enumerate([["--start", "100h"], ["--start", "now"]]):
            asked = ["book", f"again{place}", "mon4=cam2", *start, "--id", f"again{place}", "--end"]
            self.expect(0, *asked, "1h")
            booked = self.booking(f"again{place}")
            self.expect(0, *asked, "1h")
            self.expect(4, *asked, "2h", says="already used")
            self.assertEqual(self.booking(f"again{place}")["end"], booked["end"])
            self.expect(0, "unbook", f"again{place}")

    def test_a_take_has_a_date(self) -> None:
        answer = json.loads(self.expect(0, "take", "mon3", "cam2", "--at", "tomorrow 09:30:05", "--json"))
        self.assertEqual(answer["timecode"], "09:30:05:00")
        self.expect(0, "cancel", answer["id"])
        later = ["--until", "2090-01-01", "--json"]
        wait_until(lambda: answer["id"] in self.expect(0, "as-run", "--since", "60s", *later), "it is logged")
        self.assertNotIn(answer["id"], self.expect(0, "as-run", "--since", "60s", "--json"))


if __name__ == "__main__":
    unittest.main()

"""The preset is booked for tomorrow, shows on that day's timeline, and is cancelled."""
import unittest

from selenium.webdriver.common.keys import Keys
from with_console import WithConsole, named


class Booking(WithConsole):
    def test_the_preset_is_booked_and_cancelled(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.click("nav a", "bookings")
        self.page.click('[aria-label="The day after"]')
        self.page.click("button", "Book the preset")
        self.page.click('dialog [aria-label="Name"]')
        self.page.type("<i>final</i>", Keys.ENTER)
        bar = named(".lane", "mon1") + " .bar"
        self.page.see(bar, "<i>final</i>")
        left = self.page.run("return document.querySelector('.day .bar').style.left")
        self.assertAlmostEqual(float(left.rstrip("%")), 50, delta=2.1)  # a day may have 23 or 25 hours
        self.page.click(bar)
        self.page.see(".booking-details", "Start: waiting")
        self.page.click("button", "Cancel booking")
        self.page.click("dialog .primary")
        self.page.see(".day", "Nothing is booked")
        self.assertEqual(self.plant.get("/api/v1/bookings")[0]["status"], "cancelled")


if __name__ == "__main__":
    unittest.main()

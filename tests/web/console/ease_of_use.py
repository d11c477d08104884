"""The console as people use it: with their own names and keyboards, on a small screen."""
import os
import unittest

from running_plant import wait_until
from selenium.webdriver.common.keys import Keys
from with_console import WithConsole, named

LONG = "-of-the-north-stand-behind-the-goal-at-the-railway-end-" + "x" * 30
HIDDEN_CONTROLS = """
const controls = document.querySelectorAll("button, input, select, nav a, .house, .badge, .alarms b");
return [...controls].filter((each) => !each.closest(".grid, .paths")).filter((each) => {
  const box = each.getBoundingClientRect();
  const corners = [[box.left + 3, box.top + 3], [box.right - 3, box.bottom - 3]];
  return (box.width < 28 && each.type !== "checkbox")
    || corners.some((point) => !each.contains(document.elementFromPoint(...point)));
}).map((each) => each.outerHTML);
"""


class Typing(WithConsole):
    def name_self(self, name: str) -> None:
        self.page.click('[aria-label="Your name"]')
        self.page.type(name, Keys.ESCAPE)
        self.addCleanup(self.page.run, "localStorage.clear()")

    def test_caps_lock_leaves_the_keys_working(self) -> None:
        self.open()
        self.page.press("V")
        self.page.see(".levels em", "Breakaway")

    def test_monitoring_nothing_keeps_the_monitors(self) -> None:
        self.open()
        self.page.type("m")
        self.page.see(".notice", "Pick the destinations")
        self.assertEqual(len(self.page.texts(".monitor")), 5)

    def test_a_name_goes_on_record_with_its_accents(self) -> None:
        self.open()
        self.name_self("Zoë Łęcka")
        self.preset("mon1", "cam2")
        self.page.take()
        self.page.see(".latest", "1 cut")
        self.assertEqual(self.plant.get("/api/v1/history")[0]["who"], "Zoë Łęcka at 127.0.0.1")

    def test_operators_without_names_undo_their_own_salvos(self) -> None:
        first = self.page.driver.current_window_handle
        for destination in ("mon2", "mon3"):
            self.open()
            self.preset(destination, "cam1")
            self.page.take()
            self.page.see(".latest", "1 cut")
            self.page.driver.switch_to.new_window()
        self.page.driver.switch_to.window(first)
        self.open()
        self.page.type("u")
        self.page.click("dialog .primary")
        self.plant.wait_for("mon2", video="cam2")
        self.assertEqual(self.plant.wanted()["mon3"]["video"], "cam1")

    def test_saving_under_a_used_name_says_so_and_loses_nothing(self) -> None:
        self.change("PUT", "saved/break", routes=[{"destination": "mon1", "source": "cam1"}])
        self.open()
        self.preset("mon", "cam2")
        self.page.type("n", "break", Keys.TAB, "with care" + Keys.ENTER)
        self.page.see("dialog .bad", 'bo at 127.0.0.1 has already saved a salvo as "break"')
        self.assertEqual((self.page.value("Name"), self.page.value("Description")), ("break", "with care"))
        self.assertEqual(self.plant.get("/api/v1/saved/break")["count"], 1)
        self.page.click("dialog label", "Replace break")
        self.page.click("dialog .primary")
        self.page.see_none("dialog")
        saved = self.plant.get("/api/v1/saved/break")
        self.assertEqual((saved["count"], saved["description"]), (3, "with care"))

    def test_a_link_is_chosen_from_the_keyboard(self) -> None:
        self.open("map")
        self.page.type("l", Keys.HOME, Keys.DOWN)
        self.assertEqual(self.page.value("Link"), "1")
        links = "[...document.querySelectorAll('.link')]"
        chosen = self.page.run(f"return {links}.flatMap((each, at) => (each.matches('.chosen') ? [at] : []))")
        self.assertEqual(chosen, [1])


class LongNames(WithConsole):
    edits = {
        '"console"': f'"console{LONG}"',
        "mon{1..3}": "régie{1..3}" + LONG,
        "cam{1..3}": "cam{1..3}" + LONG,
        '"gallery"': f'"gallery{LONG}"',
    }

    def test_every_control_is_in_sight_at_1280_by_720(self) -> None:
        route = {"destination": f"régie1{LONG}", "source": f"cam2{LONG}"}
        self.change("PUT", f"saved/saved{LONG}", "b" * 60, routes=[route], description=LONG)
        self.schedule_as("bo", 600, route["destination"], route["source"])
        self.change("POST", "locks", destinations=[f"régie2{LONG}"], reason=LONG)
        self.open()
        self.preset("regie", "cam3")
        self.page.take()
        self.page.see(".preset-row .bad")
        self.page.click(".banner button", "Cut a link")
        # That cut mends itself, perhaps before a slow browser has shown its alarm.
        self.plant.inject(("node", "router"), kind="link_cut", target="out", peer="red", duration_s=600)
        for key, part in zip("12345678", "panel salvos saved wall multiviewer map clocks as-run".split()):
            self.page.type(key)
            self.page.see(f".{part}")
            if part == "saved":
                self.page.click(".salvo-row")
                self.page.see(".preset-row")
            if part == "wall":
                self.page.see(".alarms li")
                self.page.see(".why small")
            if folder := os.environ.get("FABRIC_SCREENSHOTS"):
                self.page.driver.save_screenshot(f"{folder}/{part}.png")
            with self.subTest(part):
                self.assertEqual(self.page.run(HIDDEN_CONTROLS), [])


class CompressedPictures(WithConsole):
    edits = {"height = 54": 'height = 54, codec = "h264", max_bit_rate = "1Mbit/s"',
             "depth = 10": 'depth = 10, codec = "jpeg-xs", max_bit_rate = "1Mbit/s"', '"bars"': '"test"'}

    def test_h264_is_decoded_and_jpeg_xs_is_named(self) -> None:
        self.open("multiviewer")
        read = """
        const canvas = document.querySelector(arguments[0]);
        return canvas ? canvas.getContext("2d").getImageData(100, 100, 1, 1).data[1] : 0;
        """
        canvas = named(".monitor", "mon1") + " canvas"
        wait_until(lambda: 120 < self.page.run(read, canvas) < 140, "it is grey")
        self.page.see(named(".monitor", "wall"), "cannot show this JPEG XS")


class FastPictures(WithConsole):
    edits = {"house_rate = 25": "house_rate = 100", "width = 96, height = 54": "width = 32, height = 18"}

    def test_the_timecode_counts_every_frame(self) -> None:
        self.open("multiviewer")
        clock = named(".monitor", "mon1") + " time"
        read = """
        // The page asks for every fourth frame, until something puts it out of step.
        for (const until = performance.now() + 50; performance.now() < until; );
        const time = document.querySelector(arguments[0]);
        return time && [time.dataset.frame, time.textContent];
        """
        seen: set[int] = set()

        def enough() -> bool:
            frame, text = self.page.run(read, clock) or ("", "")
            if text:
                self.assertEqual(int(text.split(":")[3]), int(frame) % 100)
                seen.add(int(frame) % 100)
            return len({frame % 4 for frame in seen}) == 4 and max(seen) > 60

        wait_until(enough, "every place in a group of four frames has been shown")


if __name__ == "__main__":
    unittest.main()

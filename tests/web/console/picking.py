"""A search, the level buttons and the selection put in the preset what was picked, and nothing else."""
import unittest

from only_what_was_chosen import WithSaved
from selenium.webdriver.common.keys import Keys
from with_console import WithConsole, named


class Numbers(WithConsole):
    edits = {
        "source = [": """source = [{ name = "iso{070..071}" }, { name = "iso007-clean" }, { name = "iso007" },
                      { name = "iso80" },""",
        "destination = [": 'destination = [{ name = "aux0420" }, { name = "aux0042" },',
    }

    def test_leading_zeros_do_not_matter_in_the_name_or_in_what_is_typed(self) -> None:
        self.open()
        for zeros in ("0", "", "00", "0000"):
            self.preset(f"aux{zeros}420", "cam1")
            self.page.type("d", f"aux{zeros}42", Keys.ENTER, f"iso{zeros}7", Keys.ENTER)
            self.assertEqual(self.rows(), ["aux0420 cam1", "aux0042 iso007"])
            self.page.type(Keys.DELETE)
        self.page.type("s", "iso08", Keys.ENTER)
        self.page.see(".sources .empty", "No source matches")

    def test_nor_do_they_among_saved_salvos(self) -> None:
        for name in ("cue070", "cue007"):
            self.change("PUT", f"saved/{name}", routes=[{"destination": "mon1", "source": "cam2"}])
        self.open("saved")
        self.page.see(".salvo-row", "cue007")
        self.page.click("input[type=search]")
        self.page.type("cue07", Keys.ENTER)
        self.assertEqual(self.page.texts("h2.name"), ["cue007"])


class Breakaways(WithSaved):
    edits = {
        "source = [": """source = [{ name = "still", audio = false, data = false },
                      { name = ["steadicam-north", "commentary-english"] },""",
        'name = "<i>odd"': 'name = "dual", audio2 = "mono"',
    }

    def test_a_level_that_is_off_adds_no_level_that_the_source_lacks(self) -> None:
        self.open()
        self.change("POST", "salvos", routes=[{"destination": "dual", "source": "cam3", "audio2": "cam3"}])
        self.plant.wait_for("dual", audio2="cam3", data="cam3")
        self.preset("dual", "cam1")
        self.page.type("x")
        self.page.take()
        self.page.see(".latest", "1 cut")
        wanted = {"video": "cam1", "audio": "cam1", "audio2": "cam3", "data": "cam3"}
        self.assertEqual(self.plant.wanted()["dual"], wanted)

    def test_both_sources_of_a_breakaway_can_be_read(self) -> None:
        route = {"destination": "mon3", "source": "cam3", "video": "still", "audio": "<b>odd"}
        self.change("POST", "salvos", routes=[route])
        script = """const box = document.querySelector(arguments[0]);
        return box.scrollWidth <= box.clientWidth && box.scrollHeight <= box.clientHeight + 3"""
        for view, part in (("panel", ".tile"), ("status", ".states")):
            self.open(view)
            self.page.see(f"{named(part, 'mon3')} .route", "<b>odd")
            self.assertTrue(self.page.run(script, f"{named(part, 'mon3')} .route"), view)

    def test_a_long_name_does_not_push_the_sound_source_out_of_sight(self) -> None:
        route = {"destination": "mon3", "source": "steadicam-north", "audio": "commentary-english"}
        self.change("POST", "salvos", routes=[route])
        script = """const box = document.querySelector(arguments[0]);
        return box.scrollHeight <= box.clientHeight + 3"""
        for view, part in (("panel", ".tile"), ("status", ".states")):
            self.open(view)
            self.page.see(f"{named(part, 'mon3')} .route", "commentary")
            self.assertTrue(self.page.run(script, f"{named(part, 'mon3')} .route"), view)

    def test_a_level_button_leaves_the_other_levels_of_a_route_alone(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.type("d", "mon2", Keys.ENTER, Keys.ESCAPE, "v", "d", "mon1", Keys.ENTER, Keys.ESCAPE)
        self.page.type("x", "x")
        self.assertEqual(self.rows(), ["mon1 cam2"])

    def test_a_second_sound_level_that_is_on_alone_takes_a_sources_only_sound(self) -> None:
        self.open()
        self.page.type("v", "a", "x")
        self.page.click(".levels button", "audio2")
        self.preset("dual", "cam1")
        self.assertEqual(self.rows(), ["dual A2 cam1"])

    def test_a_source_of_picture_alone_replaces_the_earlier_pick_with_sound_off(self) -> None:
        self.open()
        self.page.type("a")
        self.preset("mon1", "cam2")
        self.preset("mon1", "still")
        self.assertEqual(self.rows(), ["mon1 V still"])
        self.page.take()
        self.plant.wait_for("mon1", video="still", audio="cam1", data="cam1")

    def test_an_edit_of_sound_keeps_every_saved_picture(self) -> None:
        for name, selected in (("none", "wall"), ("both", "mon")):
            routes = [{"destination": each, "source": "cam2"} for each in ("mon1", "mon2")]
            self.change("PUT", f"saved/{name}", routes=routes)
            self.open()
            self.edit(name)
            self.page.type("d", selected, Keys.SHIFT + Keys.ENTER, Keys.ESCAPE, "v", "x")
            self.preset("mon1", "cam3")
            self.preset("mon2", "cam3")
            self.page.type("v", "x", "n", Keys.ENTER)
            self.page.see(".notice", f"Saved {name}")
            levels = {"video": "cam2", "audio": "cam3", "data": "cam2"}
            saved = self.plant.get(f"/api/v1/saved/{name}")["routes"]
            self.assertEqual(saved, [{"destination": each, **levels} for each in ("mon1", "mon2")])

    def test_a_save_with_levels_off_keeps_them(self) -> None:
        self.change("PUT", "saved/kept", routes=[{"destination": "mon1", "source": "cam2"}])
        self.open()
        self.edit("kept")
        self.page.type("v", "x")
        self.preset("mon1", "cam3")
        self.page.type("n", Keys.ENTER)
        self.page.see(".notice", "Saved kept")
        route = {"destination": "mon1", "video": "cam2", "audio": "cam3", "data": "cam2"}
        self.assertEqual(self.plant.get("/api/v1/saved/kept")["routes"], [route])

    def test_a_breakaway_stays_one_when_its_levels_are_switched_on_for_the_next_destination(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.type("v", "x", "d", "mon2", Keys.ENTER, Keys.ESCAPE, "v", "x", "s", "cam3", Keys.ENTER)
        self.assertEqual(self.rows(), ["mon1 A cam2", "mon2 cam3"])


class Selections(WithConsole):
    def test_after_a_take_another_source_goes_to_the_same_destination_and_space_starts_anew(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.take()
        self.page.see_none(".preset-row")
        self.page.type("s", "cam3", Keys.ENTER)
        self.assertEqual(self.rows(), ["mon1 cam3"])
        self.page.take()
        self.page.see_none(".preset-row")
        for name in ("mon2", "mon3"):
            self.page.type("d", name, Keys.ARROW_DOWN, Keys.SPACE)
        self.page.type("s", "cam1", Keys.ENTER)
        self.assertEqual(self.rows(), ["mon2 cam1", "mon3 cam1"])


if __name__ == "__main__":
    unittest.main()

"""Ways in which a slip of the hand, or something that changes meanwhile, could air what nobody chose."""
import signal
import unittest
from typing import Any

from running_plant import wait_until
from selenium.webdriver.common.keys import Keys
from with_console import PLANT_FILE, WithConsole, named

CONTROL_ENTER = Keys.CONTROL + Keys.ENTER


class WithSaved(WithConsole):
    def setUp(self) -> None:
        self.addCleanup(self.cancel_all)
        routes = [{"destination": f"mon{n}", "source": f"cam{n}"} for n in (1, 2, 3)]
        salvo = self.change("POST", "salvos", routes=routes)["id"]
        # Until it has cut it is one more waiting salvo, which a test would count, cancel or lock out.
        wait_until(lambda: salvo not in self.waiting(), "the first routes are back")

    def save(self, name: str, source: str = "cam2", **more: Any) -> None:
        self.change("PUT", f"saved/{name}", routes=[{"destination": "mon1", "source": source}], **more)

    def pick(self, name: str) -> None:
        self.page.type(Keys.ESCAPE, "3")
        self.page.click(".salvo-row", name)
        self.page.see(".saved h2", name)
        self.page.see(".take:enabled")

    def edit(self, name: str) -> None:
        self.pick(name)
        self.page.click("button", "Edit on the panel")
        if self.page.texts("dialog"):
            self.page.click("dialog .primary")
        self.page.see(".preset h2", f"Editing {name}")

    def firings(self, name: str) -> list[Any]:
        """Once the page has had the answer to everything that it has sent."""
        self.page.click("button", "Check")
        self.page.see(".notice", "Checked")
        history = self.plant.get("/api/v1/history")
        return [each for each in history if (each.get("action"), each.get("subject")) == ("fire", name)]

    def lock(self, destination: str) -> None:
        self.change("POST", "locks", destinations=[destination], reason="on air")
        self.addCleanup(self.change, "POST", "unlock", destinations=[destination])


class GivenUp(WithSaved):
    def test_a_take_that_the_network_held_up_does_not_cut_after_the_page_has_given_up(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        hold = """
        window.realFetch = fetch;
        window.fetch = (url, options) => {
          if (options?.method !== "POST") return realFetch(url, options);
          window.held ??= [url, { ...options, signal: undefined }];
          return Promise.reject(new Error("held up"));
        };
        """
        self.page.run(hold)
        self.page.take()
        self.page.see(".notice", "It did not happen")
        deliver = """
        const [done] = arguments;
        realFetch(...held).then((reply) => done(reply.status));
        """
        self.assertEqual(self.page.driver.execute_async_script(deliver), 503)


class Gestures(WithSaved):
    def test_channels_are_taken_of_one_source_and_not_of_the_next(self) -> None:
        self.open()
        self.page.click("[aria-label=Channels]")
        self.page.type("1", Keys.TAB)
        self.preset("mon1", "cam2")
        self.page.take()
        self.plant.wait_for("mon1", video="cam2", audio="cam2@1")
        self.page.see(".tile", "A cam2@1")
        self.assertEqual(self.page.value("Channels"), "")

    def test_a_second_click_on_cancel_spares_the_row_that_takes_its_place(self) -> None:
        first, second, third = (self.schedule_as("bo", 600 + n, f"mon{n}") for n in (1, 2, 3))
        self.open()
        self.page.see(".latest h2", "Scheduled · 3")
        self.page.see_none(".latest button:disabled")
        place = self.page.centre(".latest-row:last-child button")
        self.page.click_at(place)
        # The page itself taps, in the instant that another row's button is there.
        tap = """
        const [[x, y], done] = arguments;
        const look = () => {
          const under = document.elementFromPoint(x, y);
          if (under.matches("button") && under.parentNode.textContent.includes("mon2")) done(under.click());
          else requestAnimationFrame(look);
        };
        look();
        """
        self.page.driver.execute_async_script(tap, place)
        self.page.see_none(".latest button:disabled")
        self.page.click_at(place, nth=2)
        self.assertEqual(self.page.texts(".latest button"), ["Cancel", "Cancel"])
        self.assertCountEqual(self.waiting(), [first, second])
        self.assertEqual(self.plant.get(f"/api/v1/history/{third}")["results"], {"cancelled": 1})

    def test_fire_pressed_twice_is_one_salvo_that_undo_takes_back(self) -> None:
        self.save("twice")
        self.open()
        self.pick("twice")
        place = self.page.centre(".take")
        self.page.click_at(place)
        self.page.see(".latest", "1 cut")
        self.page.click_at(place, nth=2)
        self.page.click_at(place)
        self.page.type(Keys.SPACE, CONTROL_ENTER)
        self.assertEqual(len(self.firings("twice")), 1)
        self.page.type("1", "u")
        self.page.click("dialog .primary")
        self.plant.wait_for("mon1", video="cam1")

    def test_a_pick_is_renewed_on_purpose_and_lapses_with_the_view(self) -> None:
        self.save("renewed")
        self.open()
        self.pick("renewed")
        self.page.take()
        self.page.click("button", "Pick it again")
        self.page.see(".take:enabled")
        self.page.type("1")
        self.page.see(".preset")
        self.page.type("3")
        self.page.see(".saved .empty", "Pick a named salvo")
        self.page.see(".salvo-row", "renewed")
        self.assertEqual(self.page.texts(".take"), [])

    def test_a_second_press_does_not_cut_what_the_first_scheduled(self) -> None:
        self.save("later")
        self.open()
        self.pick("later")
        self.schedule("+600")
        self.page.see(".latest .countdown")
        self.page.type(CONTROL_ENTER)
        self.assertEqual([each["results"] for each in self.firings("later")], [{"waiting": 1}])

    def test_a_double_click_removes_one_route(self) -> None:
        self.open()
        self.preset("mon", "cam2")
        place = self.page.centre(".preset-row button")
        self.page.click_at(place)
        self.page.click_at(place, nth=2)
        self.assertEqual(len(self.page.texts(".preset-row")), 2)

    def test_enter_held_or_pressed_twice_chooses_nothing_more(self) -> None:
        self.open()
        self.page.type("d", "mon2", Keys.ENTER, Keys.ENTER)
        self.assertEqual(self.page.texts(".preset-row"), [])
        self.page.type("cam3", Keys.ENTER)
        self.page.take()
        self.page.see(".latest", "1 cut")
        self.page.type("u")
        self.page.see("dialog[open]")
        self.page.press("Enter", text="\r", windowsVirtualKeyCode=13, autoRepeat=True)
        self.assertEqual(len(self.page.texts("dialog[open]")), 1)
        self.page.press("Enter", text="\r", windowsVirtualKeyCode=13)
        self.plant.wait_for("mon2", video="cam2")


class Cues(WithSaved):
    def assert_scheduled_only(self) -> None:
        self.page.see(".latest .countdown")
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam1")

    def test_the_time_outlasts_a_change_of_view(self) -> None:
        self.save("views")
        self.open()
        self.preset("mon1", "cam3")
        self.page.type("t", "+600")
        self.pick("views")
        self.assertEqual(self.page.value("Take at"), "")
        self.page.type("t", "+700", Keys.ESCAPE, "1")
        self.page.see(".preset")
        self.page.take()
        self.assert_scheduled_only()
        self.page.see_none(".preset-row")  # the list may have the salvo before the take has its answer
        self.assertEqual(self.page.value("Take at"), "")
        self.page.type("3")
        self.page.see(".saved .take", "Schedule")
        self.assertEqual(self.page.value("Take at"), "+700")
        self.page.click("button", "Edit on the panel")
        self.page.see(".preset .take", "Schedule")

    def test_a_salvo_that_someone_saves_again_keeps_its_time_and_waits_to_be_accepted(self) -> None:
        self.save("again")
        self.open()
        self.pick("again")
        self.page.click("label", "Force")
        self.page.type("t", "+600")
        routes = [{"destination": each, "source": "cam3"} for each in ("mon1", "mon2")]
        self.change("PUT", "saved/again", routes=routes)
        self.page.see(".salvo-row", "again2 routes")  # or the list may change under a click
        self.page.see(".held", "has saved this again")
        self.page.type(CONTROL_ENTER)
        self.assertEqual(self.firings("again"), [])
        self.page.click("button", "Use these routes")
        self.assertEqual(self.page.ticked(), [])
        self.page.take()
        self.assert_scheduled_only()

    def test_routes_that_were_rejected_keep_their_time(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.preset("wall", "cam3")
        self.page.click("label", "All or nothing")
        self.schedule("+600")
        self.assert_scheduled_only()
        self.page.see(".preset-row .bad")
        self.assertEqual((self.page.value("Take at"), self.page.ticked()), ("+600", ["All or nothing"]))

    def test_force_and_override_end_with_what_they_were_given_for(self) -> None:
        self.lock("mon1")
        self.open()
        for clear in (True, False):
            self.preset("mon1", "cam2")
            self.page.click("label", "Force")
            self.page.click("label", "Override 1 lock")
            self.assertEqual(len(self.page.ticked()), 3)
            if clear:
                self.page.click("button", "Clear")
            self.preset("mon2", "cam3")
            self.assertEqual(self.page.ticked(), ["All or nothing"])

        self.page.click("label", "Override 1 lock")
        self.lock("mon2")
        self.page.see("label", "Override 2 locks")
        self.page.take()
        self.page.see(".preset-row .bad", "on air")
        self.assertEqual(self.plant.wanted()["mon2"]["video"], "cam2")

    def test_editing_asks_before_it_replaces_the_preset_and_leaves_all_or_nothing_on(self) -> None:
        self.save("loose", require="any")
        self.open()
        self.preset("mon3", "cam1")
        self.pick("loose")
        self.page.click("button", "Edit on the panel")
        self.page.see("dialog", "The preset has 1 route")
        self.page.click("dialog .primary")
        self.page.see(".preset h2", "Editing loose")
        self.assertEqual(self.page.ticked(), [])
        self.page.click("button", "Clear")
        self.assertEqual(self.page.ticked(), ["All or nothing"])

    def test_removing_the_picture_is_pointed_out_before_the_take(self) -> None:
        self.open()
        self.page.click(named(".tile", "mon1"))
        self.page.click("button", "Disconnect")
        self.page.see(".preset-row .warn", "removes the picture")
        self.preset("mon1", "cam2")
        self.page.see_none(".preset-row .warn")

    def test_the_preset_its_time_and_the_breakaway_outlast_a_change_to_the_plant(self) -> None:
        self.open()
        self.page.type("v")
        self.preset("mon1", "cam3")
        self.page.type("t", "+6")
        edited = self.plant.dir / "edited.toml"
        edited.write_text(PLANT_FILE.read_text().replace("source = [", 'source = [{ name = "new" },'))
        self.assertEqual(self.plant.fabric("apply", str(edited), "--timeout", "30").returncode, 0)
        self.page.see('[placeholder="Search 6 sources"]')
        self.page.see(".counts", "5 live")
        self.page.type("00")
        self.assertEqual(self.page.value("Take at"), "+600")
        self.page.type(Keys.ESCAPE, "s", "new", Keys.ENTER)
        self.page.see(".preset-row", "mon1 A new · D new")
        self.page.take()
        self.assert_scheduled_only()


class Cancels(WithSaved):
    def test_every_scheduled_take_is_listed_and_the_take_button_stays_in_sight(self) -> None:
        for n in range(12):
            self.schedule_as("bo", 600 + n, "mon1")
        self.open()
        wait_until(lambda: len(self.page.texts(".latest .countdown")) == 12, "all are listed")
        self.assertLess(self.page.centre(".take")[1], 660)

    def test_a_lock_that_withdraws_a_salvo_is_told_to_its_owner(self) -> None:
        self.open()
        self.preset("mon", "cam2")
        self.schedule("+600")
        self.page.see(".latest .countdown")
        self.page.type(Keys.ESCAPE, "6")
        self.lock("mon3")
        self.page.see(".standing", "Your “Take 3 destinations” was withdrawn from mon1, mon2, mon3")
        self.page.see(".standing", "bo")
        self.page.click("button", "Dismiss")
        self.page.see_none(".standing")

    def test_a_lock_that_withdraws_a_salvo_is_told_to_whoever_locked(self) -> None:
        salvo = self.schedule_as("cy", 600, "mon3")
        self.addCleanup(self.change, "POST", "unlock", destinations=["mon3"], override=True)
        self.open()
        self.page.click(named(".tile", "mon3"))
        self.page.type("l")
        self.page.see("dialog", "A lock withdraws")
        self.page.type("on air" + Keys.ENTER)
        self.page.see(".standing", salvo)

    def test_a_cancel_does_not_depend_on_the_replica_that_feeds_the_page(self) -> None:
        self.open()
        follower = next(name for name in ("reg2", "reg3") if name != self.leader())
        salvo = self.schedule_as("bo", 600, "mon2")
        self.open(replica=follower)
        self.page.see(".latest button:enabled")
        self.addCleanup(self.signal, signal.SIGCONT, follower)
        self.signal(signal.SIGSTOP, follower)
        self.page.click(".latest button", "Cancel")
        wait_until(lambda: salvo not in self.waiting(), "it is cancelled")
        self.page.see_none(".latest-row")
        self.assertEqual(self.page.texts(".standing"), [])


if __name__ == "__main__":
    unittest.main()

"""A page that is held up or gets no answer, and an operator who does not stop to look."""
import unittest

from only_what_was_chosen import CONTROL_ENTER, WithSaved
from selenium.webdriver.common.keys import Keys
from with_console import WithConsole, named

# The page hears of this click only after it has been held up.
CLICK_AND_STALL = """
const click = new MouseEvent("click", { bubbles: true });
for (const until = performance.now() + 6000; performance.now() < until; );
document.querySelector(".take").dispatchEvent(click);
"""

# Changes reach the registry, but the page hears nothing of any salvo until it is told to.
LOSE_ANSWERS = """
const real = fetch;
window.deaf = true;
window.fetch = async (url, options) => {
  const reply = await real(url, options);
  if (deaf && url.includes("/salvos")) throw new Error("lost");
  return reply;
};
"""

NO_ANSWER = """
const real = fetch;
window.fetch = (url, options) =>
  url.includes(arguments[0]) ? Promise.reject(new Error()) : real(url, options);
"""


class HeldUp(WithSaved):
    def test_a_click_that_waited_for_a_stopped_page_takes_nothing(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.page.see(".take:enabled")
        self.page.run(CLICK_AND_STALL)
        self.page.see(".notice", "ignored your click")
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam1")

    def test_nor_do_keys_until_the_operator_has_answered_that(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.page.run(CLICK_AND_STALL)
        self.page.see(".notice", "ignored your click")
        self.page.see(".counts", "5 live")
        self.page.driver.execute_async_script("setTimeout(arguments[0], 2500)")
        self.page.type(CONTROL_ENTER)
        self.page.see(".notice", "Press Escape to go on")
        self.assertEqual(self.rows(), ["mon1 cam3"])

    def test_a_key_that_follows_a_click_on_a_view_acts_in_that_view(self) -> None:
        self.save("seen")
        self.open()
        self.preset("mon2", "cam3")
        self.pick("seen")
        self.page.run("""
        document.querySelector('a[href="#panel"]').click();
        const press = new KeyboardEvent("keydown", { key: "Enter", ctrlKey: true, bubbles: true });
        document.body.dispatchEvent(press);
        """)
        self.plant.wait_for("mon2", video="cam3")
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam1")

    def test_a_take_with_no_answer_is_settled_and_leaves_the_preset(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.page.run(LOSE_ANSWERS)
        self.page.take()
        self.page.see(".notice", "may or may not happen")
        self.plant.wait_for("mon1", video="cam3")
        self.change("POST", "salvos", routes=[{"destination": "mon1", "source": "cam2"}])
        self.page.type(CONTROL_ENTER)
        self.page.see(".notice", "did nothing")
        self.page.run("deaf = false")
        self.page.see(".notice", "It was accepted")
        self.page.see(".preset .empty")
        self.preset("mon2", "cam1")
        self.page.take()
        self.plant.wait_for("mon2", video="cam1")
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam2")

    def test_a_lock_with_no_answer_still_names_the_salvo_that_it_stopped(self) -> None:
        salvo = self.schedule_as("bo", 600, "mon2")
        self.open()
        self.page.run(LOSE_ANSWERS.replace('"/salvos"', '"/locks"'))
        self.page.click(named(".tile", "mon2"))
        self.page.type("l")
        self.page.see("dialog input")
        self.page.type("on air", Keys.ENTER)
        self.addCleanup(self.change, "POST", "unlock", destinations=["mon2"], override=True)
        self.page.see(".notice", salvo)

    def test_a_list_that_has_no_answer_is_not_called_empty(self) -> None:
        for key, path in (("3", "/saved"), ("8", "/as-run")):
            self.open()
            self.page.run(NO_ANSWER, path)
            self.page.type(key)
            self.page.see(".grid .empty", "has not confirmed")


class Keyboard(WithSaved):
    def test_the_next_take_can_be_typed_straight_after_a_scheduled_one(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.schedule("+600")
        self.page.see(".latest h2", "Scheduled · 1")
        self.page.type("d", "mon2", Keys.ENTER, "cam1", Keys.ENTER)
        self.page.take()
        self.plant.wait_for("mon2", video="cam1")

    def test_escape_leaves_the_search_box_and_keeps_the_pick(self) -> None:
        self.save("closing")
        self.open("saved")
        self.page.see(".salvo-row", "closing")
        self.page.click("input[type=search]")
        self.page.type("clos", Keys.ENTER)
        self.page.see(".take:enabled")
        self.page.type(Keys.ESCAPE)
        self.page.take()
        self.plant.wait_for("mon1", video="cam2")

    def test_the_count_tells_what_is_selected_out_of_sight(self) -> None:
        self.open()
        self.page.type("d", "mon", Keys.SHIFT + Keys.ENTER, Keys.ESCAPE, "d", "mon1")
        self.page.see("footer", "1 of 1 selected, and 2 that the search hides")

    def test_take_is_in_sight_on_a_small_screen(self) -> None:
        self.save("small")
        self.addCleanup(self.page.resize, 1280, 720)
        for width, height in ((1023, 700), (800, 600), (768, 1024), (400, 800)):
            self.page.resize(width, height)
            self.open()
            self.assertTrue(self.page.is_in_sight(".take"), width)
            self.pick("small")
            self.assertTrue(self.page.is_in_sight(".take"), width)


class Searching(WithConsole):
    edits = {"source = [": """source = [{ name = "b", label = "Cam 12" }, { name = "c", label = "Cam 1" },
             { name = "d", label = "Steadicam 72" }, { name = "e", label = "Steadicam 7" },
             { name = "venue{1..2}-cam{01..12}", audio = false, data = false },
             { name = "feed{100..299}", audio = false, data = false },"""}

    def test_a_number_that_is_typed_is_the_whole_number(self) -> None:
        self.open()
        for typed, meant in (("Cam 1", "c"), ("steadi 7", "e")):
            self.preset("mon1", typed)
            self.page.see(f".sources [aria-selected=true] {named('.tile', meant)}")

    def test_each_number_goes_with_its_word_and_needs_no_leading_zero(self) -> None:
        self.open()
        for typed, meant in (
            ("venue 2 cam 1", "venue2-cam01"),
            ("venue2 cam 2", "venue2-cam02"),
            ("venue2 cam1", "venue2-cam01"),
            ("cam 2 venue 1", "venue1-cam02"),
        ):
            self.preset("mon1", typed)
            self.page.see(f".sources [aria-selected=true] {named('.tile', meant)}")

    def test_enter_picks_nothing_if_several_fit_and_leaves_no_selection(self) -> None:
        self.open()
        self.page.type("d", "mon1", Keys.ENTER, Keys.ESCAPE, "d", "mon", Keys.ENTER)
        self.page.see(".notice", "does not plainly name one")
        self.page.type(Keys.ESCAPE, "s", "cam2", Keys.ENTER)
        self.assertEqual(self.rows(), [])
        self.page.type("d", "mon", Keys.CONTROL + "a", Keys.ESCAPE, "s", "venue2 2", Keys.ENTER)
        self.assertEqual(self.rows(), [f"mon{number} venue2-cam02" for number in (1, 2, 3)])

    def test_a_new_search_starts_at_its_first_tile(self) -> None:
        self.open()
        self.page.type("d", "mon1", Keys.ENTER, Keys.ARROW_DOWN, Keys.END)
        self.page.type("s", "feed", Keys.ARROW_DOWN, Keys.ENTER)
        self.page.see(".preset", "feed100")

    def test_enter_picks_where_the_cursor_has_just_scrolled_to(self) -> None:
        self.open()
        self.page.click(named(".tile", "mon1"))
        picked = self.page.driver.execute_async_script("""
        const list = document.querySelector(".sources [role=listbox]");
        (async () => {
          for (const key of ["End", "Enter"]) {
            list.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true }));
            await null; // so the page is drawn, and hears of no scrolling
          }
          return [list.scrollTop > 0, list.querySelector(".cursor")?.ariaSelected];
        })().then(arguments[0]);
        """)
        self.assertEqual(picked, [True, "true"])


if __name__ == "__main__":
    unittest.main()

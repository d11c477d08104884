"""An answer acts on what was sent, however much the operator has set up by the time that it comes."""
import unittest
from collections.abc import Iterator
from contextlib import contextmanager

from only_what_was_chosen import WithSaved
from running_plant import wait_until
from selenium.webdriver.common.keys import Keys

# Changes reach the registry at once. Their answers wait for `release()`, and never time out. They are read
# beforehand, so the page has acted on them before its next timer runs.
HOLD_ANSWERS = """
const real = fetch, gate = new Promise((open) => (window.release = open));
window.asked = window.held = 0;
window.targets = [];
window.fetch = async (url, options) => {
  if (options.method === "GET") return real(url, options);
  window.asked += 1;
  targets.push(url);
  const reply = await real(url, { ...options, signal: undefined });
  const body = await reply.json();
  reply.json = async () => body;
  window.held += 1;
  return gate.then(() => reply);
};
"""


class WithLateAnswers(WithSaved):
    @contextmanager
    def before_the_answer(self, *keys: str) -> Iterator[None]:
        """To the change that these keys send, or else to a take."""
        self.page.run(HOLD_ANSWERS)
        if keys:
            self.page.type(*keys)
        else:
            self.page.take()
        yield
        # In one script, so that no sending to a second replica can start between the look and the release.
        release = "return held > 0 && held === asked && !release()"
        wait_until(lambda: self.page.run(release), "the registry has answered every sending")
        self.page.driver.execute_async_script("setTimeout(arguments[0])")


class LateTakes(WithLateAnswers):
    def test_a_time_typed_since_stays_even_if_it_reads_the_same(self) -> None:
        for used in ("", "+600"):
            with self.subTest(used):
                self.open()
                self.preset("mon1", "cam2")
                self.page.type("t", used)
                with self.before_the_answer():
                    self.page.type("t", "+600", Keys.ESCAPE)
                self.page.see_none(".preset-row")
                self.assertEqual(self.page.value("Take at"), "+600")

    def test_a_breakaway_leaves_the_preset_though_levels_were_switched_since(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.type("v", "x")
        with self.before_the_answer():
            self.page.type("v", "x")
        self.assertEqual(self.rows(), [])

    def test_only_the_levels_picked_since_stay(self) -> None:
        self.open()
        self.page.type("v", "x")
        self.preset("mon1", "cam2")
        with self.before_the_answer():
            self.page.type("v", "a", "s", "cam3", Keys.ENTER, "a", "x")
        self.assertEqual(self.rows(), ["mon1 V cam3"])

    def test_the_next_preset_keeps_its_options(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        with self.before_the_answer():
            self.page.type(Keys.DELETE)
            self.preset("mon2", "cam3")
            self.page.click("label", "All or nothing")
            self.page.click("label", "Force")
        self.assertEqual((self.rows(), self.page.ticked()), (["mon2 cam3"], ["Force"]))

    def test_the_next_preset_keeps_the_time_and_options_that_it_was_set_up_beside(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.click("label", "All or nothing")
        self.page.type(Keys.ESCAPE, "t", "+600")
        with self.before_the_answer():
            self.preset("mon2", "cam3")
        self.assertEqual((self.page.value("Take at"), self.page.ticked()), ("+600", []))

    def test_an_edit_begun_since_goes_on(self) -> None:
        self.save("next", "cam3", require="any")
        self.open()
        self.preset("mon1", "cam2")
        with self.before_the_answer():
            self.edit("next")
        self.assertEqual(self.page.texts(".preset h2"), ["Editing next · 1"])
        self.assertEqual((self.rows(), self.page.ticked()), (["mon1 cam3"], []))


class LateSaved(WithLateAnswers):
    def test_a_save_leaves_the_routes_preset_since(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        with self.before_the_answer("n", "slow", Keys.ENTER):
            self.page.click("dialog button", "Close")
            self.preset("mon2", "cam3")
        self.assertEqual(self.rows(), ["mon2 cam3"])

    def test_a_firing_leaves_the_time_typed_since(self) -> None:
        self.save("twice")
        self.open()
        self.pick("twice")
        with self.before_the_answer():
            self.page.type("t", "+600", Keys.ESCAPE)
        self.page.see(".held", "You have fired this")
        self.assertEqual(self.page.value("Take at"), "+600")

    def test_a_later_take_is_not_sent_while_a_firing_may_be_sent_again(self) -> None:
        self.save("first")
        self.open()
        self.preset("mon1", "cam3")
        self.pick("first")
        with self.before_the_answer():
            self.page.type("1")
            self.page.take()
            self.page.driver.execute_async_script("setTimeout(arguments[0])")
            self.assertFalse(self.page.run("return targets.some((url) => url.endsWith('/salvos'))"))
        self.plant.wait_for("mon1", video="cam3")


class LateUndo(WithLateAnswers):
    def test_its_dialog_does_not_open_under_a_search_begun_since(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.take()
        self.page.see(".latest", "1 cut")
        with self.before_the_answer("u"):
            self.page.click('[aria-label="Search destinations"]')
            self.page.type("mon2")
        self.assertEqual(self.page.texts("dialog"), [])

    def test_nor_under_a_pointer_that_has_gone_on(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.take()
        self.page.see(".latest", "1 cut")
        with self.before_the_answer("u"):
            self.page.click('[aria-label="Search destinations"]')
        self.assertEqual(self.page.texts("dialog"), [])


if __name__ == "__main__":
    unittest.main()

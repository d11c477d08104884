"""Take, Override and Undo act on what the page showed, and keys on what the operator meant them for."""
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from only_what_was_chosen import CONTROL_ENTER, WithSaved
from running_plant import FABRIC, RunningPlant, wait_until
from selenium.webdriver.common.keys import Keys
from with_console import PLANT_FILE, WithConsole, named

# The page's requests for a path wait until `release()`. `held` counts them.
HOLD = """
const [part] = arguments, real = fetch, gate = new Promise((open) => (window.release = open));
window.held = 0;
window.fetch = (url, options) => {
  if (!`${url} ${options.body}`.includes(part)) return real(url, options);
  window.held += 1;
  return gate.then(() => real(url, { ...options, signal: undefined }));
};
"""


class Presets(WithSaved):
    def test_levels_switched_off_after_the_pick_do_not_cut(self) -> None:
        self.open()
        self.preset("mon2", "cam3")
        self.page.type("v", "x", "v")
        self.page.see(".preset-row", "V cam3 · A cam3")
        self.page.type("v", "s", "cam3", Keys.ENTER)
        self.page.take()
        self.page.see(".latest", "1 cut")
        self.assertEqual(self.plant.wanted()["mon2"], {"video": "cam2", "audio": "cam3", "data": "cam2"})

    def test_a_saved_salvo_in_other_letter_case_is_edited_and_locked_by_the_plants_names(self) -> None:
        routes = [{"destination": "MON1", "source": "CAM2"}, {"destination": "MON2", "source": "cam3"}]
        self.change("PUT", "saved/capitals", routes=routes, require="any")
        self.lock("mon2")
        self.open()
        self.pick("capitals")
        self.page.click("button", "Edit on the panel")
        self.page.see(".preset-row .padlock")
        self.preset("mon1", "cam3")
        self.page.see(".preset-row", "mon1 cam3")
        self.page.take()
        self.plant.wait_for("mon1", video="cam3")

    def test_a_search_in_saved_does_not_leave_the_earlier_pick_to_fire(self) -> None:
        self.save("opening", "cam2")
        self.save("closing", "cam3")
        self.open()
        self.pick("opening")
        self.page.click('[aria-label="Search named salvos"]')
        self.page.type("clos")
        self.page.see_none(".take")
        self.page.type(Keys.ENTER)
        self.page.see(".saved h2", "closing")
        self.page.take()
        self.plant.wait_for("mon1", video="cam3")

    def test_a_name_that_is_no_name_is_refused_and_the_preset_kept(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        for name in [" ", ".", ".."]:
            self.page.type("n")
            self.page.see("dialog[open]")
            self.page.type(name, Keys.ENTER)
            self.page.see("dialog .bad", "cannot be blank")
            self.page.click("dialog button", "Close")
            self.page.see_none("dialog")
        self.page.see(".preset-row", "mon1 cam2")

    def test_an_edited_salvo_that_was_deleted_is_saved_again(self) -> None:
        self.save("gone")
        self.open()
        self.pick("gone")
        self.page.click("button", "Edit on the panel")
        self.page.see(".preset h2", "Editing gone")
        self.plant.call("DELETE", "/api/v1/saved/gone?id=erase")
        self.page.type("n")
        self.page.see("dialog[open]")
        self.page.type(Keys.ENTER)
        self.page.see(".notice", "Saved gone")

    def test_a_take_does_not_wait_for_a_check(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.run(HOLD, '"dry_run":true')
        self.page.type("c", CONTROL_ENTER)
        self.plant.wait_for("mon1", video="cam2")

    def test_shift_and_enter_in_the_empty_source_box_presets_nothing(self) -> None:
        self.open()
        self.page.type("d", "mon", Keys.SHIFT + Keys.ENTER, Keys.SHIFT + Keys.ENTER)
        self.page.see("footer", "3 of 3 selected")
        self.assertEqual(self.page.texts(".preset-row"), [])

    def test_withdrawn_routes_are_not_shown_as_still_to_cut(self) -> None:
        frame = self.plant.get("/api/v1/plant")["frame"] + 25 * 600
        routes = [{"destination": name, "source": "cam3"} for name in ("mon1", "mon2")]
        self.change("POST", "salvos", frame=frame, routes=routes)
        self.lock("mon1")
        self.open()
        self.page.see(".scheduled", "1 cancelled")
        self.page.click(".scheduled a")
        self.page.see(".facts", "Cuts at")
        self.cancel_all()
        self.page.see(".facts", "Named for")


class Overrides(WithSaved):
    def test_override_spares_a_lock_that_the_page_has_not_shown(self) -> None:
        self.lock("mon1")
        self.open()
        self.preset("mon", "cam3")
        self.page.click("label", "Override 1 lock")
        self.page.run(HOLD, "/api/v1/locks")
        wait_until(lambda: self.page.run("return held"), "no earlier reading of the locks is on its way")
        self.lock("mon2")
        self.page.take()
        self.page.see(".notice", "Rejected: mon2: locked")
        self.assertEqual(self.plant.wanted()["mon2"]["video"], "cam2")

    def test_undo_names_what_airs_and_skips_what_it_said_that_it_would(self) -> None:
        self.open()
        self.preset("mon", "cam3")
        self.page.take()
        self.page.see(".latest", "3 cut")
        self.change("POST", "locks", destinations=["mon2"], reason="on air")
        self.page.type("u")
        self.page.see("dialog .warn", "skips 1 destination")
        self.page.see("dialog .skipped li", "mon2 locked by bo")
        self.page.see("dialog li", "mon1 cam3 → cam1")
        self.change("POST", "unlock", destinations=["mon2"])
        self.page.type(Keys.ENTER)
        self.plant.wait_for("mon1", video="cam1")
        self.assertEqual(self.plant.wanted()["mon2"]["video"], "cam3")

    def test_words_typed_at_the_undo_dialog_do_not_confirm_it(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.page.take()
        self.page.see(".latest", "1 cut")
        self.page.type("u")
        self.page.see("dialog li", "mon1")
        self.page.type("p")
        self.assertEqual(self.page.texts("dialog :focus"), ["Close"])

    def test_a_name_typed_with_no_box_focused_undoes_nothing(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.page.take()
        self.page.see(".latest", "1 cut")
        self.page.type("u")
        self.page.see("dialog li", "mon1")
        self.page.type(" ", Keys.ESCAPE)
        self.page.see_none("dialog[open]")
        self.page.type_without_pause(*"menu")
        self.page.type(Keys.ESCAPE)
        self.page.type_without_pause(*"me", "Backspace", *"u-u")
        time.sleep(1)
        self.assertEqual(self.page.texts("dialog[open]"), [])
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam3")


class Blind(WithSaved):
    def apply(self, old: str, new: str) -> None:
        edited = self.plant.dir / "edited.toml"
        edited.write_text(PLANT_FILE.read_text().replace(old, new))
        self.assertEqual(self.plant.fabric("apply", str(edited), "--timeout", "30").returncode, 0)

    def test_a_dialog_outlasts_a_change_to_the_plant_and_nothing_is_sent_until_that_is_read(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.type("n")
        self.page.see("dialog[open]")
        self.page.type("the big")
        self.page.run(HOLD, "/console/catalog")
        self.apply("source = [", 'source = [{ name = "new" },')
        wait_until(lambda: self.page.run("return held") == 3, "every replica has been asked for the catalog")
        self.page.type(" cup", Keys.ENTER)
        self.page.see("dialog .bad", "nothing was sent")
        self.page.run("release()")
        self.page.see('[placeholder="Search 6 sources"]')
        self.assertEqual(self.page.value("Name"), "the big cup")
        self.apply("", "")
        self.page.see('[placeholder="Search 5 sources"]')

    def test_a_replica_that_does_not_answer_does_not_hold_up_the_new_catalog(self) -> None:
        self.open()
        self.page.run(HOLD, f"{self.plant.processes['reg1']['url']}/console/catalog")
        self.apply("source = [", 'source = [{ name = "another{1..2}" },')
        self.page.see('[placeholder="Search 7 sources"]')

    def test_typing_that_loses_its_field_is_not_taken_for_shortcuts(self) -> None:
        self.open("status")
        # Within one script, so that no pause can come between the keys.
        self.page.run("""
        const press = (key) =>
          document.activeElement.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true }));
        const box = document.querySelector("input[type=search]");
        box.focus();
        press("m");
        box.remove();
        press("2");
        """)
        self.assertEqual(self.page.run("return location.hash"), "#status")
        self.page.type(Keys.ESCAPE, "2")
        self.page.see("h2", "Recent salvos")

    def test_a_click_on_the_cover_of_a_stopped_page_takes_nothing(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.page.see(".take:enabled")
        self.page.run("""
        for (const until = performance.now() + 4000; performance.now() < until; );
        document.querySelector(".take").click();
        """)
        self.page.see(".notice", "ignored your click")
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam1")


class Map(WithConsole):
    def test_a_node_with_every_link_down_is_not_green_on_the_map(self) -> None:
        self.open("map")
        self.page.see(".process .live")
        self.signal(signal.SIGKILL, "red", "blue")
        self.page.see(".process.node:has(.marked)", "all its links are down")


class WithCredentials(WithConsole):
    secrets: Path

    @classmethod
    def start_plant(cls) -> RunningPlant:
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        cls.secrets = Path(folder.name) / "secrets"
        subprocess.run([FABRIC, "credentials", PLANT_FILE, cls.secrets], check=True, capture_output=True)
        return RunningPlant(PLANT_FILE, options=["--credentials", str(cls.secrets)])

    def sign_in(self, token: str = "") -> None:
        self.page.see("dialog[open]", "tokens")
        self.page.click("dialog input")
        self.page.type((token or (self.secrets / "operator.token").read_text().strip()) + Keys.ENTER)
        self.page.see(".counts", "5 live")


class Revoked(WithCredentials):
    def test_a_revoked_token_is_asked_for_again_and_the_preset_kept(self) -> None:
        self.page.driver.get(self.plant.url)
        self.sign_in()
        self.preset("mon1", "cam2")
        revoke = ["--replace", "operator", "--revoke"]
        subprocess.run([FABRIC, "credentials", PLANT_FILE, self.secrets, *revoke], check=True)
        self.page.see("dialog[open]", "revoked")
        ask = "return fetch(arguments[0] + '/console/state').then((reply) => reply.status)"
        self.assertEqual(self.page.run(ask, self.plant.processes["reg2"]["url"]), 401)
        self.sign_in()
        self.page.see(".preset-row", "mon1 cam2")


class FractionalRate(WithConsole):
    edits = {"house_rate = 25": 'house_rate = "30000/1001"'}

    def test_a_route_is_shown_at_the_time_that_the_as_run_log_gives(self) -> None:
        self.open("salvos")
        for n in range(8):
            time.sleep(0.37)
            routes = [{"destination": "mon1", "source": f"cam{2 + n % 2}"}]
            salvo = self.change("POST", "salvos", routes=routes)["id"]
            self.plant.wait_for("mon1", video=f"cam{2 + n % 2}")
            newest = "/api/v1/as-run?destination=mon1&limit=1"
            wait_until(lambda: self.plant.get(newest)[0]["salvo"] == salvo, "its frame has come")
            line = self.plant.get(newest)[0]
            self.page.driver.refresh()
            self.page.see(".facts", line["salvo"])
            self.page.see(named(".routes", "mon1") + " time", line["local_time"].split()[1])


if __name__ == "__main__":
    unittest.main()

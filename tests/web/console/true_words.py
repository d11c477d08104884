"""What the console says is so: its banners, its account of a salvo, and its lists."""
import json
import unittest

from as_shown import HOLD
from in_a_hurry import NO_ANSWER
from known_issue import known_issue
from only_what_was_chosen import WithSaved
from running_plant import wait_until
from with_console import PLANT_FILE, WithConsole, named

# While `lost` is "request" or "answer", that half of every exchange about a salvo is lost.
LOSE = """
const real = fetch;
window.fetch = async (url, options) => {
  const lost = url.includes("/salvos") && window.lost;
  const reply = lost === "request" || (await real(url, options));
  if (lost) throw new Error("lost");
  return reply;
};
"""

# Whether a paused node reschedules a take depends on timing. So the record gets an earlier first frame.
AS_IF_RESCHEDULED = """
const real = fetch;
window.fetch = async (url, options) => {
  const reply = await real(url, options);
  if (!url.includes("/history/") || !reply.ok) return reply;
  const salvo = await reply.json();
  const routes = salvo.routes.map((route) => ({ ...route, renamed: true }));
  return Response.json({ ...salvo, frame: salvo.frame - 50, renamed: routes.length, routes });
};
"""


class Banners(WithSaved):
    def test_the_banner_in_sight_is_about_the_latest_take(self) -> None:
        self.open()
        self.page.run(LOSE)
        for lost in ("request", "answer", "request"):
            self.preset("mon1", "cam3")
            self.page.run("window.lost = arguments[0]", lost)
            self.page.take()
            self.page.see(".standing", "may or may not happen")
            self.page.run("window.lost = null")
            self.page.see(".standing", "It was accepted" if lost == "answer" else "It did not happen")

    def test_a_cancel_that_failed_does_not_hide_a_later_withdrawal(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.schedule("+600")
        self.page.see(".scheduled .countdown")
        self.page.run(LOSE + 'window.lost = "request";')
        self.page.click(".scheduled button", "Cancel")
        self.page.see(".standing", "Not known to be cancelled")
        self.lock("mon1")
        self.page.see(".standing", "was withdrawn from mon1")


class Accounts(WithSaved):
    def cut(self) -> str:
        salvo = self.change("POST", "salvos", routes=[{"destination": "mon1", "source": "cam2"}])["id"]
        wait_until(lambda: self.plant.get(f"/api/v1/history/{salvo}")["results"] == {"cut": 1}, "it cuts")
        return str(salvo)

    def test_a_rescheduled_salvo_is_said_to_have_cut_when_its_route_did(self) -> None:
        self.cut()
        self.open()
        self.page.run(AS_IF_RESCHEDULED)
        self.page.type("2")
        self.page.see(named(".routes", "mon1"), "cut rescheduled")
        self.page.see(".facts", "Cut at" + self.page.texts(named(".routes", "mon1") + " time")[0])

    def test_a_salvo_whose_record_has_no_answer_is_not_said_to_have_no_routes(self) -> None:
        self.cut()
        self.open()
        self.page.run(NO_ANSWER, "/history/")
        self.page.type("2")
        self.page.see("[aria-label=Routes] .empty", "has not confirmed")

    def test_a_take_cancelled_ahead_of_its_time_does_not_head_the_as_run_log(self) -> None:
        self.schedule_as("bo", 7200, "mon2")
        self.cancel_all()
        self.schedule_as("bo", 600, "mon3")
        wait_until(lambda: self.plant.get("/api/v1/as-run")[0]["result"] == "cancelled", "it is in the log")
        self.open("as-run")
        self.page.see(named(".log", "mon3"), "waiting")
        self.assertEqual(self.page.texts(".log .cancelled"), [])


class ChangedPlant(WithConsole):
    def rename_site(self, name: str) -> None:
        edited = self.plant.dir / "edited.toml"
        edited.write_text(PLANT_FILE.read_text().replace("truck", name))
        applied = self.plant.fabric("apply", str(edited), "--timeout", "30")
        self.assertEqual(applied.returncode, 0, applied)

    def test_a_filter_ends_with_its_site(self) -> None:
        self.rename_site("van")
        self.open()
        self.page.click('[aria-label="Site of destinations"] option', "van")
        self.page.see("footer", "0 of 1 selected")
        self.rename_site("lorry")
        self.page.see("option", "lorry")
        self.page.see("footer", "0 of 5 selected")

    def test_a_take_has_a_deadline_before_the_first_status_of_the_new_plant(self) -> None:
        self.open()
        self.preset("mon1", "cam2")
        self.page.run(HOLD, "/console/catalog")
        self.rename_site("coach")
        wait_until(lambda: self.page.run("return held"), "the page asks for the new plant")
        self.page.run(NO_ANSWER, "/console/state")
        note = """
        const real = fetch;
        window.deadlines = [];
        window.fetch = (url, options) => {
          if (options.method === "POST") deadlines.push(options.headers.get("Fabric-Deadline"));
          return real(url, options);
        };
        release();
        """
        self.page.run(note)
        self.page.see("option", "coach")
        self.page.take()
        self.plant.wait_for("mon1", video="cam2")
        self.assertIsNotNone(self.page.run("return deadlines[0]"))


class AddedReplica(WithConsole):
    edits = {"reg{1..3}": "{reg1,reg2,reg3}"}

    @known_issue("the page's policy forbids it")
    def test_known_issue_an_open_page_can_ask_it(self) -> None:
        self.open()
        edited = self.plant.dir / "edited.toml"
        edited.write_text(self.plant.plant_file.read_text().replace("reg3", "reg4"))
        command = ("apply", str(edited), "--timeout", "30")
        wait_until(lambda: self.plant.fabric(*command).returncode == 0, "it is applied")
        self.page.see(".registry span", "reg4")
        listed = json.loads((self.plant.dir / "plant.json").read_text())["processes"]
        url = next(each["url"] for each in listed if each["name"] == "reg4")
        self.page.run(f"return fetch('{url}/readyz', {{ mode: 'no-cors' }}).then(() => 1, () => 0)")
        self.page.driver.get("about:blank")  # or it may ask again, and leave a breach for tearDown
        breaches = [each for each in self.page.errors() if url in each]
        self.assertEqual(breaches, [], "the page's policy forbids it")


if __name__ == "__main__":
    unittest.main()

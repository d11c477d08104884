"""The console in Chromium, against a plant of real processes."""
import os
import signal
import socket
import subprocess
import tempfile
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path
from typing import Optional
from unittest import mock

from running_plant import FABRIC, RunningPlant, wait_until
from selenium.webdriver.common.keys import Keys
from with_console import PLANT_FILE, WithConsole, named

REPLICAS = ["reg1", "reg2", "reg3"]
PIXEL = """
const canvas = document.querySelector(`.monitor[data-name="${arguments[0]}"] canvas`);
return canvas && [...canvas.getContext("2d").getImageData(arguments[1], arguments[2], 1, 1).data];
"""
STOP_TIMERS = "for (let id = setTimeout(() => {}); id > 0; id--) clearTimeout(id); setTimeout = () => 0"
GREEN_IN_SIGHT = """
const veiled = getComputedStyle(document.querySelector(".veil")).opacity === "1";
return veiled ? 0 : document.querySelectorAll(arguments[0]).length;
"""


def status_of(url: str, method: str = "GET", origin: Optional[str] = None) -> int:
    request = urllib.request.Request(url, method=method, headers={"Origin": origin} if origin else {})
    try:
        return int(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).status)
    except urllib.error.HTTPError as error:
        return error.code


class Panel(WithConsole):
    def test_a_take_from_the_keyboard_is_seen_in_the_picture(self) -> None:
        self.plant.post({"id": "before", "routes": [{"destination": "mon1", "source": "cam1"}]})
        self.open()

        def alike() -> Optional[bool]:
            first, second = (self.page.run(PIXEL, name, 1, 1) for name in ("mon1", "mon2"))
            lit = all(pixel and sum(pixel[:3]) > 100 for pixel in (first, second))
            return first == second if lit else None

        wait_until(lambda: alike() is False, "two sources give two pictures")
        self.preset("mon1", "cam2")
        self.page.see(".preset-row", "mon1 cam2")
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam1")
        self.page.take()
        self.page.see(".latest", "1 cut")
        wait_until(alike, "mon1 shows the picture of cam2")
        self.page.see_none(".preset-row")

    def test_a_breakaway_leaves_the_other_levels(self) -> None:
        self.open()
        self.page.type("v", "x")
        self.preset("mon3", "cam1")
        self.page.take()
        self.page.see(named(".tile", "mon3"), "VD cam3 · A cam1")
        self.assertEqual(self.plant.wanted()["mon3"], {"video": "cam3", "audio": "cam1", "data": "cam3"})

    def test_monitors_show_levels_timecode_and_ten_bit_pictures(self) -> None:
        self.open("multiviewer")
        self.page.see(named(".monitor", "mon2") + ' [role=meter]:not([aria-valuenow="-60"])')

        def timecode_follows_the_plant() -> bool:
            times = self.page.texts(f"{named('.monitor', 'mon2')} time, .house")
            return len(times) == 2 and times[0][:8] == times[1][:8] != "--:--:--"

        wait_until(timecode_follows_the_plant, "the output's timecode is the plant's")
        self.page.see(named(".monitor", "wall") + ' canvas[width="216"][height="7"]')
        wait_until(lambda: self.page.run(PIXEL, "wall", 0, 6) == [0, 0, 0, 255], "10-bit black is black")

    def test_a_monitor_shows_the_tally_of_the_source_that_it_plays(self) -> None:
        host, port = self.plant.processes["reg2"]["tally"].split(":")
        with socket.socket(type=socket.SOCK_DGRAM) as mixer:
            red_then_green = "1000 0000 0000  0000 d000 0000  0100 c200 0000"
            mixer.sendto(bytes.fromhex(red_then_green), (host, int(port)))
        self.open("multiviewer")
        for source, colour in (("cam2", "green"), ("cam1", "red")):
            self.plant.post({"routes": [{"destination": "mon1", "source": source}]})
            self.page.see(named(".monitor", "mon1") + f'[data-tally="{colour}"]')

    def test_a_rejected_salvo_changes_nothing_and_says_why(self) -> None:
        self.open()
        self.preset("mon2", "cam1")
        self.preset("wall", "cam1")
        self.page.take()
        self.page.see(".preset-row .bad", "644")
        self.page.type("2")
        self.page.see(named(".routes", "wall"), "rejected")
        self.page.see(named(".routes", "wall"), "644")
        self.assertEqual(self.plant.wanted()["mon2"]["video"], "cam2")

    def test_a_scheduled_take_counts_down_and_can_be_cancelled(self) -> None:
        self.open()
        self.preset("mon2", "cam3")
        self.page.click('[aria-label="Take at"]')
        self.page.type("25:00:00")
        self.page.take()
        self.page.see(".notice", "is not a time")
        self.page.type(Keys.CONTROL + "a", "+600")
        self.page.take()
        self.page.see(".latest .countdown", "−09:")
        self.page.click(".latest button", "Cancel")
        self.page.see(".latest", "1 cancelled")

    def test_a_site_narrows_the_destinations(self) -> None:
        self.open()
        self.page.click('[aria-label="Site of destinations"] option', "truck")
        wait_until(lambda: self.page.texts("[aria-label=Destinations] b") == ["wall"], "only wall is listed")

    def test_markup_in_names_and_labels_stays_text(self) -> None:
        self.open()
        self.page.see(".tile", "<img src=x onerror=")
        self.page.see(".tile", "<script>document.title")
        self.preset("<i>odd", "<b>odd")
        self.page.take()
        self.page.see(".latest", "1 cut")
        for key, view in zip("12456", ["panel", "salvos", "wall", "multiviewer", "map"]):
            self.page.type(key)
            self.page.see(f"main.{view}", "<i>odd")
            self.assertEqual(self.page.texts("main img, main script"), [])
        self.assertEqual(self.page.driver.title, "console · fabric")
        markup = "try { document.body.innerHTML = '<p>' } catch (error) { return error.name }"
        self.assertEqual(self.page.run(markup), "TypeError")
        self.assertIn("TrustedHTML", "".join(self.page.errors()))

    def test_only_the_replicas_pages_may_call_and_bad_ids_are_refused(self) -> None:
        url = self.plant.url + "/console/"
        self.assertEqual(status_of(url + "network", origin=self.plant.processes["reg3"]["url"]), 200)
        self.assertEqual(status_of(url + "network", origin="http://127.0.0.1:1"), 403)
        self.assertEqual(status_of(url + "faults/kill", "POST", "http://127.0.0.1:1"), 403)
        for ids in ["", "5", "-1", "x", "0,", ",".join("0" * 17)]:
            self.assertEqual(status_of(f"{url}outputs?destinations={ids}"), 400, ids)
        self.assertEqual(status_of(url + "paths?destination=0&flows=999"), 400)


class Operations(WithConsole):
    def test_a_lock_stops_a_take_until_it_is_overridden_or_lifted(self) -> None:
        self.open()
        self.page.click(named(".tile", "mon3"))
        self.page.type("l", "<u>on air</u>" + Keys.ENTER)
        self.page.see(named(".tile", "mon3") + " .padlock")
        self.preset("mon3", "cam1")
        self.page.take()
        self.page.see(".preset-row .bad", "<u>on air</u>")
        self.assertEqual(self.plant.wanted()["mon3"]["video"], "cam3")

        self.page.click("label", "Override 1 lock")
        self.page.take()
        self.plant.wait_for("mon3", video="cam1")
        self.assertEqual([each["destination"] for each in self.plant.get("/api/v1/overrides")], ["mon3"])
        self.page.click("footer button", "Unlock")
        self.page.click("dialog .primary")
        self.page.see_none(".padlock")

    def test_a_named_salvo_is_saved_edited_checked_fired_and_undone(self) -> None:
        self.open()
        self.preset("mon1", "cam3")
        self.page.type("n", "half <time>/2" + Keys.ENTER)
        self.page.see_none(".preset-row, dialog")
        self.page.type("3")
        self.page.click(".salvo-row", "half <time>/2")
        self.page.click("button", "Edit on the panel")
        self.page.see(".preset h2", "Editing")
        self.preset("mon2", "cam3")
        self.page.type("n", Keys.ENTER)
        self.page.see_none(".preset-row, dialog")

        self.page.type("3")
        self.page.click(".salvo-row", "2 routes")
        self.page.click("button", "Check")
        self.page.see(".notice", "Checked 2 routes: 0 findings")
        self.assertEqual(self.plant.wanted()["mon1"]["video"], "cam1")
        self.page.take()
        self.page.see(".latest", "2 cut")

        since = {"id": "since", "routes": [{"destination": "mon2", "source": "cam1"}]}
        self.plant.post(since, {"From": "bo"})
        self.page.type("1", "u")
        self.page.see("dialog", "It skips 1 destination")
        self.page.see("dialog .skipped", "mon2")
        self.page.click("dialog .primary")
        self.plant.wait_for("mon1", video="cam1")
        self.assertEqual(self.plant.wanted()["mon2"]["video"], "cam1")

    def test_the_current_routes_are_saved_and_deleted(self) -> None:
        self.open("saved")
        self.page.click("button", "Save the current routes")
        self.page.type("as it was" + Keys.ENTER)
        self.page.see_none("dialog")
        self.page.click(".salvo-row", "as it was5 routes")
        self.page.see(".preset-row", "wall")
        self.page.click("header button", "Delete")
        self.page.click("dialog .primary")
        self.page.see_none(".preset-row")
        self.assertNotIn("as it was", [each["name"] for each in self.plant.get("/api/v1/saved")])


class Failures(WithConsole):
    def test_0_a_cancel_that_a_node_cannot_hear_says_so(self) -> None:
        self.open()
        self.preset("mon2", "cam3")
        self.page.click('[aria-label="Take at"]')
        self.page.type("+600")
        self.page.take()
        self.page.see(".latest .countdown")
        self.addCleanup(self.signal, signal.SIGCONT, "out")
        self.signal(signal.SIGSTOP, "out")
        self.page.click(".latest button", "Cancel")
        self.page.see(".notice", "Not known to be cancelled")

    def test_1_nothing_stays_green_on_evidence_that_is_three_seconds_old(self) -> None:
        self.open("status")
        self.addCleanup(self.signal, signal.SIGCONT, "far", *REPLICAS)
        # The replicas go on calling it live for a while, and that time must count too.
        self.signal(signal.SIGSTOP, "far")
        time.sleep(1.2)
        self.signal(signal.SIGSTOP, *REPLICAS)
        time.sleep(1.8)
        self.assertEqual(self.page.run(GREEN_IN_SIGHT, named(".states", "wall") + " .live"), 0)
        time.sleep(1.2)
        self.assertEqual(self.page.run(GREEN_IN_SIGHT, ":not(.legend, .legend *) > .live"), 0)
        self.page.see(".banner.trouble", "No replica answers")
        self.page.see(".counts", "5 stale")

        self.signal(signal.SIGCONT, "far", *REPLICAS)
        self.page.see(".counts", "5 live")
        self.page.see_none(".banner.trouble")

    def test_2_a_page_whose_timers_stop_is_covered(self) -> None:
        self.open("status")
        self.page.run(STOP_TIMERS)
        wait_until(lambda: self.page.run(GREEN_IN_SIGHT, ".live") == 0, "the page is covered")

    def test_3_a_marked_output_shows_its_reason(self) -> None:
        self.open("multiviewer")
        self.addCleanup(self.signal, signal.SIGCONT, "in")
        self.signal(signal.SIGSTOP, "in")
        self.page.see(named(".monitor", "mon1") + " .marks", "no media arrived in time")
        self.page.type("4")
        self.page.see(named(".states", "mon1") + " .badge", "marked")
        self.page.see(".alarms", "Process not answering")
        self.page.click(named(".states", "mon1"))
        self.page.see(".why p small")

    def test_4_a_salvo_outlives_the_leader_that_served_the_page(self) -> None:
        self.open()
        leader = self.leader()
        self.open(replica=leader)
        self.preset("mon", "cam2")
        self.page.see(".preset-row", "mon3 cam2")
        # The leader dies with the request in its socket, so the page cannot know whether it was taken.
        self.signal(signal.SIGSTOP, leader)
        self.page.take()
        self.signal(signal.SIGKILL, leader)

        self.page.see(".latest", "3 cut")
        self.page.see(named(".monitor", "mon1") + " figcaption", "cam2")
        wait_until(lambda: self.leader() != leader, "another replica leads")
        self.page.see(".counts", "5 live")
        self.plant.url = self.plant.processes[self.leader()]["url"]
        self.plant.wait_for("mon3", video="cam2", audio="cam2", data="cam2")


class Demo(WithConsole):
    def kill_the_leader(self) -> str:
        """Reads who leads in the same turn of the page as the click, since the lead can move at any time."""
        script = """
        const having = (selector, text) =>
          [...document.querySelectorAll(selector)].find((each) => each.textContent.includes(text));
        const leader = having(".registry > span", "leads");
        const button = having(".banner button:enabled", "Kill the leader");
        if (!leader || !button) return "";
        button.click();
        return leader.textContent.slice(0, 4);
        """
        killed: list[str] = []

        def clicked() -> bool:
            killed.append(self.page.run(script))
            return bool(killed[-1])

        wait_until(clicked, "a replica leads")
        return killed[-1]

    def test_the_plant_is_whole_again_after_every_button(self) -> None:
        self.open("map")
        self.page.see(".banner", "Simulated clocks")
        self.page.see(".path .red", "in › red › out")
        self.page.see(".path .blue", "in › blue › out")
        self.page.click(".banner button", "Cut a link")
        self.page.see(".link.down")
        self.page.type("4")
        self.page.see(".alarms", "Protection lost")

        self.assertTrue(self.page.is_in_sight(".banner button"))
        leader = self.kill_the_leader()
        self.page.see(".alarms", f"Process not answering{leader}")
        self.page.click(".banner button", "Step a clock")
        self.page.see(".notice", "Stepped the clock of in")
        self.page.type("7")
        self.page.see(named(".clocks", "in") + " small", "step")

        self.page.type("4")
        self.page.see_none(".banner button:disabled")
        self.page.see(".alarms", "No alarms")
        self.page.see(".counts", "5 live")
        replica = self.plant.processes[leader]["url"]
        wait_until(lambda: status_of(replica + "/readyz") == 200, "the killed replica has rejoined")


class Credentials(WithConsole):
    secrets: Path

    @classmethod
    def start_plant(cls) -> RunningPlant:
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        cls.secrets = Path(folder.name) / "secrets"
        strict = Path(folder.name) / "plant.toml"
        strict.write_text(PLANT_FILE.read_text().replace("allow_faults = true", ""))
        subprocess.run([FABRIC, "credentials", strict, cls.secrets], check=True, capture_output=True)
        return RunningPlant(strict, options=["--credentials", str(cls.secrets)])

    def sign_in(self, rank: str) -> None:
        self.page.run("sessionStorage.clear()")
        self.page.driver.refresh()
        self.page.see("dialog[open]", "needs one of its tokens")
        self.page.type((self.secrets / f"{rank}.token").read_text().strip() + Keys.ENTER)
        self.page.see(".counts", "5 live")

    def test_a_token_opens_what_its_rank_allows_on_every_replica(self) -> None:
        self.page.driver.get(self.plant.url)
        self.page.see("dialog[open]")
        self.page.type("guess" + Keys.ENTER)
        self.page.see("dialog[open]", "not one of this plant's tokens")

        self.sign_in("viewer")
        self.page.see(".take:disabled", "View only")
        self.page.see(named(".monitor", "mon1") + " canvas")

        self.sign_in("admin")
        self.assertEqual(self.page.texts("button.fault"), [])
        kill = """
        const headers = { Authorization: `Bearer ${sessionStorage.token}` };
        return fetch("/console/faults/kill", { method: "POST", headers }).then((reply) => reply.text());
        """
        self.assertIn("allow_faults", self.page.run(kill))

        self.sign_in("operator")
        self.signal(signal.SIGKILL, "reg1")
        self.page.see(".registry span:not(:first-child).feeding")
        self.preset("mon1", "cam3")
        self.page.take()
        self.page.see(".latest", "1 cut")


class Editions(WithConsole):
    def test_an_open_page_follows_a_change_to_the_plant(self) -> None:
        self.open()
        self.plant.post({"id": "off", "routes": [{"destination": "wall", "source": None}]})
        lines = PLANT_FILE.read_text().splitlines(keepends=True)
        text = "".join(line for line in lines if "wide" not in line).replace('"far"', '"van"')
        edited = self.plant.dir / "edited.toml"
        edited.write_text(text.replace("far,", "van,").replace("mon{1..3}", "mon{1..5}"))
        self.assertEqual(self.plant.fabric("apply", str(edited), "--timeout", "30").returncode, 0)

        self.page.see(".counts", "6 live")
        self.page.see(named(".tile", "mon5"), "cam2")
        self.assertEqual(self.page.texts(".counts"), ["6 live"])
        self.page.see_none(named(".tile", "wall"))
        for view, part, text in [
            ("status", "main", "mon5"),
            ("map", ".diagram", "van"),
            ("clocks", "main", "van"),
            ("multiviewer", named(".monitor", "mon5") + ' [role=meter]:not([aria-valuenow="-60"])', ""),
        ]:
            self.page.run(f"location.hash = '{view}'")
            self.page.see(part, text)
            self.assertNotRegex(self.page.texts("body")[0], r"removed|\bfar\b|NaN|undefined")


class HostClocks(WithConsole):
    kernel: Path

    @classmethod
    def start_plant(cls) -> RunningPlant:
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        cls.kernel = Path(folder.name) / "kernel"
        cls.kernel.write_text("500 37")
        hosted = Path(folder.name) / "plant.toml"
        node = 'name = "in",'
        clock = ' clock = { host_within = "1us", ptp4l = "", chrony_port = 0 },'
        hosted.write_text(PLANT_FILE.read_text().replace(node, node + clock))
        mocked = {
            "LD_PRELOAD": os.environ["MOCK_KERNEL"],
            "FABRIC_MOCK_KERNEL": str(cls.kernel),
            "ASAN_OPTIONS": "verify_asan_link_order=0",
        }
        with mock.patch.dict(os.environ, mocked):
            return RunningPlant(hosted)

    def test_a_host_that_loses_its_discipline_is_shown(self) -> None:
        self.open("clocks")
        self.page.see(named(".clocks", "in"), "leader, root, host clock")
        self.page.see(".banner", "7 of 8 oscillators are simulated")
        self.assertNotRegex(self.page.texts(".banner")[0], "not in use|not for use")

        self.kernel.unlink()
        self.page.see(named(".clocks", "in"), "host clock not in use")
        self.page.see(".banner", "1 of 1 cannot be believed")
        self.page.type("4")
        self.page.see(".alarms", "Host clock not in usein")


if __name__ == "__main__":
    unittest.main()

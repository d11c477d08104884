"""What the console says of takes that cut or failed, of lost frames, and of the time of day."""
import signal
import subprocess
import time
import unittest
from datetime import datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

import devices
from running_plant import wait_until
from selenium.webdriver.common.keys import Keys
from with_console import WithConsole, named

ZONE = ZoneInfo("Asia/Kathmandu")  # 5 h 45 min ahead of UTC
COUNT_ROUNDS = """
const plain = window.fetch;
window.rounds = 0;
window.fetch = async (url, options) => {
  const response = await plain(url, options);
  if (url.endsWith("/locks") && response.ok) ++window.rounds;
  return response;
};
"""


class Gateways(WithConsole):
    edits = {"source = [": """gateway = [{ name = "<b>feed", call = 11990, source = "guest" }]
        source = [{ name = "guest", video.input = 11992, audio = false, data = false },"""}

    def test_one_that_has_no_peer_is_listed_and_raises_an_alarm(self) -> None:
        self.open("status")
        self.page.see(".gateways p", "<b>feed calling")
        self.page.see(".alarms li", "Gateway not live")


class Troubles(WithConsole):
    def test_a_failed_take_is_shown_until_it_is_acknowledged(self) -> None:
        self.open("status")
        self.schedule_as("bo", 3, "mon1", "cam2")
        self.addCleanup(self.signal, signal.SIGCONT, "in")
        self.signal(signal.SIGSTOP, "in")
        self.page.see(named(".states", "mon1") + " .badge", "failed")
        self.signal(signal.SIGCONT, "in")
        self.page.see(".counts", "4 live1 failed")
        self.page.see(".alarms li", "Take failed")
        self.page.click(".alarms button", "Acknowledge")
        self.page.see(".counts", "5 live")
        self.assertEqual(self.plant.get("/api/v1/history")[0]["action"], "acknowledge")

    def test_an_output_that_keeps_losing_frames_is_degraded_with_the_count(self) -> None:
        self.open("status")

        def stumble() -> bool:
            self.signal(signal.SIGSTOP, "far")
            time.sleep(0.45)
            self.signal(signal.SIGCONT, "far")
            time.sleep(0.5)
            row = self.page.texts(named(".states", "wall"))[0]
            return "degraded" in row and "frames lost in 10 s" in row

        wait_until(stumble, "the wall is degraded")
        self.page.see(".alarms li", "Degradedwall (")


class ThirdParties(WithConsole):
    def test_a_receiver_is_listed_and_its_failed_take_is_an_alarm(self) -> None:
        self.open("status")
        node = devices.node("maker")
        device = devices.device(node, "http://127.0.0.1:1/")
        booth = devices.receiver("booth", device)
        for kind, data in (("node", node), ("device", device), ("receiver", booth)):
            url = f"{self.plant.url}{devices.REGISTRATION}/resource"
            self.assertEqual(devices.call("POST", url, {"type": kind, "data": data})[0], 201)
        self.change("POST", "salvos", routes=[{"destination": "booth", "source": None}])
        self.page.see(".alarms li", "Take failed: the receiver")
        self.page.see(named(".states", "booth") + " .badge", "unverified")
        self.page.click(".alarms button", "Acknowledge")
        row = "/api/v1/destinations/booth"
        wait_until(lambda: "alarm" not in self.plant.call("GET", row)[1], "it is acknowledged")


class NoQuorum(WithConsole):
    def tearDown(self) -> None:
        """The browser logs each request to a dead replica."""

    def test_locks_and_scheduled_takes_stay_while_only_a_restarted_replica_answers(self) -> None:
        self.schedule_as("bo", 600, "mon2")
        self.change("POST", "locks", destinations=["mon1"], reason="on air")
        self.open()
        self.page.see(".scheduled .latest-row")
        self.page.see(".padlock")
        self.signal(signal.SIGKILL, "reg1", "reg2", "reg3")
        other = self.plant.processes["reg2"]  # of another origin than the page
        wait_until(lambda: not Path(f"/proc/{other['pid']}").exists(), "it has gone")
        self.addCleanup(self.enterContext(subprocess.Popen(other["argv"])).terminate)
        self.page.run(COUNT_ROUNDS)
        wait_until(lambda: self.page.run("return window.rounds") >= 3, "the page has read its answers")
        self.assertTrue(self.page.texts(".scheduled .latest-row"))
        self.assertTrue(self.page.texts(".padlock"))


class Log(WithConsole):
    edits = {"house_rate = 25": f'house_rate = 25\ntime_zone = "{ZONE.key}"'}

    def test_a_take_set_by_the_wall_clock_is_shown_at_that_time_with_its_sources(self) -> None:
        self.open()
        before = datetime.now(ZONE)
        self.page.see(".house", f"{before + timedelta(seconds=3):%H:%M:%S}"[:7])
        self.page.type("v", "x")
        self.preset("mon3", "cam1")
        self.schedule(f"{before - timedelta(minutes=1):%H:%M:%S}")
        self.page.see(".notice", "has passed")

        due = before.replace(microsecond=0) + timedelta(minutes=10)
        self.schedule(f"{due:%H:%M:%S}:07")
        self.page.see(".latest .countdown", "−09:")
        asked = self.plant.get("/api/v1/history")[0]["time_ns"]
        self.assertEqual(asked, (int(due.timestamp()) + 37) * 10**9 + 7 * 40 * 10**6)
        self.page.type(Keys.ESCAPE, "2")
        self.page.see(".facts .large", f"{due:%H:%M:%S}:07")
        self.page.see(named(".routes", "mon3"), f"{due:%H:%M:%S}:07")
        self.page.see(named(".routes", "mon3"), "A cam3 → cam1")

    def test_the_log_says_where_it_is_cut_short_and_what_it_cannot_find(self) -> None:
        outputs = ("mon1", "mon2", "mon3", "<i>odd")
        for turn in range(90):  # of twelve lines each
            routes = [{"destination": each, "source": f"cam{turn % 2 + 1}"} for each in outputs]
            self.change("POST", "salvos", routes=routes)
        self.open("as-run")
        self.page.click("button.more", "Cut short")
        self.page.see("button", "Back to the latest")
        self.page.see(".log, .log-event")
        self.page.type("d", "nowhere", Keys.ENTER)
        self.page.see(".empty", "nowhere")

    def test_a_scheduled_take_names_its_source_on_a_page_that_did_not_send_it(self) -> None:
        self.addCleanup(self.cancel_all)
        self.schedule_as("bo", 600, "mon2", "cam3")
        self.open()
        self.page.see(".scheduled .latest-row", "→ cam3")

    def test_a_change_that_switches_nothing_is_not_listed_as_a_take(self) -> None:
        self.plant.call("PUT", "/api/v1/sources/cam3/audio-delay", {"delay": "0ms"})
        self.open()
        self.page.type("2")
        self.page.see("main", "Change a setting")

    def test_a_salvo_shows_which_node_it_waited_for(self) -> None:
        self.change("POST", "salvos", routes=[{"destination": "mon3", "source": "cam3"}])
        self.open()
        self.page.type("2")
        self.page.see(".phases", "It waited for")

    def test_the_as_run_log_has_every_level_that_cut(self) -> None:
        routes = [{"destination": "mon1", "source": "cam2"}, {"destination": "mon2", "audio": None}]
        salvo = self.change("POST", "salvos", routes=routes)["id"]
        self.open("as-run")
        wait_until(lambda: self.plant.get(f"/api/v1/history/{salvo}")["results"] == {"cut": 2}, "both cut")
        # Not those of the first reply, since a take that misses its frame is given another.
        frames = [route["frame"] for route in self.plant.get(f"/api/v1/salvos/{salvo}")["routes"]]
        second, frame = divmod(frames[0] + 8, 25)  # it is put out 300 ms after its end
        timecode = f"{datetime.fromtimestamp(second - 37, ZONE):%H:%M:%S}:{frame:02}"
        for level in ("video", "audio", "data"):
            self.page.see(".log", f"{timecode}mon1{level}cam1cam2{frames[0]}cut")
        self.page.see(".log", f"mon2audiocam2—{frames[1]}cut")
        self.page.type("d", "mon2", Keys.ENTER)
        wait_until(lambda: self.page.texts(".log b") == ["mon2"], "only mon2 is listed")
        self.page.click(named(".log", "mon2"))
        self.page.see(named(".routes", "mon1"), "cam1 → cam2")

    def test_the_as_run_log_has_what_an_output_started_on(self) -> None:
        self.open("as-run")
        self.page.type("d", "mon3", Keys.ENTER)
        self.page.see('.log-event[data-action="start"]', "mon3video")


if __name__ == "__main__":
    unittest.main()

"""Panels and tally through real sockets, on a plant of real processes."""
import json
import os
import re
import select
import signal
import socket
import tempfile
import time
import unittest
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import urlsplit

from panel_clients import NAK, PATIENCE_S, Client, Swp08, Videohub, connect, display, endpoint, tally
from running_plant import PLANT_FILE, RunningPlant, wait_until

ROUTING, LOCKS = "VIDEO OUTPUT ROUTING:", "VIDEO OUTPUT LOCKS:"
LEFT_RED, RIGHT_GREEN = 0x10, 0x02
REQUEST_LIFE_S = 2.5


def is_stopped(pid: int) -> bool:
    return all("T (stopped)" in thread.read_text() for thread in Path(f"/proc/{pid}/task").glob("*/status"))


class WithPanels(unittest.TestCase):
    def setUp(self) -> None:
        self.monitor = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        self.monitor.bind(("127.0.0.1", 0))
        self.monitor.settimeout(PATIENCE_S)
        self.file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        self.file.write_text(
            f"""{PLANT_FILE.read_text()}
            panels.allow = "127.0.0.{{1,2}}"
            tally.allow = "127.0.0.1"
            tally.output = [{{ to = "127.0.0.1:{self.monitor.getsockname()[1]}" }}]"""
        )
        self.plant = RunningPlant(self.file)
        self.addCleanup(self.plant.stop)

    def swp08(self, replica: str = "reg1") -> Swp08:
        return self.enterContext(closing(Swp08(self.plant.processes[replica]["swp08"])))

    def videohub(self, replica: str = "reg1", own: str = "127.0.0.1") -> Videohub:
        return self.enterContext(closing(Videohub(self.plant.processes[replica]["videohub"], own)))

    def fabric(self, *arguments: str) -> None:
        run = self.plant.fabric(*arguments)
        self.assertEqual(run.returncode, 0, run.stdout + run.stderr)


class Protocols(WithPanels):
    def shows(self, index: int, lamps: int, text: str) -> None:
        wait_until(lambda: display(self.monitor.recv(2048)) == (index, lamps, text), f"{index} shows {text}")

    def test_a_take_from_either_kind_of_panel_is_told_to_all_on_every_replica(self) -> None:
        panel, hub = self.swp08(), self.videohub("reg2")
        hub.until("END PRELUDE:")
        panel.send(*(connect(level, 1, 2) for level in range(3)))
        hub.until(ROUTING, "1 2")
        self.plant.wait_for("mon2", video="cam3", audio="cam3", data="cam3")
        salvos = self.plant.get("/api/v1/history")
        self.assertEqual([each["who"] for each in salvos], ["SW-P-08 panel 127.0.0.1"])
        hub.send(ROUTING, "0 3", "2 1")
        panel.until(bytes.fromhex("84 00 01 0002 0001"))
        self.plant.wait_for("mon1", video="cam4", audio="cam4")

    def test_a_breakaway_is_taken_though_its_sender_hangs_up_at_once(self) -> None:
        panel = self.swp08()
        panel.send(connect(1, 0, 1))
        panel.close()
        self.plant.wait_for("mon1", video="cam1", audio="cam2")
        self.swp08().send(connect(0, 0, 2))
        self.plant.wait_for("mon1", video="cam3", audio="cam2")

    def test_a_press_that_waited_out_a_frozen_replica_is_dropped_though_pings_follow_it(self) -> None:
        panel, hub = self.swp08(), self.videohub()
        hub.until("END PRELUDE:")
        before = self.plant.wanted()
        frozen = self.plant.processes["reg1"]["pid"]
        os.kill(frozen, signal.SIGSTOP)
        try:
            wait_until(lambda: is_stopped(frozen), "the replica is frozen")
            panel.send(*(connect(level, 1, 2) for level in range(3)))
            hub.send(ROUTING, "0 3")
            newcomer = self.videohub()
            newcomer.send(ROUTING, "2 3")
            time.sleep(REQUEST_LIFE_S)
            hub.send("PING:")
        finally:
            os.kill(frozen, signal.SIGCONT)
        wait_until(
            lambda: re.search(r"fabric_panel_requests_refused\S* 3\n", self.plant.get("/metrics")),
            "all three presses are refused",
        )
        self.assertEqual(self.plant.wanted(), before)
        hub.send(ROUTING, "0 2")
        self.plant.wait_for("mon1", video="cam3")
        self.assertEqual(len(self.plant.get("/api/v1/history")), 1)

    def test_a_lock_from_one_panel_stops_another_until_it_is_forced(self) -> None:
        panel, hub = self.swp08(), self.videohub("reg3", "127.0.0.2")
        panel.send(bytes.fromhex("0c 00 00 01 07"))
        panel.until(bytes.fromhex("0d 00 03 00 01 07"))
        hub.until(LOCKS, "1 L")
        hub.send(ROUTING, "1 3")
        hub.until("ACK")
        hub.until(ROUTING, "1 0")
        self.assertEqual(self.plant.wanted()["mon2"]["video"], "cam1")
        hub.send(LOCKS, "1 F", "2 O")
        panel.until(bytes.fromhex("0f 00 00 00 01"))
        hub.until(LOCKS, "2 O")
        overrides = self.plant.get("/api/v1/overrides")
        self.assertEqual([each["who"] for each in overrides], ["Videohub panel 127.0.0.2"])

    def test_a_monitor_has_the_label_and_lamps_of_what_it_plays(self) -> None:
        self.monitor.sendto(tally(4, LEFT_RED), endpoint(self.plant.processes["reg1"]["tally"]))
        mixer = self.enterContext(closing(Client(self.plant.processes["reg2"]["tally"])))
        mixer.socket.sendall(b"\xfe\x02" + tally(0, RIGHT_GREEN))
        self.shows(2, RIGHT_GREEN, "cam1")
        self.videohub().send(ROUTING, "2 4")
        self.shows(2, LEFT_RED, "=odd; <one>/é")
        lamps = ["green", None, None, None, "red"]
        third = self.plant.processes["reg3"]["url"]
        wait_until(
            lambda: [each.get("tally") for each in self.plant.get("/api/v1/sources", third)] == lamps,
            "the third replica has both lamps",
        )

    def test_a_lamp_outlasts_a_restart_of_the_plant(self) -> None:
        self.monitor.sendto(tally(0, LEFT_RED), endpoint(self.plant.processes["reg1"]["tally"]))
        self.shows(0, LEFT_RED, "cam1")
        self.videohub().send(ROUTING, "2 4")  # once this plays, the log has the lamp before it
        self.shows(2, 0, "=odd; <one>/é")
        self.plant.up.terminate()
        self.plant.up.wait()
        while select.select([self.monitor], [], [], 0)[0]:
            self.monitor.recv(2048)
        self.assertTrue(self.plant.start(urlsplit(self.plant.url).port or 0))
        self.shows(0, LEFT_RED, "cam1")
        self.assertTrue(self.plant.get("/api/v1/sources")[0]["tally_remembered"])

    def test_strangers_browsers_and_broken_clients_harm_nobody(self) -> None:
        self.assertEqual(self.videohub(own="127.0.0.3").input.read(), b"")
        browser = self.videohub()
        browser.send("POST / HTTP/1.1", "", ROUTING, "3 3")
        self.assertNotIn(b"ACK", browser.input.read())
        self.videohub().socket.sendall(b"INPUT LABELS:\n\n" * 2_000)  # and never reads
        self.videohub().socket.sendall(f"{ROUTING}\n3 2".encode())  # and never ends
        endless = self.videohub()
        with suppress(ConnectionError):
            endless.socket.sendall(b"x" * (2 << 20))
            endless.input.read()  # until it is dropped
        panel = self.swp08()
        panel.socket.sendall(b"noise\x10\x02\x02\x00\x00\x03\x01\x05\x00\x10\x03")
        panel.until(NAK)
        panel.send(connect(0, 0, 1))
        panel.until(bytes.fromhex("84 00 00 0000 0001"))
        self.assertEqual(self.plant.wanted()["mon4"]["video"], "cam1")
        self.assertRegex(self.plant.get("/metrics"), r"fabric_panels_dropped\S* 2\n")

    def test_a_button_with_a_fixed_body_works_every_time(self) -> None:
        for source in ("cam2", "cam3", "cam2"):
            status, _ = self.plant.post({"routes": [{"destination": "mon1", "source": source}]})
            self.assertEqual(status, 201)
            self.plant.wait_for("mon1", video=source)
        for _ in range(2):
            salvo = {"routes": [{"destination": "mon1", "source": "cam1"}]}
            self.assertEqual(self.plant.call("PUT", "/api/v1/saved/wide", salvo)[0], 201)
            self.assertEqual(self.plant.call("DELETE", "/api/v1/saved/wide")[0], 201)


class Numbers(WithPanels):
    def edit(self, old: str, new: str) -> None:
        self.file.write_text(self.file.read_text().replace(old, new))

    def expect(self, **numbers: int) -> None:
        def given(url: str) -> bool:
            sources = self.plant.get("/api/v1/sources", url)
            return numbers.items() <= {each["name"]: each.get("number") for each in sources}.items()

        urls = [each["url"] for each in self.plant.processes.values() if each["role"] == "registry"]
        wait_until(lambda: all(map(given, urls)), f"the sources have {numbers}")

    def test_they_outlast_a_change_a_restart_with_another_file_and_the_loss_of_every_log(self) -> None:
        hub, gone = self.videohub(), self.videohub(own="127.0.0.2")
        gone.until("END PRELUDE:")
        self.edit("cam{1..4}", "cam{0,1,3,4}")
        self.edit("127.0.0.{1,2}", "127.0.0.1")
        self.fabric("apply", str(self.file), "--timeout", "30")
        hub.until("INPUT LABELS:", "0 cam1", "1 ", "2 cam3", "5 cam0")
        gone.input.read()  # until it is dropped
        hub.send(ROUTING, "0 1")
        hub.until("NAK")

        self.plant.up.terminate()
        self.plant.up.wait()
        self.edit("cam{0,1,3,4}", "cam{9,4,2,1,0}")
        self.assertTrue(self.plant.start(urlsplit(self.plant.url).port or 0))
        self.expect(cam1=1, cam2=2, cam4=4, cam0=6, cam9=7)
        self.videohub().send(ROUTING, "0 3")
        self.plant.wait_for("mon1", video="cam4")

        backup = self.file.with_name("backup.json")
        self.fabric("backup", str(backup))
        self.assertIn("cam3", json.loads(backup.read_text())["panel_numbers"]["sources"])
        self.plant = RunningPlant(self.file)
        self.addCleanup(self.plant.stop)
        self.expect(cam9=1)
        self.fabric("restore", str(backup), "--confirm")
        self.expect(cam1=1, cam2=2, cam4=4, cam0=6, cam9=7)


if __name__ == "__main__":
    unittest.main()

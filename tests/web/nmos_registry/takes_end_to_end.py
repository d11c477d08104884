"""Takes to third-party receivers get the same care as those to the plant's own destinations."""
import json
import os
import signal
import socket
import tempfile
import unittest
import uuid
from pathlib import Path
from typing import Any

import devices
from devices import QUERY, REGISTRATION, Json, call
from registry_end_to_end import WithBox
from running_plant import wait_until

HOUR = 3600


class Takes(WithBox):
    def frame_in(self, seconds: int) -> int:
        return int(self.plant.get("/api/v1/plant")["frame"] + 25 * seconds)

    def state_of(self, salvo: Json) -> str:
        return str(self.plant.get(f"/api/v1/salvos/{salvo['id']}")["routes"][0]["state"])

    def handed_over(self, salvo: Json) -> None:
        def has_it() -> bool:
            self.beat(self.node)
            patches = self.box.patches(self.speaker)
            return any(each["activation"].get("requested_time") == salvo["time"] for each in patches)

        wait_until(has_it, "the device is given the take")


class Waiting(Takes):
    def leave(self) -> None:
        self.assertEqual(self.ask("DELETE", f"{REGISTRATION}/resource/nodes/{self.node['id']}")[0], 204)

    def test_a_take_outlasts_its_receivers_registration(self) -> None:
        salvo = self.take("mic", frame=self.frame_in(8))
        self.leave()
        for kind, resource in (("node", self.node), ("device", self.device), ("receiver", self.speaker)):
            self.add(kind, resource)
        self.handed_over(salvo)

    def test_a_take_fails_if_its_receiver_stays_away(self) -> None:
        salvo = self.take("mic", frame=self.frame_in(6))
        self.leave()
        self.failure_of(salvo)
        self.assertEqual(self.box.patches(self.speaker), [])

    def test_a_restore_cancels_a_take_and_names_the_lock_that_it_lifts(self) -> None:
        backup = self.plant.dir / "backup.json"
        wait_until(lambda: self.plant.fabric("backup", str(backup)).returncode == 0, "it has a quorum")
        self.add("receiver", devices.receiver("other", self.device))
        self.assertEqual(self.lock("other")[0], 201)
        route = {"destination": "speaker", "source": "mic"}
        salvo = self.plant.post({"id": "cue", "frame": self.frame_in(HOUR), "routes": [route]})[1]

        preview = self.plant.call("POST", "/api/v1/admin/restore", backup.read_text())[1]
        self.assertIn("the lock on other: locked by ada: on air", preview["may_lose"])
        restore = f"/api/v1/admin/restore?confirm={self.plant.get('/api/v1/admin/log')['epoch']}"
        self.assertEqual(self.plant.call("POST", restore, backup.read_text())[0], 201)
        wait_until(lambda: self.plant.call("GET", "/api/v1/salvos/cue")[0] == 200, "it has a quorum again")
        self.assertEqual(self.state_of(salvo), "cancelled")

    def test_a_forced_recovery_keeps_a_take(self) -> None:
        self.take("mic", frame=self.frame_in(HOUR))
        for name in ("reg2", "reg3"):
            os.kill(self.plant.processes[name]["pid"], signal.SIGKILL)
        recover = f"/api/v1/admin/recover?confirm={self.plant.get('/api/v1/admin/log')['epoch']}"
        wait_until(lambda: self.plant.call("POST", "/api/v1/admin/recover")[0] == 200, "the quorum is lost")
        self.assertEqual(self.plant.call("POST", recover)[0], 201)
        self.assertIn("has a take waiting", self.plant.get("/api/v1/destinations/speaker")["alarm"])

    def test_a_device_that_hangs_holds_up_no_other(self) -> None:
        hung = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=1024))
        device = self.add("device", devices.device(self.node, f"http://127.0.0.1:{hung.getsockname()[1]}"))
        names = [f"00000000{str(uuid.uuid4())[8:]}" for _ in range(400)]  # so that they come first
        for name in names:
            self.add("receiver", {**devices.receiver("", device), "id": name})
        routes = [{"destination": name, "source": None} for name in ["speaker", *names]]
        salvo = self.plant.post({"id": "many", "routes": routes})[1]
        self.handed_over(salvo)


class Rules(Takes):
    def play(self, sender: Json) -> Any:
        salvo = self.take(sender["label"])
        self.handed_over(salvo)
        self.add("receiver", {**self.speaker, "subscription": {"sender_id": sender["id"], "active": True}})
        return salvo

    def undo(self, salvo: Json, **more: Any) -> Any:
        self.beat(self.node)
        body = {"id": str(uuid.uuid4()), "salvo": salvo["id"], **more}
        return self.plant.call("POST", "/api/v1/undo", body)[1]

    def test_an_undo_restores_it_or_says_why_not(self) -> None:
        first = self.play(self.mic)
        wait_until(
            lambda: "nobody can say" in self.undo(first, dry_run=True)["routes"][0].get("reason", ""),
            "it is listed as skipped",
        )
        spare = devices.sender("spare", self.device, self.flow, f"{self.box.url}/sdp")
        second = self.play(self.add("sender", spare))
        wait_until(lambda: self.undo(second, dry_run=True)["routes"][0]["state"] == "accepted", "it has cut")
        self.handed_over(self.undo(second))
        self.assertEqual(self.box.patches(self.speaker)[-1]["sender_id"], self.mic["id"])

    def test_an_absent_source_needs_force(self) -> None:
        os.kill(self.plant.processes["in"]["pid"], signal.SIGKILL)
        wait_until(
            lambda: "absent" in self.take("cam1", dry_run=True)["routes"][1].get("reason", ""), "it is absent"
        )
        route = self.take("cam1")["routes"][0]
        self.assertEqual(route["state"], "rejected")
        self.assertIn("absent", route["reason"])
        route = self.take("cam1", force=True, frame=self.frame_in(HOUR))["routes"][0]
        self.assertEqual(route["state"], "accepted")
        self.assertIn("absent", route["reason"])

    def apply(self, old: str, new: str) -> Any:
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        file.write_text(self.plant.plant_file.read_text().replace(old, new))
        return json.loads(self.plant.fabric("apply", str(file), "--timeout", "30", "--json").stdout)

    def test_the_source_of_a_scheduled_take_cannot_be_removed(self) -> None:
        route = {"destination": "speaker", "source": "cam2"}
        self.plant.post({"id": "cue", "frame": self.frame_in(HOUR), "routes": [route]})
        self.assertIn('scheduled take for "speaker"', self.apply("cam{1..2}", "cam1").get("reason", ""))

    def test_an_enabled_sender_is_listed_as_active_from_the_first_query_on(self) -> None:
        node = self.plant.processes["in"]["url"]
        sender = call("GET", f"{node}/x-nmos/node/v1.3/senders")[1][0]["id"]
        staged = f"{node}/x-nmos/connection/v1.1/single/senders/{sender}/staged"
        patch = {
            "master_enable": True,
            "transport_params": [{"rtp_enabled": False}] * 2,
            "activation": {"mode": "activate_immediate"},
        }
        wait_until(lambda: call("PATCH", staged, patch)[0] == 200, "it is enabled")
        self.assertTrue(self.ask("GET", f"{QUERY}/senders/{sender}")[1]["subscription"]["active"])
        self.assertEqual(self.apply("mon{1..2}", "mon{1..3}")["edition"], 1)
        self.assertTrue(self.ask("GET", f"{QUERY}/senders/{sender}")[1]["subscription"]["active"])

    def test_of_two_takes_on_one_frame_only_the_later_is_handed_over(self) -> None:
        frame = self.frame_in(8)
        earlier, later = self.take("cam1", frame=frame), self.take("mic", frame=frame)
        self.assertIn("later take", self.failure_of(earlier))
        self.handed_over(later)
        self.assertEqual({each["sender_id"] for each in self.box.patches(self.speaker)}, {self.mic["id"]})


if __name__ == "__main__":
    unittest.main()

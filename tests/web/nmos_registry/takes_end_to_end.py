"""Takes to third-party receivers get the same care as those to the plant's own destinations."""
import json
import os
import select
import signal
import socket
import subprocess
import tempfile
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import devices
from devices import QUERY, REGISTRATION, Json, call
from registry_end_to_end import WithBox
from running_plant import RunningPlant, claim_ports, wait_until

HOUR = 3600


def due_of(salvo: Json) -> float:
    """By `time.monotonic()`, since the host's date may be stepped."""
    return float(salvo["time_ns"] / 1e9 - RunningPlant.time_anchor)


class Takes(WithBox):
    def frame_in(self, seconds: int) -> int:
        return int(self.plant.get("/api/v1/plant")["frame"] + 25 * seconds)

    def routes_of(self, salvo: Json) -> Any:
        return self.plant.get(f"/api/v1/salvos/{salvo['id']}")["routes"]

    def state_of(self, salvo: Json) -> str:
        return str(self.routes_of(salvo)[0]["state"])

    def is_stopped(self, salvo: Json) -> bool:
        """Whether the plant's own take is called off, once the device's has failed."""
        self.failure_of(salvo)
        return self.routes_of(salvo)[1]["state"] in ("cancelled", "withdrawn")

    def is_stopped_if_there_was_time(self, salvo: Json) -> bool:
        """A second call shows that the leader had been refused while there was time, and went on."""
        stopped, due = self.is_stopped(salvo), due_of(salvo)
        calls = [each for each in self.box.times if due - 0.48 < each < due - 0.15]
        self.assertTrue(stopped or len(calls) < 2, "the salvo cut in part")
        return stopped

    def handed_over(self, salvo: Json) -> None:
        def has_it() -> bool:
            self.beat(self.node)
            patches = self.box.patches(self.speaker)
            return any(each["activation"].get("requested_time") == salvo["time"] for each in patches)

        wait_until(has_it, "the device is given the take")

    def pass_frame_of(self, salvo: Json) -> None:
        wait_until(lambda: self.frame_in(0) > salvo["frame"] + 5, "the take's frame has passed")

    def undo(self, salvo: Json, **more: Any) -> Any:
        self.beat(self.node)
        body = {"id": str(uuid.uuid4()), "salvo": salvo["id"], **more}
        return self.plant.call("POST", "/api/v1/undo", body)[1]

    def says(self, receiver: Json, sender: str | None) -> None:
        self.beat(self.node)
        self.add("receiver", {**receiver, "subscription": {"sender_id": sender, "active": True}})

    def row(self, name: str = "speaker") -> Any:
        return self.plant.get(f"/api/v1/destinations/{name}")


class StaleRequests(Takes):
    def says(self, receiver: Json, sender: str | None) -> None:
        """Each is news, though it names the same sender."""
        super().says({**receiver, "description": str(uuid.uuid4())}, sender)

    def play(self, salvo: Json, instead: Json | None = None) -> Json:
        """Returns the take's patch, once the device has said that it plays that, or the other patch."""
        self.handed_over(salvo)
        self.pass_frame_of(salvo)
        patch = self.box.patches(self.speaker)[-1]
        self.says(self.speaker, (instead or patch)["sender_id"])
        return patch

    def cut_twice(self, follows_last: bool = True) -> tuple[Json, Json]:
        """The patches of two takes."""
        earlier = self.play(self.take("mic", frame=self.frame_in(3)))
        later = self.play(self.take("cam1", frame=self.frame_in(3)), None if follows_last else earlier)
        self.box.requests.clear()
        self.addCleanup(setattr, self.box, "active", None)
        return earlier, later

    def test_a_device_that_a_paused_leader_switches_back_is_put_right(self) -> None:
        """The device does as it would if that leader's patch came now."""
        self.box.active, later = self.cut_twice()
        self.says(self.speaker, self.mic["id"])
        wait_until(lambda: later in self.box.patches(self.speaker), "it is given the later take again")

    def test_so_is_one_that_does_not_say_how_it_was_activated(self) -> None:
        self.box.may_answer.clear()
        salvo = self.take("mic", frame=self.frame_in(5))
        wait_until(lambda: self.beat(self.node) and self.box.requests, "the leader is calling the device")
        self.kill_leader()
        wait_until(lambda: self.plant.call("GET", f"/api/v1/salvos/{salvo['id']}")[0] == 200, "another leads")
        self.box.may_answer.set()
        self.play(salvo)
        later = self.play(self.take("cam1", frame=self.frame_in(3)))
        self.box.requests.clear()
        self.says(self.speaker, self.mic["id"])
        wait_until(lambda: later in self.box.patches(self.speaker), "it is given the later take again")

    def test_so_is_one_whose_sender_is_away_for_a_while(self) -> None:
        self.box.active = self.play(self.take("cam1", frame=self.frame_in(3)))
        later = self.play(self.take("mic", frame=self.frame_in(3)))
        self.assertEqual(self.ask("DELETE", f"{REGISTRATION}/resource/senders/{self.mic['id']}")[0], 204)
        self.box.requests.clear()
        self.says(self.speaker, self.box.active["sender_id"])
        for _ in range(11):
            time.sleep(1)
            self.beat(self.node)
        self.add("sender", self.mic)
        wait_until(lambda: later in self.box.patches(self.speaker), "it is given the later take again")

    def test_one_that_does_not_say_is_left_alone_if_no_leader_was_lost(self) -> None:
        self.cut_twice()
        self.assert_left_alone()

    def test_one_that_another_controller_switches_is_left_alone(self) -> None:
        earlier, _ = self.cut_twice()
        self.box.active = {**earlier, "activation": {"mode": "activate_immediate", "requested_time": None}}
        self.says(self.speaker, self.mic["id"])
        wait_until(lambda: any(path.endswith("/active") for path, _ in self.box.requests), "it is asked")
        self.assert_left_alone()

    def test_so_is_one_that_never_played_its_last_take(self) -> None:
        self.box.active, _ = self.cut_twice(follows_last=False)
        wait_until(lambda: self.beat(self.node) and "alarm" in self.row(), "the take has failed")
        self.assertEqual(self.plant.fabric("acknowledge", "speaker").returncode, 0)
        self.assert_left_alone()

    def assert_left_alone(self) -> None:
        self.box.requests.clear()
        self.says(self.speaker, self.mic["id"])
        time.sleep(2)
        self.assertEqual(self.box.patches(self.speaker), [])


class Waiting(Takes):
    def leave(self) -> None:
        self.assertEqual(self.ask("DELETE", f"{REGISTRATION}/resource/nodes/{self.node['id']}")[0], 204)

    def test_a_take_outlasts_its_receivers_registration(self) -> None:
        salvo = self.take("mic", frame=self.frame_in(8))
        self.leave()
        for kind, resource in (("node", self.node), ("device", self.device), ("receiver", self.speaker)):
            self.add(kind, resource)
        self.add("flow", self.flow)
        self.add("sender", self.mic)
        self.handed_over(salvo)

    def test_a_take_is_handed_over_again_if_its_device_restarts_or_else_raises_an_alarm(self) -> None:
        salvo = self.take("mic", frame=self.frame_in(4))
        self.take("mic", frame=self.frame_in(HOUR))
        self.handed_over(salvo)

        def is_noticed() -> bool:
            self.add("node", self.node)
            return len(self.box.patches(self.speaker)) > 1 or "alarm" in self.row()

        wait_until(is_noticed, "the restart is noticed")

    def test_a_take_fails_if_its_receiver_stays_away(self) -> None:
        salvo = self.take("mic", frame=self.frame_in(6))
        self.leave()
        self.failure_of(salvo)
        self.assertEqual(self.box.patches(self.speaker), [])
        wait_until(lambda: "waiting" not in self.row().get("alarm", "waiting"), "only its alarm is left")
        self.assertEqual(self.plant.fabric("acknowledge", "speaker").returncode, 0)
        self.assertEqual(self.plant.call("GET", "/api/v1/destinations/speaker")[0], 404)

    def test_a_refusal_stops_a_salvo_that_requires_all(self) -> None:
        self.box.refusals = [400]
        salvo = self.take("mic", frame=self.frame_in(4), require="all")
        self.failure_of(salvo)
        self.pass_frame_of(salvo)
        self.assertEqual(self.row("mon1")["wanted"]["video"], "cam1")
        self.assertIn('"speaker" was refused', self.routes_of(salvo)[1]["reason"])

    def test_a_refusal_stops_no_other_salvo(self) -> None:
        self.box.refusals = [400]
        salvo = self.take("mic", frame=self.frame_in(4))
        self.failure_of(salvo)
        wait_until(lambda: self.row("mon1")["wanted"]["video"] == "cam2", "the rest cuts")

    def refused_beside(self, box: devices.Box) -> tuple[Json, Json]:
        """Returns a salvo that the speaker has refused, and its other receiver, which is on that box."""
        device = self.add("device", devices.device(self.node, box.url))
        other = self.add("receiver", devices.receiver("other", device))
        self.box.refusals = [503] * 5 + [400]  # so the other has its take by then
        routes = [{"destination": name, "source": "mic"} for name in ("speaker", "other")]
        body = {"id": "all", "frame": self.frame_in(3), "require": "all", "routes": routes}
        salvo = self.plant.post(body)[1]
        wait_until(lambda: self.routes_of(salvo)[1]["state"] == "failed", "the other take ends")
        return salvo, other

    def test_a_refusal_takes_the_salvo_back_from_other_devices(self) -> None:
        box = self.serve("127.0.0.1")
        salvo, other = self.refused_beside(box)
        self.assertEqual(box.patches(other)[-1], {"activation": {"mode": None}})
        self.assertRegex(self.routes_of(salvo)[1]["reason"], "another was refused$")
        self.assertNotIn("alarm", self.row("other"))

    def assert_that_a_lasting_refusal_stops_a_salvo(self) -> None:
        for _ in range(2):  # a busy host can stall through the 0.4 s in which it is stopped
            salvo = self.take("mic", frame=self.frame_in(3), require="all")
            if self.is_stopped_if_there_was_time(salvo):
                return
        self.fail("it was not stopped")

    def test_a_lasting_500_stops_a_salvo_that_requires_all(self) -> None:
        self.box.refusals = [500] * 10_000
        self.assert_that_a_lasting_refusal_stops_a_salvo()

    def test_a_500_that_is_too_slow_to_repeat_stops_a_salvo_that_requires_all(self) -> None:
        """The first comes over 0.5 s before the cut, and a second would come too late to stop it."""
        self.box.refusals = [500] * 10_000
        self.box.delay_of_patch = 0.455

        def is_stopped_by_the_first() -> bool:
            term = self.plant.get("/api/v1/admin/log")["term"]
            salvo = self.take("mic", frame=self.frame_in(3), require="all")
            stopped = self.is_stopped(salvo)
            answers = [due_of(salvo) - each for each in self.box.times if each > due_of(salvo) - 1.1]
            in_time = len(answers) > 1 and answers[1] > 0.5  # the first is for the SDP
            is_fair = in_time and self.plant.get("/api/v1/admin/log")["term"] == term
            self.assertTrue(stopped or not is_fair, "the salvo cut in part")
            return stopped

        wait_until(is_stopped_by_the_first, "one leader meets the refusal in time")

    def test_a_lasting_503_for_the_sdp_stops_a_salvo_that_requires_all(self) -> None:
        self.box.status_of_get = 503
        self.assert_that_a_lasting_refusal_stops_a_salvo()

    def take_and_stopped_salvo(self) -> tuple[Json, Json]:
        """Both name the speaker, and one frame."""
        box = self.serve("127.0.0.1")
        device = self.add("device", devices.device(self.node, box.url))
        self.add("receiver", devices.receiver("other", device))
        box.refusals = [400]
        first = self.take("mic", frame=self.frame_in(4))
        routes = [{"destination": "other", "source": "mic"}, {"destination": "speaker", "source": None}]
        body = {"id": str(uuid.uuid4()), "frame": first["frame"], "require": "all", "routes": routes}
        return first, self.plant.post(body)[1]

    def test_a_stopped_salvo_leaves_an_earlier_take_on_its_frame(self) -> None:
        first, stopped = self.take_and_stopped_salvo()
        self.handed_over(first)
        wait_until(lambda: self.routes_of(stopped)[1]["state"] == "failed", "the stopped take ends")
        self.assertEqual([each.get("sender_id") for each in self.box.patches(self.speaker)], [self.mic["id"]])

    def test_a_stopped_salvo_between_two_takes_on_its_frame_leaves_only_the_later(self) -> None:
        first, _ = self.take_and_stopped_salvo()
        second = self.add("sender", devices.sender("second", self.device, self.flow, f"{self.box.url}/sdp"))
        self.handed_over(self.take("second", frame=first["frame"]))
        given = {each["sender_id"] for each in self.box.patches(self.speaker) if "sender_id" in each}
        self.assertEqual(given, {second["id"]})

    def test_a_stopped_salvo_is_not_handed_over_by_a_call_that_was_under_way(self) -> None:
        box, slow = self.serve("127.0.0.1"), self.serve("127.0.0.1")
        device = self.add("device", devices.device(self.node, box.url))
        other = self.add("receiver", devices.receiver("other", device))
        self.add("sender", devices.sender("slow", self.device, self.flow, f"{slow.url}/sdp"))
        slow.may_answer.clear()
        self.addCleanup(slow.may_answer.set)
        self.box.refusals = [400]
        routes = [{"destination": "speaker", "source": "mic"}, {"destination": "other", "source": "slow"}]
        body = {"id": "all", "frame": self.frame_in(3), "require": "all", "routes": routes}
        salvo = self.plant.post(body)[1]
        self.pass_frame_of(salvo)
        slow.may_answer.set()
        wait_until(lambda: self.routes_of(salvo)[1]["state"] == "failed", "the other take ends")
        self.assertEqual([each for each in box.patches(other) if each["activation"]["mode"]], [])

    def test_a_device_that_will_not_give_its_take_back_raises_an_alarm(self) -> None:
        box = self.serve("127.0.0.1")
        box.refusals = [202] + [500] * 1000
        self.refused_beside(box)
        wait_until(lambda: "may have cut" in self.row("other").get("alarm", ""), "it has an alarm")

    def test_a_take_is_listed_as_waiting(self) -> None:
        route = {"destination": "speaker", "source": "mic"}
        self.plant.post({"id": "cue", "frame": self.frame_in(HOUR), "routes": [route]})
        waiting = self.plant.get("/api/v1/history?waiting=true")
        self.assertEqual([(each["id"], each["results"]) for each in waiting], [("cue", {"waiting": 1})])

    def test_a_take_fetches_the_sdp_from_where_its_sender_has_it_by_then(self) -> None:
        moving = devices.sender("moving", self.device, self.flow, f"{self.box.url}/secret")
        self.add("sender", moving)
        salvo = self.take("moving", frame=self.frame_in(6))
        self.add("sender", {**moving, "manifest_href": f"{self.box.url}/sdp"})
        self.handed_over(salvo)
        self.assertNotIn(("/secret", None), self.box.requests)

    def test_a_take_fails_if_its_sender_stays_away(self) -> None:
        salvo = self.take("mic", frame=self.frame_in(6))
        self.assertEqual(self.ask("DELETE", f"{REGISTRATION}/resource/senders/{self.mic['id']}")[0], 204)
        self.assertIn('"mic" is no longer registered', self.failure_of(salvo))
        self.assertEqual(self.box.patches(self.speaker), [])

    def test_a_take_that_waits_for_a_receiver_that_has_gone_has_not_failed(self) -> None:
        self.take("mic", frame=self.frame_in(HOUR))
        self.ask("DELETE", f"{REGISTRATION}/resource/receivers/{self.speaker['id']}")
        wait_until(lambda: "alarm" in self.row("speaker"), "it shows as gone")
        self.assertRegex(self.plant.get("/metrics"), r"fabric_status_failed_third_parties\{.*\} 0")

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

    def test_a_restore_does_not_split_a_cue_that_the_device_already_holds(self) -> None:
        backup = self.plant.dir / "backup.json"
        wait_until(lambda: self.plant.fabric("backup", str(backup)).returncode == 0, "it has a quorum")
        restore = f"/api/v1/admin/restore?confirm={self.plant.get('/api/v1/admin/log')['epoch']}"
        salvo = self.take("mic", frame=self.frame_in(4), require="all")
        self.assertEqual(salvo["outcome"], "accepted")
        self.handed_over(salvo)
        self.assertEqual(self.plant.call("POST", restore, backup.read_text())[0], 201)

        def own_take() -> str:
            status, found = self.plant.call("GET", f"/api/v1/history/{salvo['id']}")
            return str(found["routes"][1]["result"]) if status == 200 else ""

        self.pass_frame_of(salvo)
        wait_until(lambda: own_take() == "cut", "the plant's own take has cut with the device's")

    def test_a_restore_leaves_a_locked_receiver_the_sender_that_it_plays(self) -> None:
        backup = self.plant.dir / "backup.json"
        wait_until(lambda: self.plant.fabric("backup", str(backup)).returncode == 0, "it has a quorum")
        salvo = self.take("cam2")
        self.handed_over(salvo)
        self.pass_frame_of(salvo)
        self.beat(self.node)
        preview = self.plant.call("POST", "/api/v1/admin/restore", backup.read_text())[1]
        self.assertIn("what speaker plays", " ".join(preview["may_lose"]))

        self.assertEqual(self.lock("speaker")[0], 201)
        preview = self.plant.call("POST", "/api/v1/admin/restore", backup.read_text())[1]
        self.assertEqual(preview["settings"], [])
        self.assertIn("speaker: locked by ada", preview["skipped"][0])
        self.assertNotIn("speaker", " ".join(preview["may_lose"]))

        epoch = self.plant.get("/api/v1/admin/log")["epoch"]
        restore = f"/api/v1/admin/restore?confirm={epoch}&override=true"
        self.beat(self.node)
        self.assertEqual(self.plant.call("POST", restore, backup.read_text())[0], 201)
        wait_until(lambda: "speaker" in self.plant.fabric("locks", "--overrides").stdout, "it is on record")

    def test_a_forced_recovery_keeps_a_take(self) -> None:
        self.take("mic", frame=self.frame_in(HOUR))
        for name in ("reg2", "reg3"):
            os.kill(self.plant.processes[name]["pid"], signal.SIGKILL)
        recover = f"/api/v1/admin/recover?confirm={self.plant.get('/api/v1/admin/log')['epoch']}"
        wait_until(lambda: self.plant.call("POST", "/api/v1/admin/recover")[0] == 200, "the quorum is lost")
        self.assertEqual(self.plant.call("POST", recover)[0], 201)
        self.assertIn("has a take waiting", self.plant.get("/api/v1/destinations/speaker")["alarm"])

    def test_a_forced_recovery_after_a_restart_fails_no_take_that_was_delivered(self) -> None:
        delivered = self.take("mic")
        self.pass_frame_of(delivered)
        self.handed_over(self.take("mic"))  # so the delivery of the one before is on record
        doomed = self.take("mic", frame=self.frame_in(8))  # it fails in its turn: registrations are dropped
        for name in ("reg1", "reg2", "reg3"):
            with open(os.pidfd_open(self.plant.processes[name]["pid"])) as ended:
                os.kill(self.plant.processes[name]["pid"], signal.SIGKILL)
                select.select([ended], [], [])
        alone = subprocess.Popen(self.plant.processes["reg1"]["argv"], stderr=subprocess.DEVNULL)
        self.addCleanup(alone.wait)
        self.addCleanup(alone.kill)
        wait_until(lambda: self.plant.fabric("recover", "--confirm").returncode == 0, "it has recovered")
        self.failure_of(doomed)
        self.assertEqual(self.state_of(delivered), "accepted")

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

    def test_the_node_of_a_scheduled_takes_source_cannot_be_drained(self) -> None:
        route = {"destination": "speaker", "source": "cam2"}
        self.plant.post({"id": "cue", "frame": self.frame_in(HOUR), "routes": [route]})
        drain = "/api/v1/nodes/in/drain"
        wait_until(
            lambda: '"speaker" would lose' in self.plant.call("GET", drain)[1].get("reason", ""),
            "the take is in the way",
        )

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

    def test_a_sender_is_enabled_without_what_a_controller_has_only_staged(self) -> None:
        node = self.plant.processes["in"]["url"]
        sender = call("GET", f"{node}/x-nmos/node/v1.3/senders")[1][1]
        self.assertEqual(sender["label"], "cam1 audio")
        end = f"{node}/x-nmos/connection/v1.1/single/senders/{sender['id']}"
        params = {"transport_params": [{"destination_port": 5550}, {"destination_port": 5552}]}
        wait_until(lambda: call("PATCH", f"{end}/staged", params)[0] == 200, "they are staged")
        self.handed_over(self.take("cam1", frame=self.frame_in(4)))
        self.assertIn("m=audio 5004 ", self.box.patches(self.speaker)[0]["transport_file"]["data"])

    def test_senders_that_one_salvo_enables_get_ports_of_their_own(self) -> None:
        other = self.add("receiver", devices.receiver("other", self.device))
        routes = [{"destination": "speaker", "source": "cam1"}, {"destination": "other", "source": "cam2"}]
        self.handed_over(self.plant.post({"id": "both", "frame": self.frame_in(4), "routes": routes})[1])
        wait_until(lambda: bool(self.box.patches(other)), "the other is given its take")
        files = [self.box.patches(each)[0]["transport_file"]["data"] for each in (self.speaker, other)]
        self.assertEqual(len({file.split("m=audio ")[1].split()[0] for file in files}), 2)

    def test_a_sender_whose_legs_are_all_off_is_given_them(self) -> None:
        node = self.plant.processes["in"]["url"]
        senders = call("GET", f"{node}/x-nmos/node/v1.3/senders")[1]
        sender = next(each["id"] for each in senders if each["label"] == "cam1 audio")
        end = f"{node}/x-nmos/connection/v1.1/single/senders/{sender}"
        off = {"transport_params": [{"rtp_enabled": False}] * 2, "activation": {"mode": "activate_immediate"}}
        wait_until(lambda: call("PATCH", f"{end}/staged", off)[0] == 200, "they are off")
        self.handed_over(self.take("cam1", frame=self.frame_in(4)))
        self.assertTrue(call("GET", f"{end}/active")[1]["transport_params"][0]["rtp_enabled"])

    def test_a_sender_that_a_restore_stops_gets_a_later_version_and_can_be_taken_again(self) -> None:
        def sender() -> Any:
            return self.ask("GET", f"{QUERY}/senders?label=cam1%20audio")[1][0]

        backup = self.plant.dir / "backup.json"
        wait_until(lambda: self.plant.fabric("backup", str(backup)).returncode == 0, "it has a quorum")
        self.handed_over(self.take("cam1", frame=self.frame_in(4)))
        wait_until(lambda: sender()["subscription"]["active"], "it is listed as active")
        before = int(sender()["version"].split(":")[0])
        wait_until(lambda: self.frame_in(0) > 25 * (before + 1), "a second has passed")
        restore = f"/api/v1/admin/restore?confirm={self.plant.get('/api/v1/admin/log')['epoch']}"
        self.assertEqual(self.plant.call("POST", restore, backup.read_text())[0], 201)
        wait_until(lambda: not sender()["subscription"]["active"], "it is listed as stopped")
        self.assertGreater(int(sender()["version"].split(":")[0]), before)
        preview = self.plant.call("POST", "/api/v1/admin/restore", backup.read_text())[1]
        self.assertEqual(preview["settings"], [])

        for kind, resource in (("node", self.node), ("device", self.device), ("receiver", self.speaker)):
            self.add(kind, resource)
        self.handed_over(self.take("cam1", frame=self.frame_in(4)))

    def test_of_two_takes_on_one_frame_only_the_later_is_handed_over(self) -> None:
        frame = self.frame_in(8)
        earlier, later = self.take("cam1", frame=frame), self.take("mic", frame=frame)
        self.assertIn("later take", self.failure_of(earlier))
        self.handed_over(later)
        self.assertEqual({each["sender_id"] for each in self.box.patches(self.speaker)}, {self.mic["id"]})


class Names(Takes):
    def exported(self) -> dict[str, Any]:
        """The third parties' routes, of an export that can be put back whole."""
        routes = json.loads(self.plant.fabric("export", "--json").stdout)["routes"]
        tried = self.plant.post({"id": str(uuid.uuid4()), "dry_run": True, "routes": routes})[1]
        self.assertEqual(tried["rejected"], 0, tried)
        return {route["destination"]: route["audio"] for route in routes if "video" not in route}

    def test_a_label_that_would_mean_a_destination_of_the_plant_is_not_its_name(self) -> None:
        twin = self.add("receiver", devices.receiver("MON2", self.device))
        self.assertEqual(self.exported(), {"speaker": None, twin["id"]: None})

    def test_why_explains_one_and_its_alarm(self) -> None:
        self.box.refusals = [400]
        self.failure_of(self.take("mic"))
        wait_until(lambda: "alarm" in self.row(), "it shows an alarm")
        why = json.loads(self.plant.fabric("why", "speaker", "--json").stdout)
        self.assertEqual(why["status"], "unverified")
        self.assertIn("wrong rate", why["findings"][0]["cause"])

    def test_a_save_says_that_it_cannot_hold_one(self) -> None:
        self.assertIn("speaker is left out", self.plant.fabric("save", "all", "--current").stderr)
        sheet = "destination,source\nspeaker,mic\n"
        for refused in (
            self.plant.fabric("save", "one", "--current", "speaker"),
            self.plant.fabric("save", "one", "-", stdin=sheet),
        ):
            self.assertIn("is a third-party receiver", refused.stderr)

    def test_they_match_in_any_case(self) -> None:
        for asked, source in (("CAM1", "cam1"), ("Mic", "mic")):
            salvo = self.take(asked, "SPEAKER")
            self.assertEqual(salvo["rejected"], 0, salvo)
            self.assertEqual(self.row("Speaker")["wanted"], {"audio": source})
        self.assertEqual(len(self.plant.get(f"/api/v1/as-run?destination={self.speaker['id']}")), 2)

    def test_a_sender_that_is_away_is_not_taken_for_a_source_in_another_case(self) -> None:
        twin = self.add("sender", devices.sender("CAM2", self.device, self.flow, f"{self.box.url}/sdp"))
        self.assertEqual(self.ask("DELETE", f"{REGISTRATION}/resource/senders/{twin['id']}")[0], 204)
        self.assertIn('is called "CAM2"', self.take("CAM2")["routes"][0]["reason"])

    def test_a_lock_is_listed_under_a_name_that_unlocks_it(self) -> None:
        self.assertEqual(self.lock("speaker")[0], 201)
        self.add("receiver", {**self.speaker, "label": "booth"})
        self.add("receiver", devices.receiver("speaker", self.device))
        self.assertEqual([lock["destination"] for lock in self.plant.get("/api/v1/locks")], ["booth"])
        self.ask("DELETE", f"{REGISTRATION}/resource/receivers/{self.speaker['id']}")
        self.assertEqual(self.plant.get("/api/v1/locks")[0]["destination"], self.speaker["id"])

    def test_an_export_has_what_the_device_says_since_the_last_take(self) -> None:
        salvo = self.take("mic")
        self.handed_over(salvo)
        self.assertEqual(self.exported(), {"speaker": "mic"})
        self.pass_frame_of(salvo)
        self.says(self.speaker, self.ask("GET", f"{QUERY}/senders?label=cam2%20audio")[1][0]["id"])
        self.assertEqual(self.exported(), {"speaker": "cam2"})

    def test_an_export_leaves_out_what_no_route_could_put_back(self) -> None:
        self.says(devices.receiver("by sdp", self.device), None)
        self.says(devices.receiver("by a stranger", self.device), str(uuid.uuid4()))
        far = self.add("device", devices.device(self.node, "http://127.0.0.2/"))
        self.add("receiver", devices.receiver("out of reach", far))
        self.assertEqual(self.exported(), {"speaker": None})
        self.assertEqual(self.row("by%20sdp")["active"], {"audio": "(unknown)"})


class SlowDisks(Takes):
    def setUp(self) -> None:
        text = "allow_faults = true\n" + self.plant_file.read_text()
        self.plant_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        self.plant_file.write_text(text)
        super().setUp()

    def test_a_take_that_a_lock_has_cancelled_was_never_handed_over(self) -> None:
        wait_until(self.locks_in_time, "a lock is asked for before the hand-over, and written after it")

    def locks_in_time(self) -> bool:
        """On a busy host the lock may be too late to cancel the take."""
        earlier = len(self.box.patches(self.speaker))
        salvo = self.take("mic", frame=self.frame_in(5))
        wait_until(lambda: self.frame_in(0) > salvo["frame"] - 68, "it is 2.7 s off")
        self.plant.slow_down_disks(950, 1.5)
        wait_until(lambda: self.frame_in(0) > salvo["frame"] - 58, "it is 2.3 s off")
        with ThreadPoolExecutor() as pool:
            pool.submit(self.lock, "mon2")  # the next write waits behind this one
            time.sleep(0.05)
            self.lock("speaker")
        was_slow = self.frame_in(1) > salvo["frame"]
        self.pass_frame_of(salvo)
        wait_until(lambda: self.lock("speaker", "mon2", action="unlock")[0] < 500, "they are unlocked")
        if self.state_of(salvo) != "cancelled":
            return False
        self.assertEqual(self.box.patches(self.speaker)[earlier:], [])
        return bool(was_slow)


class NewLeader(Takes):
    def test_a_500_that_outlasts_the_leader_stops_a_salvo_that_requires_all(self) -> None:
        """Refusals begin 1 s before the cut, so neither leader meets 0.5 s of them in time to stop it."""
        for _ in range(10):  # a busy host can put the kill, or the election, outside that second
            self.box.refusals = [500] * 10_000
            salvo = self.take("mic", frame=self.frame_in(3), require="all")
            due = due_of(salvo)
            time.sleep(max(0, due - 0.59 - time.monotonic()))
            self.kill_leader()
            killed = time.monotonic()
            stopped = self.is_stopped_if_there_was_time(salvo)
            if stopped and killed < due - 0.5:
                return
            self.doCleanups()
            self.setUp()
        self.fail("no new leader called the device in time")


class Spares(Takes):
    def setUp(self) -> None:
        spare = '{ name = "spare", node = "out", spare = true }, '
        text = self.plant_file.read_text().replace("source = [", f"source = [{spare}")
        self.plant_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        self.plant_file.write_text(text)
        super().setUp()
        self.first = claim_ports(self.enterContext(socket.socket(socket.AF_UNIX)))
        self.second = self.first + 2
        wait_until(lambda: self.connect(self.first) == 200, "a stream is connected")
        self.spare = self.ask("GET", f"{QUERY}/senders?label=spare%20audio")[1][0]["id"]

    def connect(self, port: int) -> int:
        """Gives mon1 a stream from outside, for which the only spare must be free."""
        self.beat(self.node)
        receiver = self.ask("GET", f"{QUERY}/receivers?label=mon1%20audio")[1][0]["id"]
        staged = f"/x-nmos/connection/v1.1/single/receivers/{receiver}/staged"
        sdp = devices.SDP.replace("5004", str(port)).replace("L24/48000/2", "L16/48000/1") + "a=ptime:4\r\n"
        patch = {
            "master_enable": True,
            "transport_file": {"type": "application/sdp", "data": sdp},
            "activation": {"mode": "activate_immediate"},
        }
        return call("PATCH", self.plant.processes["out"]["url"] + staged, patch)[0]

    def cut(self, source: str) -> Any:
        """mon1 leaves the spare too."""
        salvo = self.take(source, force=True)
        self.handed_over(salvo)
        self.pass_frame_of(salvo)
        wait_until(lambda: self.row("mon1")["active"]["audio"] == "cam2", "mon1 has cut")
        return salvo

    def assert_that_it_is_kept(self) -> None:
        until = self.frame_in(2)
        while self.frame_in(0) < until:
            self.assertEqual(self.connect(self.second), 500)

    def test_a_third_party_can_be_taken_back_to_one_that_rests(self) -> None:
        self.cut("mic")
        wait_until(lambda: self.plant.get("/api/v1/sources?name=spare")[0]["status"] == "absent", "it rests")
        self.plant.take(self.speaker["id"], "spare")

    def test_one_keeps_its_stream_while_a_third_party_is_routed_to_it(self) -> None:
        self.cut("spare")
        self.assert_that_it_is_kept()
        self.says(self.speaker, self.spare)
        mistake = self.cut("mic")
        self.says(self.speaker, self.mic["id"])
        wait_until(lambda: self.connect(self.second) == 200, "the spare is free again")
        self.assertIn("another stream", self.undo(mistake, force=True)["routes"][0]["reason"])

    def test_one_keeps_its_stream_while_a_third_party_says_that_it_plays_it(self) -> None:
        self.says(self.speaker, self.spare)
        self.plant.post({"id": "away", "routes": [{"destination": "mon1", "source": "cam2"}]})
        self.assert_that_it_is_kept()


if __name__ == "__main__":
    unittest.main()

"""The Node API and the Connection API, as a controller uses them."""
import os
import signal
from typing import Any

from nmos_plant import CONNECTION, NODE, NOW, Device, PlantTest, audio_sdp, free_port, request, with_file
from schemas import check_schema, run_tests
from running_plant import wait_until

CANCEL = {"activation": {"mode": None}}


def after(seconds: int) -> dict[str, str]:
    return {"mode": "activate_scheduled_relative", "requested_time": f"{seconds}:0"}


class Receivers(PlantTest):
    def setUp(self) -> None:
        routes = [{"destination": name, "source": "cam1"} for name in ("mon1", "mon2")]
        self.plant.post({"id": self.id(), "routes": routes})
        for name in ("mon1", "mon2"):
            self.plant.wait_for(name, video="cam1", audio="cam1")

    def bulk(self, *items: tuple[str, Any]) -> list[int]:
        body = [{"id": self.resource("receivers", label)["id"], "params": params} for label, params in items]
        status, results = request("POST", f"{self.url('out')}{CONNECTION}/bulk/receivers", body)
        self.assertEqual(status, 200)
        check_schema("bulk-response-schema", results)
        return [each["code"] for each in results]

    def activation(self, label: str, document: str = "active") -> Any:
        return self.get(f"{self.receiver(label)}/{document}")["activation"]

    def test_documents_agree_with_each_other_and_the_schemas(self) -> None:
        check_schema("node", self.get(f"{self.url('out')}{NODE}/self"))
        for kind in ("device", "source", "flow", "sender", "receiver"):
            for each in self.get(f"{self.url('out')}{NODE}/{kind}s"):
                check_schema(kind, each)
                self.assertEqual(self.get(f"{self.url('out')}{NODE}/{kind}s/{each['id']}"), each)
                if kind not in ("sender", "receiver"):
                    continue
                end = f"{self.url('out')}{CONNECTION}/single/{kind}s/{each['id']}"
                constraints = self.get(end + "/constraints")
                check_schema("constraints-schema", constraints)
                self.assertEqual(len(constraints), len(each["interface_bindings"]))
                for document in (self.get(end + "/staged"), self.get(end + "/active")):
                    check_schema(f"{kind}-response-schema", document)
                    self.assertEqual([*map(set, document["transport_params"])], [*map(set, constraints)])

    def test_an_activation_is_a_take_on_a_frame(self) -> None:
        before = self.resource("receivers", "mon1 audio")
        reply = self.patch(self.receiver("mon1 audio"), self.to("cam2 audio"))
        self.assertEqual(int(reply["activation"]["activation_time"].split(":")[1]) % 40_000_000, 0)
        self.assertEqual(self.get(self.receiver("mon1 audio") + "/active")["sender_id"], reply["sender_id"])
        self.assertIsNone(self.activation("mon1 audio", "staged")["mode"])
        changed = self.resource("receivers", "mon1 audio")
        self.assertEqual(changed["subscription"], {"sender_id": reply["sender_id"], "active": True})
        self.assertNotEqual(changed["version"], before["version"])
        self.plant.wait_for("mon1", video="cam1", audio="cam2")

        self.patch(self.receiver("mon1 audio"), {"master_enable": False, "activation": NOW})
        self.plant.wait_for("mon1", video="cam1", audio=None)

    def test_active_follows_a_salvo_made_elsewhere(self) -> None:
        end = self.receiver("mon1 video")
        self.patch(end, self.to(None))
        self.plant.post({"id": "elsewhere", "routes": [{"destination": "mon1", "source": "cam2"}]})
        wanted = self.resource("senders", "cam2 video")["id"]
        wait_until(lambda: self.get(end + "/active")["sender_id"] == wanted, "it shows")
        self.assertEqual(self.get(end + "/staged")["sender_id"], wanted)

    def test_a_salvo_that_goes_back_to_a_scheduled_activations_source_shows_as_immediate(self) -> None:
        end = self.receiver("mon1 video")
        soon = {"mode": "activate_scheduled_relative", "requested_time": "0:500000000"}
        self.patch(end, self.to("cam2 video", soon), 202)
        wait_until(lambda: self.activation("mon1 video")["mode"] == soon["mode"], "it has cut")
        for source in ("cam1", "cam2"):
            self.plant.post({"id": f"via-{source}", "routes": [{"destination": "mon1", "source": source}]})
            wanted = self.resource("senders", f"{source} video")["id"]
            wait_until(lambda: self.get(end + "/active")["sender_id"] == wanted, "it shows")
        shown = self.activation("mon1 video")
        self.assertEqual((shown["mode"], shown["requested_time"]), (NOW["mode"], None))

    def test_a_bulk_is_one_salvo_and_whole_for_each_destination(self) -> None:
        codes = self.bulk(
            ("mon1 video", self.to("cam2 video")),
            ("mon1 audio", self.to("cam2 audio")),
            ("mon2 audio", self.to("cam2 audio")),
            ("mon2 video", self.to("small video")),
        )
        self.assertEqual(codes, [200, 200, 400, 400])
        self.assertEqual(self.activation("mon1 video"), self.activation("mon1 audio"))
        self.assertEqual(self.plant.wanted()["mon1"], {"video": "cam2", "audio": "cam2"})
        self.assertEqual(self.plant.wanted()["mon2"], {"video": "cam1", "audio": "cam1"})

    def test_a_cancel_leaves_the_rest_of_its_bulk(self) -> None:
        labels = ("mon1 audio", "mon2 audio")
        self.assertEqual(self.bulk(*((each, self.to("cam2 audio", after(4))) for each in labels)), [202, 202])
        promised = self.activation("mon2 audio", "staged")
        self.patch(self.receiver("mon1 audio"), {"master_enable": False}, 423)
        self.assertIsNone(self.patch(self.receiver("mon1 audio"), CANCEL)["activation"]["mode"])
        self.assertEqual(self.activation("mon2 audio", "staged"), promised)
        self.plant.wait_for("mon2", audio="cam2")
        self.assertEqual(self.activation("mon2 audio")["requested_time"], "4:0")
        self.assertEqual(self.plant.wanted()["mon1"]["audio"], "cam1")

    def test_a_cancel_leaves_the_rest_in_its_place_among_other_takes(self) -> None:
        frame = self.plant.get("/api/v1/plant")["frame"] + 25 * 6
        instant = f"{frame // 25}:{frame % 25 * 40_000_000}"
        when = {"mode": "activate_scheduled_absolute", "requested_time": instant}
        labels = ("mon1 video", "mon1 audio", "mon2 video")
        items = [(each, self.to("cam2" + each[4:], when)) for each in labels]
        self.assertEqual(self.bulk(*items), [202] * 3)
        route = {"destination": "mon2", "source": "cam1"}
        self.plant.post({"id": "later", "frame": frame, "routes": [route]})
        self.patch(self.receiver("mon1 audio"), CANCEL)
        self.assertIsNone(self.activation("mon1 audio", "staged")["mode"])
        self.plant.wait_for("mon1", video="cam2", audio="cam1")
        self.assertEqual(self.plant.wanted()["mon2"], {"video": "cam1", "audio": "cam1"})

    def test_a_cancelled_level_of_a_bulk_has_an_as_run_line(self) -> None:
        earlier = {each["salvo"] for each in self.plant.get("/api/v1/as-run?destination=mon1")}
        labels = ("mon1 video", "mon1 audio")
        self.bulk(*((each, self.to("cam2" + each[4:], after(4))) for each in labels))
        self.patch(self.receiver("mon1 audio"), CANCEL)
        self.plant.wait_for("mon1", video="cam2", audio="cam1")
        lines = self.plant.get("/api/v1/as-run?destination=mon1")
        bulk = next(each["salvo"] for each in lines if each["salvo"] not in earlier)
        results = {each["level"]: each["result"] for each in lines if each["salvo"] == bulk}
        self.assertEqual(results.get("audio"), "cancelled", results)
        self.assertNotEqual(results["video"], "cancelled")

    def test_a_foreign_stream_forces_nothing_else_in_its_bulk(self) -> None:
        foreign = with_file(audio_sdp(("127.0.0.1", free_port())), activation=NOW)
        self.addCleanup(self.patch, self.receiver("speaker audio"), self.to(None))
        wait_until(lambda: self.plant.get("/api/v1/sources?name=guest")[0]["status"] == "absent", "it shows")
        codes = self.bulk(("speaker audio", foreign), ("mon1 audio", self.to("guest audio")))
        self.assertEqual(codes, [200, 500])

    def test_senders_of_a_bulk_are_cancelled_one_by_one(self) -> None:
        ends = [self.sender(f"small {level}") for level in ("video", "audio")]
        body = [{"id": end.rsplit("/", 1)[1], "params": {"activation": after(3600)}} for end in ends]
        results = request("POST", f"{self.url('in')}{CONNECTION}/bulk/senders", body)[1]
        self.assertEqual([each["code"] for each in results], [202, 202])
        for end in ends:
            self.assertEqual(self.get(end + "/staged")["activation"]["requested_time"], "3600:0")
            self.assertIsNone(self.patch(end, CANCEL)["activation"]["mode"])

    def test_a_sender_can_be_scheduled_and_cancelled(self) -> None:
        end = self.sender("cam2 video")
        legs = [{"destination_port": 6000}, {}]
        self.patch(end, {"transport_params": legs, "activation": after(3600)}, 202)
        self.patch(end, {"activation": NOW}, 423)
        self.patch(end, CANCEL)
        self.assertEqual(self.get(end + "/active")["transport_params"][0]["destination_port"], 5004)
        self.patch(end, {"activation": after(1)}, 202)
        wait_until(lambda: "m=video 6000 " in self.get(end + "/transportfile"), "the time has come")

    def test_a_locked_destination_is_refused(self) -> None:
        self.plant.call("POST", "/api/v1/locks", {"id": "lock", "destinations": ["mon2"], "reason": "on air"})
        self.addCleanup(self.plant.call, "POST", "/api/v1/unlock", {"id": "unlock", "destinations": ["mon2"]})
        self.assertIn("locked", self.patch(self.receiver("mon2 video"), self.to("cam2 video"), 423)["error"])

    def test_a_lock_cancels_a_scheduled_activation(self) -> None:
        self.patch(self.receiver("mon1 video"), self.to("cam2 video", after(3600)), 202)
        self.assertIn("cancelled", self.plant.fabric("lock", "mon1", "--reason", "on air").stdout)
        self.addCleanup(self.plant.fabric, "unlock", "mon1")
        wait_until(lambda: self.activation("mon1 video", "staged")["mode"] is None, "the node has dropped it")

    def test_an_activation_that_a_lock_stopped_does_not_hide_the_next(self) -> None:
        later = self.to("cam2 audio", after(3600))
        self.assertEqual(self.bulk(("mon1 audio", later), ("mon2 audio", later)), [202, 202])
        self.addCleanup(self.patch, self.receiver("mon2 audio"), CANCEL)
        self.plant.fabric("lock", "mon1", "--reason", "on air")
        self.plant.fabric("unlock", "mon1")
        wait_until(lambda: self.activation("mon1 audio", "staged")["mode"] is None, "the node has dropped it")
        self.patch(self.receiver("mon1 audio"), self.to("cam2 audio"))
        self.assertEqual(self.activation("mon1 audio")["mode"], "activate_immediate")

    def test_a_past_time_means_now(self) -> None:
        past = {"mode": "activate_scheduled_absolute", "requested_time": "5:0"}
        self.patch(self.receiver("mon1 video"), self.to("cam2 video", past), 202)
        self.plant.wait_for("mon1", video="cam2")

    def test_leg_counts_need_not_match(self) -> None:
        one, two = ("233.252.0.1", 5000), ("233.252.0.2", 5002)
        legs = self.patch(self.receiver("speaker audio"), with_file(audio_sdp(one)))["transport_params"]
        self.assertEqual([leg["rtp_enabled"] for leg in legs], [True, False])
        legs = self.patch(self.receiver("speaker audio"), with_file(audio_sdp(one, two)))["transport_params"]
        self.assertEqual([(leg["multicast_ip"], leg["destination_port"]) for leg in legs], [one, two])
        self.assertEqual([leg["rtp_enabled"] for leg in legs], [True, True])

        sdp = self.get(self.sender("cam2 audio") + "/transportfile")
        self.assertEqual(sdp.count("m=audio"), 2)
        reply = self.patch(self.receiver("single audio"), with_file(sdp, **self.to("cam2 audio")))
        self.assertEqual(len(reply["transport_params"]), 1)
        self.plant.wait_for("single", audio="cam2")

    def test_bad_patches_name_their_cause_and_change_nothing(self) -> None:
        end = self.receiver("mon1 audio")
        before = self.get(end + "/staged")
        sdp = audio_sdp(("233.252.0.1", 5000))
        for patch, cause in [
            ({"master_enable": False, "colour": 1}, "colour"),
            ({"transport_params": [{}]}, "2 legs"),
            ({"transport_params": [{"destination_port": 70000}, {}]}, "destination_port"),
            ({"transport_params": [{"multicast_ip": "127.0.0.1"}, {}]}, "multicast"),
            ({"activation": {"mode": "activate_scheduled_absolute"}}, "requested_time"),
            ({"sender_id": "cam1"}, "UUID"),
            (with_file(sdp.replace("L24", "opus")), "opus"),
            (with_file(sdp.replace("48000/2", "48000/8")), "8-channel"),
        ]:
            self.assertIn(cause, self.patch(end, patch, 400)["error"])
        self.assertEqual(self.get(end + "/staged"), before)


class CutOff(PlantTest):
    def test_a_scheduled_activation_outlasts_its_node_and_none_is_taken_without_a_lease(self) -> None:
        end, patch = self.receiver("mon2 video"), self.to("cam2 video")
        promised = self.patch(self.receiver("mon1 video"), self.to("cam2 video", after(3600)), 202)
        self.restart("out")
        wait_until(lambda: self.get(self.receiver("mon1 video") + "/staged") == promised, "it is known again")
        self.patch(self.receiver("mon1 video"), CANCEL)

        replicas = [self.plant.processes[f"reg{number}"]["pid"] for number in (1, 2, 3)]
        for pid in replicas:
            os.kill(pid, signal.SIGSTOP)
        try:
            idle = {"activation": NOW}
            wait_until(
                lambda: request("PATCH", self.receiver("single audio") + "/staged", idle)[0] == 503,
                "its lease ends",
            )
            self.assertIn("no contact", self.patch(end, patch, 503)["error"])
        finally:
            for pid in replicas:
                os.kill(pid, signal.SIGCONT)
        self.patch(self.receiver("mon2 audio"), self.to("cam2 audio"))
        self.plant.wait_for("mon2", video="cam1", audio="cam2")


class OutsideRegistry(PlantTest):
    broken: Device
    working: Device
    forgotten: list[str] = []

    @classmethod
    def setUpClass(cls) -> None:
        def answer(_: str, path: str) -> tuple[int, str]:
            if path.split("/")[-1] in cls.forgotten:
                cls.forgotten.clear()
                return 404, "{}"
            return 200 if "/health/" in path else 201, "{}"

        cls.broken = cls.enterClassContext(Device(lambda *_: (500, "{}")))
        cls.working = cls.enterClassContext(Device(answer))
        cls.registries = [cls.broken.url, cls.working.url]
        super().setUpClass()

    def posted(self, resource: Any) -> int:
        return sum(bool(body) and body["data"] == resource for _, _, body in self.working.heard)

    def test_it_fails_over_sends_changes_and_registers_again(self) -> None:
        node = self.get(f"{self.url('out')}{NODE}/self")
        self.patch(self.receiver("mon1 video"), self.to("cam2 video"))
        wait_until(lambda: self.posted(self.resource("receivers", "mon1 video")), "the change is registered")
        self.assertTrue(self.broken.heard)
        known: set[str] = set()
        for body in [body for _, _, body in self.working.heard if body]:
            parents = {body["data"].get(key) for key in ("node_id", "device_id", "source_id", "flow_id")}
            self.assertLessEqual(parents - {None}, known)
            known.add(body["data"]["id"])

        self.forgotten.append(node["id"])
        wait_until(lambda: self.posted(node) == 2, "it has registered again")


if __name__ == "__main__":
    run_tests()

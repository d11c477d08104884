"""What a node's NMOS has worked out must follow the plant file, and the registry that it is on."""
import contextlib
import functools
import itertools
import json
import shutil
import tempfile
import unittest
import uuid
from pathlib import Path

from nmos_plant import NODE, NOW, Device, PlantTest, audio_sdp, free_port, packets, request, rtp, sending
from nmos_plant import with_file
from running_plant import RunningPlant, wait_until


class Applying(PlantTest):
    text = ""

    def apply(self, old: str, new: str) -> None:
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        type(self).text = (self.text or self.plant.plant_file.read_text()).replace(old, new)
        file.write_text(self.text)
        command = ("apply", str(file), "--timeout", "30")
        wait_until(lambda: self.plant.fabric(*command).returncode == 0, "it is applied")


class Editions(Applying):
    @classmethod
    def edited(cls, plant: str) -> str:
        plant = plant.replace('reg3,in,out}", b = "blue"', 'reg3,out}", b = "blue"')
        return plant.replace("reg{1..3}", "{reg1,reg2,reg3}")

    def test_a_sender_gets_a_leg_with_its_nodes_new_link(self) -> None:
        sender = self.sender("cam1 audio")
        self.patch(sender, {"transport_params": [{"destination_port": free_port()}], "activation": NOW})
        self.apply(',out}", b = "blue"', ',in,out}", b = "blue"')
        wait_until(lambda: len(self.get(sender + "/active")["transport_params"]) == 2, "it has two legs")
        self.assertEqual(self.get(sender + "/transportfile").count("m=audio"), 2)

    def test_senders_are_taken_from_a_replica_that_was_added(self) -> None:
        for number in (1, 2, 3):
            self.apply(f"reg{number}", f"new{number}")

            def is_ready() -> bool:
                listed = json.loads((self.plant.dir / "plant.json").read_text())["processes"]
                with contextlib.suppress(OSError, StopIteration):
                    self.plant.url = next(each["url"] for each in listed if each["name"] == f"new{number}")
                    return request("GET", self.plant.url + "/readyz")[0] == 200
                return False

            wait_until(is_ready, "the new replica serves")
        last = Path(f"/proc/{self.plant.processes['reg3']['pid']}")
        wait_until(lambda: not last.exists(), "the last has gone")
        device = self.enterContext(Device(lambda *_: (200, audio_sdp(("127.0.0.1", free_port())))))
        self.add_box(device.url, "Booth")
        wait_until(lambda: self.labels().get("booth") == "Booth", "it is taken")


class WithGroups(PlantTest):
    allowed = "239.192.0.0/12"

    @classmethod
    def edited(cls, plant: str) -> str:
        return plant.replace("233.252.0.0/24", cls.allowed)

    def activate(self, label: str) -> str:
        legs = [{"destination_ip": "auto", "rtp_enabled": False}] * 2
        self.patch(self.sender(label), {"transport_params": legs, "activation": NOW})
        return self.group_of(label)

    def group_of(self, label: str) -> str:
        return str(self.get(self.sender(label) + "/active")["transport_params"][0]["destination_ip"])

    def start_on(self, old: str, new: str) -> None:
        self.plant.up.terminate()
        self.plant.up.wait()
        (self.plant.dir / "plant.json").unlink(missing_ok=True)
        for folder in ("nodes", "rings"):
            shutil.rmtree(self.plant.dir / folder)
        file = self.plant.plant_file
        file.write_text(file.read_text().replace(old, new))
        self.plant = RunningPlant(file, self.plant.dir)
        self.addCleanup(self.plant.stop)

    def assert_another_file_gives_another_group(self) -> None:
        kept = self.activate("cam1 video")
        self.start_on("cam{1..2}", "cam{0..2}")
        self.assertEqual(self.group_of("cam1 video"), kept)
        self.assertNotEqual(self.group_of("cam0 video"), kept)
        self.assertNotEqual(self.activate("cam0 video"), kept)


class Groups(WithGroups):
    def test_another_plant_file_gives_no_sender_a_group_that_one_has_kept(self) -> None:
        self.assert_another_file_gives_another_group()


class FewGroups(WithGroups):
    allowed = "239.192.0.0/32"

    def test_with_no_room_a_kept_group_is_not_given_again(self) -> None:
        self.assert_another_file_gives_another_group()


class NarrowGroups(WithGroups):
    allowed = "239.192.0.0/24"

    def test_senders_whose_groups_were_kept_get_free_ones(self) -> None:
        kept = [self.activate(f"cam{number} video") for number in (1, 2)]
        self.start_on("cam{1..2}", "cam{a,b,1,2}")
        groups = {*kept, self.activate("cama video"), self.activate("camb video")}
        self.assertEqual([each[:10] for each in groups], ["239.192.0."] * 4)


class GroupsOfTwoNodes(WithGroups):
    allowed = "239.192.0.0/24"

    def test_a_group_that_another_node_has_kept_is_not_given_again(self) -> None:
        kept = self.activate("cam1 video")
        self.start_on('{ name = "cam{1..2}"', '{ name = "first" }, { name = "cam{1..2}"')
        shown = self.group_of("first video")
        self.assertNotEqual(shown, kept)
        self.assertEqual(shown[:10], "239.192.0.")
        self.assertEqual([self.activate(f"{name} video") for name in ("cam1", "first")], [kept, shown])


class SharedGroup(WithGroups):
    allowed = "239.192.0.0/24"

    def test_auto_takes_a_sender_off_the_group_of_one_on_another_node(self) -> None:
        self.start_on('{ name = "cam{1..2}"', '{ name = "first" }, { name = "cam{1..2}"')
        for owner, guest in (("cam1 video", "first video"), ("first video", "cam1 video")):
            kept = self.activate(owner)
            legs = [{"destination_ip": kept, "rtp_enabled": False}, {"rtp_enabled": False}]
            self.patch(self.sender(guest), {"transport_params": legs, "activation": NOW})
            self.wait_until_it_leaves(guest, kept)

    def test_auto_gives_no_group_that_a_sender_on_another_node_has_only_just_been_given(self) -> None:
        guests = {"cam2 audio": "spare1 audio", "small audio": "spare2 audio", "small video": "booth audio"}
        for asker, guest in guests.items():
            own = self.group_of(asker)
            legs = [{"destination_ip": own, "rtp_enabled": False}, {"rtp_enabled": False}]
            self.patch(self.sender(guest), {"transport_params": legs, "activation": NOW})
            self.assertNotEqual(self.activate(asker), own)

    def test_auto_takes_a_sender_off_its_own_group_if_that_is_shared(self) -> None:
        kept = self.activate("cam1 audio")
        legs = [{"destination_ip": kept, "rtp_enabled": False}, {"rtp_enabled": False}]
        self.patch(self.sender("cam2 video"), {"transport_params": legs, "activation": NOW})
        moved = self.activate("cam1 audio")
        self.assertEqual(moved[:10], "239.192.0.")
        self.assertNotEqual(moved, kept)
        self.assertEqual(self.activate("cam1 audio"), moved)
        self.assertNotEqual(self.activate("cam2 video"), moved)

    def wait_until_it_leaves(self, label: str, group: str) -> None:
        wait_until(lambda: self.activate(label) != group, "its node has heard of the other")


class OtherFormat(WithGroups):
    def test_a_stored_stream_does_not_play_in_another_format_of_the_same_size(self) -> None:
        port = free_port()
        legs = [{"destination_port": port}, {"rtp_enabled": False}]
        patch = {"master_enable": True, "transport_params": legs, "activation": NOW}
        to = ("127.0.0.1", port)
        with sending(250, lambda n: [(rtp(97, n, 192 * n, b"\x11" * 1152), to)]):
            self.patch(self.receiver("speaker audio"), patch)
            self.hear(0x11)
            spare = self.plant.wanted()["speaker"]["audio"]
            self.start_on('channels = 2, encoding = "L24"', 'channels = 3, encoding = "L16"')
            routes = [{"destination": "speaker", "source": spare}]
            self.plant.post({"id": "back", "force": True, "routes": routes})
            heard = [set(each[12:]) for each in itertools.islice(packets(self.outputs["audio"]), 3000)]
            self.assertFalse({0x11} in heard, "it plays as three channels")
            self.assertFalse([each for each in self.plant.get("/api/v1/inputs") if each["legs"]])
            self.patch(self.receiver("speaker audio"), {**patch, "sender_id": None})
            self.hear(0x11)


class AutoPort(PlantTest):
    @classmethod
    def edited(cls, plant: str) -> str:
        guest = '{ name = "visitor", audio = { input = 5004 } }'
        return plant.replace('{ name = "cam{1..2}"', guest + ', { name = "cam{1..2}"')

    def test_a_sender_keeps_off_a_port_that_an_input_listens_on(self) -> None:
        sender = self.sender("cam1 audio")
        self.patch(sender, {"master_enable": True, "activation": NOW})
        legs = self.get(sender + "/active")["transport_params"]
        self.assertEqual([leg["destination_port"] for leg in legs], [5008, 5006])

    def test_an_idle_sender_leaves_a_port_that_a_spare_is_given(self) -> None:
        active = self.sender("booth audio") + "/active"
        port = self.get(active)["transport_params"][1]["destination_port"]
        self.patch(self.receiver("speaker audio"), with_file(audio_sdp(("127.0.0.1", port)), activation=NOW))
        self.addCleanup(self.patch, self.receiver("speaker audio"), self.to(None))
        self.assertNotEqual(self.get(active)["transport_params"][1]["destination_port"], port)


class LateActivation(PlantTest):
    @classmethod
    def edited(cls, plant: str) -> str:
        return plant.replace('link_offset = "200ms"', 'link_offset = "1s"')

    def test_one_whose_time_was_past_can_be_cancelled(self) -> None:
        wait_until(self.cancels_in_time, "one is cancelled before it has cut")

    def cancels_in_time(self) -> bool:
        """The activation waits behind a take that wakes a spare. A busy host may be too slow even so."""
        receiver = self.receiver("mon1 video")
        first = self.patch(receiver, self.to("cam1 video"))["sender_id"]
        stream = with_file(audio_sdp(("127.0.0.1", free_port())), activation=NOW)
        self.patch(self.receiver("speaker audio"), stream)
        spare = self.plant.get("/api/v1/destinations/speaker")["wanted"]["audio"]
        self.patch(self.receiver("speaker audio"), self.to("cam1 audio"))
        source = "/api/v1/sources"
        wait_until(
            lambda: any((of["name"], of["status"]) == (spare, "absent") for of in self.plant.get(source)),
            "its node has stopped listening",
        )
        patch = self.to("cam2 video", {"mode": "activate_scheduled_absolute", "requested_time": "1:0"})
        routes = [{"destination": "speaker", "source": spare}, {"destination": "mon1", "audio": "cam2"}]
        self.plant.post({"id": str(uuid.uuid4()), "routes": routes})
        self.patch(receiver, patch, 202)
        status, reply = request("PATCH", receiver + "/staged", {"activation": {"mode": None}})
        self.assertTrue(status == 200 or "too late" in reply["error"], reply)
        wait_until(lambda: self.get(receiver + "/staged")["activation"]["mode"] is None, "it is over")
        return status == 200 and self.get(receiver + "/active")["sender_id"] == first


class WithTwoRegistries(PlantTest):
    outside: list[Device]
    working = 0
    share_a_store = False

    @classmethod
    def setUpClass(cls) -> None:
        known: set[int] = set()

        def answer(index: int, _: str, path: str) -> tuple[int, str]:
            if index != cls.working:
                return 500, "{}"
            if "/health/" in path:
                return 200 if cls.share_a_store or index in known else 404, "{}"
            known.add(index)
            return 201, "{}"

        cls.outside = [cls.enterClassContext(Device(functools.partial(answer, index))) for index in (0, 1)]
        cls.registries = [each.url for each in cls.outside]
        super().setUpClass()

    def wait_until_told(self) -> None:
        heard = self.outside[self.working].heard
        wait_until(
            lambda: self.resource("receivers", "mon1 video") in [body["data"] for *_, body in heard if body],
            "the registry has the receiver as it is",
        )


class Moved(WithTwoRegistries, Applying):
    def test_a_sender_is_registered_again_after_its_old_node_has_deleted_it(self) -> None:
        self.wait_until_told()
        heard, sender = self.outside[0].heard, self.resource("senders", "small video")["id"]

        def calls() -> list[str]:
            return [verb for verb, path, body in heard if sender in (body["data"]["id"] if body else path)]

        wait_until(calls, "it is registered")
        heard.clear()
        self.apply('name = "small", node = "in"', 'name = "small", node = "out"')
        wait_until(lambda: "DELETE" in calls(), "its old node deletes it")
        wait_until(lambda: calls().count("POST") > 1 and calls()[-1] == "POST", "it is sent again")


class Clustered(WithTwoRegistries):
    share_a_store = True

    def test_a_node_that_fails_over_sends_only_heartbeats(self) -> None:
        def beats(index: int) -> int:
            return sum("/health/" in path for _, path, _ in self.outside[index].heard)

        self.wait_until_told()
        wait_until(lambda: beats(0) >= 10, "no record of an earlier run can be left")
        type(self).working = 1
        wait_until(lambda: beats(1) >= 4, "both nodes have moved")
        self.assertEqual([path for _, path, _ in self.outside[1].heard if "/health/" not in path], [])


class HalfTold(PlantTest):
    """The first registry takes one node and then fails, until the second does."""

    outside: list[Device]
    working = 1

    @classmethod
    def setUpClass(cls) -> None:
        calls = itertools.count()
        first_beats: set[str] = set()

        def first(_: str, path: str) -> tuple[int, str]:
            if next(calls) > 0 and cls.working != 0:
                return 503, "{}"
            return 200 if "/health/" in path else 201, "{}"

        def second(_: str, path: str) -> tuple[int, str]:
            if cls.working != 1:
                return 503, "{}"
            if "/health/" not in path:
                return 201, "{}"
            known = path in first_beats
            first_beats.add(path)
            return 200 if known else 404, "{}"

        cls.outside = [cls.enterClassContext(Device(answer)) for answer in (first, second)]
        cls.registries = [each.url for each in cls.outside]
        super().setUpClass()

    def test_a_registry_that_was_left_part_way_is_told_the_rest(self) -> None:
        first, second = (each.heard for each in self.outside)
        wait_until(
            lambda: sum("/health/" in path for _, path, _ in second) >= 12,
            "no record of an earlier run can be left",
        )
        type(self).working = 0
        wait_until(lambda: any(body["type"] == "sender" for *_, body in first if body), "it has a sender")


class Outage(WithTwoRegistries):
    share_a_store = True

    def test_a_source_that_came_and_went_meanwhile_is_not_left_in_the_registry(self) -> None:
        self.wait_until_told()
        heard = self.outside[0].heard
        wait_until(lambda: sum("/health/" in path for _, path, _ in heard) >= 4, "both nodes are registered")
        type(self).working = -1
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        text = self.plant.plant_file.read_text()
        for edition in (text.replace("cam{1..2}", "cam{1..3}"), text):
            file.write_text(edition)
            self.assertEqual(self.plant.fabric("apply", str(file), "--timeout", "30").returncode, 0)
        failed = len(heard) + 1  # the answer to one more may have been chosen
        wait_until(lambda: len(heard) >= failed, "the nodes try again")
        type(self).working = 0

        def labels() -> list[str]:
            return [body["data"]["label"] for *_, body in heard[failed:] if body]

        sender = self.resource("senders", "cam1 video")
        wait_until(lambda: sender in [body["data"] for *_, body in heard[failed:] if body], "it is told")
        self.assertEqual([label for label in labels() if "cam3" in label], [])


class FailingBack(WithTwoRegistries):
    def test_a_registry_that_the_node_returns_to_is_told_what_it_missed(self) -> None:
        self.wait_until_told()
        type(self).working = 1
        node = self.get(f"{self.url('out')}{NODE}/self")["id"]
        wait_until(lambda: any(node in path for _, path, _ in self.outside[1].heard), "it has moved")
        self.patch(self.receiver("mon1 video"), self.to("cam2 video"))
        self.wait_until_told()
        type(self).working = 0
        self.wait_until_told()

    def test_a_registry_is_told_of_the_node_itself_after_a_change_to_the_plant(self) -> None:
        self.wait_until_told()
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        file.write_text(self.plant.plant_file.read_text().replace("cam{1..2}", "cam{1..3}"))
        own = f"{self.url('out')}{NODE}/self"
        first = self.get(own)["version"]
        self.assertEqual(self.plant.fabric("apply", str(file), "--timeout", "30").returncode, 0)
        wait_until(lambda: self.get(own)["version"] != first, "the node has a new version")
        heard = self.outside[self.working].heard
        wait_until(lambda: self.get(own) in [body["data"] for *_, body in heard if body], "it is told")


if __name__ == "__main__":
    unittest.main()

"""A receiver plays the stream that it was last given, and no other, and says so."""
import itertools
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from editions import Applying
from keeping import Keeping
from nmos_plant import CONNECTION, NOW, audio_sdp, free_port, listener, packets, port_of, request, rtp
from nmos_plant import sending, tone, with_file
from running_plant import true_time, wait_until
from streams import VIDEO_SDP

CANCEL = {"activation": {"mode": None}}


def in_seconds(seconds: int) -> dict[str, str]:
    return {"mode": "activate_scheduled_absolute", "requested_time": f"{int(true_time()) + seconds}:0"}


class Receiving(Keeping, Applying):
    def join(self, destination: str, leg: tuple[str, int], sdp: str = "") -> str:
        sender = str(uuid.uuid4())
        patch = with_file(sdp or audio_sdp(leg), sender_id=sender, activation=NOW)
        self.patch(self.receiver(f"{destination} audio"), patch)
        return sender

    def heard(self) -> set[int]:
        """Every byte of the speaker's next 2 s."""
        return {byte for each in itertools.islice(packets(self.outputs["audio"]), 2000) for byte in each[12:]}

    def ports_of(self, sender: str) -> list[int]:
        return [leg["destination_port"] for leg in self.get(sender + "/active")["transport_params"]]

    def bulk(self, bulk: Any) -> Any:
        """Asks again while the plant has no contact, as `patch` does."""
        replies: list[Any] = []

        def answered() -> bool:
            replies[:] = request("POST", f"{self.url('out')}{CONNECTION}/bulk/receivers", bulk)
            return replies[0] != 503 and all(each["code"] != 503 for each in replies[1])

        wait_until(answered, "the node has a lease")
        return replies[1]

    def spare_of(self, destination: str) -> str:
        wait_until(lambda: "spare" in str(self.plant.wanted()[destination]["audio"]), "the replica shows it")
        return str(self.plant.wanted()[destination]["audio"])


class OwnSenders(Receiving):
    def test_a_receiver_of_a_third_party_does_not_hear_one_that_sends_to_its_port(self) -> None:
        sender, leg = self.sender("cam1 audio"), ("127.0.0.1", 5004)
        self.patch(sender, {"master_enable": True, "activation": NOW})
        self.addCleanup(self.patch, sender, {"master_enable": False, "activation": NOW})
        self.assertEqual(self.ports_of(sender)[0], 5004)
        self.join("speaker", leg, audio_sdp(leg).replace("101", "97"))  # the plant's payload type
        self.assertEqual(self.heard(), {0})
        with sending(250, lambda n: [(rtp(97, n, 192 * n, bytes([0x11]) * 1152), leg)]):
            self.hear(0x11)

    def test_it_hears_a_gateway_that_keeps_the_ssrc_of_one(self) -> None:
        with listener() as udp:
            legs = [{"destination_ip": "127.0.0.1", "destination_port": port_of(udp)}] * 2
            patch = {"master_enable": True, "transport_params": legs, "activation": NOW}
            self.patch(self.sender("small audio"), patch)
            ssrc = udp.recv(2000)[8:12]
        leg = ("127.0.0.1", free_port())
        self.join("speaker", leg, audio_sdp(leg, source="127.0.0.2"))

        def relayed(n: int) -> list[tuple[bytes, tuple[str, int]]]:
            return [(rtp(101, n, 192 * n, b"")[:8] + ssrc + bytes([0x33]) * 1152, leg)]

        with sending(250, relayed, "127.0.0.2"):
            self.hear(0x33)

    def test_one_keeps_off_the_port_of_an_input_that_was_added(self) -> None:
        sender = self.sender("cam2 audio")
        self.assertEqual(self.ports_of(sender)[1], 5006)
        self.apply("\nsource = [", '\nsource = [{ name = "visitor", audio = { input = 5006 } },')
        wait_until(lambda: self.ports_of(sender)[1] == 5010, "it has moved")


class SharedPorts(Receiving):
    def enable(self, name: str) -> int:
        self.patch(self.sender(name), {"master_enable": True, "activation": NOW})
        return self.ports_of(self.sender(name))[0]

    def test_two_senders_of_one_essence_get_ports_of_their_own(self) -> None:
        ports = [self.enable(f"{name} audio") for name in ("cam1", "cam2", "small")]
        self.assertEqual(len(set(ports)), 3)
        self.patch(self.sender("cam2 audio"), {"master_enable": False, "activation": NOW})
        self.assertEqual(self.enable("small audio"), ports[2], "it has left its receivers")

    def test_two_that_are_enabled_together_do_too(self) -> None:
        names, patch = ("cam1 video", "small video"), {"master_enable": True, "activation": NOW}
        bulk = [{"id": self.resource("senders", name)["id"], "params": patch} for name in names]

        def are_enabled() -> bool:
            status, replies = request("POST", f"{self.url('in')}{CONNECTION}/bulk/senders", bulk)
            return status == 200 and all(each["code"] == 200 for each in replies)

        wait_until(are_enabled, "both are enabled")
        self.assertEqual(len({self.ports_of(self.sender(name))[0] for name in names}), 2)

    def test_so_do_two_that_were_staged_first(self) -> None:
        senders = [self.sender(f"{name} audio") for name in ("spare1", "spare2")]
        for patch in ({"master_enable": True}, {"activation": NOW}):
            for sender in senders:
                self.patch(sender, patch)
        self.assertEqual(len({self.ports_of(sender)[0] for sender in senders}), 2)

    def test_a_sender_keeps_off_the_port_of_another_nodes_output(self) -> None:
        sender = self.sender("cam2 video")
        port = self.ports_of(sender)[0]
        recorder = f'{{ name = "recorder", audio = false, video.output = {port} }},'
        self.apply("\ndestination = [", "\ndestination = [" + recorder)
        wait_until(lambda: self.ports_of(sender)[0] != port, "it has moved")

    def test_a_source_that_is_added_on_a_senders_port_does_not_play_it(self) -> None:
        port = self.enable("cam1 audio")
        level = f'{{ channels = 2, encoding = "L24", input = {port} }}'
        self.apply("\nsource = [", f'\nsource = [{{ name = "visitor", audio = {level} }},')
        self.plant.take("speaker", "visitor", force=True)
        with sending(250, lambda n: [(rtp(97, n, 192 * n, bytes([0x11]) * 1152), ("127.0.0.1", port))]):
            self.hear(0x11)


class PortsOfTwoNodes(Receiving):
    @classmethod
    def edited(cls, plant: str) -> str:
        return "allow_faults = true\n" + plant

    def test_senders_that_are_enabled_at_once_get_their_own(self) -> None:
        senders = [self.sender(f"{name} audio") for name in ("cam1", "cam2", "spare1", "spare2")]
        patch = {"master_enable": True, "activation": NOW}

        def enable(sender: str) -> None:
            wait_until(lambda: request("PATCH", sender + "/staged", patch)[0] == 200, "it is enabled")

        for name in ("cam1 video", "locked video"):  # so both nodes are ready
            enable(self.sender(name))
        self.plant.slow_down_disks(200, 2)
        with ThreadPoolExecutor(len(senders)) as pool:
            list(pool.map(enable, senders))
        self.assertEqual(len({self.ports_of(sender)[0] for sender in senders}), len(senders))


class StatedHost(Receiving):
    def test_senders_that_are_given_one_host_and_no_port_get_their_own_and_keep_them(self) -> None:
        senders = [self.sender(f"{name} audio") for name in ("cam1", "cam2", "small")]
        stated: list[dict[str, str]] = [{}, {}, {"destination_port": "auto"}]
        for sender, port in zip(senders, stated):
            legs = [{"destination_ip": "127.0.0.9", **port} for _ in self.ports_of(sender)]
            self.patch(sender, {"master_enable": True, "activation": NOW, "transport_params": legs})
        ports = [self.ports_of(sender)[0] for sender in senders]
        self.assertEqual(len(set(ports)), 3, ports)
        self.patch(senders[0], {"master_enable": False, "activation": NOW})
        self.patch(senders[2], {"activation": NOW})
        self.assertEqual(self.ports_of(senders[2])[0], ports[2], "it has left its receivers")
        for enabled in (False, True):
            self.patch(senders[2], {"master_enable": enabled, "activation": NOW})
        self.assertEqual(self.ports_of(senders[2])[0], ports[2], "it has left them after a pause")

    def test_so_do_those_that_are_staged_first(self) -> None:
        senders = [self.sender(f"{name} video") for name in ("cam1", "small")]
        for sender in senders:
            legs = [{"destination_ip": "127.0.0.11"}] * len(self.ports_of(sender))
            self.patch(sender, {"transport_params": legs})
        for sender in senders:
            self.patch(sender, {"master_enable": True, "activation": NOW})
        self.assertEqual(len({self.ports_of(sender)[0] for sender in senders}), 2, "they share a port")

    def test_so_do_those_of_two_nodes(self) -> None:
        senders = [self.sender(f"{name} audio") for name in ("cam1", "spare1")]
        for sender in senders:
            legs = [{"destination_ip": "127.0.0.10", "destination_port": "auto"}] * len(self.ports_of(sender))
            self.patch(sender, {"master_enable": True, "activation": NOW, "transport_params": legs})
        self.assertEqual(len({self.ports_of(sender)[0] for sender in senders}), 2, "they share a port")


class OnOnePort(Receiving):
    def setUp(self) -> None:
        self.leg = ("127.0.0.1", free_port())
        self.sdp = audio_sdp(self.leg).split("a=source-filter")[0]

    def ask(self, destination: str, sdp: str, status: int = 200, **more: Any) -> Any:
        patch = with_file(sdp, **{"sender_id": str(uuid.uuid4()), "activation": NOW, **more})
        return self.patch(self.receiver(f"{destination} audio"), patch, status)


class SecondSender(OnOnePort):
    def test_it_is_refused_unless_a_port_or_a_source_address_tells_it_apart(self) -> None:
        first, second = (audio_sdp(self.leg, source=f"127.0.0.{host}") for host in (1, 2))
        with tone(0x11, self.leg), tone(0x22, self.leg, source="127.0.0.2"):
            self.join("single", self.leg, first)
            for sdp in (self.sdp, first, first + "a=mediaclk:direct=963214424\n"):
                self.assertIn("a port of its own", self.ask("speaker", sdp, 500)["error"])
            self.ask("speaker", second)
            self.hear(0x22)
            self.assertNotIn(0x11, self.heard())
            self.take("speaker", self.spare_of("single"))
            self.hear(0x11)


class FreePort(OnOnePort):
    def test_auto_gives_the_second_sender_its_own(self) -> None:
        ports = []
        for destination in ("single", "speaker"):
            legs: list[Any] = [{} for _ in self.ports_of(self.receiver(f"{destination} audio"))]
            legs[0] = {"destination_port": "auto"}
            self.ask(destination, self.sdp, transport_params=legs)
            ports.append(self.ports_of(self.receiver(f"{destination} audio"))[0])
        self.assertEqual(ports, [5004, 5008])
        with tone(0x11, ("127.0.0.1", 5004)), tone(0x22, ("127.0.0.1", 5008)):
            self.hear(0x22)
            self.take("speaker", "cam1")
            self.ask("speaker", self.sdp, transport_params=legs)
            self.assertEqual(self.ports_of(self.receiver("speaker audio"))[0], 5012, "the last may restart")


class ReceiverFirst(OnOnePort):
    def test_it_is_silent_until_the_next_sender_starts_and_can_go_back(self) -> None:
        with tone(0x11, self.leg):
            first = self.join("speaker", self.leg, self.sdp)
            self.hear(0x11)
            self.join("speaker", self.leg, self.sdp)
            self.heard()  # what its socket still had
            self.assertEqual(self.heard(), {0})
            wait_until(lambda: "another sender's" in self.plant.fabric("why", "speaker").stdout, "why tells")
            with tone(0x22, self.leg, source="127.0.0.2"):
                self.hear(0x22)
                self.assertNotIn(0x11, self.heard())
            self.assertNotIn(0x11, self.heard(), "it stands in for the next")
            with tone(0x22, self.leg, source="127.0.0.2"):
                self.ask("speaker", self.sdp, sender_id=first)
                self.hear(0x11)


class DisconnectedFirst(OnOnePort):
    def test_the_last_sender_never_plays_under_the_next_id(self) -> None:
        with tone(0x11, self.leg):
            self.join("speaker", self.leg, self.sdp)
            self.hear(0x11)
            source = f"/api/v1/sources?name={self.spare_of('speaker')}"
            self.take("speaker", "cam1")
            wait_until(lambda: self.plant.get(source)[0]["status"] == "absent", "the spare rests")
            self.join("speaker", self.leg, self.sdp)
            self.heard()
            self.assertEqual(self.heard(), {0})
            with tone(0x22, self.leg, source="127.0.0.2"):
                self.hear(0x22)
                self.assertNotIn(0x11, self.heard())


class TwoOnAPort(OnOnePort):
    def setUp(self) -> None:
        """The speaker is left on the later one, and the earlier goes on sending."""
        super().setUp()
        self.legs: dict[int, list[tuple[str, int]]] = {0x11: [self.leg], 0x22: []}
        self.enterContext(self.sent(0x11, "127.0.0.1"))
        self.enterContext(self.sent(0x22, "127.0.0.2"))
        self.join("speaker", self.leg, self.sdp)
        self.hear(0x11)
        self.join("speaker", self.leg, self.sdp + "a=mediaclk:direct=963214424\n")
        self.legs[0x22].append(self.leg)
        self.hear(0x22)

    def sent(self, byte: int, source: str) -> Any:
        payload = bytes([byte]) * 1152
        return sending(250, lambda n: [(rtp(101, n, 192 * n, payload), to) for to in self.legs[byte]], source)


class GroupUnderTwoIds(Receiving):
    def test_it_plays_on_a_second_spare_too(self) -> None:
        leg = ("233.252.0.9", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone(0x11, leg):
            self.join("speaker", leg, sdp)
            self.hear(0x11)
            self.take("single", self.spare_of("speaker"))
            self.join("speaker", leg, sdp + "a=mediaclk:direct=963214424\n")
            wait_until(lambda: self.spare_of("speaker") != self.spare_of("single"), "each has its own spare")
            self.heard()
            self.hear(0x11)


class TwoOnAPortHandOver(TwoOnAPort):
    def test_the_next_process_knows_which_is_which(self) -> None:
        self.legs[0x22].clear()
        restart = ("restart", "out", "--dir", str(self.plant.dir))
        wait_until(lambda: self.plant.fabric(*restart).returncode == 0, "it has handed over")
        self.assertNotIn(0x11, self.heard())
        self.legs[0x22].append(self.leg)
        self.hear(0x22)


class TwoOnAPortCrash(TwoOnAPort):
    def test_a_node_that_was_killed_knows_which_is_which(self) -> None:
        kept = self.plant.dir / "senders" / "out"
        wait_until(lambda: kept.exists() and len(kept.read_text().splitlines()) == 2, "both are on disk")
        for legs in self.legs.values():
            legs.clear()
        self.restart("out")
        self.heard()
        self.legs[0x11].append(self.leg)
        for _ in range(10):  # a node that has just started may be muted for some seconds
            self.assertNotIn(0x11, self.heard(), "the other sender plays")
        self.legs[0x22].append(self.leg)
        self.hear(0x22)


class RenamedSender(OnOnePort):
    def test_it_plays_once_it_is_connected_with_no_id(self) -> None:
        with tone(0x11, self.leg):
            self.join("speaker", self.leg)
            self.hear(0x11)
            self.assertIn("a port of its own", self.ask("speaker", audio_sdp(self.leg), 500)["error"])
            self.join("speaker", self.leg, self.sdp)
            self.heard()
            self.assertEqual(self.heard(), {0})
            self.patch(self.receiver("speaker audio"), {"master_enable": False, "activation": NOW})
            self.ask("speaker", audio_sdp(self.leg), sender_id=None)
            self.hear(0x11)


class EditingSalvos(Receiving):
    def fires_after_a_save(self, description: str = "", /, **sources: str) -> bool:
        def ask(method: str, path: str, **body: Any) -> Any:
            body["id"] = str(uuid.uuid4())
            reply: list[Any] = []

            def has_a_verdict() -> bool:
                reply[:] = self.plant.call(method, path, body)
                return bool(reply[0] < 500)

            wait_until(has_a_verdict, "it has a verdict")
            return reply[1]

        routes = [{"destination": name, "audio": source} for name, source in sources.items()]
        described = {"description": description} if description else {}
        self.assertEqual(ask("PUT", "/api/v1/saved/show", routes=routes, **described)["outcome"], "accepted")
        wait_until(lambda: self.plant.get("/api/v1/saved/show")["routes"] == routes, "the replica has it")
        fired = ask("POST", "/api/v1/saved/show/fire", dry_run=True, force=True)
        self.assertTrue(fired["outcome"] == "accepted" or "another stream" in str(fired), fired)
        return "another stream" not in str(fired)

    def renew_spare(self) -> None:
        self.take("speaker", "cam1")
        source = "/api/v1/sources?name=spare1"
        wait_until(lambda: self.plant.get(source)[0]["status"] == "absent", "the spare rests")
        self.join("speaker", ("127.0.0.1", free_port()))
        self.assertEqual(self.spare_of("speaker"), "spare1")

    @classmethod
    def edited(cls, plant: str) -> str:
        plant = plant.replace("spare = true, data", "spare = true, audio = false, data")
        return plant.replace("spare{1..2}", "spare1")


class EditedSalvo(EditingSalvos):
    def test_a_spare_means_its_new_stream_only_if_it_is_chosen_afresh(self) -> None:
        self.join("speaker", ("127.0.0.1", free_port()))
        self.assertTrue(self.fires_after_a_save(single="spare1", far="cam1"))
        self.assertTrue(self.fires_after_a_save(single="spare1", far="cam2"))
        self.renew_spare()
        self.assertFalse(self.fires_after_a_save(single="spare1", far="cam1"))
        self.assertFalse(self.fires_after_a_save(single="spare1", far="spare1"))
        self.assertTrue(self.fires_after_a_save(single="spare1", far="spare1"), "it is saved unchanged")
        self.renew_spare()
        self.assertTrue(self.fires_after_a_save(speaker="spare1"))
        self.assertTrue(self.fires_after_a_save("for the second half", speaker="spare1"))
        self.renew_spare()
        self.assertFalse(self.fires_after_a_save("for extra time", speaker="spare1"))
        self.assertTrue(self.fires_after_a_save(speaker="spare1"), "a sheet of it has no description")


class EditedMap(EditingSalvos):
    def test_a_mapped_spare_means_its_new_stream_only_if_it_is_chosen_afresh(self) -> None:
        self.join("speaker", ("127.0.0.1", free_port()))
        self.assertTrue(self.fires_after_a_save(single="spare1@2-1", far="cam1"))
        self.renew_spare()
        self.assertFalse(self.fires_after_a_save(single="spare1@2-1", far="cam2"))
        self.assertFalse(self.fires_after_a_save(single="spare1@1", far="cam2"), "only its channels change")
        self.assertTrue(self.fires_after_a_save(speaker="spare1@1"))


class IdleSpareInABulk(Receiving):
    def test_it_is_woken_though_another_level_is_for_later(self) -> None:
        leg = ("127.0.0.1", free_port())
        with tone(0x11, leg):
            self.join("speaker", leg)
            spare = self.spare_of("speaker")
            self.take("speaker", "cam1")
            source = f"/api/v1/sources?name={spare}"
            wait_until(lambda: self.plant.get(source)[0]["status"] == "absent", "the spare rests")
            soon = {"mode": "activate_scheduled_relative", "requested_time": "0:300000000"}
            patches = {"audio": self.to(f"{spare} audio"), "video": self.to("cam2 video", soon)}
            bulk = [
                {"id": self.resource("receivers", f"mon1 {level}")["id"], "params": patch}
                for level, patch in patches.items()
            ]
            replies = self.bulk(bulk)
        self.assertNotIn(500, [each["code"] for each in replies], replies)


class NarrowLink(Receiving):
    @classmethod
    def edited(cls, plant: str) -> str:
        """There is room for cam1, and for either level of cam2."""
        narrow = '{ a = "in", b = "red", plane = "red", capacity = "9Mbit/s" },'
        plant = plant.replace("reg3,in,out", "reg3,out").replace("link = [", "link = [" + narrow)
        return plant.replace("width = 32, height = 18", "width = 96, height = 48")

    def verdicts(self, **seconds: int) -> list[bool]:
        """Whether each of those levels of mon2 could be scheduled for cam2."""
        bulk = [
            {
                "id": self.resource("receivers", f"mon2 {level}")["id"],
                "params": self.to(f"cam2 {level}", in_seconds(each)),
            }
            for level, each in seconds.items()
        ]
        codes = [each["code"] for each in self.bulk(bulk)]
        for level in seconds:
            self.patch(self.receiver(f"mon2 {level}"), CANCEL)
        return [code == 202 for code in codes]

    def test_a_bulk_whose_two_times_fit_only_apart_switches_neither_level(self) -> None:
        wait_until(lambda: self.verdicts(video=900) + self.verdicts(audio=990) == [True] * 2, "each fits")
        self.assertEqual(self.verdicts(video=900, audio=990), [False] * 2)


class BarredSender(Receiving):
    def test_a_host_that_the_source_filter_excludes_is_not_heard(self) -> None:
        leg = ("127.0.0.1", free_port())
        with tone(0x66, leg, source="127.0.0.2"):
            self.join("speaker", leg, audio_sdp(leg, source="127.0.0.2").replace("incl", "excl"))
            self.assertEqual(self.heard(), {0})
            with tone(0x11, leg, source="127.0.0.3"):
                self.hear(0x11)


class LastActivation(Receiving):
    def test_it_stands_though_an_earlier_take_still_waits_for_its_spare(self) -> None:
        first, second = (("127.0.0.1", free_port()) for _ in range(2))
        with tone(0x11, first), tone(0x22, second):
            self.join("speaker", first)
            spare = self.spare_of("speaker")
            self.take("speaker", "cam1")
            source = f"/api/v1/sources?name={spare}"
            wait_until(lambda: self.plant.get(source)[0]["status"] == "absent", "the spare rests")
            self.plant.take("speaker", spare)
            self.join("speaker", second)
            self.hear(0x22)
            self.assertNotIn(0x11, self.heard())


class ActiveSender(Receiving):
    def active(self, destination: str) -> Any:
        return self.get(self.receiver(f"{destination} audio") + "/active")

    def test_it_is_not_the_one_that_had_the_port_before(self) -> None:
        leg = ("127.0.0.1", free_port())
        with tone(0x11, leg):
            self.join("speaker", leg)
            spare = self.spare_of("speaker")
            self.take("speaker", "cam1")
        with tone(0x22, leg, source="127.0.0.2"):
            self.join("single", leg, audio_sdp(leg, source="127.0.0.2"))
            self.assertEqual(self.spare_of("single"), spare)
            self.take("speaker", spare)
            named = self.active("speaker")["sender_id"]
        self.assertEqual(named, self.resource("senders", f"{spare} audio")["id"])

    def test_it_is_not_one_that_has_been_removed(self) -> None:
        self.patch(self.receiver("mon1 audio"), self.to("small audio"))
        off = {"id": "off", "routes": [{"destination": "mon1", "audio": None}]}
        self.assertEqual(self.plant.post(off)[1]["outcome"], "accepted")
        wait_until(lambda: not self.active("mon1")["master_enable"], "it is disconnected")
        self.apply('{ name = "small", node = "in", video = { width = 16, height = 8 } },', "")
        self.patch(self.receiver("mon1 video"), self.to("cam2 video"))
        self.assertFalse(self.active("mon1")["master_enable"])

    def test_the_colour_is_that_of_the_leg_in_use(self) -> None:
        sdp = VIDEO_SDP.format(free_port()).replace("interlace", "colorimetry=BT2020; interlace")
        off = "a=group:DUP 0 1\nm=video 0 RTP/AVP 96\nc=IN IP4 0.0.0.0\na=mid:0\n"
        sdp = sdp.replace("m=video", off + "m=video").rstrip() + "\na=mid:1\n"
        self.patch(self.receiver("mon2 video"), with_file(sdp, activation=NOW))
        file = self.sender("locked video") + "/transportfile"
        wait_until(lambda: "colorimetry=BT2020" in self.get(file), "its sender states it")

    def test_a_bulk_with_two_times_keeps_a_destination_whole(self) -> None:
        wait_until(lambda: self.plant.get("/api/v1/sources?name=guest")[0]["status"] == "absent", "it shows")
        patches = {"audio": self.to("guest audio", in_seconds(900)), "video": self.to(None, in_seconds(990))}
        ids = {level: self.resource("receivers", f"mon2 {level}")["id"] for level in patches}
        bulk = [{"id": ids[level], "params": patch} for level, patch in patches.items()]
        audio, video = self.bulk(bulk)
        self.patch(self.receiver("mon2 video"), CANCEL)
        self.assertEqual(audio["code"], 500, audio)
        self.assertGreaterEqual(video["code"], 400, "its picture is switched")
        bulk[0]["params"] = self.to("cam1 audio", in_seconds(900))
        replies = self.bulk(bulk)
        for level in patches:
            self.patch(self.receiver(f"mon2 {level}"), CANCEL)
        self.assertEqual([each["code"] for each in replies], [202, 202], replies)


class Cancels(Receiving):
    @classmethod
    def edited(cls, plant: str) -> str:
        return "allow_faults = true\n" + plant

    def test_one_stops_an_activation_that_got_no_verdict(self) -> None:
        receiver, patch = self.receiver("mon1 video"), self.to("cam2 video", in_seconds(3600))
        self.patch(receiver, self.to("cam1 video"))
        self.plant.slow_down_disks(3500, 3)
        salvo = self.patch(receiver, patch, 504)["error"].split()[-1]
        wait_until(lambda: request("PATCH", receiver + "/staged", CANCEL)[0] == 200, "it is cancelled")
        self.plant.take("mon2", "cam2")  # so the log has all that it will ever have of the activation
        status, record = self.plant.call("GET", f"/api/v1/salvos/{salvo}")
        self.assertIn(status, (200, 404), record)
        self.assertNotIn("accepted", [route["state"] for route in record.get("routes", [])])


if __name__ == "__main__":
    unittest.main()

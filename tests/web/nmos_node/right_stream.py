"""A receiver plays the stream that it was last given, and no other, and says so."""
import contextlib
import itertools
import socket
import threading
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator

from editions import Applying
from keeping import Keeping
from known_issue import known_issue
from nmos_plant import CONNECTION, NOW, audio_sdp, free_port, listener, packets, port_of, request, rtp
from nmos_plant import sending, tone, with_file
from running_plant import true_time, wait_until
from streams import VIDEO_SDP

CANCEL = {"activation": {"mode": None}}


def in_seconds(seconds: int) -> dict[str, str]:
    return {"mode": "activate_scheduled_absolute", "requested_time": f"{int(true_time()) + seconds}:0"}


@contextlib.contextmanager
def tone_and_rival(byte: int, rival: int, leg: tuple[str, int]) -> Iterator[Callable[[], None]]:
    """Yields what starts the rival, on another host.

    One thread sends both, and the rival last. With a thread each, the rival could be the first to wake after
    a stall of this process, and would rightly take the place of a sender that had fallen silent.
    """
    has_rival = threading.Event()
    with socket.socket(type=socket.SOCK_DGRAM) as first, socket.socket(type=socket.SOCK_DGRAM) as second:
        second.bind(("127.0.0.2", 0))

        def send(n: int) -> list[tuple[bytes, tuple[str, int]]]:
            first.sendto(rtp(101, n, 192 * n, bytes([byte]) * 1152), leg)
            if has_rival.is_set():
                second.sendto(rtp(101, n, 192 * n, bytes([rival]) * 1152), leg)
            return []

        with sending(250, send):
            yield has_rival.set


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

    @known_issue("they share a port")
    def test_so_do_those_that_are_staged_first(self) -> None:
        senders = [self.sender(f"{name} video") for name in ("cam1", "small")]
        for sender in senders:
            legs = [{"destination_ip": "127.0.0.11"}] * len(self.ports_of(sender))
            self.patch(sender, {"transport_params": legs})
        for sender in senders:
            self.patch(sender, {"master_enable": True, "activation": NOW})
        self.assertEqual(len({self.ports_of(sender)[0] for sender in senders}), 2, "they share a port")

    @known_issue("they share a port")
    def test_so_do_those_of_two_nodes(self) -> None:
        senders = [self.sender(f"{name} audio") for name in ("cam1", "spare1")]
        for sender in senders:
            legs = [{"destination_ip": "127.0.0.10", "destination_port": "auto"}] * len(self.ports_of(sender))
            self.patch(sender, {"master_enable": True, "activation": NOW, "transport_params": legs})
        self.assertEqual(len({self.ports_of(sender)[0] for sender in senders}), 2, "they share a port")


class NextSender(Receiving):
    def test_two_on_one_port_each_play_only_where_they_were_connected(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone(0x11, leg):
            first = self.join("speaker", leg, sdp)
            self.hear(0x11)
            back = with_file(sdp, sender_id=first, activation=NOW)
            self.patch(self.receiver("single audio"), back)
            with tone(0x22, leg, source="127.0.0.2"):
                self.join("speaker", leg, sdp)
                self.hear(0x22)
                self.assertNotIn(0x11, self.heard())
                self.patch(self.receiver("speaker audio"), back)
                self.hear(0x11)


class TwoOnAPort(Receiving):
    def setUp(self) -> None:
        """The speaker is left on the later one, whose SDP has another offset."""
        leg = self.leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        self.legs: dict[int, list[tuple[str, int]]] = {0x11: [leg], 0x22: []}
        self.enterContext(self.sent(0x11, "127.0.0.1"))
        self.enterContext(self.sent(0x22, "127.0.0.2"))
        self.join("speaker", leg, sdp)
        self.hear(0x11)
        self.take("single", self.spare_of("speaker"))
        self.legs[0x22].append(leg)
        self.join("speaker", leg, sdp + "a=mediaclk:direct=963214424\n")
        self.hear(0x22)

    def sent(self, byte: int, source: str) -> Any:
        payload = bytes([byte]) * 1152
        return sending(250, lambda n: [(rtp(101, n, 192 * n, payload), to) for to in self.legs[byte]], source)


class UnlikeFiles(TwoOnAPort):
    def test_the_first_does_not_stand_in_for_the_second(self) -> None:
        self.legs[0x22].clear()
        self.assertNotIn(0x11, self.heard() | self.heard())


class ReceiverFirst(Receiving):
    def test_the_next_sender_plays_once_it_starts(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone(0x11, leg):
            self.join("speaker", leg, sdp)
            self.hear(0x11)
            self.join("speaker", leg, sdp)
            self.heard()
            self.hear(0x11)
            with tone(0x22, leg, source="127.0.0.2"):
                self.heard()
                self.assertNotIn(0x11, self.heard(), "the last sender plays on")
                self.hear(0x22)
            self.assertNotIn(0x11, self.heard(), "it stands in for the next")

    def test_one_that_went_back_meanwhile_keeps_the_first(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone_and_rival(0x55, 0x66, leg) as start_rival:
            first = self.join("speaker", leg, sdp)
            self.hear(0x55)
            self.join("speaker", leg, sdp)
            self.heard()
            self.hear(0x55)
            self.patch(self.receiver("speaker audio"), with_file(sdp, sender_id=first, activation=NOW))
            self.heard()
            self.hear(0x55)
            start_rival()
            self.assertNotIn(0x66, self.heard())

    def test_a_lone_sender_plays_on_under_a_new_id_after_a_stray_and_a_restart(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone(0x33, leg):
            self.join("speaker", leg, sdp)
            self.hear(0x33)
            self.join("speaker", leg, sdp)
            self.heard()
            self.hear(0x33)
            with listener() as udp:
                udp.sendto(rtp(101, 0, 0, bytes(1152)), leg)
            self.heard()
            self.hear(0x33)
        with tone(0x44, leg):
            self.hear(0x44)


class DisconnectedFirst(Receiving):
    @known_issue("the last sender plays on")
    def test_known_issue_the_next_sender_plays_once_it_starts(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone(0x11, leg):
            self.join("speaker", leg, sdp)
            self.hear(0x11)
            source = f"/api/v1/sources?name={self.spare_of('speaker')}"
            self.take("speaker", "cam1")
            wait_until(lambda: self.plant.get(source)[0]["status"] == "absent", "the spare rests")
            self.join("speaker", leg, sdp)
            self.hear(0x11)
            with tone(0x22, leg, source="127.0.0.2"):
                self.heard()
                for _ in range(10):
                    self.assertNotIn(0x11, self.heard(), "the last sender plays on")


class MovedBesideAnIdleId(Receiving):
    def test_a_sender_keeps_its_id_on_a_new_source_port(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        before, after = [leg], [leg][:0]

        def sent(legs: list[tuple[str, int]]) -> Any:
            return sending(250, lambda n: [(rtp(101, n, 192 * n, bytes([0x11]) * 1152), to) for to in legs])

        with sent(before), sent(after):
            self.join("speaker", leg, sdp)
            self.hear(0x11)
            self.take("single", self.spare_of("speaker"))
            self.join("speaker", leg, sdp)
            after.append(before.pop())
            self.heard()
            self.assertNotIn(0x11, self.heard() | self.heard(), "it plays as the other")
            self.take("speaker", self.spare_of("single"))
            self.hear(0x11)


class Restarting(Receiving):
    def restart_beside(self, named: bool, idle: str = "speaker") -> None:
        """That destination is left on the idle id, and the sender on 0x22."""
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone(0x11, leg):
            self.join("speaker", leg, sdp)
            self.hear(0x11)
            self.first = self.spare_of("speaker")
            self.take("single", self.first)
            self.join(idle, leg, audio_sdp(leg) if named else sdp)
            self.heard()
        rest = bytes([0, 0, 0, 8]) + bytes([0x22]) * 1152  # from the SSRC on
        self.enterContext(sending(250, lambda n: [(rtp(101, n, 192 * n, b"")[:8] + rest, leg)]))


class RestartedBesideAnIdleId(Restarting):
    def test_it_plays_on_if_the_sdps_differ(self) -> None:
        self.restart_beside(named=True, idle="single")
        self.hear(0x22)


class RestartedAsAnIdGoes(Restarting):
    def test_it_plays_on(self) -> None:
        self.restart_beside(named=True)
        self.take("speaker", self.first)
        self.heard()
        self.hear(0x22)


class RestartedAsAnIdleId(Restarting):
    @known_issue("it plays as the other")
    def test_known_issue_the_idle_id_stays_silent(self) -> None:
        self.restart_beside(named=False)
        for _ in range(10):
            self.assertNotIn(0x22, self.heard(), "it plays as the other")


class NamedHost(Receiving):
    def test_it_gets_its_sender_though_that_stood_in_for_another(self) -> None:
        leg = ("127.0.0.1", free_port())
        with tone(0x11, leg):
            self.join("speaker", leg, audio_sdp(leg).split("a=source-filter")[0])
            self.hear(0x11)
            first = self.spare_of("speaker")
            self.take("single", first)
        with tone(0x22, leg, source="127.0.0.2"):
            self.hear(0x22)
            self.join("speaker", leg, audio_sdp(leg, source="127.0.0.2"))
            self.heard()
            self.hear(0x22)
            self.take("speaker", first)
            with tone(0x11, leg):
                self.hear(0x11)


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


class EarlierSender(Receiving):
    def test_it_plays_again_though_its_successors_spare_had_heard_it_first(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        legs = [leg]
        with sending(250, lambda n: [(rtp(101, n, 192 * n, bytes([0x11]) * 1152), each) for each in legs]):
            self.join("speaker", leg, sdp)
            self.hear(0x11)
            legs.clear()
            with tone(0x22, leg, source="127.0.0.2"):
                self.hear(0x22)
                self.heard()
                legs.append(leg)
                self.join("speaker", leg, sdp)
                self.hear(0x11)


class RenamedSender(Receiving):
    def test_it_plays_under_its_new_id_until_that_has_a_stream_of_its_own(self) -> None:
        leg = ("127.0.0.1", free_port())
        with tone(0x11, leg):
            self.join("single", leg)
            first = self.spare_of("single")
            self.plant.wait_for("single", audio=first)
            self.join("speaker", leg)
            self.hear(0x11)
            with tone(0x22, leg):
                self.hear(0x22)
                self.assertNotIn(0x11, self.heard())
            self.assertNotIn(0x11, self.heard())
            self.take("speaker", first)
            self.hear(0x11)


class RenamedFromAnyHost(Receiving):
    @known_issue("it is silent")
    def test_it_plays_under_its_new_id_while_another_receiver_has_the_old(self) -> None:
        leg = ("127.0.0.1", free_port())
        sdp = audio_sdp(leg).split("a=source-filter")[0]
        with tone(0x11, leg):
            self.join("single", leg, sdp)
            self.plant.wait_for("single", audio=self.spare_of("single"))
            self.join("speaker", leg, sdp)
            self.assertIn(0x11, self.heard() | self.heard(), "it is silent")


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
            self.join("single", leg)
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

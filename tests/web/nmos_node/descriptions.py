"""What an SDP or a controller states is kept to, and what a node states is so."""
import contextlib
import itertools
import tempfile
import unittest
from pathlib import Path
from typing import Any
from urllib.request import urlopen

from known_issue import known_issue
from nmos_plant import NODE, NOW, PlantTest, Registering, audio_sdp, free_port, packets, request
from nmos_plant import rtp, sending, tone, with_file
from running_plant import wait_until
from streams import VIDEO_SDP

SENDER, BACKUP, STRANGER = "127.0.0.2", "127.0.0.3", "127.0.0.4"


class Described(PlantTest):
    """Its sources `feed` and `wide` are given by SDP files."""

    feed = ("127.0.0.1", 0)

    @classmethod
    def edited(cls, plant: str) -> str:
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.feed = ("127.0.0.1", free_port())
        (folder / "feed.sdp").write_text(audio_sdp(cls.feed, source=f"{SENDER} {BACKUP}"))
        wide = VIDEO_SDP.format(free_port()).replace("interlace", "colorimetry=BT2020; TCS=HLG; interlace")
        (folder / "wide.sdp").write_text(wide)
        sources = f"""
          {{ name = "feed", node = "in", video = false, audio = {{ sdp = "{folder}/feed.sdp" }} }},
          {{ name = "cam-wide", node = "in", audio = false, video = {{ sdp = "{folder}/wide.sdp" }} }},"""
        return plant.replace("\nsource = [", "\nsource = [" + sources)


class SourceFilters(Described):
    def tearDown(self) -> None:
        self.patch(self.receiver("speaker audio"), self.to(None))

    def expect_only(self, sender: str, port: tuple[str, int], byte: int) -> None:
        """The stranger comes first, and goes on after the sender has stopped."""
        with tone(0x66, port, source=STRANGER):
            self.expect_no_stranger()
            with tone(byte, port, source=sender):
                self.hear(byte)
            self.expect_no_stranger()

    def expect_no_stranger(self) -> None:
        heard = {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 1500)}
        self.assertNotIn(0x66, heard)

    def test_a_file_lets_in_only_the_senders_that_it_names(self) -> None:
        route = {"destination": "speaker", "source": "feed"}
        with tone(0x11, self.feed, source=SENDER):
            wait_until(lambda: self.plant.fabric("take", *route.values()).returncode == 0, "it is taken")
            self.hear(0x11)
        self.expect_only(BACKUP, self.feed, 0x22)

    def test_a_unicast_receiver_follows_its_source_ip(self) -> None:
        port = ("127.0.0.1", free_port())
        for sender, byte in ((SENDER, 0x11), (BACKUP, 0x22)):
            patch = with_file(audio_sdp(port, source=sender), activation=NOW)
            self.patch(self.receiver("speaker audio"), patch)
            self.expect_only(sender, port, byte)

    def test_two_legs_on_one_port_hear_both_their_senders(self) -> None:
        port = ("127.0.0.1", free_port())
        legs = [{"source_ip": SENDER}, {"source_ip": BACKUP}]
        patch = with_file(audio_sdp(port, port), transport_params=legs, activation=NOW)
        self.patch(self.receiver("speaker audio"), patch)
        self.expect_only(BACKUP, port, 0x33)

    def test_a_delayed_duplicate_makes_up_for_what_the_first_copy_loses(self) -> None:
        port = ("127.0.0.1", free_port())

        def copies(tick: int) -> list[tuple[bytes, tuple[str, int]]]:
            sent = []
            for ssrc, n in ((1, tick), (2, tick - 3)):
                packet = rtp(101, n, 192 * n, bytes([0x55]) * 1152)
                if n % 5 != ssrc:
                    sent.append((packet[:8] + ssrc.to_bytes(4, "big") + packet[12:], port))
            return sent

        patch = with_file(audio_sdp(port) + "a=ssrc-group:DUP 1 2\n", activation=NOW)
        self.patch(self.receiver("speaker audio"), patch)
        with sending(250, copies):
            self.hear(0x55)
        legs = self.get(self.receiver("speaker audio") + "/active")["transport_params"]
        self.assertEqual([leg["rtp_enabled"] for leg in legs], [True, True])

    def test_why_names_a_sender_that_the_filter_drops(self) -> None:
        port = ("127.0.0.1", free_port())
        self.patch(self.receiver("speaker audio"), with_file(audio_sdp(port, source=SENDER), activation=NOW))
        with tone(0x66, port, source=STRANGER):
            why = "/api/v1/destinations/speaker/why"
            wait_until(lambda: f"comes from {STRANGER}" in str(self.plant.get(why)), "why names the address")

    def connect_with_and_without_a_filter(self, port: tuple[str, int]) -> None:
        sdp = audio_sdp(port, source=SENDER)
        self.patch(self.receiver("mon1 audio"), with_file(sdp, activation=NOW))
        self.addCleanup(self.patch, self.receiver("mon1 audio"), self.to(None))
        unfiltered = with_file(sdp, transport_params=[{"source_ip": None}, {}], activation=NOW)
        self.patch(self.receiver("speaker audio"), unfiltered)

    def test_a_receiver_with_no_filter_hears_a_sender_that_another_shuts_out(self) -> None:
        port = ("127.0.0.1", free_port())
        self.connect_with_and_without_a_filter(port)
        with tone(0x44, port, source=BACKUP):
            self.hear(0x44)

    @known_issue("'spare2' != 'spare1'")
    def test_known_issue_a_stream_with_and_without_its_filter_needs_two_spares(self) -> None:
        self.connect_with_and_without_a_filter(("127.0.0.1", free_port()))
        wait_until(lambda: "spare" in str(self.plant.wanted()["speaker"]["audio"]), "the replica shows it")
        self.assertEqual(self.plant.wanted()["speaker"]["audio"], self.plant.wanted()["mon1"]["audio"])


class Claims(Described):
    def test_a_flow_and_its_sender_state_the_colour_that_came_in(self) -> None:
        flow = self.resource("flows", "cam-wide video")
        self.assertEqual((flow["colorspace"], flow["transfer_characteristic"]), ("BT2020", "HLG"))
        sdp = self.text(self.sender("cam-wide video") + "/transportfile")
        self.assertIn("colorimetry=BT2020; TCS=HLG; ", sdp)
        self.assertIn("colorimetry=BT709; PM", self.text(self.sender("cam1 video") + "/transportfile"))

    def test_an_output_whose_sources_differ_states_no_colour(self) -> None:
        sdp = self.text(f"{self.plant.url}/api/v1/destinations/air/sdp")
        self.assertIn("colorimetry=UNSPECIFIED; TCS=UNSPECIFIED; ", sdp)

    def text(self, url: str) -> str:
        with urlopen(url, timeout=60) as reply:
            return str(reply.read().decode())

    def wide_spare(self) -> str:
        sdp = VIDEO_SDP.format(free_port()).replace("interlace", "colorimetry=BT2020; interlace")
        self.patch(self.receiver("mon1 video"), with_file(sdp, activation=NOW))
        return str(self.plant.get("/api/v1/destinations/mon1")["wanted"]["video"]) + " video"

    def test_a_spares_sender_states_the_colour_of_its_stream(self) -> None:
        self.assertIn("colorimetry=BT2020; ", self.text(self.sender(self.wide_spare()) + "/transportfile"))

    def test_a_restart_keeps_what_is_staged_until_an_activation_replaces_it(self) -> None:
        receiver = self.receiver("mon2 video")
        staged = self.patch(receiver, {"sender_id": self.to("cam2 video")["sender_id"]})
        self.assertEqual(self.staged_after_a_restart(receiver), staged)
        active = self.patch(receiver, self.to("cam1 video"))
        self.assertEqual(self.staged_after_a_restart(receiver)["sender_id"], active["sender_id"])

    def test_what_is_staged_outlasts_a_restore_and_then_a_restart(self) -> None:
        receiver, copy = self.receiver("mon2 audio"), self.plant.dir / "staged/out"
        first = self.patch(receiver, self.to("cam1 audio"))["sender_id"]
        backup = str(self.plant.dir / "backup.json")
        self.assertEqual(self.plant.fabric("backup", backup).returncode, 0)
        self.patch(receiver, self.to("small audio"))
        staged = self.patch(receiver, {"sender_id": self.to("cam2 audio")["sender_id"]})
        before = copy.read_text()
        self.assertEqual(self.plant.fabric("restore", backup, "--confirm").returncode, 0)
        wait_until(lambda: self.get(receiver + "/active")["sender_id"] == first, "it is restored")
        wait_until(lambda: copy.read_text() != before, "it is written")
        self.assertEqual(self.staged_after_a_restart(receiver), staged)

    def test_what_an_activation_replaced_stays_away_though_a_lock_stops_that(self) -> None:
        receiver = self.receiver("mon2 audio")
        old = self.patch(receiver, {"sender_id": self.to("cam2 audio")["sender_id"]})["sender_id"]
        later = {"mode": "activate_scheduled_relative", "requested_time": "3600:0"}
        self.patch(receiver, self.to("small audio", later), 202)
        self.assertEqual(self.plant.fabric("lock", "mon2", "--reason", "on air").returncode, 0)
        self.assertEqual(self.plant.fabric("unlock", "mon2").returncode, 0)
        wait_until(lambda: old not in (self.plant.dir / "staged/out").read_text(), "it is written")
        self.assertNotEqual(self.staged_after_a_restart(receiver)["sender_id"], old)

    def test_a_node_is_locked_only_once_it_has_the_time(self) -> None:
        def answers() -> bool:
            with contextlib.suppress(OSError):
                return request("GET", f"{self.url('out')}{NODE}/self")[0] == 200
            return False

        with self.paused("red", "blue"):
            self.start_again("out")
            wait_until(answers, "it answers")
            without = self.get(f"{self.url('out')}{NODE}/self")
        wait_until(lambda: self.get(f"{self.url('out')}{NODE}/self")["clocks"][0]["locked"], "it is locked")
        self.assertFalse(without["clocks"][0]["locked"])
        self.assertGreater(self.get(f"{self.url('out')}{NODE}/self")["version"], without["version"])


class SpareColour(Registering):
    """Its one spare picture is `locked`."""

    @classmethod
    def edited(cls, plant: str) -> str:
        return plant.replace("destination = [\n", 'destination = [{ name = "wall", node = "in" },\n')

    def setUp(self) -> None:
        self.port = free_port()
        self.addCleanup(self.patch, self.receiver("mon1 video"), self.to(None))

    def coloured(self, colour: str, activation: Any) -> Any:
        sdp = VIDEO_SDP.format(self.port).replace("interlace", f"colorimetry={colour}; interlace")
        return with_file(sdp, activation=activation)

    def connect(self, colour: str) -> None:
        body = self.coloured(colour, NOW)
        staged = self.receiver("mon1 video") + "/staged"
        wait_until(lambda: request("PATCH", staged, body)[0] == 200, "the spare is free")

    def expect(self, colour: str, of_output: str) -> tuple[int, ...]:
        """Returns the flow's version."""
        wait_until(lambda: self.resource("flows", "locked video")["colorspace"] == colour, "its node says so")
        flow = self.resource("flows", "locked video")
        for replica in ("reg1", "reg2", "reg3"):
            url = f"{self.url(replica)}/x-nmos/query/v1.3/flows/{flow['id']}"
            wait_until(lambda: request("GET", url)[1] == flow, "the replica agrees")
        heard = self.registry.heard
        wait_until(lambda: flow in [body["data"] for *_, body in heard if body], "it is registered")
        with urlopen(f"{self.plant.url}/api/v1/destinations/air/sdp", timeout=60) as reply:
            self.assertIn(f"colorimetry={of_output}; ", reply.read().decode())
        return tuple(int(part) for part in flow["version"].split(":"))

    def test_a_flow_and_an_output_follow_a_spares_stream_and_a_restore(self) -> None:
        backup = str(self.plant.dir / "before.json")
        wait_until(lambda: self.plant.fabric("backup", backup).returncode == 0, "there is a backup")
        versions = [self.expect("BT709", "BT709")]
        for colour, of_output in (("BT2020", "UNSPECIFIED"), ("BT709", "BT709"), ("BT601", "UNSPECIFIED")):
            self.connect(colour)  # after the first, while it plays
            versions.append(self.expect(colour, of_output))
        wait_until(lambda: self.plant.fabric("restore", backup, "--confirm").returncode == 0, "it is back")
        versions.append(self.expect("BT709", "BT709"))
        self.assertEqual(versions, sorted(set(versions)))

    def test_a_scheduled_activation_and_its_cancel_leave_the_colour_on_air(self) -> None:
        self.connect("BT709")
        version = self.expect("BT709", "BT709")
        receiver = self.receiver("mon1 video")
        later = {"mode": "activate_scheduled_relative", "requested_time": "3600:0"}
        self.patch(receiver, self.coloured("BT2020", later), 202)
        self.patch(receiver, {"activation": {"mode": None}})
        self.assertEqual(self.resource("flows", "locked video")["colorspace"], "BT709")
        self.assertEqual(self.expect("BT709", "BT709"), version)

    def test_a_scheduled_activation_brings_its_colour_once_it_has_cut(self) -> None:
        self.connect("BT709")
        receiver = self.receiver("mon1 video")
        soon = {"mode": "activate_scheduled_relative", "requested_time": "1:0"}
        self.patch(receiver, self.coloured("BT2020", soon), 202)
        wait_until(lambda: self.get(receiver + "/staged")["activation"]["mode"] is None, "it has cut")
        self.assertEqual(self.resource("flows", "locked video")["colorspace"], "BT2020")
        self.expect("BT2020", "UNSPECIFIED")

    def test_a_cancelled_activation_does_not_recolour_a_resting_spare(self) -> None:
        self.connect("BT709")
        receiver = self.receiver("mon1 video")
        self.patch(receiver, self.to(None))
        later = {"mode": "activate_scheduled_relative", "requested_time": "3600:0"}
        for _ in range(20):  # at first, its node may not have seen that it rests
            self.patch(receiver, self.coloured("BT2020", later), 202)
            self.patch(receiver, {"activation": {"mode": None}})
            self.assertEqual(self.resource("flows", "locked video")["colorspace"], "BT709")

    def test_a_spare_that_another_node_plays_takes_a_new_colour(self) -> None:
        self.connect("BT709")
        lend = ("take", "wall", "locked", "--force")
        wait_until(lambda: self.plant.fabric(*lend).returncode == 0, "it is lent")
        self.connect("BT2020")
        self.assertEqual(self.resource("flows", "locked video")["colorspace"], "BT2020")


if __name__ == "__main__":
    unittest.main()

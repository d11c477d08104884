"""A leg listens where its stream is sent, on its own plane, or not at all."""
import socket
import tempfile
import unittest
import uuid
from pathlib import Path
from typing import Any

from nmos_plant import NODE, NOW, Device, PlantTest, audio_sdp, free_port, listener, packets, port_of
from nmos_plant import request, tone, with_file
from running_plant import wait_until
from streams import VIDEO_SDP

RED, BLUE, ELSEWHERE = "127.0.1.1", "127.0.2.1", "127.0.0.77"


class Addresses(PlantTest):
    """The node `out` has an address on each, and `blue-only` is on one."""

    @classmethod
    def edited(cls, plant: str) -> str:
        out = f'{{ name = "out", red.address = "{RED}", blue.address = "{BLUE}" }}'
        plant = plant.replace('"{in,out}" }]', f'"in" }}, {out}]')
        return plant.replace('name = "single", plane = "red"', 'name = "blue-only", plane = "blue"')

    def tearDown(self) -> None:
        no_file = {"data": None, "type": None}
        for label in ("speaker audio", "blue-only audio", "mon1 audio"):
            self.patch(self.receiver(label), {**self.to(None), "transport_file": no_file})

    def connect(self, sdp: str, expected: int = 200, name: str = "speaker", **more: Any) -> Any:
        patch = with_file(sdp, **{"sender_id": str(uuid.uuid4()), "activation": NOW, **more})
        return self.patch(self.receiver(f"{name} audio"), patch, expected)

    def legs_on(self, reply: Any) -> list[bool]:
        return [leg["rtp_enabled"] for leg in reply["transport_params"]]

    def test_a_stream_for_another_host_is_refused(self) -> None:
        port = free_port()
        self.connect(audio_sdp((RED, port)), name="mon1")
        sdp = audio_sdp((ELSEWHERE, port))
        self.assertIn(f"sent to {ELSEWHERE}, not to {RED}", self.connect(sdp, 400)["error"])
        self.connect(sdp, 400, transport_params=[{"interface_ip": "auto", "rtp_enabled": True}, {}])
        self.connect(sdp, 400, activation={"mode": None})
        self.assertFalse(self.get(self.receiver("speaker audio") + "/staged")["master_enable"])

    def test_a_leg_for_another_host_is_left_off(self) -> None:
        sdp = audio_sdp((RED, free_port()), (ELSEWHERE, free_port()))
        self.assertEqual(self.legs_on(self.connect(sdp)), [True, False])
        both = [{}, {"rtp_enabled": True}]
        self.connect(sdp, 400, transport_params=both)
        self.patch(self.receiver("speaker audio"), {"transport_params": both}, 400)

    def test_a_file_that_came_with_a_sender_of_the_plant_is_checked_once_that_has_gone(self) -> None:
        speaker = self.receiver("speaker audio")
        self.connect(audio_sdp((ELSEWHERE, free_port())), **self.to("cam1 audio"))
        self.plant.wait_for("speaker", audio="cam1")
        self.patch(speaker, {"sender_id": None, "activation": NOW}, 400)
        self.assertIsNone(self.patch(speaker, self.to(None))["transport_file"]["data"])

    def test_behind_a_nat_a_stated_interface_beats_the_file(self) -> None:
        port = free_port()
        with tone(0x11, (RED, port)):
            self.connect(audio_sdp((ELSEWHERE, port)), transport_params=[{"interface_ip": RED}, {}])
            self.patch(self.receiver("speaker audio"), {"activation": NOW})
            self.hear(0x11)

    def test_a_stream_for_the_blue_address_plays_on_the_blue_leg(self) -> None:
        blue = (BLUE, free_port())
        with tone(0x22, blue):
            self.assertEqual(self.legs_on(self.connect(audio_sdp(blue))), [False, True])
            self.hear(0x22)
        red, blue = (RED, free_port()), (BLUE, free_port())
        with tone(0x33, red, blue):
            self.connect(audio_sdp(blue, red))
            self.hear(0x33)

    def test_a_receiver_on_blue_alone_listens_there(self) -> None:
        receiver = self.receiver("blue-only audio")
        self.assertEqual(self.get(receiver + "/constraints")[0]["interface_ip"], {"enum": [BLUE]})
        red, blue = (RED, free_port()), (BLUE, free_port())
        self.connect(audio_sdp(red), 400, name="blue-only")
        with tone(0x44, blue):
            self.connect(audio_sdp(red, blue), name="blue-only")
            row = "/api/v1/destinations/blue-only"
            wait_until(lambda: self.plant.get(row)["status"] == "live", "it plays")
        self.assertEqual(self.get(receiver + "/active")["transport_params"][0]["interface_ip"], BLUE)
        groups = audio_sdp(("233.252.0.1", 5000), ("233.252.0.2", 5000))
        staged = self.connect(groups, name="blue-only", activation={"mode": None})
        self.assertEqual(staged["transport_params"][0]["multicast_ip"], "233.252.0.2")

    def test_a_leg_with_port_0_is_off(self) -> None:
        red, blue = (RED, free_port()), (BLUE, free_port())
        self.assertEqual(self.legs_on(self.connect(audio_sdp(red, (BLUE, 0)))), [True, False])
        self.assertEqual(self.legs_on(self.connect(audio_sdp((RED, 0), blue))), [False, True])
        self.connect(audio_sdp((RED, 0)), 400)

    def test_a_source_of_zeros_is_any_sender(self) -> None:
        leg = (RED, free_port())
        with tone(0x55, leg):
            self.connect(audio_sdp(leg, source="0.0.0.0"))
            self.hear(0x55)
        leg = (RED, free_port())
        with tone(0x66, leg):
            self.connect(audio_sdp(leg), transport_params=[{"source_ip": "0.0.0.0"}, {}])
            self.hear(0x66)
        self.connect(audio_sdp(leg), 400, transport_params=[{"source_ip": "233.252.0.1"}, {}])


class StatedFacts(PlantTest):
    @classmethod
    def edited(cls, plant: str) -> str:
        file = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "film.sdp"
        file.write_text(cls.segmented())
        source = f'{{ name = "cam-film", node = "in", audio = false, video = {{ sdp = "{file}" }} }},'
        return plant.replace("\nsource = [", "\nsource = [" + source)

    @staticmethod
    def segmented() -> str:
        return VIDEO_SDP.format(free_port()).replace("interlace", "interlace; segmented")

    def expect(self, kind: str, label: str, key: str, value: Any) -> None:
        own = self.resource(kind, label)
        self.assertEqual(own[key], value)
        listed = f"{self.plant.url}/x-nmos/query/v1.3/{kind}/{own['id']}"
        wait_until(lambda: request("GET", listed)[1].get(key) == value, "the registry says so too")

    def test_segmented_frames_are_called_so(self) -> None:
        self.patch(self.receiver("mon1 video"), with_file(self.segmented(), activation=NOW))
        for label in ("cam-film video", "locked video"):
            self.expect("flows", label, "interlace_mode", "interlaced_psf")
            self.assertIn("interlace; segmented; ", self.get(self.sender(label) + "/transportfile"))
        self.assertEqual(self.resource("flows", "cam1 video")["interlace_mode"], "interlaced_tff")

    def test_only_a_unicast_sender_names_its_receiver(self) -> None:
        peer = str(uuid.uuid4())
        for address, shown in (("127.0.0.1", peer), ("233.252.0.9", None)):
            legs = [{"destination_ip": address, "destination_port": free_port()}, {"rtp_enabled": False}]
            patch = {"master_enable": True, "receiver_id": peer, "transport_params": legs, "activation": NOW}
            self.assertEqual(self.patch(self.sender("cam2 audio"), patch)["receiver_id"], peer)
            self.expect("senders", "cam2 audio", "subscription", {"receiver_id": shown, "active": True})

    def test_a_manifest_may_redirect(self) -> None:
        leg = ("127.0.0.1", free_port())
        with Device(lambda _, path: (200, audio_sdp(leg)) if path == "/sdp" else (307, "/sdp")) as device:
            sender = {"id": str(uuid.uuid4()), "manifest_href": device.url + "/moved"}
            wait_until(lambda: request("PUT", self.target("speaker audio"), sender)[0] == 202, "it is taken")
        with tone(0x11, leg):
            self.hear(0x11)

    def test_a_restart_keeps_each_streams_port_and_ssrc(self) -> None:
        def identity(udp: socket.socket) -> tuple[Any, bytes]:
            next(packets(udp))
            packet, origin = udp.recvfrom(2000)
            return origin, packet[8:12]

        sent = self.enterContext(listener())
        legs = [{"destination_ip": "127.0.0.1", "destination_port": port_of(sent)}, {"rtp_enabled": False}]
        patch = {"master_enable": True, "transport_params": legs, "activation": NOW}
        self.patch(self.sender("cam1 video"), patch)
        for node, udp in (("in", sent), ("out", self.outputs["audio"])):
            before = identity(udp)
            self.restart(node)
            self.assertEqual(identity(udp), before)
            wait_until(lambda: request("GET", self.url(node) + f"{NODE}/senders")[0] == 200, "it is informed")


if __name__ == "__main__":
    unittest.main()

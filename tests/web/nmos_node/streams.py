"""Plain RTP that IS-05 or a registration sets flowing."""
import itertools
import socket
import struct
import subprocess
import tempfile
import time
import unittest
import uuid
from typing import Any
from urllib.parse import quote

from nmos_plant import (
    NOW,
    Device,
    PlantTest,
    audio_sdp,
    free_port,
    listener,
    packets,
    port_of,
    request,
    rtp,
    sending,
    tone,
    with_file,
)
from running_plant import wait_until

ROW_BYTES, ROWS = 80, 18
VIDEO_SDP = """v=0\nc=IN IP4 127.0.0.1\nm=video {} RTP/AVP 96\na=rtpmap:96 raw/90000
a=fmtp:96 sampling=YCbCr-4:2:2; width=32; height=18; exactframerate=25; depth=10; interlace\n"""
DATA_SDP = "v=0\nc=IN IP4 127.0.0.1\nm=video {} RTP/AVP 100\na=rtpmap:100 smpte291/90000\n"
TIMECODE, CAPTIONS, SCTE_104 = (0x60, 0x60), (0x61, 0x01), (0x41, 0x07)


def timestamp(packet: bytes) -> int:
    return int.from_bytes(packet[4:8], "big")


def anc_packet(kind: tuple[int, int], content: bytes) -> bytes:
    words = [byte | (0x100 if byte.bit_count() % 2 else 0x200) for byte in (*kind, len(content), *content)]
    total = sum(words) % 0x200
    bits = "".join(f"{word:010b}" for word in [*words, total | (0 if total & 0x100 else 0x200)])
    bits += "0" * (-len(bits) % 32)
    return b"\x7f\xff\xff\x00" + int(bits, 2).to_bytes(len(bits) // 8, "big")


def anc_of(ticks: int) -> bytes:
    """Of the frame with this timestamp. One frame in five has a splice request."""
    mark = ticks.to_bytes(4, "big")
    kinds = [TIMECODE, CAPTIONS] + [SCTE_104] * (ticks // 3600 % 5 == 0)
    body = b"".join(anc_packet(kind, mark * 4) for kind in kinds)
    return struct.pack(">HB3x", len(body), len(kinds)) + body


def row_of(ticks: int, field: int) -> bytes:
    return (ticks.to_bytes(4, "big") + bytes([field])) * (ROW_BYTES // 5)


def decoded(captured: list[bytes], *fields: str) -> list[str]:
    """What tshark makes of packets."""
    with tempfile.NamedTemporaryFile(suffix=".pcap") as file:
        file.write(struct.pack("=IHH8xII", 0xA1B2C3D4, 2, 4, 65535, 101))
        for packet in captured:
            size = len(packet) + 28
            file.write(
                struct.pack("=8xII", size, size) + struct.pack(">BxH4xBB2xII", 0x45, size, 64, 17, 1, 2)
            )
            file.write(struct.pack(">HHH2x", 5004, 5004, size - 20) + packet)
        file.flush()
        command = ["tshark", "-n", "-r", file.name, "-d", "udp.port==5004,rtp", "-T", "fields"]
        command += [part for field in fields for part in ("-e", field)]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()


def sending_to(red: socket.socket, blue: socket.socket, activation: dict[str, str]) -> dict[str, Any]:
    legs = [{"destination_ip": "127.0.0.1", "destination_port": port_of(each)} for each in (red, blue)]
    return {"master_enable": True, "transport_params": legs, "activation": activation}


def tai(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(":")))


def ticks_after(active: Any, packet: bytes, rate: int) -> int:
    """From a sender's activation to that packet's timestamp."""
    seconds, nanos = tai(active["activation"]["activation_time"])
    return (timestamp(packet) - (seconds * 10**9 + nanos) * rate // 10**9 + 2**31) % 2**32 - 2**31


class Streams(PlantTest):
    def tearDown(self) -> None:
        self.patch(self.receiver("speaker audio"), self.to(None))

    def start_and_stop(self, label: str, payload_type: int, rate: int, activation: dict[str, str]) -> None:
        sender = self.sender(label)
        with listener() as red, listener() as blue:
            self.patch(sender, sending_to(red, blue, activation), 200 if activation == NOW else 202)
            first = [[each.recv(2000) for _ in range(20)] for each in (red, blue)]
            self.assertEqual(first[0], first[1])
            if activation != NOW:
                wait_until(lambda: self.get(sender + "/active")["master_enable"], "it shows")
            active = self.get(sender + "/active")
            self.assertTrue(active["master_enable"])
            self.assertEqual(red.recvfrom(2000)[1][1], active["transport_params"][0]["source_port"])
            self.assertIn(f" {port_of(blue)} RTP/AVP {payload_type}", self.get(sender + "/transportfile"))
            self.patch(sender, {"master_enable": False, "activation": NOW})
        self.assertEqual(decoded(first[0], "rtp.p_type", "_ws.malformed"), [f"{payload_type}\t"] * 20)
        self.assertEqual(ticks_after(active, first[0][0], rate), 0)

    def test_a_sender_sends_the_same_well_formed_packets_on_both_legs(self) -> None:
        soon = {"mode": "activate_scheduled_relative", "requested_time": "2:0"}
        for level in (("cam1 video", 96, 90_000), ("cam1 audio", 97, 48_000)):
            for activation in (soon, NOW):
                self.start_and_stop(*level, activation)

    def test_every_sender_and_node_names_the_one_clock(self) -> None:
        with listener() as red:
            sender = self.sender("cam1 audio")
            self.patch(sender, sending_to(red, red, NOW))
            lines = self.get(sender + "/transportfile").splitlines()
            self.patch(sender, {"master_enable": False, "activation": NOW})
        (named,) = {line for line in lines if line.startswith("a=ts-refclk:")}
        for node in self.get(self.url("reg1") + "/x-nmos/query/v1.3/nodes"):
            (clock,) = node["clocks"]
            self.assertEqual(named, f"a=ts-refclk:ptp={clock['version']}:{clock['gmid'].upper()}:127")

    def test_a_foreign_stream_is_taken_in_on_two_legs_and_outlasts_a_restart(self) -> None:
        legs = [("127.0.0.1", free_port()) for _ in range(3)]
        with tone(0x11, *legs[:2]), tone(0x22, legs[2]):
            self.patch(self.receiver("speaker audio"), with_file(audio_sdp(*legs[:2]), activation=NOW))
            self.hear(0x11)
            self.patch(self.receiver("speaker audio"), with_file(audio_sdp(legs[2]), activation=NOW))
            self.hear(0x22)
            active = self.get(self.receiver("speaker audio") + "/active")
            self.restart("out")
            self.hear(0x22)
            self.assertEqual(
                self.get(self.receiver("speaker audio") + "/active")["transport_file"],
                active["transport_file"],
            )

    def test_a_port_in_use_and_a_lack_of_spares_are_named(self) -> None:
        with listener() as taken:
            patch = with_file(audio_sdp(("127.0.0.1", port_of(taken))), activation=NOW)
            self.assertIn("in use", self.patch(self.receiver("speaker audio"), patch, 500)["error"])
        ends = [self.receiver(f"{name} audio") for name in ("mon1", "mon2", "single", "speaker")]
        for end, code in zip(ends, (200, 200, 200, 500)):
            reply = self.patch(end, with_file(audio_sdp(("127.0.0.1", free_port())), activation=NOW), code)
        self.assertIn("none free", reply["error"])
        for end in ends:
            self.patch(end, self.to(None))

    def test_a_target_is_read_from_its_manifest(self) -> None:
        leg = ("127.0.0.1", free_port())
        with Device(lambda *_: (200, audio_sdp(leg))) as device, tone(0x33, leg):
            target = self.target("speaker audio")
            sender = {"id": str(uuid.uuid4()), "manifest_href": device.url + "/a.sdp"}
            self.assertEqual(request("PUT", target, sender), (202, sender))
            self.hear(0x33)

    def test_a_locked_sender_keeps_its_timestamps_and_its_data_stays_on_its_frame(self) -> None:
        video, data = free_port(), free_port()

        def frame(number: int) -> list[tuple[bytes, tuple[str, int]]]:
            ticks = number * 3600 % 2**32
            sent = [(rtp(100, number, ticks, b"\0\0" + anc_of(ticks), True), data)]
            for field, row in itertools.product((0, 1), range(ROWS // 2)):
                payload = struct.pack(">2xHHH", ROW_BYTES, field << 15 | row, 0) + row_of(ticks, field)
                sent.append(
                    (rtp(96, number * ROWS + len(sent), ticks + 1800 * field, payload, row == 8), video)
                )
            return [(packet, ("127.0.0.1", port)) for packet, port in sent]

        with sending(25, frame):
            self.patch(self.receiver("air video"), with_file(VIDEO_SDP.format(video), activation=NOW))
            self.patch(self.receiver("air data"), with_file(DATA_SDP.format(data), activation=NOW))
            wait_until(
                lambda: self.plant.get("/api/v1/destinations/air")["alignment"] == "proven", "it is proven"
            )
            heard = list(
                itertools.islice((each for each in packets(self.outputs["data"]) if len(each) > 20), 25)
            )
            for packet in heard:
                sent = anc_of(timestamp(packet))
                self.assertEqual(packet[14:], sent[:3] + b"\x80" + sent[4:])  # in the first field
            pictures = (
                each for each in packets(self.outputs["video"]) if not each.endswith(b"\x80\x04\x08\x00\x40")
            )
            for packet in itertools.islice(pictures, 100):
                field = packet[16] >> 7
                self.assertEqual(packet[-5:], row_of((timestamp(packet) - 1800 * field) % 2**32, field)[:5])
                heard.append(packet)
        self.assertEqual(set(decoded(heard, "rtp.version", "_ws.malformed")), {"2\t"})

    def test_an_audio_delay_moves_the_sound_by_whole_samples(self) -> None:
        leg, offset = ("127.0.0.1", free_port()), 3_000_000_000  # as an AES67 device may add

        def counting(n: int) -> list[tuple[bytes, tuple[str, int]]]:
            samples = b"".join((192 * n + i).to_bytes(6, "big") for i in range(192))
            return [(rtp(101, n, 192 * n + offset, samples), leg)]

        def wait_for_delay(samples: int) -> None:
            next(
                each
                for each in packets(self.outputs["audio"])
                if (timestamp(each) - int.from_bytes(each[12:18], "big")) % 2**32 == samples
            )

        others = [self.receiver(f"{name} audio") for name in ("mon1", "mon2")]
        for end in others:  # which leaves the locked spare
            self.patch(end, with_file(audio_sdp(("127.0.0.1", free_port())), activation=NOW))
            self.addCleanup(self.patch, end, self.to(None))
        path = "/api/v1/sources/locked/audio-delay"
        sdp = audio_sdp(leg) + f"a=mediaclk:direct={offset}\n"
        with sending(250, counting):
            self.patch(self.receiver("speaker audio"), with_file(sdp, activation=NOW))
            wait_for_delay(0)
            for delay, samples in (("12.5ms", 600), ("500ms", 24_000), ("21us", 1), ("0ms", 0)):
                self.assertEqual(self.plant.call("PUT", path, {"delay": delay})[1]["samples"], samples)
                wait_for_delay(samples)
                self.assertEqual(self.plant.get(path)["samples"], samples)
        self.assertEqual(self.plant.call("PUT", path, {"delay": "1s"})[0], 400)
        self.assertEqual(self.plant.get(path.replace("locked", "Locked"))["source"], "locked")


class LateSender(PlantTest):
    @classmethod
    def edited(cls, plant: str) -> str:
        return "allow_faults = true\n" + plant

    def was_stored(self, error: str) -> bool:
        if "has accepted it" in error:
            return True
        path = "/api/v1/salvos/" + quote(error.split("as the salvo ")[1], safe="")
        statuses: list[int] = []

        def has_verdict() -> bool:
            statuses.append(self.plant.call("GET", path)[0])
            return statuses[-1] in (200, 404)

        wait_until(has_verdict, "the registry has a verdict")
        return statuses[-1] == 200

    def activate(self, sender: str, body: Any) -> Any:
        """Nothing if it never acts. With such disks a busy host can give 504, which is then followed up."""
        before = self.get(sender + "/active")["activation"]
        self.plant.slow_down_disks(950, 0.9)  # if it lasted, a busy host's election would outlast requests
        over = time.monotonic() + 0.9
        status, reply = request("PATCH", sender + "/staged", body)
        time.sleep(max(0, over - time.monotonic()))  # or the next stall would add to this one
        self.assertIn(status, (200, 503, 504), reply)
        if status == 200:
            return reply
        if status == 503 or not self.was_stored(reply["error"]):
            return None
        wait_until(lambda: self.get(sender + "/active")["activation"] != before, "it shows")
        active = self.get(sender + "/active")
        self.assertEqual(active["master_enable"], body["master_enable"])
        return active

    def start(self, sender: str) -> Any:
        wait_until(lambda: self.activate(sender, {"master_enable": False, "activation": NOW}), "it is off")
        with listener() as red, listener() as blue:
            active = self.activate(sender, sending_to(red, blue, NOW))
            if active:
                self.assertEqual(ticks_after(active, red.recv(2000), 48_000), 0)
        return active

    def test_it_starts_at_the_time_that_it_shows_though_the_disks_stall(self) -> None:
        sender = self.sender("cam1 audio")
        tries = (self.start(sender) for _ in range(5))
        starts: list[Any] = list(itertools.islice(filter(None, tries), 4))  # so it cannot pass by luck
        self.assertEqual(len(starts), 4)
        named = {tai(each["time"]) for each in self.plant.get("/api/v1/history") if each["time"]}
        shown = {tai(each["activation"]["activation_time"]) for each in starts}
        self.assertTrue(shown - named, "some began later than their salvos had named")
        active = starts[-1]
        self.plant.slow_down_disks(950, 200)
        self.patch(self.sender("cam2 audio"), {"master_enable": False})  # answered once the file is written
        self.restart("in")
        self.assertEqual(self.get(sender + "/active")["activation"], active["activation"])


class RegisteredSenders(PlantTest):
    def test_they_become_sources_and_no_stranger_takes_one_that_is_routed(self) -> None:
        legs = {path: ("127.0.0.1", free_port()) for path in ("/Booth", "/Visitor", "/Stranger")}
        legs["/Elsewhere"] = ("127.0.0.9", legs["/Booth"][1])  # which is not sent to the node
        device = self.enterContext(Device(lambda _, path: (200, audio_sdp(legs[path]))))
        self.add_box(device.url, "Elsewhere")
        wait_until(
            lambda: "not to 127.0.0.1" in (self.plant.dir / "logs/out.log").read_text(), "it is refused"
        )
        node = self.add_box(device.url, "Booth", "Visitor")

        wait_until(lambda: self.labels() == {"booth": "Booth", "guest": "Visitor"}, "both are taken")
        with tone(0x44, legs["/Booth"]), tone(0x55, legs["/Visitor"]):
            for source, byte in (("booth", 0x44), ("guest", 0x55)):
                self.plant.post(
                    {"id": source, "force": True, "routes": [{"destination": "speaker", "source": source}]}
                )
                self.hear(byte)
        self.assertEqual(
            request("DELETE", f"{self.plant.url}/x-nmos/registration/v1.3/resource/nodes/{node}")[0], 204
        )
        self.assertEqual(self.plant.call("DELETE", "/api/v1/inputs/guest")[0], 200)
        wait_until(lambda: self.labels() == {"booth": "Booth"}, "only one has let go")

        self.add_box(device.url, "Stranger")
        time.sleep(4)  # twice what it takes to be given a source
        self.assertEqual(self.labels(), {"booth": "Booth"})
        self.plant.post({"id": "away", "routes": [{"destination": "speaker", "source": "cam1"}]})
        wait_until(lambda: self.labels().get("guest") == "Stranger", "the source is free to take it")


class KeptSenders(PlantTest):
    def test_a_source_keeps_its_device_and_lends_it_to_no_receiver(self) -> None:
        legs = {path: ("127.0.0.1", free_port()) for path in ("/A", "/B", "/Visitor")}
        device = self.enterContext(Device(lambda _, path: (200, audio_sdp(legs[path]))))
        first = self.add_box(device.url, "A", group="Booth")
        wait_until(lambda: self.labels().get("booth") == "A", "it is taken")
        self.patch(self.receiver("speaker audio"), with_file(audio_sdp(legs["/A"]), activation=NOW))
        self.assertTrue(self.plant.wanted()["speaker"]["audio"].startswith("spare"))

        self.add_box(device.url, "Visitor")
        wait_until(lambda: "guest" in self.labels(), "no other source is empty")
        self.add_box(device.url, "B", group="Booth")
        request("DELETE", f"{self.plant.url}/x-nmos/registration/v1.3/resource/nodes/{first}")
        self.restart("out")  # so that it reads the whole registry again
        self.assertEqual(self.plant.call("DELETE", "/api/v1/inputs/guest")[0], 200)
        wait_until(lambda: "guest" not in self.labels(), "it has let go")
        wait_until(lambda: "guest" in self.labels(), "the node has dealt out the senders")
        self.assertEqual(self.labels()["booth"], "A")


class OwnNetwork(PlantTest):
    """These name addresses beyond loopback, so they run only in a namespace that has no other interface."""

    @classmethod
    def setUpClass(cls) -> None:
        assert [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] == []
        super().setUpClass()

    def test_multicast_goes_out_and_comes_in_from_the_named_source_only(self) -> None:
        group = ("233.252.0.1", 5000)
        with tone(0x66, group):
            stranger = with_file(audio_sdp(group, source="127.0.0.9"), activation=NOW)
            self.patch(self.receiver("speaker audio"), stranger)
            self.assertEqual(
                {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 500)}, {0}
            )
            self.patch(self.receiver("speaker audio"), with_file(audio_sdp(group), activation=NOW))
            self.hear(0x66)

        legs = [{"destination_ip": f"233.252.0.{host}"} for host in (2, 3)]
        self.patch(
            self.sender("cam1 video"), {"master_enable": True, "transport_params": legs, "activation": NOW}
        )
        sdp = self.get(self.sender("cam1 video") + "/transportfile")
        self.patch(self.receiver("mon1 video"), with_file(sdp, sender_id=None, activation=NOW))
        self.plant.wait_for("mon1", video="locked")

    def test_nothing_is_sent_or_fetched_outside_the_allowed_networks(self) -> None:
        patch = {
            "master_enable": True,
            "transport_params": [{"destination_ip": "192.0.2.1"}, {}],
            "activation": NOW,
        }
        self.assertIn("allowed_networks", self.patch(self.sender("cam2 video"), patch, 400)["error"])
        patch = with_file(audio_sdp(("233.252.1.1", 5000)), activation=NOW)
        self.assertIn("allowed_networks", self.patch(self.receiver("mon2 audio"), patch, 400)["error"])
        target = self.target("mon2 audio")
        status, reply = request(
            "PUT", target, {"id": str(uuid.uuid4()), "manifest_href": "http://192.0.2.1/a.sdp"}
        )
        self.assertEqual(status, 400)
        self.assertIn("allowed_networks", reply["error"])


if __name__ == "__main__":
    unittest.main()

"""Foreign streams are kept in step with what they are played with, whichever spares they have."""
import contextlib
import itertools
import socket
import struct
import unittest
from collections.abc import Iterator
from typing import Any

from known_issue import known_issue
from nmos_plant import (
    CONNECTION,
    NOW,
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
from running_plant import true_time, wait_until
from streams import ROW_BYTES, ROWS, VIDEO_SDP, row_of, timestamp

Sent = list[tuple[bytes, tuple[str, int]]]


def pictures(port: int, frames_late: int) -> Any:
    def frame(tick: int) -> Sent:
        number, sent = tick - frames_late, []
        ticks = number * 3600 % 2**32
        for index in range(ROWS):
            field, row = divmod(index, ROWS // 2)
            payload = struct.pack(">2xHHH", ROW_BYTES, field << 15 | row, 0)
            payload += row_of(number % 2**24 + 2**29, 0)
            packet = rtp(96, number * ROWS + index, ticks + 1800 * field, payload, row == 8)
            sent.append((packet, ("127.0.0.1", port)))
        return sent

    return sending(25, frame)


def counting(leg: tuple[str, int]) -> Any:
    def sound(n: int) -> Sent:
        return [(rtp(101, n, 192 * n, b"".join((192 * n + i).to_bytes(6, "big") for i in range(192))), leg)]

    return sending(250, sound)


class Pairs(PlantTest):
    away: dict[str, socket.socket]

    @classmethod
    def edited(cls, plant: str) -> str:
        cls.away = {level: cls.enterClassContext(listener()) for level in ("video", "audio")}
        ports = ", ".join(f"{level}.output = {port_of(udp)}" for level, udp in cls.away.items())
        away = f'{{ name = "away", node = "in", {ports} }},'
        away += '{ name = "desk", video = false, audio2 = "sound" },'
        plant = plant.replace(", sync_by_arrival = true", "")
        plant = plant.replace("\ndestination = [", "\ndestination = [" + away)
        plant = plant.replace('"spare{1..2}", spare = true, video = false', '"spare{1..2}", spare = true')
        plant = "\n".join(line for line in plant.splitlines() if '"locked"' not in line)
        output = f"video.output = {port_of(cls.outputs['video'])},"
        return plant.replace(output, "").replace('"speaker", video = false,', f'"show", {output}')

    def tearDown(self) -> None:
        for label in ("show video", "show audio", "mon1 video", "mon1 audio", "mon2 video"):
            self.patch(self.receiver(label), self.to(None))

    def connect(self, label: str, sdp: str) -> None:
        self.patch(self.receiver(label), with_file(sdp, activation=NOW))

    def connect_in_bulk(self, streams: dict[str, str]) -> None:
        body = [
            {"id": self.resource("receivers", label)["id"], "params": with_file(sdp, activation=NOW)}
            for label, sdp in streams.items()
        ]
        results = request("POST", f"{self.url('out')}{CONNECTION}/bulk/receivers", body)[1]
        self.assertEqual([each["code"] for each in results], [200] * len(streams))

    def is_in_step(self, outputs: dict[str, socket.socket] | None = None) -> bool:
        """Whether picture and sound leave equally long after the instants that they state."""
        outputs = outputs or self.outputs
        picture = next(each for each in packets(outputs["video"]) if each[16] >> 7 == 0)
        sound = next(packets(outputs["audio"]))
        frames = (timestamp(picture) - 3600 * self.number_in(picture)) % 2**32 / 3600
        return (timestamp(sound) - int.from_bytes(sound[12:18], "big")) % 2**32 == 1920 * frames

    @staticmethod
    def number_in(picture: bytes) -> int:
        now = int(true_time() * 25)
        return now - (now - int.from_bytes(picture[-5:-1], "big")) % 2**24

    def test_picture_and_sound_that_are_connected_apart_play_in_step(self) -> None:
        port, first, second = free_port(), ("127.0.0.1", free_port()), ("127.0.0.1", free_port())
        with pictures(port, 2), counting(first), counting(second):
            self.connect("show audio", audio_sdp(first))
            self.connect("show video", VIDEO_SDP.format(port))
            wait_until(self.is_in_step, "they are in step")
            self.connect("show audio", audio_sdp(second))
            wait_until(self.is_in_step, "the sound that has replaced the first is in step")

    def test_sound_that_first_plays_beside_other_sound_joins_its_picture(self) -> None:
        port, first, second = free_port(), ("127.0.0.1", free_port()), ("127.0.0.1", free_port())
        with pictures(port, 2), counting(first), counting(second):
            for label, leg in (("desk audio", first), ("desk audio2", second)):
                self.connect(label, audio_sdp(leg))
                self.addCleanup(self.patch, self.receiver(label), self.to(None))
            self.connect("show video", VIDEO_SDP.format(port))
            self.connect("show audio", audio_sdp(second))
            wait_until(self.is_in_step, "they are in step")

    def test_sound_plays_beside_other_sound_that_has_a_picture_elsewhere(self) -> None:
        port, first, second = free_port(), ("127.0.0.1", free_port()), ("127.0.0.1", free_port())
        with pictures(port, 2), counting(first), counting(second):
            self.connect("show video", VIDEO_SDP.format(port))
            self.connect("show audio", audio_sdp(second))
            wait_until(self.is_in_step, "they are in step")
            for label, leg in (("desk audio", first), ("desk audio2", second)):
                self.connect(label, audio_sdp(leg))
                self.addCleanup(self.patch, self.receiver(label), self.to(None))
            list(itertools.islice(packets(self.outputs["audio"]), 3000))
            wait_until(lambda: self.plant.get("/api/v1/destinations/desk")["status"] == "live", "both play")
            wait_until(self.is_in_step, "they are still in step")

    def test_one_bulk_gives_each_camera_a_spare_for_their_commentary(self) -> None:
        near, far, leg = free_port(), free_port(), ("127.0.0.1", free_port())
        with pictures(near, 0), pictures(far, 2), counting(leg):
            self.connect_in_bulk({"mon1 video": VIDEO_SDP.format(near), "mon1 audio": audio_sdp(leg),
                                  "show video": VIDEO_SDP.format(far), "show audio": audio_sdp(leg)})
            self.assertNotEqual(self.spare_of("mon1", "audio"), self.spare_of("show", "audio"))
            wait_until(self.is_in_step, "they are in step")

    def test_an_activation_that_is_repeated_keeps_its_spare(self) -> None:
        port, leg, other = free_port(), ("127.0.0.1", free_port()), ("127.0.0.1", free_port())
        with pictures(port, 2), counting(leg):
            self.connect("show video", VIDEO_SDP.format(port))
            self.connect("show audio", audio_sdp(leg))
            self.connect("single audio", audio_sdp(leg))
            self.addCleanup(self.patch, self.receiver("single audio"), self.to(None))
            self.connect("show audio", audio_sdp(leg))
            self.connect("mon1 audio", audio_sdp(other))  # which needs the last spare
            wait_until(self.is_in_step, "they are in step")

    def test_a_late_picture_mutes_no_other_destinations_sound(self) -> None:
        port, other, leg = free_port(), free_port(), ("127.0.0.1", free_port())
        with pictures(port, 15), pictures(other, 15), tone(0x44, leg):
            self.connect("show audio", audio_sdp(leg))
            self.connect_in_bulk({"mon1 audio": audio_sdp(leg), "mon1 video": VIDEO_SDP.format(port)})
            self.patch(self.receiver("mon2 audio"), self.to(None))  # nothing relates it to that picture
            self.connect("mon2 video", VIDEO_SDP.format(other))
            self.plant.wait_for("mon2", video=self.plant.wanted()["show"]["audio"])
            self.hear(0x44)

    def assert_shared_sound_outlasts_a_late_picture(self, *with_it_too: str) -> None:
        port, leg = free_port(), ("127.0.0.1", free_port())
        with pictures(port, 15), tone(0x55, leg):
            for label in with_it_too:
                self.connect(label, VIDEO_SDP.format(port))
            self.connect("show audio", audio_sdp(leg))
            self.connect("mon1 audio", audio_sdp(leg))
            self.connect("mon1 video", VIDEO_SDP.format(port))
            heard = itertools.islice(packets(self.outputs["audio"]), 3000, 3500)
            self.assertIn(0x55, {each[-1] for each in heard})

    def test_a_late_picture_leaves_sound_that_was_shared_before_it_came(self) -> None:
        self.assert_shared_sound_outlasts_a_late_picture()

    def test_a_late_picture_that_is_shared_too_leaves_shared_sound(self) -> None:
        self.assert_shared_sound_outlasts_a_late_picture("mon2 video")

    def spare_of(self, destination: str, level: str) -> str:
        wait_until(lambda: "spare" in str(self.plant.wanted()[destination][level]), "the replica shows it")
        return str(self.plant.wanted()[destination][level])

    def test_a_take_that_is_far_ahead_mutes_nothing_yet(self) -> None:
        port, leg = free_port(), ("127.0.0.1", free_port())
        with pictures(port, 15), tone(0x66, leg):
            self.connect("show audio", audio_sdp(leg))
            self.connect("mon2 video", VIDEO_SDP.format(port))
            route = {"audio": self.spare_of("show", "audio"), "video": self.spare_of("mon2", "video")}
            routes = [{"destination": name, **route} for name in ("away", "mon1")]
            frame = self.plant.get("/api/v1/plant")["frame"] + 25 * 3600
            self.addCleanup(self.plant.call, "DELETE", "/api/v1/salvos/far")
            self.plant.post({"id": "far", "force": True, "frame": frame, "routes": routes})
            heard = itertools.islice(packets(self.outputs["audio"]), 3000, 3500)
            self.assertIn(0x66, {each[-1] for each in heard})

    @contextlib.contextmanager
    def sound_with_a_second_picture(
        self, frames_late: int, holder: str = "mon1", other: str = "show"
    ) -> Iterator[str]:
        first, second, leg = free_port(), free_port(), ("127.0.0.1", free_port())
        with pictures(first, 0), pictures(second, frames_late), counting(leg):
            self.connect(f"{holder} video", VIDEO_SDP.format(first))
            self.connect(f"{holder} audio", audio_sdp(leg))
            self.connect(f"{other} video", VIDEO_SDP.format(second))
            route = {"destination": other, "audio": self.spare_of(holder, "audio")}
            self.plant.post({"id": self.id(), "force": True, "routes": [route]})
            yield audio_sdp(leg)

    def wait_until_marked(self, destination: str) -> None:
        path = f"/api/v1/destinations/{destination}"
        wait_until(lambda: "out of step" in self.plant.get(path).get("reason", ""), "it is marked")

    def test_sound_is_marked_beside_a_second_picture_that_it_is_out_of_step_with(self) -> None:
        with self.sound_with_a_second_picture(6):
            self.wait_until_marked("show")
            wait_until(lambda: self.plant.get("/api/v1/destinations/mon1")["status"] == "live", "mon1 plays")
            wait_until(lambda: "spare of its own" in self.plant.fabric("why", "show").stdout, "it says why")

    def test_sound_that_is_marked_gets_its_own_spare_when_it_is_connected_again(self) -> None:
        with self.sound_with_a_second_picture(6) as sound:
            self.wait_until_marked("show")
            self.connect("show audio", sound)
            wait_until(self.is_in_step, "they are in step")

    def test_a_hand_over_leaves_shared_sound_with_the_picture_that_had_it(self) -> None:
        with self.sound_with_a_second_picture(6, "show", "mon1"):
            self.wait_until_marked("mon1")
            self.assertEqual(self.plant.fabric("restart", "out", "--dir", str(self.plant.dir)).returncode, 0)
            list(itertools.islice(packets(self.outputs["audio"]), 3000))
            wait_until(self.is_in_step, "they are still in step")
            self.wait_until_marked("mon1")

    @known_issue("they are never in step")
    def test_known_issue_sound_plays_with_only_one_of_its_pictures(self) -> None:
        with self.sound_with_a_second_picture(6):
            self.assertTrue(any(self.is_in_step() for _ in range(100)), "they are never in step")

    def test_they_play_in_step_at_a_destination_on_another_node(self) -> None:
        port, leg = free_port(), ("127.0.0.1", free_port())
        with pictures(port, 2), counting(leg):
            self.connect("mon1 audio", audio_sdp(leg))
            self.connect("mon2 video", VIDEO_SDP.format(port))
            route = {"audio": self.spare_of("mon1", "audio"), "video": self.spare_of("mon2", "video")}
            self.assertNotEqual(route["audio"], route["video"])
            back = {"id": "back", "routes": [{"destination": "away", "source": None}]}
            self.addCleanup(self.plant.post, back)
            self.plant.post({"id": "away", "force": True, "routes": [{"destination": "away", **route}]})
            wait_until(lambda: self.is_in_step(self.away), "they are in step")


if __name__ == "__main__":
    unittest.main()

"""A node that has just started acts on nothing, and claims nothing, until it knows what is stored."""
import contextlib
import time
import unittest
import uuid
from typing import Any, ContextManager

from nmos_plant import NODE, NOW, PlantTest, free_port, packets, request
from pairs import counting
from running_plant import PATIENCE_S, true_time, wait_until
from streams import timestamp


def delay_of(packet: bytes) -> int | None:
    first = int.from_bytes(packet[12:18], "big")
    return (timestamp(packet) - first) % 2**32 if first else None


class WithFeed(PlantTest):
    feed = 0

    @classmethod
    def edited(cls, plant: str) -> str:
        cls.feed = free_port()
        audio = f'{{ format = "sound", input = {cls.feed}, payload_type = 101 }}'
        feed = f'{{ name = "feed", node = "in", video = false, audio = {audio}, locked_within = "1us" }},'
        return plant.replace("\nsource = [", "\nsource = [" + feed)

    def without_registry(self) -> ContextManager[None]:
        return self.paused("reg1", "reg2", "reg3")

    def wait_for_copy(self, samples: int) -> None:
        def is_kept() -> bool:
            with contextlib.suppress(FileNotFoundError):
                return str(samples).encode() in (self.plant.dir / "delays/in").read_bytes()
            return False

        wait_until(is_kept, "the node has its copy")


class Restarts(WithFeed):
    def first_answer(self, method: str, url: str, body: Any = None) -> tuple[int, Any]:
        """Asks without a pause, to meet the node as early as a controller could."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                if (answer := request(method, url, body))[0] != 503:
                    return answer
        raise AssertionError("the node did not come back")

    def test_a_patch_builds_on_the_stored_parameters(self) -> None:
        sender = self.sender("cam1 audio")
        legs = [{"destination_ip": "127.0.0.1", "destination_port": free_port()} for _ in range(2)]
        self.patch(sender, {"master_enable": True, "transport_params": legs, "activation": NOW})
        with self.without_registry():
            self.start_again("in")
            self.first_answer("GET", self.url("in") + "/healthz")
            self.assertEqual(request("PATCH", sender + "/staged", {"receiver_id": None})[0], 503)
        patch = {"receiver_id": str(uuid.uuid4()), "activation": NOW}
        after = self.first_answer("PATCH", sender + "/staged", patch)[1]
        self.assertEqual([{key: leg[key] for key in legs[0]} for leg in after["transport_params"]], legs)
        self.assertTrue(after["master_enable"])

    def test_an_audio_delay_holds_without_the_registry(self) -> None:
        with counting(("127.0.0.1", self.feed)):
            self.plant.take("speaker", "feed", force=True)
            self.plant.call("PUT", "/api/v1/sources/feed/audio-delay", {"delay": "12.5ms"})
            next(each for each in packets(self.outputs["audio"]) if delay_of(each) == 600)
            self.wait_for_copy(600)
            with self.without_registry():
                delays = map(delay_of, packets(self.outputs["audio"]))
                self.start_again("in")
                next(each for each in delays if each is None)
                self.assertEqual(next(each for each in delays if each is not None), 600)

    def test_a_relative_time_is_kept(self) -> None:
        receiver = self.receiver("mon2 video")
        patch = self.to("cam2 video", {"mode": "activate_scheduled_relative", "requested_time": "3600:0"})
        self.start_again("out")
        status, reply = self.first_answer("PATCH", receiver + "/staged", patch)
        self.assertEqual(status, 202, reply)
        seconds = int(reply["activation"]["activation_time"].split(":")[0])
        self.assertGreater(seconds, true_time() + 3000)

    def test_no_route_is_claimed_without_the_registry(self) -> None:
        receiver = self.receiver("mon1 video")
        taken = self.patch(receiver, self.to("cam2 video"))["sender_id"]
        with self.without_registry():
            self.start_again("out")
            self.assertEqual(self.first_answer("GET", f"{self.url('out')}{NODE}/self")[0], 200)
            self.assertEqual(request("GET", receiver + "/active")[0], 503)
            self.assertEqual(request("GET", f"{self.url('out')}{NODE}/receivers")[0], 503)
        self.assertEqual(self.first_answer("GET", receiver + "/active")[1]["sender_id"], taken)


if __name__ == "__main__":
    unittest.main()

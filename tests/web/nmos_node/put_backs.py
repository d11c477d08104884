"""A destination that is put back, after a restore or a lock, plays no stream that nobody routed to it."""
import contextlib
import threading
import time
import unittest
import uuid
from typing import Iterator

from keeping import Keeping
from nmos_plant import NOW, TAI_LEAD_S, audio_sdp, free_port, packets, request, tone, with_file
from running_plant import wait_until

A, B, C = 0x11, 0x22, 0x33


class ThreeStreams(Keeping):
    @classmethod
    def edited(cls, plant: str) -> str:
        return "allow_faults = true\n" + plant.replace("spare{1..2}", "spare{1..3}")

    def setUp(self) -> None:
        self.legs = {byte: ("127.0.0.1", free_port()) for byte in (A, B, C)}
        for byte, leg in self.legs.items():
            self.enterContext(tone(byte, leg))

    def give(self, destination: str, stream: int) -> None:
        staged = self.receiver(f"{destination} audio") + "/staged"
        body = with_file(audio_sdp(self.legs[stream]), activation=NOW)
        wait_until(lambda: request("PATCH", staged, body)[0] == 200, "it is connected")

    def backup_of(self, **wanted: str) -> object:
        for destination, spare in wanted.items():
            self.plant.wait_for(destination, audio=spare)
        return self.backup()

    def leave(self, destination: str) -> None:
        staged, body = self.receiver(f"{destination} audio") + "/staged", self.to("cam1 audio")
        wait_until(lambda: request("PATCH", staged, body)[0] == 200, "it has left its spare")

    def cut_off(self, node: str, seconds: int) -> None:
        start = time.time_ns() + TAI_LEAD_S * 10**9
        fault = {"kind": "partition", "target": node, "control_only": True, "duration_s": seconds}
        for name in self.plant.processes:
            status, reply = request("POST", self.url(name) + "/debug/faults", {**fault, "start_ns": start})
            self.assertLess(status, 300, reply)

    @contextlib.contextmanager
    def going_to(self, stream: int, never: int) -> Iterator[None]:
        """Listens to the speaker meanwhile, and then until it plays the stream."""
        heard: list[set[int]] = []
        stop = threading.Event()

        def listen() -> None:
            while not stop.is_set():
                heard.append(set(self.outputs["audio"].recv(2000)[12:]))

        next(packets(self.outputs["audio"]))
        listener = threading.Thread(target=listen)
        listener.start()
        try:
            yield
            known = len(heard)
            wait_until(lambda: {stream} in heard[known:] or {never} in heard, "it plays a stream")
        finally:
            stop.set()
            listener.join()
        self.assertEqual(heard.count({never}), 0)


class RestoredToSpare(ThreeStreams):
    @classmethod
    def edited(cls, plant: str) -> str:
        return super().edited(plant).replace('name = "speaker"', 'name = "speaker", link_offset = "800ms"')

    def test_a_destination_does_not_play_the_stream_that_its_spare_had_until_then(self) -> None:
        self.give("speaker", A)
        backup = self.backup_of(speaker="spare1")
        self.leave("speaker")
        self.give("mon1", B)
        self.plant.wait_for("mon1", audio="spare1")
        time.sleep(1)  # the speaker's link offset
        with self.going_to(A, never=B):
            self.restore(backup)


class RestoredFromSpare(ThreeStreams):
    def test_a_destination_does_not_play_the_next_stream_of_the_spare_that_it_leaves(self) -> None:
        self.give("mon1", A)
        self.give("speaker", C)
        backup = self.backup_of(mon1="spare1", speaker="spare2")
        self.leave("mon1")
        self.give("speaker", B)
        self.plant.wait_for("speaker", audio="spare1")
        self.hear(B)
        with self.going_to(C, never=A):
            self.restore(backup)


class RestoredElsewhere(ThreeStreams):
    @classmethod
    def edited(cls, plant: str) -> str:
        return super().edited(plant).replace('name = "speaker"', 'name = "speaker", node = "in"')

    @unittest.expectedFailure
    def test_known_issue_a_destination_on_another_node_plays_the_next_stream_of_its_spare(self) -> None:
        self.give("mon1", A)
        backup = self.backup_of(mon1="spare1")
        self.leave("mon1")
        self.give("mon2", B)
        self.take("speaker", "spare1")
        self.hear(B)
        self.cut_off("in", 200)  # so that its put-back is sure to be late
        self.restore(backup)
        with self.assertRaises(AssertionError, msg="it plays the other stream"):
            self.hear(A)


class LockedOnSpare(ThreeStreams):
    def fire_unheard(self) -> bool:
        """False if the lock was too late to stop the take, as on a stalled host."""
        self.plant.fabric("unlock", "speaker")
        self.give("speaker", A)
        frame = self.plant.get("/api/v1/plant")["frame"] + 75
        routes = [{"destination": "speaker", "source": "cam2"}]
        self.plant.post({"id": str(uuid.uuid4()), "frame": frame, "routes": routes})
        time.sleep(0.5)
        self.cut_off("out", 5)
        time.sleep(1.5)
        self.plant.fabric("lock", "speaker", "--reason", "on air")
        wait_until(lambda: self.plant.get("/api/v1/plant")["frame"] > frame + 10, "the take has fired")
        self.give("mon1", B)
        return "spare" in str(self.plant.wanted()["speaker"]["audio"])

    def test_the_spare_that_a_destination_is_to_be_put_back_on_is_given_to_no_other(self) -> None:
        wait_until(self.fire_unheard, "a lock stops a take that the node fires")
        with self.going_to(A, never=B):
            pass


if __name__ == "__main__":
    unittest.main()

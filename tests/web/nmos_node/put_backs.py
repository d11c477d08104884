"""A destination that is put back, after a restore or a lock, plays no stream that nobody routed to it."""
import contextlib
import itertools
import threading
import time
import unittest
import uuid
from typing import Iterator

from keeping import Keeping
from nmos_plant import NOW, audio_sdp, free_port, packets, request, tone, with_file
from running_plant import true_time, wait_until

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
        start = int(true_time() * 1e9)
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


class SlowToLeave(ThreeStreams):
    """A restore gives spare1 stream A. It has B, for `slow`, which takes over a second to be put back."""

    @classmethod
    def edited(cls, plant: str) -> str:
        slow = 'destination = [{ name = "slow", node = "out", route = "cam1", link_offset = "1s" },\n'
        return super().edited(plant).replace("destination = [\n", slow)

    def backup_before_b(self, speaker_stays: bool) -> object:
        self.give("speaker", A)
        self.give("slow", C)
        if not speaker_stays:
            self.leave("speaker")
        backup = self.backup_of(slow="spare2", speaker="spare1" if speaker_stays else "cam1")
        self.leave("speaker")
        self.give("slow", B)
        self.plant.wait_for("slow", audio="spare1")
        return backup


class TakenAfterRestore(SlowToLeave):
    @classmethod
    def edited(cls, plant: str) -> str:
        return super().edited(plant).replace('name = "speaker"', 'name = "speaker", link_offset = "200ms"')

    def test_an_activation_does_not_play_the_stream_that_another_destination_has_yet_to_leave(self) -> None:
        backup = self.backup_before_b(speaker_stays=False)
        sender = self.sender("spare3 audio")  # which shows when the node has heard of the restore
        legs = [{"destination_ip": "127.0.0.1", "destination_port": free_port()}]
        legs += [{"rtp_enabled": False}] * (len(self.get(sender + "/active")["transport_params"]) - 1)
        self.patch(sender, {"master_enable": True, "transport_params": legs, "activation": NOW})
        with self.going_to(A, never=B):
            self.restore(backup)
            wait_until(lambda: not self.get(sender + "/active")["master_enable"], "the node has heard")
            time.sleep(0.3)  # more than the speaker's link offset
            self.give("speaker", A)


class StaysThroughRestore(SlowToLeave):
    def test_a_destination_that_stays_on_a_spare_does_not_wait_for_another_to_leave(self) -> None:
        backup = self.backup_before_b(speaker_stays=True)
        self.give("speaker", B)
        self.hear(B)
        restoring = threading.Thread(target=self.restore, args=(backup,))
        self.addCleanup(restoring.join)
        last, run = None, 0
        for packet in packets(self.outputs["audio"]):
            if set(packet[12:]) not in ({A}, {B}):
                continue
            stamp = int.from_bytes(packet[4:8], "big")
            if last is None:
                restoring.start()
            else:
                self.assertLess((stamp - last) % 2**32, 48000 * 0.3, "samples of silence")
            last, run = stamp, run + (packet[12] == A)
            if run == 3000:
                return


class RestoredElsewhere(ThreeStreams):
    @classmethod
    def edited(cls, plant: str) -> str:
        return super().edited(plant).replace('name = "speaker"', 'name = "speaker", node = "in"')

    def test_a_destination_on_another_node_does_not_play_the_next_stream_of_its_spare(self) -> None:
        self.give("mon1", A)
        backup = self.backup_of(mon1="spare1")
        self.leave("mon1")
        self.give("mon2", B)
        self.take("speaker", "spare1")
        self.hear(B)
        self.cut_off("in", 200)  # so that its put-back is sure to be late
        with self.going_to(0, never=A):
            self.restore(backup)
            self.plant.wait_for("mon1", audio="spare1")
        heard = {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 3000)}
        self.assertEqual(heard, {0})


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

"""A source that names its sender, on a node where no other source makes it read the whole registry."""
import contextlib
import itertools
import socket
import time
import unittest
from typing import Any

from following import WithBox
from nmos_plant import Device, audio_sdp, free_port, packets, tone
from running_plant import wait_until
from streams import VIDEO_SDP


class Named(WithBox):
    versions = itertools.count(int(time.time()) + 3600)

    @classmethod
    def edited(cls, plant: str) -> str:
        return plant.replace('name = "guest", sender = "*", video', 'name = "guest", sender = "Guest", audio')

    def edit(self, sender: str, label: str, group: str) -> None:
        self.add_sender(self.owner, self.box, label, group, id=sender, version=f"{next(self.versions)}:0")


class WithStranger(Named):
    def listens(self) -> bool:
        return any(each["legs"] for each in self.plant.get("/api/v1/inputs") if each["source"] == "booth")

    def add_own(self) -> str:
        own = self.add_sender(self.owner, self.box, "A", "Booth")
        wait_until(lambda: self.inputs_at(self.legs["/A"][1]), "it listens to its own")
        self.legs["/B"] = self.legs["/A"]
        return own

    def inputs_at(self, port: int) -> list[Any]:
        return [each for each in self.plant.get("/api/v1/inputs") if each["legs"] == [f"127.0.0.1:{port}"]]


class DepartedSender(WithStranger):
    def test_it_soon_leaves_the_port_of_a_sender_that_has_gone_to_another(self) -> None:
        own = self.add_own()
        began = time.monotonic()
        self.add_sender(self.owner, self.box, "B", "Talkback")
        self.call("DELETE", f"resource/senders/{own}")
        wait_until(lambda: not self.listens(), "it has left the port")
        self.assertLess(time.monotonic() - began, 28)  # it scans every 30 s anyway


class Newcomer(WithStranger):
    def test_one_that_sends_at_once_is_not_heard_under_a_departed_senders_name(self) -> None:
        for turn in range(3):  # so that it cannot pass by luck
            own = self.add_own()
            routes = [{"destination": "speaker", "source": "booth"}]
            self.plant.post({"id": str(turn), "force": True, "routes": routes})
            with tone(0x11, self.legs["/A"]):
                self.hear(0x11)
            self.call("DELETE", f"resource/senders/{own}")
            newcomer = self.add_sender(self.owner, self.box, "B", "Talkback")
            with tone(0x22, self.legs["/B"]):
                heard = {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 3000)}
            self.assertNotIn(0x22, heard)
            self.call("DELETE", f"resource/senders/{newcomer}")


class IdleSender(WithStranger):
    def test_one_that_sends_to_its_port_before_it_registers_is_not_heard_under_its_name(self) -> None:
        own = self.add_own()
        self.plant.take("speaker", "booth", force=True)
        with tone(0x11, self.legs["/A"]):
            self.hear(0x11)
        self.add_sender(self.owner, self.box, "A", "Booth", False, id=own, version=f"{next(self.versions)}:0")

        def is_silent() -> bool:
            return not any(each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 4000))

        with tone(0x22, self.legs["/B"]):
            time.sleep(0.5)
            self.add_sender(self.owner, self.box, "B", "Talkback")
            wait_until(is_silent, "the newcomer is kept out")


class HandedOver(WithStranger):
    def test_a_node_that_restarts_on_air_does_not_take_a_stranger_for_its_first_sender(self) -> None:
        own = self.add_own()
        routes = [{"destination": "speaker", "source": "booth"}]
        self.plant.post({"id": "take", "force": True, "routes": routes})
        with tone(0x11, self.legs["/A"]):
            self.hear(0x11)
        self.call("DELETE", f"resource/senders/{own}")
        restart = ("restart", "out", "--dir", str(self.plant.dir))
        wait_until(lambda: self.plant.fabric(*restart).returncode == 0, "it has handed over")
        with tone(0x22, self.legs["/A"]):
            heard = {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 3000)}
        self.assertNotIn(0x22, heard)
        self.add_own()
        with tone(0x12, self.legs["/A"]):
            self.hear(0x12)


class Rival(WithStranger):
    def test_a_restarted_sender_plays_unless_another_is_registered_for_its_port(self) -> None:
        self.add_own()
        routes = [{"destination": "speaker", "source": "booth"}]
        self.plant.post({"id": "take", "force": True, "routes": routes})
        for byte in (0x11, 0x12):
            with tone(byte, self.legs["/A"]):
                self.hear(byte)
        rival = self.add_sender(self.owner, self.box, "B", "Talkback")
        with tone(0x22, self.legs["/B"]):
            heard = {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 3000)}
            self.assertNotIn(0x22, heard)
            wait_until(lambda: "a new sender" in self.plant.fabric("why", "speaker").stdout, "it says why")
        self.call("DELETE", f"resource/senders/{rival}")
        with tone(0x13, self.legs["/A"]):
            self.hear(0x13)


class OnAir(WithStranger):
    def setUp(self) -> None:
        super().setUp()
        self.own = self.add_own()
        self.plant.take("speaker", "booth", force=True)

    def never_hear(self, byte: int) -> None:
        self.assertNotIn(byte, {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 3000)})

    def crash(self) -> None:
        file = self.plant.dir / "senders/out"
        wait_until(lambda: file.exists() and file.read_text().count("\n") == 1, "the node has its copy")
        self.restart("out")


class RivalAfterCrash(OnAir):
    def test_a_rival_stays_off_and_its_own_sender_plays_on(self) -> None:
        with contextlib.ExitStack() as own:
            own.enter_context(tone(0x11, self.legs["/A"]))
            self.hear(0x11)
            self.add_sender(self.owner, self.box, "B", "Talkback")
            self.crash()
            self.hear(0x11)
            with tone(0x22, self.legs["/B"]):
                own.close()
                self.never_hear(0x22)


class StrangerAfterCrash(OnAir):
    def test_a_stranger_is_not_taken_for_the_first_to_be_heard(self) -> None:
        with tone(0x11, self.legs["/A"]):
            self.hear(0x11)
        self.call("DELETE", f"resource/senders/{self.own}")
        self.crash()
        with tone(0x22, self.legs["/A"]):
            self.never_hear(0x22)


class FrozenReplica(OnAir):
    def test_another_gives_the_verdict(self) -> None:
        with tone(0x11, self.legs["/A"]):
            self.hear(0x11)
        self.plant.url = self.url("reg2")
        self.add_sender(self.owner, self.box, "B", "Talkback")
        with self.paused("reg1"):
            self.plant.take("mon1", "cam2")  # so the others have a leader
            with tone(0x22, self.legs["/B"]):
                self.never_hear(0x22)


class SlowRival(OnAir):
    def test_an_sdp_that_could_not_be_read_is_soon_asked_for_again(self) -> None:
        with tone(0x11, self.legs["/A"]):
            self.hear(0x11)
        refusals = [503] * 7  # at one try in 10 s, these would outlast the test's patience
        sdp = audio_sdp(self.legs["/B"])
        rival = self.enterContext(Device(lambda *_: (refusals.pop() if refusals else 200, sdp)))
        self.add_sender(self.owner, rival.url, "B", "Talkback")
        wait_until(lambda: len(rival.heard) > 7, "it has been read")
        with tone(0x22, self.legs["/B"]):
            self.never_hear(0x22)


class Crowded(OnAir):
    def test_many_other_senders_and_a_device_that_hangs_do_not_keep_it_silent(self) -> None:
        """One SDP a second, or one batch for each timeout, would outlast the test's patience."""
        elsewhere = audio_sdp(("127.0.0.1", free_port()))
        gateway = self.enterContext(Device(lambda *_: (200, elsewhere))).url
        hung = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        for number in range(400):
            url = f"http://127.0.0.1:{hung}" if number % 4 else gateway
            self.add_sender(self.owner, url, f"other{number}", "")
        with tone(0x11, self.legs["/A"]):
            self.hear(0x11)


class MovedSender(WithStranger):
    def test_it_leaves_the_port_of_a_sender_that_has_moved_to_another_host(self) -> None:
        own = self.add_own()
        self.legs["/C"] = ("127.0.0.9", self.legs["/A"][1])
        self.edit(own, "C", "Booth")
        self.add_sender(self.owner, self.box, "B", "Talkback")
        wait_until(lambda: not self.listens(), "it has left the port")
        self.edit(own, "D", "Booth")
        wait_until(lambda: self.inputs_at(self.legs["/D"][1]), "it follows its own again")


class SenderColour(Named):
    def test_its_sender_and_flow_follow_the_colour_of_its_sdp(self) -> None:
        sdp = VIDEO_SDP.format(free_port())
        hdr = "colorimetry=BT2100; TCS=PQ; "
        sdps = {"/hdr": sdp.replace("interlace", hdr + "interlace"), "/sdr": sdp}
        self.box = self.enterContext(Device(lambda _, path: (200, sdps[path]))).url

        def expect(colour: str, transfer: str) -> None:
            def is_stated() -> bool:
                return bool(self.resource("flows", "guest video")["transfer_characteristic"] == transfer)

            wait_until(is_stated, f"its flow says {transfer}")
            self.assertIn(f"colorimetry={colour}", self.get(self.sender("guest video") + "/transportfile"))

        sender = self.add_sender(self.owner, self.box, "hdr", "Guest")
        expect("BT2100", "PQ")
        self.edit(sender, "sdr", "Guest")
        expect("BT709", "SDR")


if __name__ == "__main__":
    unittest.main()

"""A source follows the registered senders that it has taken, as their device changes them."""
import itertools
import threading
import time
import unittest
from typing import Any
from urllib.request import urlopen

from keeping import Keeping
from nmos_plant import Device, PlantTest, audio_sdp, free_port, packets, request, tone
from running_plant import PATIENCE_S, wait_until


def later() -> str:
    return f"{int(time.time()) + 1}:0"


class WithBox(PlantTest):
    @classmethod
    def edited(cls, plant: str) -> str:
        return plant.replace('name = "guest"', 'name = "guest{1..2}"').replace(
            "source = [", 'source = [{ name = "desk", sender = "D", video = false },'
        )

    def setUp(self) -> None:
        legs = {f"/{label}": ("127.0.0.1", free_port()) for label in "ABCD"}
        self.legs = legs
        self.box = self.enterContext(Device(lambda _, path: (200, audio_sdp(legs[path])))).url
        self.node, self.owner = self.add_device(self.box)
        self.addCleanup(self.call, "DELETE", f"resource/nodes/{self.node}")
        done = threading.Event()
        heart = threading.Thread(target=self.beat_until, args=[done])
        heart.start()
        self.addCleanup(heart.join)
        self.addCleanup(done.set)

    def beat_until(self, done: threading.Event) -> None:
        while not done.wait(1):
            request("POST", f"{self.plant.url}/x-nmos/registration/v1.3/health/nodes/{self.node}")

    def call(self, method: str, path: str) -> None:
        self.assertLess(request(method, f"{self.plant.url}/x-nmos/registration/v1.3/{path}")[0], 300)

    def wait_for(self, source: str, label: str) -> None:
        wait_until(lambda: self.labels().get(source) == label, f"{source} has {label}")


class Following(WithBox):
    def test_a_successor_is_taken_at_once_whichever_is_told_first(self) -> None:
        first = self.add_sender(self.owner, self.box, "A", "Booth")
        self.wait_for("booth", "A")
        began = time.monotonic()
        self.call("DELETE", f"resource/senders/{first}")
        second = self.add_sender(self.owner, self.box, "B", "Booth")
        self.wait_for("booth", "B")
        self.add_sender(self.owner, self.box, "C", "Booth")
        time.sleep(3)
        self.assertEqual(self.labels()["booth"], "B")
        self.call("DELETE", f"resource/senders/{second}")
        self.wait_for("booth", "C")
        self.assertLess(time.monotonic() - began, 28)  # it scans every 30 s anyway

    def test_a_sender_whose_group_is_renamed_stays_with_its_source(self) -> None:
        sender = self.add_sender(self.owner, self.box, "A", "Input 1")
        self.wait_for("guest1", "A")
        self.add_sender(self.owner, self.box, "B", "Interview", id=sender, version=later())
        self.wait_for("guest1", "B")
        self.assertNotIn("guest2", self.labels())

    def test_so_does_one_that_is_named_by_its_label(self) -> None:
        sender = self.add_sender(self.owner, self.box, "D", "Input 2")
        self.wait_for("desk", "D")
        port = free_port()
        self.legs["/D"] = ("127.0.0.1", port)
        self.add_sender(self.owner, self.box, "D", "Desk", id=sender, version=later())
        moved = [f"127.0.0.1:{port}"]
        wait_until(lambda: moved in [each["legs"] for each in self.plant.get("/api/v1/inputs")], "it follows")


class NextDevice(WithBox):
    """Its devices all send to one port."""

    def setUp(self) -> None:
        super().setUp()
        self.leg = ("127.0.0.1", free_port())
        self.box = self.enterContext(Device(lambda *_: (200, audio_sdp(self.leg)))).url

    def test_a_source_does_not_play_the_next_device_on_its_senders_port(self) -> None:
        first = self.add_sender(self.owner, self.box, "A", "First")
        self.wait_for("guest1", "A")
        self.plant.take("speaker", "guest1", force=True)
        self.call("DELETE", f"resource/senders/{first}")
        with tone(0x11, self.leg):
            self.hear(0x11)
        second = self.add_sender(self.owner, self.box, "B", "Second")
        self.wait_for("guest2", "B")
        with tone(0x22, self.leg):
            self.plant.take("far", "guest2", force=True)
            self.plant.wait_for("far", audio="guest2")
            heard = {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 1000)}
        self.assertNotIn(0x22, heard)
        self.wait_for("guest1", "A")

        self.call("DELETE", f"resource/senders/{second}")
        self.add_sender(self.owner, self.box, "A", "First")
        with tone(0x33, self.leg):
            self.hear(0x33)


class Restoring(WithBox, Keeping):
    def setUp(self) -> None:
        super().setUp()
        self.dropped_node = self.node
        self.first_source_port = free_port()

    def call(self, method: str, path: str) -> None:
        """A restore has already dropped every registration."""
        status, reply = request(method, f"{self.plant.url}/x-nmos/registration/v1.3/{path}")
        self.assertTrue(status < 300 or path.endswith(self.dropped_node), reply)

    def epoch_of_senders(self) -> int:
        with urlopen(f"{self.plant.url}/x-nmos/query/v1.3/senders", timeout=PATIENCE_S) as page:
            return int(page.headers["Fabric-Epoch"])

    def bring_back(self, backup: Any) -> None:
        before = self.epoch_of_senders()
        self.restore(backup)
        self.assertGreater(self.epoch_of_senders(), before)

    def restore_under_a_later_device(self) -> Any:
        """Returns the registration of the device that is restored."""
        leg = self.legs["/B"] = self.legs["/A"]
        first = self.add_sender(self.owner, self.box, "A", "First")
        self.wait_for("guest1", "A")
        registration = request("GET", f"{self.plant.url}/x-nmos/query/v1.3/senders/{first}")[1]
        with tone(0x11, leg, source_port=self.first_source_port):
            self.take("speaker", "guest1")
            backup = self.backup()
        self.take("speaker", "cam1")
        self.call("DELETE", f"resource/senders/{first}")
        wait_until(lambda: self.plant.call("DELETE", "/api/v1/inputs/guest1")[0] < 300, "it is freed")
        self.add_sender(self.owner, self.box, "B", "Second")
        self.wait_for("guest1", "B")
        with tone(0x22, leg):
            self.take("far", "guest1")
            self.bring_back(backup)
            heard = [each[12:] for each in itertools.islice(packets(self.outputs["audio"]), 4000)]
        self.assertNotIn({0x22}, map(set, heard))
        return registration


class RestoredDevice(Restoring):
    def test_a_source_does_not_play_its_later_device_on_the_port_of_the_one_that_is_restored(self) -> None:
        registration = self.restore_under_a_later_device()
        leg = self.legs["/A"]
        with tone(0x22, leg):  # from a new port
            heard = [each[12:] for each in itertools.islice(packets(self.outputs["audio"]), 4000)]
        self.assertNotIn({0x22}, map(set, heard))
        self.node, self.owner = self.add_device(self.box)
        again = {"type": "sender", "data": registration | {"device_id": self.owner}}
        status, _ = request("POST", f"{self.plant.url}/x-nmos/registration/v1.3/resource", again)
        self.assertEqual(status, 201)
        with tone(0x11, leg):
            self.hear(0x11)


class RestoredAndUnregistered(Restoring):
    def test_the_restored_device_plays_before_it_has_registered_again(self) -> None:
        """From a new source port it could be the later device, and waits for its registration."""
        self.restore_under_a_later_device()
        with tone(0x11, self.legs["/A"], source_port=self.first_source_port):
            self.hear(0x11)


class RestoredAndMoved(Restoring):
    def test_the_later_device_does_not_play_from_another_source_port(self) -> None:
        self.restore_under_a_later_device()
        with tone(0x22, self.legs["/A"]):
            heard = itertools.islice(packets(self.outputs["audio"]), 20_000)
            self.assertFalse(any(set(each[12:]) == {0x22} for each in heard), "the later device plays")


class Restarting(Restoring):
    """The node's new run has never had the later device."""

    def bring_back(self, backup: Any) -> None:
        file = self.plant.dir / "senders/out"
        wait_until(lambda: file.exists() and file.read_text().count("\n") == 2, "the node has its copy")
        self.restore(backup)
        self.wait_for("guest1", "A")
        self.replace_node()

    def replace_node(self) -> None:
        self.restart("out")


class RestoredAndRestarted(Restarting, RestoredDevice):
    pass


class RestartedAndUnregistered(Restarting, RestoredAndUnregistered):
    pass


class RestoredAndForgotten(RestoredAndRestarted):
    def replace_node(self) -> None:
        (self.plant.dir / "senders/out").unlink()
        self.restart("out")


class RestoredAndHandedOver(RestoredAndRestarted):
    def replace_node(self) -> None:
        restart = ("restart", "out", "--dir", str(self.plant.dir))
        wait_until(lambda: self.plant.fabric(*restart).returncode == 0, "it has handed over")


if __name__ == "__main__":
    unittest.main()

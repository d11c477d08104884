"""A node hands over with what IS-05 has connected. This runs in a network namespace of its own."""
import contextlib
import itertools
import socket
import subprocess
import unittest

from nmos_plant import NOW, PlantTest, audio_sdp, free_port, packets, request, tone, with_file
from running_plant import FABRIC, wait_until


def change_address(verb: str, address: str) -> None:
    subprocess.run(["ip", "address", verb, address, "dev", "lo"], check=True)


class HandOvers(PlantTest):
    @classmethod
    def edited(cls, plant: str) -> str:
        assert [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] == []
        return plant.replace("true, video = false }", 'true, video = false, input_buffer = "400ms" }')

    def tearDown(self) -> None:
        for name in ("speaker", "mon1"):
            self.patch(self.receiver(f"{name} audio"), self.to(None))

    def connect(self, name: str, leg: tuple[str, int], source: str = "127.0.0.1") -> None:
        self.patch(self.receiver(f"{name} audio"), with_file(audio_sdp(leg, source=source), activation=NOW))

    def restart_on_air(self) -> "subprocess.Popen[bytes]":
        return subprocess.Popen([FABRIC, "restart", "out", "--dir", self.plant.dir])

    def test_inputs_on_one_group_keep_their_own_source_filters(self) -> None:
        group = ("233.252.0.1", 5000)
        with tone(0x11, group, source="127.0.0.2"):
            # The later spare has the older socket.
            self.connect("speaker", ("127.0.0.1", free_port()))
            self.connect("mon1", group, "127.0.0.2")
            self.patch(self.receiver("speaker audio"), self.to(None))
            with tone(0x22, group, source="127.0.1.2"):
                self.connect("speaker", group, "127.0.1.2")
                self.hear(0x22)
                self.assertEqual(self.restart_on_air().wait(), 0)
                self.hear(0x22)
            heard = {each[-1] for each in itertools.islice(packets(self.outputs["audio"]), 3000)}
            self.assertNotIn(0x11, heard)

    def test_what_is_staged_meanwhile_is_handed_over(self) -> None:
        staged = self.receiver("mon2 video") + "/staged"
        restart = self.restart_on_air()
        self.addCleanup(restart.wait)

        def stage(port: int) -> bool:
            return request("PATCH", staged, {"transport_params": [{"destination_port": port}, {}]})[0] == 200

        def is_kept(port: int) -> bool:
            status, shown = request("GET", staged)
            return bool(status != 200 or shown["transport_params"][0]["destination_port"] >= port)

        port = 5004
        while restart.poll() is None:
            with contextlib.suppress(OSError):
                self.assertTrue(is_kept(port))
                port += stage(port + 1)
        self.assertEqual(restart.returncode, 0)
        self.assertGreater(port, 5004)
        self.assertTrue(is_kept(port))

    def test_a_stream_that_is_connected_meanwhile_is_handed_over(self) -> None:
        leg, log = ("127.0.0.1", free_port()), self.plant.dir / "logs/out.log"
        staged = self.receiver("speaker audio") + "/staged"
        starts = log.read_text().count("started, with")
        with tone(0x33, leg), self.restart_on_air() as restart:
            wait_until(lambda: log.read_text().count("started, with") > starts, "the successor rehearses")
            with contextlib.suppress(OSError):  # on a busy host the old process may have gone by now
                request("PATCH", staged, with_file(audio_sdp(leg), activation=NOW))
            self.assertEqual(restart.wait(), 0)


class LostAddress(PlantTest):
    @classmethod
    def edited(cls, plant: str) -> str:
        assert [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] == []
        change_address("delete", "127.0.0.1/8")
        change_address("add", "127.0.0.1/32")
        change_address("add", "127.0.0.2/32")
        return plant.replace('"{in,out}" }]', '"in" }, { name = "out", address = "127.0.0.2" }]')

    def test_a_successor_that_could_serve_no_api_is_refused(self) -> None:
        change_address("delete", "127.0.0.2/32")
        self.assertEqual(self.plant.fabric("restart", "out", "--dir", str(self.plant.dir)).returncode, 1)
        self.assertIn("its API cannot listen", (self.plant.dir / "logs/out.log").read_text())
        change_address("add", "127.0.0.2/32")
        self.assertEqual(request("GET", self.url("out") + "/healthz")[0], 200)


if __name__ == "__main__":
    unittest.main()

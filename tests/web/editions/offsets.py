"""Link offsets that change under a ring reader and an RTP receiver, on real processes."""
import json
import mmap
import socket
import struct
import threading
import unittest

from changing import FIRST, WithFile
from running_plant import wait_until

FRAME_NS = 40_000_000
SAMPLES_IN_A_PACKET = 192


class Offsets(WithFile):
    def ring_offset_ms(self) -> float:
        """Of the latest frame of the node's first destination."""
        with (self.plant.dir / "rings/out").open("rb") as file:
            ring = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        heads, entries = struct.unpack_from("QQ", ring, 16)
        slots, size, count = struct.unpack_from("QQI", ring, entries + 136)
        (head,) = struct.unpack_from("Q", ring, heads)
        frame, due = struct.unpack_from("qq", ring, slots + (head - 1) % count * size + 8)
        return float(due - (frame + 1) * FRAME_NS) / 1e6

    def listen(self) -> tuple[int, list[tuple[int, ...]]]:
        """A port, and the sequence number, timestamp and SSRC of each packet that comes to it."""
        receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        receiver.bind(("127.0.0.1", 0))
        packets: list[tuple[int, ...]] = []

        def receive() -> None:
            while True:
                packets.append(struct.unpack_from("!HII", receiver.recv(2000), 2))

        threading.Thread(target=receive, daemon=True).start()
        return receiver.getsockname()[1], packets

    def test_outputs_play_through_an_edit_and_a_command(self) -> None:
        port, packets = self.listen()
        own = f'{{ name = "pgm", route = "cam2", link_offset = "210ms", audio.output = "127.0.0.1:{port}" }}'
        text = FIRST.replace("\ndestination = [", f"\ndestination = [{own}, ")
        self.file.write_text(text)
        self.start()
        self.plant.wait_for("pgm", video="cam2")
        printed = self.apply(0, text.replace("210ms", "300ms"))
        self.assertIn("pgm: from 210 ms to 300 ms, over frames", printed)
        wait_until(lambda: self.ring_offset_ms() == 300, "the ring has the longer offset")
        self.assertIn("from 1 ms to 2 s", self.plant.fabric("offset", "9s", "pgm").stderr)
        printed = self.fabric(0, "offset", "220.5ms", "pgm", "--timeout", "30")
        self.assertIn("pgm: from 300 ms to 220.5 ms", printed)
        wait_until(lambda: self.ring_offset_ms() == 220.5, "the ring has the shorter offset")
        self.plant.wait_for("pgm", video="cam2")
        self.assertRegex(self.fabric(0, "status", "pgm"), r"220.5ms +\d+ms")
        self.assertIn("retime destination pgm to 300 ms from frame", self.fabric(0, "history"))
        self.assertEqual(self.plant.get("/api/v1/destinations/pgm/why")["link_offset_ms"], 220.5)
        trial = {"id": "trial", "dry_run": True, "link_offsets": {"pgm": "1s"}}
        answer = self.plant.call("POST", "/api/v1/admin/plant/link-offsets", trial)[1]
        self.assertEqual(answer["link_offsets"][0]["link_offset_change"]["to_ms"], 1000)

        count = len(packets)
        wait_until(lambda: len(packets) > count, "RTP still comes")
        self.assertEqual(len({ssrc for _, _, ssrc in packets[:count]}), 1)
        # A stalled host may leave samples out, but they never repeat, go back or leave their grid.
        steps = {(b[1] - a[1]) % 2**32 for a, b in zip(packets[:count], packets[1:])}
        self.assertTrue(all(0 < step < 2**31 and step % SAMPLES_IN_A_PACKET == 0 for step in steps), steps)

    def test_a_command_that_is_repeated_waits_too(self) -> None:
        own = '{ name = "pgm", link_offset = "210ms" }'
        self.file.write_text(FIRST.replace("\ndestination = [", f"\ndestination = [{own}, "))
        self.start()
        self.fabric(0, "offset", "300ms", "pgm", "--no-wait")
        self.fabric(0, "offset", "300ms", "pgm", "--timeout", "30")
        self.assertGreater(self.plant.get("/api/v1/destinations/pgm")["link_offset_ms"], 290)

    def test_check_counts_the_loss_that_the_file_states(self) -> None:
        def needed(link: str) -> int:
            self.file.write_text(FIRST.replace('b = "hub"', f'b = "hub", {link}'))
            checked = json.loads(self.fabric(0, "check", str(self.file), "--json"))
            return int(checked["link_offsets"][0]["needed_ms"])

        self.start()
        self.assertGreater(needed('delay = "10ms", loss = 0.01'), needed('delay = "10ms"') + 40)


if __name__ == "__main__":
    unittest.main()

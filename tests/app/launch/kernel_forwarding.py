"""Plays a plant through routers whose kernels forward its pictures, across private network namespaces."""
import json
import os
import signal
import socket
import struct
import sys
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

import cabled
import cables
from plants import wait_until

LINES = 180
OFFSET_MS = 500  # so that a busy host loses no frame
LATENESS = {"limit", "late", "muted", "lost_frames", "split_salvo"}  # what `--timing ignore` leaves out
LAPSED_S = 1  # well after the lease


def bytes_from(host: cables.Host) -> int:
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines())
    return next(int(row[1]) for row in rows if row[0] == host.name)


def picture_packet(stream: int) -> bytes:
    return struct.pack(">BIIB", 1, stream << 12 | 1 << 11 | 1000, 0, 1) + bytes(1011)


class KernelForwarding(unittest.TestCase):
    def setUp(self) -> None:
        self.near = self.enterContext(cables.Host("near", 1))
        self.far = self.enterContext(cables.Host("far", 2))

    def play(self, *unprivileged: cables.Host) -> None:
        text = cabled.two_routers(LINES, OFFSET_MS)
        self.plant = self.enterContext(cables.playing([self.near, self.far], text, unprivileged))
        for host in {self.near, self.far} - set(unprivileged):
            self.await_more(host.name, "kernel_packets_forwarded")

    def count(self, process: str, name: str) -> float:
        return self.plant.counters(process)[name]

    def await_more(self, process: str, name: str) -> None:
        before = self.count(process, name)
        wait_until(lambda: self.count(process, name) > before, f"{process} has more {name}")

    def await_live(self) -> None:
        def statuses() -> set[str]:
            return {row["status"] for row in json.loads(self.plant.call("registry", "/api/v1/destinations"))}

        wait_until(lambda: statuses() == {"live"}, "every destination is live")

    def assert_the_judge_finds_nothing_wrong(self) -> None:
        """A busy host may make frames and takes late, but never wrong."""
        report = self.plant.judge(cabled.single_takes(2), 4)
        self.assertEqual([each for each in report["violations"] if each["kind"] not in LATENESS], [])
        self.assertGreater(report["take_ms"]["single"]["count"], 0)
        self.assertGreater(report["worst_destination_clean"], 0.5)

    def test_each_frame_is_right_whether_or_not_the_router_keeps_a_copy(self) -> None:
        self.play()
        self.assert_the_judge_finds_nothing_wrong()
        near, far = self.plant.counters("near"), self.plant.counters("far")
        self.assertGreater(near["kernel_packets_forwarded"], near["kernel_packets_copied"])
        self.assertEqual(far["kernel_packets_forwarded"], far["kernel_packets_copied"])
        self.assertGreaterEqual(near["packets_received"], near["kernel_packets_forwarded"])
        self.assertLess(near["kernel_bytes_sent"], bytes_from(self.near))

    def test_so_it_is_on_encrypted_links_which_the_kernel_leaves_alone(self) -> None:
        text = cabled.two_routers(LINES, OFFSET_MS)
        self.plant = self.enterContext(cables.playing([self.near, self.far], text, encrypt=True))
        self.await_live()
        self.assert_the_judge_finds_nothing_wrong()
        for router in ("near", "far"):
            counts = self.plant.counters(router)
            self.assertGreater(min(counts["link_handshakes"], counts["turns_by_shards"]), 0)
            self.assertEqual(counts["kernel_packets_forwarded"] + counts["datagrams_replayed_or_early"], 0)

    def test_so_it_is_past_a_router_without_the_privilege_and_with_no_offloads(self) -> None:
        for host in (self.near, self.far):
            host.segment_in_software()
            host.check_sums_in_software()
        self.play(self.far)
        self.assert_the_judge_finds_nothing_wrong()
        self.assertEqual(self.count("far", "kernel_packets_forwarded"), 0)

    def test_a_link_that_is_impaired_goes_by_the_router_meanwhile(self) -> None:
        self.play()
        fault = {"kind": "link_impair", "target": "near", "peer": "far", "loss": 0.01, "duration_s": 5}
        self.plant.call("far", "/debug/faults", fault)
        wait_until(lambda: self.count("far", "kernel_flows") == 0, "the kernel leaves the link alone")
        self.await_more("far", "datagrams_lost_by_injection")
        wait_until(lambda: self.count("far", "kernel_flows") == 1, "the fault has ended")

    def test_a_frozen_routers_flows_lapse_and_come_back_as_does_a_cable(self) -> None:
        self.play()
        stranger = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        neighbour = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        source = self.plant.processes["in"]
        live = (self.near.address, urlsplit(self.plant.processes["near"]["url"]).port)
        packets = [picture_packet(stream) for stream in range(32)]
        before = self.count("near", "datagrams_from_strangers")
        for packet in packets:
            stranger.sendto(packet, live)
        wait_until(lambda: self.count("near", "datagrams_from_strangers") == before + len(packets),
                   "the router has turned away all that a stranger sent")

        cables.shell("ip link delete dev far")
        self.far.lay_cable()
        self.await_more("far", "kernel_packets_forwarded")
        self.await_more("far", "kernel_packets_forwarded")
        self.await_live()

        os.kill(self.plant.processes["near"]["pid"], signal.SIGSTOP)
        self.addCleanup(os.kill, self.plant.processes["near"]["pid"], signal.SIGCONT)
        os.kill(source["pid"], signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{source['pid']}").exists(), "the source's port is free")
        neighbour.bind((cables.REST, urlsplit(source["url"]).port))
        time.sleep(LAPSED_S)
        sent = bytes_from(self.near)
        for packet in packets * 200:
            neighbour.sendto(packet, live)
        self.assertLess(bytes_from(self.near) - sent, 100 * 1000)  # TCP still acknowledges


if __name__ == "__main__":
    if obstacle := cables.obstacle():
        print(f"skipped: {obstacle}")
        sys.exit(77)
    cables.enter_private_network()
    unittest.main()

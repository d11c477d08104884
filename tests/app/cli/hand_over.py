"""`fabric restart`, on real processes. The drill `hand-over` judges the rings and the takes."""
import ctypes
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
import unittest
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest import mock

import running_plant
from known_issue import known_issue
from running_plant import FABRIC, RunningPlant, wait_until

NOBODY = 65534
SO_ATTACH_FILTER = 26
PLANT = """
house_rate = 25
formats.picture = {{ width = 16, height = 2 }}
formats.sound = {{ channels = 1, encoding = "L16" }}
registry = [{{ name = "registry" }}]
router = [{{ name = "hub" }}]
node = [{{ name = ["studio", "gallery"] }}]
link = [{{ a = "hub", b = ["registry", "studio", "gallery"] }}]

[[source]]
name = "guest"
node = "studio"
input_buffer = "400ms"
video = {{ format = "picture", input = {0} }}
audio = {{ format = "sound", input = {1} }}

[[destination]]
name = "monitor"
node = "gallery"
link_offset = "400ms"
route = "guest"
video = {{ format = "picture", output = {2} }}
audio = {{ format = "sound", output = {3} }}
"""


FULL_SIZE = """
house_rate = 25
formats.hd = {{ width = 1280, height = 720 }}
registry = [{{ name = "registry" }}]
router = [{{ name = "hub" }}]
node = [{{ name = ["studio", "gallery"] }}]
link = [{{ a = "hub", b = ["registry", "studio", "gallery"] }}]
source = [{{ name = "cam", node = "studio", video = "hd" }}]

[[destination]]
name = "monitor"
node = "gallery"
link_offset = "100ms"
route = "cam"
video = {{ format = "hd", output = {2} }}
"""


def is_running(pid: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    return False


def waits_for_a_pipe(pid: int) -> bool:
    with suppress(OSError):
        return any("partner" in wait.read_text() for wait in Path(f"/proc/{pid}/task").glob("*/wchan"))
    return False


def send_counts(ports: list[int], stopping: threading.Event) -> None:
    """Every picture and every sample holds its own number, which is never that of black or silence."""
    began, millisecond = time.monotonic(), 0
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        while not stopping.wait(max(0, began + millisecond / 1000 - time.monotonic())):
            samples = struct.pack(">48H", *(1 + (48 * millisecond + n) % 60_000 for n in range(48)))
            header = struct.pack(">BBHII", 0x80, 97, millisecond % 65536, 48 * millisecond, 1)
            out.sendto(header + samples, ("127.0.0.1", ports[1]))
            if millisecond % 40 == 0:
                frame = millisecond // 40
                rows = (0, 32, 0, 0x8000, 32, 1, 0)
                header = struct.pack(">BBHII7H", 0x80, 0xE0, frame, 3600 * frame, 2, *rows)
                out.sendto(header + bytes([20 + frame % 200] * 64), ("127.0.0.1", ports[0]))
            millisecond += 1


def record(port: int, packets: list[Any], stopping: threading.Event) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as heard:
        heard.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        heard.bind(("127.0.0.1", port))
        heard.settimeout(0.1)
        while not stopping.is_set():
            with suppress(TimeoutError):
                packets.append(heard.recvfrom(2000))


def record_frame_ends(port: int, ends: list[Any], stopping: threading.Event) -> None:
    """The kernel drops each packet that has no RTP marker, since Python could not read them all."""
    steps = ((0x30, 0, 0, 9), (0x45, 0, 1, 0x80), (6, 0, 0, 20), (6, 0, 0, 0))
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as heard:
        described = struct.pack("HP", len(steps), ctypes.addressof(program))
        heard.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, described)
        heard.bind(("127.0.0.1", port))
        heard.settimeout(0.1)
        while not stopping.is_set():
            with suppress(TimeoutError):
                packet, sender = heard.recvfrom(12)
                ends.append((*struct.unpack(">2xHII", packet), sender))


class HandOver(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        base = running_plant.claim_ports(self.enterContext(socket.socket(socket.AF_UNIX)))
        self.ports = [base + 2 * n for n in range(4)]
        self.file = self.folder / "plant.toml"
        self.file.write_text(PLANT.format(*self.ports))
        self.stopping = threading.Event()

    def start(self, *options: str) -> None:
        self.in_background(send_counts, self.ports)
        self.plant = RunningPlant(self.file, options=options)
        self.addCleanup(self.plant.stop)

    def in_background(self, work: Any, *arguments: Any) -> None:
        thread = threading.Thread(target=work, args=(*arguments, self.stopping))
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(self.stopping.set)

    def restart(self, *arguments: str) -> Any:
        return self.plant.fabric("restart", *arguments, "--dir", str(self.plant.dir))

    def pid(self, name: str) -> Any:
        listed = json.loads((self.plant.dir / "plant.json").read_text())["processes"]
        return next(each["pid"] for each in listed if each["name"] == name)

    def test_plain_rtp_goes_in_and_out_unbroken_on_sealed_links(self) -> None:
        secrets = self.folder / "secrets"
        subprocess.run([FABRIC, "credentials", self.file, secrets], check=True, capture_output=True)
        self.start("--credentials", str(secrets))
        pictures: list[Any] = []
        sounds: list[Any] = []
        self.in_background(record, self.ports[2], pictures)
        self.in_background(record, self.ports[3], sounds)
        wait_until(lambda: sum(any(each[0][12:]) for each in sounds[-1500:]) == 1500, "it plays")
        del pictures[:], sounds[:]
        # As if the host's date had been set since the nodes started by themselves.
        anchor, boot = (self.plant.dir / "time-anchor").read_text().split()
        (self.plant.dir / "time-anchor").write_text(f"{int(anchor) + 10**9} {boot}")
        done = self.restart("--all")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(len(done.stdout.splitlines()), 2)
        time.sleep(1.5)
        self.stopping.set()
        for packets in (pictures[:], sounds[:]):
            self.assertEqual(len({(packet[8:12], sender) for packet, sender in packets}), 1)
            numbers = [int.from_bytes(packet[2:4]) for packet, _ in packets]
            self.assertEqual({(b - a) % 65536 for a, b in pairwise(numbers)}, {1})
        frames = [packet[-1] for packet, _ in pictures if packet[1] & 0x80]
        self.assertEqual({(b - a) % 200 for a, b in pairwise(frames)}, {1})
        samples = [each for packet, _ in sounds for (each,) in struct.iter_unpack(">H", packet[12:])]
        self.assertEqual({(b - a) % 60_000 for a, b in pairwise(samples)}, {1})

    def test_a_picture_that_has_a_thread_to_pace_it_keeps_its_numbers(self) -> None:
        self.file.write_text(FULL_SIZE.format(*self.ports))
        self.plant = RunningPlant(self.file)
        self.addCleanup(self.plant.stop)
        ends: list[Any] = []
        self.in_background(record_frame_ends, self.ports[2], ends)
        wait_until(lambda: len(ends) > 5, "it plays")
        done = self.restart("gallery")
        self.assertEqual(done.returncode, 0, done.stderr)
        count = len(ends)
        wait_until(lambda: len(ends) > count + 25, "it plays on")
        self.assertEqual(len({(ssrc, sender) for _, _, ssrc, sender in ends[:]}), 1)
        self.assertEqual(len({(b[0] - a[0]) % 65536 for a, b in pairwise(ends[:])}), 1)
        self.assertTrue(all(0 < (b[1] - a[1]) % 2**32 < 2**31 for a, b in pairwise(ends[:])))

    def test_the_successor_is_the_program_now_installed_and_belongs_to_up(self) -> None:
        program = self.folder / "fabric"
        shutil.copy(FABRIC, program)
        manager = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        manager.bind(str(self.folder / "notify"))
        manager.settimeout(10)
        with mock.patch.object(running_plant, "FABRIC", str(program)):
            with mock.patch.dict(os.environ, NOTIFY_SOCKET=str(self.folder / "notify")):
                self.start()
        first = self.pid("gallery")

        program.unlink()
        program.write_text("#!/bin/sh\nexit 1\n")
        program.chmod(0o755)
        failed = self.restart("gallery")
        self.assertEqual(failed.returncode, 1)
        self.assertIn("gallery plays on, and was not restarted: the successor ended", failed.stderr)
        self.assertTrue(is_running(first))

        program.unlink()
        shutil.copy(FABRIC, program)
        for _ in range(2):
            done = self.restart("gallery", "--json")
            self.assertEqual(done.returncode, 0, done.stderr)
            successor = json.loads(done.stdout)["pid"]
            self.assertEqual(manager.recv(100), b"MAINPID=%d" % successor)
            wait_until(lambda: self.pid("gallery") == successor, "plant.json lists the successor")
        self.assertFalse(is_running(first))
        self.assertEqual(os.readlink(f"/proc/{successor}/exe"), str(program))
        self.plant.get("/metrics", url=self.plant.processes["gallery"]["url"])
        self.plant.wait_for("monitor", video="guest")
        self.assertIn('no node named "hub" is running', self.restart("hub").stderr)

        self.plant.up.kill()
        wait_until(lambda: not is_running(successor), "the successor ends with `up`")

    def test_a_successor_outlives_the_frame_that_a_slow_output_was_sending(self) -> None:
        # Their frames fall due half a second apart, so one always has most of a frame to send.
        with self.file.open("a") as plant:
            for index, offset in enumerate((250, 750)):
                plant.write(f'[[destination]]\nname = "thumb{index}"\nnode = "gallery"\nrate = 1\n'
                            f'link_offset = "{offset}ms"\n'
                            f'audio = {{ format = "sound", output = {self.ports[3] + 2 + 2 * index} }}\n')
        self.start()
        sounds: list[Any] = []
        self.in_background(record, self.ports[3], sounds)
        wait_until(lambda: sum(any(each[0][12:]) for each in sounds[-1500:]) == 1500, "it plays")
        done = self.restart("gallery")
        self.assertEqual(done.returncode, 0, done.stderr)
        del sounds[:]
        wait_until(lambda: len(sounds) > 3000, "the successor has sent for 3 s")

    def test_a_successor_may_be_slow_to_get_its_memory(self) -> None:
        self.start()
        slow = {"LD_PRELOAD": os.environ["SLOW_MEMORY"], "ASAN_OPTIONS": "verify_asan_link_order=0"}
        argv, log = self.plant.processes["gallery"]["argv"], self.folder / "successor.log"
        with log.open("w") as output:
            successor = subprocess.Popen([*argv, "--take-over"], stderr=output, env={**os.environ, **slow})
        self.addCleanup(self.enterContext(successor).kill)
        wait_until(lambda: "started" in log.read_text() or successor.poll() is not None, "it is answered")
        self.assertIn("started, with HTTP", log.read_text())

    @known_issue("the old process waits for its disk")
    def test_the_old_process_ends_though_its_disk_stalls(self) -> None:
        self.start()
        old, note = self.pid("gallery"), self.plant.dir / "aired/gallery"
        self.plant.wait_for("monitor", video="guest")
        wait_until(note.exists, "it has a journal")
        pipe = note.with_name("pipe")
        os.mkfifo(pipe)  # with no reader, a writer waits as on a stalled disk
        self.addCleanup(lambda: os.close(os.open(pipe, os.O_RDWR)))
        note.unlink()
        note.hardlink_to(pipe)
        self.plant.take("monitor", "guest", force=True)
        wait_until(lambda: waits_for_a_pipe(old), "it notes the cut")
        note.unlink()
        done = self.restart("gallery")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertFalse(is_running(old), "the old process waits for its disk")

    def test_another_link_key_is_refused(self) -> None:
        secrets = self.folder / "secrets"
        subprocess.run([FABRIC, "credentials", self.file, secrets], check=True, capture_output=True)
        self.start("--credentials", str(secrets))
        first, key = self.pid("gallery"), secrets / "link.key"
        key.write_text(key.read_text().strip()[::-1])
        done = self.restart("gallery")
        self.assertEqual(done.returncode, 1)
        self.assertIn("another link.key", done.stderr + (self.plant.dir / "logs/gallery.log").read_text())
        self.assertTrue(is_running(first))

    @unittest.skipUnless(os.geteuid() == 0, "only root can run a node as another user")
    def test_a_successor_of_another_user_leaves_the_ring_alone(self) -> None:
        self.folder.chmod(0o777)
        argv = [shutil.copy(FABRIC, self.folder), "node", self.file, "--name", "gallery"]
        argv += ["--dir", self.folder / "run", "--base-port", str(self.ports[0] + 20)]
        with subprocess.Popen(argv, user=NOBODY, stderr=subprocess.DEVNULL) as node:
            try:
                wait_until((self.folder / "run/nodes/gallery").exists, "it has started")
                ring = (self.folder / "run/rings/gallery").resolve()
                self.addCleanup(ring.unlink)
                before = ring.stat().st_ino
                done = subprocess.run([*argv, "--take-over"], text=True, capture_output=True, timeout=60)
                self.assertEqual((done.returncode, ring.stat().st_ino), (1, before))
                self.assertIn(f"the node runs as user {NOBODY}", done.stderr)
            finally:
                node.terminate()

    def test_a_successor_lets_go_if_the_node_dies_first(self) -> None:
        self.start()
        argv, log = self.plant.processes["gallery"]["argv"], self.folder / "successor.log"
        with log.open("w") as output, subprocess.Popen([*argv, "--take-over"], stderr=output) as successor:
            self.addCleanup(successor.kill)
            wait_until(lambda: "started" in log.read_text(), "it rehearses")
            os.kill(self.pid("gallery"), signal.SIGKILL)
            self.assertEqual(successor.wait(10), 1)
        self.assertIn("the running node has ended", log.read_text())


if __name__ == "__main__":
    unittest.main()

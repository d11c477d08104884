#!/usr/bin/env python3
"""Runs plants/remote-match.toml with ffmpeg as its cameras, and stands in for a panel and a mixer.

docs/remote-match.md says what to try.
"""
import argparse
import json
import re
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Callable

ROOT = Path(__file__).resolve().parent.parent
FFMPEG = "ffmpeg -nostdin -v error -y"
PLANES = ("red", "blue")
LEVELS = {"video": 0, "audio": 1, "audio2": 3}  # as SW-P-08 numbers them on the wire
LAMPS = ("dark", "red", "green", "amber")
PATIENCE_S = 60


def wait_until(condition: Callable[[], object], complaint: str, patience_s: float = PATIENCE_S) -> None:
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(complaint)
        time.sleep(0.2)


class Plant:
    """The plant that runs from a folder."""

    def __init__(self, folder: Path) -> None:
        listed = json.loads((folder / "plant.json").read_text())["processes"]
        self.processes = {each["name"]: each for each in listed}

    def call(self, process: str, path: str, body: Any = None) -> str:
        url = self.processes[process]["url"] + path
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(url, body and json.dumps(body).encode(), PATIENCE_S) as reply:
            return str(reply.read().decode())

    def rows(self, kind: str) -> dict[str, Any]:
        return {row["name"]: row for row in json.loads(self.call("registry1", f"/api/v1/{kind}"))}

    def wire_number(self, kind: str, name: str) -> int:
        rows = self.rows(kind)
        if name not in rows:
            sys.exit(f"The {kind} are {', '.join(rows)}.")
        return int(rows[name]["number"]) - 1

    def connect(self, protocol: str) -> socket.socket:
        host, port = self.processes["registry1"][protocol].split(":")
        return socket.create_connection((host, int(port)), PATIENCE_S)

    def inject(self, plane: str, **fault: Any) -> None:
        for name in self.processes:
            self.call(name, "/debug/faults", dict(fault, target=f"ground-{plane}", peer=f"studio-{plane}"))

    def frames_lost(self) -> dict[str, int]:
        nodes = (name for name, each in self.processes.items() if each["role"] == "node")
        metrics = "".join(self.call(node, "/metrics") for node in nodes)
        found = re.findall(r'^fabric_destination_frames_lost{.*destination="(.*)"} (\d+)', metrics, re.M)
        return {name: int(count) for name, count in found}

    def bytes_to_studio(self, plane: str) -> int:
        _, sent = json.loads(self.call(f"ground-{plane}", "/console/vitals"))["ports"][0]  # its first link
        return int(sent)


def tones(frequencies: list[int]) -> str:
    return "aevalsrc=" + "|".join(f"sin(2*PI*{hertz}*t)/8" for hertz in frequencies) + ":s=48000:n=480"


def make_clips(folder: Path, picture: dict[str, Any]) -> None:
    """Encodes a second of each feed, to be looped, since eight live encoders would fill a large machine."""
    size = f"{picture['width']}x{picture['height']}"
    rate = int(picture["max_bit_rate"].removesuffix("Mbit/s"))
    h264 = "-pix_fmt yuv420p -c:v libx264 -preset ultrafast -x264-params repeat-headers=1"
    intra = f"{h264} -g 1 -b:v {rate}M -maxrate {rate}M -bufsize {rate * 1000 // 50}k"
    clips = {
        "graphics.nut": f"-i smptehdbars=s={size}:r=50 {intra}",
        "guest.nut": f"-i testsrc=s={size}:r=25 -f lavfi -i {tones([5000, 5100])} {h264} -c:a pcm_s16be",
    }
    for cam in range(1, 9):
        squares = "".join(f"drawbox={1 + 2 * n}*iw/17:ih*2/5:iw/17:ih/5:white:fill," for n in range(cam))
        crowd = tones([100 * channel + 10 * cam for channel in range(1, 17)])
        clips[f"cam{cam}.nut"] = (f"-i testsrc2=s={size}:r=50,hue=h={45 * cam},{squares}"
                                  f"noise=alls=20:allf=t -f lavfi -i {crowd} {intra} -c:a pcm_s24be")
    commands = [shlex.split(f"{FFMPEG} -f lavfi {words} -t 1 {name}") for name, words in clips.items()]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda command: subprocess.run(command, cwd=folder, check=True), commands))


def senders() -> list[str]:
    def rtp(feed: str, codec: str, **ports: int) -> str:
        origin = time.time_ns() // 1000  # one for both streams keeps them together
        return f"{FFMPEG} -re {feed} " + " ".join(
            f"-map 0:{kind} -c {codec} -f rtp -payload_type {96 if kind == 'v' else 97} "
            f"-start_time_realtime {origin} rtp://127.0.0.1:{port}?localaddr=127.0.0.1"
            for kind, port in ports.items())

    loop = "-stream_loop -1 -i"
    return [*(rtp(f"{loop} cam{n}.nut", "copy", v=6000 + 10 * n, a=6002 + 10 * n) for n in range(1, 9)),
            rtp(f"{loop} graphics.nut", "copy", v=6110),
            rtp(f"-f lavfi -i {tones([3000, 3100])}", "pcm_s16be", a=6102),
            rtp(f"-f lavfi -i {tones([4000, 4100])}", "pcm_s16be", a=6106),
            f"{FFMPEG} -re {loop} guest.nut -c:v copy -c:a aac -f mpegts srt://127.0.0.1:6200"]


def keep_score(plant: Plant, display: socket.socket) -> None:
    """Prints a line each second. The label and lamp are what TSL sends to the programme's monitor."""
    lost_before, monitor = plant.frames_lost(), ""
    sent, then = [plant.bytes_to_studio(plane) for plane in PLANES], time.monotonic()
    while True:
        time.sleep(1)
        with suppress(BlockingIOError):
            while packet := display.recv(2048):
                wide, _, index, control, length = struct.unpack_from("<BHHHH", packet, 3)
                if index == 0:
                    label = packet[12:12 + length].decode("utf-16-le" if wide else "ascii")
                    monitor = f"{label} {LAMPS[control & 3]}"
        sent_now, now = [plant.bytes_to_studio(plane) for plane in PLANES], time.monotonic()
        red, blue = (8e-6 * (after - before) / (now - then) for before, after in zip(sent, sent_now))
        sent, then = sent_now, now
        lost = {name: count - lost_before.get(name, 0) for name, count in plant.frames_lost().items()}
        active = plant.rows("destinations")["programme"]["active"]
        route = " ".join(source or "-" for source in active.values())
        losers = (f"{name}:{count}" for name, count in lost.items() if count)
        print(f"red {red:3.0f} blue {blue:3.0f} Mbit/s | programme {route} | monitor {monitor} | "
              f"frames lost {sum(lost.values())}", *losers, flush=True)


def run(options: argparse.Namespace) -> None:
    fabric = shutil.which("fabric") or shutil.which(f"{ROOT}/build/fabric")
    if not fabric or not shutil.which("ffmpeg"):
        sys.exit("This needs ffmpeg, and fabric either on the PATH or built by scripts/build.")
    text = (ROOT / "plants/remote-match.toml").read_text()
    if options.small:
        text = re.sub("width = .*Mbit/s", 'width = 320, height = 180, max_bit_rate = "4Mbit/s', text)
    if options.margin:
        text = re.sub(r'(input_buffer|link_offset) = "\w+"', rf'\1 = "{options.margin}"', text)

    for stop in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(stop, signal.default_int_handler)
    with suppress(KeyboardInterrupt), ExitStack() as stack:
        def start(command: list[str], stop: signal.Signals) -> "subprocess.Popen[bytes]":
            child = stack.enter_context(subprocess.Popen(command, cwd=options.dir, stdout=subprocess.DEVNULL))
            stack.callback(child.send_signal, stop)
            return child

        display = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        display.bind(("127.0.0.1", 8910))  # first, so that a second show stops before it touches the folder
        options.dir.mkdir(parents=True, exist_ok=True)
        (options.dir / "plant.json").unlink(missing_ok=True)
        (options.dir / "match.toml").write_text(text)
        print("Making the clips.", flush=True)
        make_clips(options.dir, tomllib.loads(text)["formats"]["picture"])
        up = start([str(Path(fabric).resolve()), "up", "match.toml", "--dir", ".", "--base-port", "6300"],
                   signal.SIGTERM)
        wait_until(lambda: (options.dir / "plant.json").exists() or up.poll(), "The plant did not start.")
        plant = Plant(options.dir)
        for plane in PLANES:
            plant.inject(plane, kind="link_impair", queue=True)  # or loopback would carry over 1 Gbit/s
        wait_until(lambda: plant.rows("gateways")["guest-in"]["status"] == "listening",
                   f"A gateway did not start: see {options.dir}/logs.")
        for command in senders():
            start(shlex.split(command), signal.SIGKILL)
        wait_until(lambda: all(row["status"] in ("present", "live") for kind in ("sources", "destinations")
                               for row in plant.rows(kind).values()),
                   "Not everything plays. If this machine is small or busy, try --small or --margin.")
        print(f"On air. The console is at {plant.processes['registry1']['url']}/", flush=True)
        keep_score(plant, display)


def cut(options: argparse.Namespace) -> None:
    Plant(options.dir).inject(options.plane, kind="link_cut", duration_s=options.seconds)


def press(options: argparse.Namespace) -> None:
    plant = Plant(options.dir)
    ends = (plant.wire_number("destinations", options.destination),
            plant.wire_number("sources", options.source))
    with plant.connect("swp08") as panel:
        frames = b""
        for level in options.level or LEVELS:
            body = struct.pack(">BBBHHB", 0x82, 0, LEVELS[level], *ends, 7)  # an extended connect, of 7 bytes
            body += bytes([-sum(body) % 256])
            frames += b"\x10\x02" + body.replace(b"\x10", b"\x10\x10") + b"\x10\x03"
        panel.sendall(frames)
        wait_until(lambda: options.source in [
            str(source).split(":")[0]
            for level, source in plant.rows("destinations")[options.destination]["active"].items()
            if level in (options.level or LEVELS)], "It has not cut: see `fabric history`.", 10)


def tally(options: argparse.Namespace) -> None:
    plant = Plant(options.dir)
    on_air = plant.wire_number("sources", options.source)
    displays = b"".join(struct.pack("<HHH", index, 0xD5 if index == on_air else 0xC0, 0)
                        for index in range(len(plant.rows("sources"))))
    with plant.connect("tally") as mixer:
        packet = struct.pack("<HBBH", 4 + len(displays), 0, 0, 0) + displays
        mixer.sendall(b"\xfe\x02" + packet.replace(b"\xfe", b"\xfe\xfe"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("run/match"), help="the plant's folder (run/match)")
    commands = parser.add_subparsers(required=True)

    def add(action: Callable[[argparse.Namespace], None], does: str) -> argparse.ArgumentParser:
        command = commands.add_parser(action.__name__, help=does, description=does)
        command.set_defaults(action=action)
        return command

    command = add(run, "run the show until Ctrl-C")
    command.add_argument("--small", action="store_true", help="pictures of 320x180, for a small machine")
    command.add_argument("--margin", help="every input buffer and link offset, such as 800ms, for a busy one")
    command = add(cut, "cut one of the two links from the ground")
    command.add_argument("plane", choices=PLANES)
    command.add_argument("--seconds", type=float, default=20)
    command = add(press, "switch as an SW-P-08 panel does")
    command.add_argument("destination")
    command.add_argument("source")
    command.add_argument("--level", action="append", choices=LEVELS, help="all of them by default")
    add(tally, "light one source's lamp, as a mixer does by TSL").add_argument("source")
    options = parser.parse_args()
    try:
        options.action(options)
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"{parser.prog}: {error}")


if __name__ == "__main__":
    main()

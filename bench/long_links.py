"""Sends 1080p50 cameras as plain RTP over a pair of long, lossy links, and cuts between them.

    FABRIC=$PWD/build/fabric PYTHONPATH=tests/app/cli tests/own_network.sh python3 bench/long_links.py

ffmpeg sends H.264 of 100 Mbit/s, and decodes the programme. With --jpeg-xs, this script sends a file's
codestreams and compares the programme byte for byte. The red router at the venue is killed halfway.
"""
import argparse
import itertools
import multiprocessing
import os
import re
import shlex
import signal
import socket
import struct
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Callable

from running_plant import RunningPlant

PLANT = """
formats.v = {{ codec = "{codec}", width = 1920, height = 1080, depth = 10, max_bit_rate = "{rate}Mbit/s" }}
lists.plane = "{{red,blue}}"
lists.cam = "{{1..{cameras}}}"
defaults.destination = {{ node = "gallery", video = "v", link_offset = "120ms" }}
defaults.source = {{ node = "venue", video = "v" }}
registry = [{{ name = "reg" }}]
router = [{{ name = "{{far,near}}-{{red,blue}}" }}]
node = [{{ name = ["venue", "gallery"] }}]
source = [{{ each = "cam", name = "cam{{cam}}", video.input = "70{{cam}}0" }}]
destination = [{{ each = "cam", name = "mon{{cam}}", route = "cam{{cam}}" }},
               {{ name = "programme", route = "cam1", video.output = 7100 }}]
[[link]]
each = "plane"
a = "far-{{plane}}"
b = "near-{{plane}}"
plane = "{{plane}}"
delay = "30ms"
loss = 0.001
capacity = "1Gbit/s"
"""
LINK = '[[link]]\neach = "plane"\nplane = "{{plane}}"\na = "{}-{{plane}}"\nb = {}\n'
FFMPEG = "ffmpeg -nostdin -v error"
PROFILES = ["-pix_fmt yuv422p10le -preset veryfast", "-pix_fmt yuv420p -preset ultrafast -slices 8"]


def codestreams(data: bytes) -> list[bytes]:
    size = int.from_bytes(data[data.index(b"\xff\x12") + 4:][:4], "big")
    return [data[at:at + size] for at in range(0, len(data), size)]


def send_jpeg_xs(frames: list[bytes], port: int) -> None:
    out = socket.socket(type=socket.SOCK_DGRAM)
    start, sequence = time.monotonic(), itertools.count()
    for number, frame in enumerate(itertools.cycle(frames)):
        time.sleep(max(0.0, start + number / 50 - time.monotonic()))
        for at in range(0, len(frame), 1200):
            last = at + 1200 >= len(frame)
            header = struct.pack(">BBHIII", 0x80, last << 7 | 96, next(sequence) % 2**16, 1800 * number, port,
                                 1 << 31 | last << 29 | number % 32 << 22 | at // 1200)
            out.sendto(header + frame[at:at + 1200], ("127.0.0.1", port))


def receive_jpeg_xs(frames: list[bytes]) -> None:
    source = socket.socket(type=socket.SOCK_DGRAM)
    source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    source.bind(("127.0.0.1", 7100))
    parts = []
    with open("programme.txt", "w", buffering=1) as record:
        while packet := source.recv(2000):
            parts.append(packet[16:])
            if packet[1] & 0x80:
                print(b"".join(parts)[60:] in frames, file=record)
                parts = []


def slices(name: str) -> list[bytes]:
    units = Path(name).read_bytes().split(b"\0\0\1")
    return [unit.rstrip(b"\0") for unit in units if unit and unit[0] & 0x1F == 5]


def cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def measure(options: argparse.Namespace, stack: ExitStack) -> None:
    def ffmpeg(words: str) -> "subprocess.Popen[bytes]":
        tool = subprocess.Popen(shlex.split(f"{FFMPEG} {words}"), stdout=subprocess.DEVNULL)
        stack.callback(tool.kill)
        return tool

    def fork(work: Callable[..., None], *arguments: Any) -> None:
        process = multiprocessing.Process(target=work, args=arguments)
        process.start()
        stack.callback(process.kill)

    frames = codestreams(options.jpeg_xs.read_bytes()) if options.jpeg_xs else []
    os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
    sent: set[bytes] = set()
    for number, profile in enumerate([] if frames else PROFILES):
        ffmpeg(f"-f lavfi -i testsrc2=s=1920x1080:r=50 -vf noise=alls=20:allf=t -t 2 -c:v libx264 {profile} "
               f"-g 1 -b:v 100M -maxrate 100M -bufsize 2M -x264-params repeat-headers=1 {number}.mp4").wait()
        ffmpeg(f"-i {number}.mp4 -c copy {number}.h264").wait()
        sent.update(slices(f"{number}.h264"))
        print(f"clip {number}: {os.path.getsize(f'{number}.mp4') * 4e-6:.1f} Mbit/s")
    codec, rate = ("jpeg-xs", 207) if frames else ("h264", 100)
    Path("plant.toml").write_text(
        PLANT.format(codec=codec, rate=rate, cameras=options.cameras)
        + LINK.format("far", ["venue"]) + LINK.format("near", ["gallery", "reg"]))
    plant = RunningPlant(Path("plant.toml").resolve())
    stack.callback(plant.stop)
    for camera in range(options.cameras):
        if frames:
            fork(send_jpeg_xs, frames, 7010 + 10 * camera)
        else:
            ffmpeg(f"-re -stream_loop -1 -i {camera % 2}.mp4 -c copy "
                   f"-f rtp rtp://127.0.0.1:{7010 + 10 * camera}")
    if frames:
        fork(receive_jpeg_xs, frames)
    else:
        Path("programme.sdp").write_text(plant.get("/api/v1/destinations/programme/sdp"))
        ffmpeg("-protocol_whitelist file,udp,rtp -localaddr 127.0.0.1 -buffer_size 4000000 -i programme.sdp "
               "-c copy programme.h264")
    time.sleep(8)  # ffmpeg looks at a stream for 5 s before it writes

    def counts() -> dict[str, float]:
        text = plant.get("/metrics", plant.processes["gallery"]["url"])
        found = re.findall(r"^fabric_(frames_written|frames_marked|packets_asked_again)\S* (\d+)", text, re.M)
        return {name: int(value) for name, value in found} | {
            f"{name} CPU seconds": cpu_seconds(plant.processes[name]["pid"])
            for name in ("venue", "far-blue", "near-blue", "gallery")}

    for half in ("two planes", "one plane"):
        before = counts()
        if half == "one plane":
            os.kill(plant.processes["far-red"]["pid"], signal.SIGKILL)
        for second in range(options.seconds // 2):
            route = {"destination": "programme", "source": f"cam{(second + 1) % options.cameras + 1}"}
            _, answer = plant.post({"id": f"{half[:3]}-{second}", "routes": [route]})
            assert answer["rejected"] == 0, answer
            time.sleep(1)
        print(half, {name: round(value - before[name], 2) for name, value in counts().items()})
    if frames:
        exact = Path("programme.txt").read_text().split()[1:]  # it began to listen within a frame
        print(f"{exact.count('True')} of {len(exact)} frames are exact")
    else:
        received = slices("programme.h264")[:-1]  # the last is still being written
        print(f"{sum(each in sent for each in received)} of {len(received)} slices are exact")
        whole = 50 * (options.seconds + 6)
        print("decoding exits with", ffmpeg(f"-xerror -i programme.h264 -frames:v {whole} -f null -").wait())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cameras", type=int, default=8, choices=range(2, 10))
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--jpeg-xs", type=Path, help="1080p codestreams of 2 bits a pixel, end to end")
    with ExitStack() as cleanup:
        measure(parser.parse_args(), cleanup)

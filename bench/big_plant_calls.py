#!/usr/bin/env python3
"""Times what users call on a plant with the sources and destinations of ten Larkspurs, and next to no media.

Single takes go to the same replica throughout, and each line ends with the times to their replies.
"""
import argparse
import asyncio
import collections
import contextlib
import http.client
import json
import multiprocessing
import re
import socket
import statistics
import subprocess
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Callable
from urllib.parse import urlsplit

from plants import BUILD, Plant, cpu_seconds, running

PLANT = """
house_rate = 50
formats.small = { width = 8, height = 2 }
defaults.source = { video = "small", data = true, rate = %(rate)d }
defaults.destination = { video = "small", data = true, rate = %(rate)d, link_offset = "200ms" }
registry = [{ name = "reg{1..3}" }]
router = [{ name = "{red,blue}" }]
node = [{ name = "in{1..4}" }, { name = "out{01..12}" }]
link = [
  { a = "red", b = ["reg{1..3}", "in{1..4}", "out{01..12}"], plane = "red", delay = "0.5ms" },
  { a = "blue", b = ["reg{1..3}", "in{1..4}", "out{01..12}"], plane = "blue", delay = "0.5ms" },
]
source = [{ name = "cam{00001..%(sources)05d}", node = "in{1..4}" }]
destination = [
  { name = "mon{000001..%(destinations)06d}", node = "out{01..12}", route = "cam{00001..00500}" },
]
"""
SETTLE_S = 8  # after the start, or a take of every destination
QUERY = "/x-nmos/query/v1.3"
POLLED = ("/console/network", "/api/v1/locks", "/api/v1/history?limit=50", "/api/v1/history?waiting=true")


def ask(url: str, target: str, body: Any = None) -> tuple[int, Any]:
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        connection.request("POST" if body else "GET", target, body and json.dumps(body).encode())
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read())


def timed_list(url: str, target: str, rows: int, tries: int = 1) -> str:
    times = []
    for _ in range(tries):
        start = time.monotonic()
        status, found = ask(url, target)
        times.append(time.monotonic() - start)
        assert status == 200 and len(found) == rows, (target, status, str(found)[:200])
    return f"{1e3 * statistics.median(times):.1f} ms"


def resident_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) >> 8


def names(plant: Plant, url: str) -> str:
    one = timed_list(url, "/api/v1/destinations?name=mon000777", 1, 21)
    return f"one {one}; a pattern for ten {timed_list(url, '/api/v1/destinations?name=mon00077*', 10, 21)}"


def first_query(plant: Plant, url: str) -> str:
    pid = plant.each("pid", "registry")[0]
    before = resident_mib(pid)
    text = f"a page {timed_list(url, QUERY + '/receivers', 100)} and {resident_mib(pid) - before} MiB"
    first, again = (timed_list(url, QUERY + "/receivers?label=mon000777%20video", 1, n) for n in (1, 9))
    return f"{text}; then by label {first}, and again {again}; {resident_mib(pid) - before} MiB in all"


def first_sync(plant: Plant, url: str) -> str:
    left = 2 * ask(url, "/api/v1/plant")[1]["destinations"]
    start, first, size = time.monotonic(), 0.0, 0
    terms = {"resource_path": "/receivers", "params": {}, "persist": False, "max_update_rate_ms": 100}
    place = urlsplit(ask(url, QUERY + "/subscriptions", terms)[1]["ws_href"])
    with socket.create_connection((place.hostname, place.port), 60) as tcp, tcp.makefile("rb") as stream:
        tcp.sendall(f"GET {place.path} HTTP/1.1\r\nHost: {place.netloc}\r\nUpgrade: websocket\r\n"
                    f"Connection: upgrade\r\nSec-WebSocket-Version: 13\r\n"
                    f"Sec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode())
        while stream.readline().strip():
            pass
        while left > 0:
            length = stream.read(2)[1]
            length = int.from_bytes(stream.read({126: 2, 127: 8}[length])) if length > 125 else length
            left -= stream.read(length).count(b'{"path":"')
            first, size = first or time.monotonic() - start, size + length
    return f"first grain {first:.2f} s; all {size / 1e6:.0f} MB {time.monotonic() - start:.2f} s"


async def console(url: str, number: int, answers: list[tuple[str, float]], seconds: float) -> None:
    """Asks what the page asks, as often."""
    place = urlsplit(url)
    await asyncio.sleep(number * 0.02)
    reader, writer = await asyncio.open_connection(place.hostname, place.port, limit=1 << 20)

    async def get(target: str) -> bytes:
        start = time.monotonic()
        writer.write(f"GET {target} HTTP/1.1\r\nHost: {place.netloc}\r\n\r\n".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        left = int(head.lower().split(b"content-length:")[1].split()[0])
        opening = await reader.readexactly(min(left, 200))
        left -= len(opening)
        while left:
            left -= len(await reader.readexactly(min(left, 1 << 18)))
        answers.append((head.split()[1].decode(), time.monotonic() - start))
        return opening

    await get("/console/catalog")
    since, end, polled = "", time.monotonic() + seconds, 0.0
    while time.monotonic() < end:
        if version := re.search(b'"version":"([^"]*)', await get("/console/state" + since)):
            since = "?since=" + version[1].decode()
        if time.monotonic() > polled + 1:
            polled = time.monotonic()
            for target in POLLED:
                await get(target)
        await asyncio.sleep(0.3)
    writer.close()


def consoles(plant: Plant, url: str) -> str:
    answers: list[tuple[str, float]] = []

    async def open_all() -> None:
        await asyncio.gather(*(console(url, number, answers, 10) for number in range(200)))

    replica = plant.each("pid", "registry")[:1]
    start, used = time.monotonic(), cpu_seconds(replica)
    asyncio.run(open_all())
    cores = (cpu_seconds(replica) - used) / (time.monotonic() - start)
    statuses = dict(collections.Counter(status for status, _ in answers))
    median = statistics.median(each for _, each in answers)
    return f"{statuses}, median {1e3 * median:.0f} ms; {cores:.2f} cores"


def commands(*lines: str) -> Callable[[Plant, str], str]:
    def run_all(plant: Plant, url: str) -> str:
        figures, output = [], ""
        for line in lines:
            start = time.monotonic()
            command = [str(BUILD / "fabric"), *line.split(), "--url", url]
            result = subprocess.run(command, input=output, text=True, capture_output=True)
            output = result.stdout
            cause = " ".join((result.stderr or output)[:250].split())
            refusal = f" REFUSED ({cause})" if result.returncode else ""
            figures.append(f"{line.split()[0]} {time.monotonic() - start:.2f} s{refusal}")
        return "; ".join(figures)

    return run_all


CASES = {
    "names": names,
    "first-query": first_query,
    "first-sync": first_sync,
    "consoles": consoles,
    "save": commands("save all --current"),
    "export": commands("export", "salvo -"),
    "fire": commands("fire all"),
}


def keep_taking(url: str, parent: Connection) -> None:
    times: list[float] = []
    refused = 0
    while not times or not parent.poll(0.05):
        start = time.monotonic()
        route = {"destination": f"mon{1 + len(times) % 500:06}", "source": f"cam{1 + len(times) % 7:05}"}
        refused += ask(url, "/api/v1/salvos", {"id": str(start), "routes": [route]})[0] >= 300
        times.append(1e3 * (time.monotonic() - start))
    parent.send(f"takes: median {statistics.median(times):.0f} ms, worst {max(times):.0f}, {refused} refused")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--larkspurs", type=int, default=10)
    parser.add_argument("--rate", type=int, default=5, help="frames a second; 1 suits a machine of 4 cores")
    options = parser.parse_args()
    sizes = {"sources": 2400 * options.larkspurs, "destinations": 9000 * options.larkspurs}
    with running(PLANT % {**sizes, "rate": options.rate}) as plant:
        url = plant.each("url", "registry")[0]
        for case in options.cases:
            time.sleep(SETTLE_S if case in (options.cases[0], "fire", "export") else 1)
            here, there = multiprocessing.Pipe()
            multiprocessing.Process(target=keep_taking, args=(url, there), daemon=True).start()
            figures = CASES[case](plant, url)
            here.send("stop")
            print(f"{case}: {figures} | {here.recv()}", flush=True)


if __name__ == "__main__":
    main()

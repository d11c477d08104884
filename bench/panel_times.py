#!/usr/bin/env python3
"""Times takes from the API and from panels, how soon each interface hears of a cut, and what that costs.

Usage: panel_times.py [DESTINATIONS [TAKES]]. Meanwhile 600 routes a second change, as in Larkspur: a salvo of
500 every 2 s, and small ones. Media is thin, so that the control plane's share shows.
"""
import contextlib
import json
import multiprocessing
import random
import selectors
import socket
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator

from plants import ROOT, Plant, cpu_seconds, fetch, running

sys.path.append(str(ROOT / "tests/panels"))
from panel_clients import Client, connect, framed  # noqa: E402

DESTINATIONS = int(sys.argv[1]) if len(sys.argv) > 1 else 1000
TAKES = int(sys.argv[2]) if len(sys.argv) > 2 else 200  # by each interface
PANELS = 100
PLANT = f"""house_rate = 50
formats.small = {{ width = 32, height = 2 }}
formats.mono = {{ channels = 1, packet_time = "4ms" }}
defaults.source = {{ node = "in", video = "small", audio = "mono" }}
defaults.destination = {{ node = "out{{1..12}}", video = "small", audio = "mono", route = "cam1" }}
registry = [{{ name = "reg{{1..3}}" }}]
router = [{{ name = "hub" }}]
node = [{{ name = "in" }}, {{ name = "out{{1..12}}" }}]
link = [{{ a = ["in", "reg{{1..3}}", "out{{1..12}}"], b = "hub", delay = "1ms" }}]
source = [{{ name = "cam{{0..7}}" }}]
destination = [{{ name = "timed" }}, {{ name = "mon{{1..{DESTINATIONS}}}" }}]
"""


def operate(url: str) -> None:
    def salvo(size: int) -> None:
        chosen = random.sample(range(1, DESTINATIONS + 1), min(size, DESTINATIONS))
        routes = [{"destination": f"mon{n}", "source": f"cam{random.randrange(8)}"} for n in chosen]
        fetch(f"{url}/api/v1/salvos", {"routes": routes})

    with ThreadPoolExecutor(8) as pool:
        due = time.monotonic()
        for turn in range(sys.maxsize):
            due += random.expovariate(175)
            time.sleep(max(0, due - time.monotonic()))
            pool.submit(salvo, 2 if turn % 350 else 500)


def watch(replica: Any) -> None:
    selector = selectors.DefaultSelector()
    panels = [Client(replica[("swp08", "videohub")[n % 2]]) for n in range(PANELS)]
    for panel in panels:
        selector.register(panel.socket, selectors.EVENT_READ, panel.socket)
    while True:
        for key, _ in selector.select():
            key.data.recv(1 << 20)
        time.sleep(0.02)


@contextlib.contextmanager
def meanwhile(work: Callable[[Any], None], argument: Any) -> Iterator[None]:
    process = multiprocessing.Process(target=work, args=(argument,))
    process.start()
    try:
        yield
    finally:
        process.terminate()


def print_cost(plant: Plant, what: str, seconds: int = 10) -> None:
    def used() -> list[float]:
        cpu = [cpu_seconds(plant.each("pid", role)) for role in ("registry", "node")]
        return [*cpu, plant.counter("takes_fired", "node")]

    time.sleep(1)
    before = used()
    time.sleep(seconds)
    replicas, nodes, cuts = ((after - was) / seconds for after, was in zip(used(), before))
    print(f"{what:24} replicas {replicas:.3f} cores, nodes {nodes:.3f}, {cuts:.0f} cuts/s", flush=True)


def time_takes(plant: Plant, replica: Any, monitor: socket.socket) -> None:
    """A take's time runs to its frame, by the record. Hearing is timed from that frame."""
    anchor = int((plant.folder / "time-anchor").read_text().split()[0])
    web = replica["url"].removeprefix("http://")
    swp08, hub, events = (Client(address).socket for address in (replica["swp08"], replica["videohub"], web))
    api = Client(web).socket
    events.sendall(f"GET /api/v1/events HTTP/1.1\r\nHost: {web}\r\n\r\n".encode())
    ears = {"SW-P-08": swp08, "Videohub": hub, "TSL": monitor, "events": events, "reply": api}
    selector = selectors.DefaultSelector()
    for name, ear in ears.items():
        selector.register(ear, selectors.EVENT_READ, name)

    def listen(seconds: float, signs: dict[str, Callable[[bytes], bool]]) -> dict[str, int]:
        heard: dict[str, int] = {}
        tails: dict[str, bytes] = defaultdict(bytes)
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0 and (not signs or len(heard) < len(signs)):
            for key, _ in selector.select(left):
                data = tails[key.data][-400:] + ears[key.data].recv(1 << 20)
                tails[key.data] = data
                if key.data in signs and signs[key.data](data):
                    heard.setdefault(key.data, time.monotonic_ns() + anchor)
        return heard

    def signs_of(n: int) -> dict[str, Callable[[bytes], bool]]:
        def in_row(data: bytes) -> bool:
            rows = data.split(b'{"name":"timed"')[1:]
            return any(b'"active":{"video":"cam%d"' % n in row.split(b'"status"')[0] for row in rows)

        return {
            "SW-P-08": lambda data: framed(b"\x84" + connect(0, 0, n)[1:]) in data,
            "Videohub": lambda data: b"\n0 %d\n" % n in data,
            "TSL": lambda data: data.endswith(b"cam%d" % n),
            "events": in_row,
        }

    def post(n: int) -> bytes:
        body = json.dumps({"routes": [{"destination": "timed", "source": f"cam{n}"}]})
        head = f"POST /api/v1/salvos HTTP/1.1\r\nHost: {web}\r\nFrom: bench\r\nContent-Length: {len(body)}"
        return f"{head}\r\n\r\n{body}".encode()

    ways: list[tuple[str, socket.socket, Callable[[int], bytes]]] = [
        ("SW-P-08", swp08, lambda n: framed(connect(0, 0, n)) + framed(connect(1, 0, n))),
        ("SW-P-08, picture only", swp08, lambda n: framed(connect(0, 0, n))),
        ("SW-P-08, picture by group", swp08,
         lambda n: framed(b"\xf8" + connect(0, 0, n)[1:] + b"\0") + framed(b"\x79\0\0")),
        ("Videohub", hub, lambda n: b"VIDEO OUTPUT ROUTING:\n0 %d\n\n" % n),
        ("API", api, post),
    ]
    times: dict[str, list[float]] = defaultdict(list)
    listen(1, {})
    for turn in range(TAKES * len(ways)):
        way, mouth, words = ways[turn % len(ways)]
        source = (turn + 2) % 8
        listen(random.uniform(0.02, 0.04), {})
        sent = time.monotonic_ns() + anchor
        mouth.sendall(words(source))
        heard = listen(2, signs_of(source))
        who = "bench" if mouth is api else f"{way.split(',')[0]}%20panel%20127.0.0.1"
        salvo = json.loads(fetch(f"{replica['url']}/api/v1/history?who={who}&limit=1"))[0]["id"]
        cut = json.loads(fetch(f"{replica['url']}/api/v1/salvos/{salvo}"))["routes"][0]["frame"] * 20_000_000
        cut += 60_000_000  # from the start of a frame's capture until it is due
        times[f"take by {way}"].append(cut - sent if heard else float("inf"))
        for name in signs_of(source):
            times[f"heard by {name}"].append(heard.get(name, float("inf")) - cut)
    for name, taken in sorted(times.items()):
        p50, p99, worst = (sorted(taken)[round(share * (len(taken) - 1))] / 1e6 for share in (0.5, 0.99, 1))
        print(f"{name:34} p50 {p50:6.1f} ms   p99 {p99:6.1f}   max {worst:6.1f}   of {len(taken)}")


def main() -> None:
    with running(PLANT) as plant, meanwhile(operate, plant.each("url", "registry")[1]):
        print_cost(plant, "no panels or tally")
    with socket.socket(type=socket.SOCK_DGRAM) as monitor:
        monitor.bind(("127.0.0.1", 0))
        output = f'{{ to = "127.0.0.1:{monitor.getsockname()[1]}", destinations = "timed" }}'
        with running(f'{PLANT}panels.allow = "127.0.0.1"\ntally.output = [{output}]') as plant:
            replica = next(each for each in plant.processes if "swp08" in each)
            with meanwhile(operate, plant.each("url", "registry")[1]):
                print_cost(plant, "cuts reported at once")
                with meanwhile(watch, replica):
                    print_cost(plant, f"and {PANELS} panels")
                    time_takes(plant, replica, monitor)


if __name__ == "__main__":
    main()

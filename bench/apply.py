#!/usr/bin/env python3
"""Times `fabric apply` for each kind of small change to a running plant, and the takes that go on meanwhile.

The plant has the sources and destinations of so many Larkspurs, on 21 processes and with next to no media.
"""
import argparse
import http.client
import itertools
import json
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

PLANT = """
name = "thin"
house_rate = <rate>0
formats.small = { width = 8, height = 2 }
lists.plane = "{red,blue}"
defaults.source = { video = "small", data = true, rate = <rate> }
defaults.destination = { video = "small", data = true, rate = <rate>, link_offset = "200ms" }
defaults.link = { each = "plane", a = "{plane}", plane = "{plane}", delay = "0.5ms" }
registry = [{ name = "reg{1..3}" }]
router = [{ name = "{red,blue}" }]
node = [{ name = ["in{1..4}", "out{01..12}"] }, <node>]
link = [{ b = ["reg{1..3}", "in{1..4}", "out{01..12}"] }, <link>]
source = [{ name = "cam{00001..<sources>}", node = "in{1..4}" }, <source>]
destination = [
  { name = "mon{000001..<destinations>}", node = "out{01..12}", route = "cam{00001..00200}" }, <destination>
]
"""

# Each is all that the file then has beyond the first.
CHANGES: dict[str, dict[str, str]] = {
    "nothing": {},
    "add a destination": {"destination": '{ name = "new", node = "out01", route = "cam00001" }'},
    "relabel it": {"destination": '{ name = "new", node = "out01", label = "New" }'},
    "move it": {"destination": '{ name = "new", node = "out02" }'},
    "remove it": {},
    "add a source": {"source": '{ name = "new", node = "in1" }'},
    "move that": {"source": '{ name = "new", node = "in2" }'},
    "remove that": {},
    "add a link": {"link": '{ b = "out01", mtu = 9000 }'},
    "remove the link": {},
    "add a node": {"node": '{ name = "spare" }', "link": '{ b = "spare" }'},
    "remove the node": {},
}


def plant_text(options: argparse.Namespace, more: dict[str, str]) -> str:
    text = PLANT.replace("<sources>", f"{round(2400 * options.larkspurs):05}").replace("<rate>", options.rate)
    text = text.replace("<destinations>", f"{round(9000 * options.larkspurs):06}")
    for table in ("node", "link", "source", "destination"):
        text = text.replace(f"<{table}>", more.get(table, ""))
    return text


class Replica:
    def __init__(self, url: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)

    def ask(self, path: str, body: Any = None) -> tuple[int, str]:
        self.connection.request("POST" if body else "GET", path, json.dumps(body) if body else None)
        reply = self.connection.getresponse()
        return reply.status, reply.read().decode()

    def elections(self) -> int:
        lines = self.ask("/metrics")[1].splitlines()
        return sum(int(line.split()[-1]) for line in lines if line.startswith("fabric_log_elections"))


def keep_taking(number: int, url: str, stop: threading.Event, replies: list[tuple[float, int]]) -> None:
    replica = Replica(url)
    for count in itertools.takewhile(lambda _: not stop.wait(0.005), itertools.count()):
        route = {"destination": f"mon{1 + number + count % 300 * 3:06}", "source": f"cam{1 + count % 199:05}"}
        began = time.monotonic()
        status, _ = replica.ask("/api/v1/salvos", {"id": f"{number}-{count}", "routes": [route]})
        replies.append((time.monotonic() - began, status))


def measure(options: argparse.Namespace, folder: Path, urls: list[str]) -> None:
    stop = threading.Event()
    replies: list[tuple[float, int]] = []
    takers = [threading.Thread(target=keep_taking, args=(*each, stop, replies)) for each in enumerate(urls)]
    for taker in takers:
        taker.daemon = True
        taker.start()
    print(f"{'':16} seconds  slowest take's reply, ms  takes not accepted  elections")
    for name, more in CHANGES.items():
        (folder / "next.toml").write_text(plant_text(options, more))
        elections = sum(Replica(url).elections() for url in urls)
        time.sleep(1)
        replies.clear()
        began = time.monotonic()
        command = [options.fabric, "apply", folder / "next.toml", "--force", "--dir", folder / "run"]
        run = subprocess.run(command, capture_output=True, text=True)
        took = time.monotonic() - began
        time.sleep(options.rest)
        slowest = 1000 * max((wait for wait, _ in replies), default=float("inf"))
        refused = sum(status >= 300 for _, status in replies)
        elections = sum(Replica(url).elections() for url in urls) - elections
        print(f"{name:16} {took:7.2f} {slowest:5.0f} {refused:3} {elections:2}", flush=True)
        if run.returncode != 0:
            print(run.stdout + run.stderr)
        if name == options.until:
            break
    stop.set()
    for taker in takers:
        taker.join()


def print_memory(processes: list[Any]) -> None:
    for process in {each["role"]: each for each in processes}.values():
        status = Path(f"/proc/{process['pid']}/status").read_text().split()
        now, peak = (int(status[status.index(key) + 1]) // 1024 for key in ("VmRSS:", "VmHWM:"))
        print(f"{process['role']}: {now} MiB, and {peak} at most")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fabric", default="build/fabric")
    parser.add_argument("--larkspurs", type=float, default=10)
    parser.add_argument("--rate", default="5", help="frames a second; ten Larkspurs at 5 need about 6 CPUs")
    parser.add_argument("--base-port", default="21000")
    parser.add_argument("--rest", type=float, default=2, help="seconds of takes that count after each change")
    parser.add_argument("--until", choices=CHANGES, help="the last change to make")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "thin.toml").write_text(plant_text(options, {}))
        where = ["--dir", folder / "run", "--base-port", options.base_port]
        command = [options.fabric, "up", folder / "thin.toml", *where]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as up:
            try:
                while not (folder / "run/plant.json").exists() and up.poll() is None:
                    time.sleep(0.1)
                processes = json.loads((folder / "run/plant.json").read_text())["processes"]
                time.sleep(2)
                print_memory(processes)
                measure(options, folder, [each["url"] for each in processes if each["role"] == "registry"])
                print_memory(processes)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()

"""A real plant, handled only through `fabric up`, plant.json and HTTP."""

import http.client
import json
import os
import random
import select
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from .record import MS, Destination, Record, anchor_time

PLANT_FILE = Path(__file__).with_name("plant.toml")
SUCCESSOR = "-successor"  # and a number, after the seat's name
PORTS = 250  # with room for the processes that are added
BLOCKS = range(26000, 32000, PORTS)
CLAIMS = ExitStack()
UNDECIDED = (0, 503, 504)  # statuses that say nothing of the outcome


class Answer(NamedTuple):
    status: int
    body: Any
    confirmed: bool


def seat_of(name: str) -> str:
    return name.partition(SUCCESSOR)[0]


def wait_for(condition: Callable[[], bool], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def free_ports() -> int:
    """A block that no other check takes for as long as this process runs."""
    for base in random.sample(BLOCKS, len(BLOCKS)):
        with suppress(OSError), ExitStack() as held:
            CLAIMS.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0fabric-independent-{base}")
            for port in range(base, base + PORTS):
                held.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            return base
    raise RuntimeError("no block of ports is free")


class Plant:
    """A replica that replaces another takes its seat, and goes by the name of the seat's first holder."""

    def __init__(
        self,
        fabric: Path,
        folder: Path,
        base_port: int,
        seed: int,
        file: Path = PLANT_FILE,
        cpus: str = "",
        up_options: Sequence[str] = (),
    ) -> None:
        self.folder = folder
        self.text = file.read_text()
        self.confine = ["taskset", "--cpu-list", cpus] if cpus else []
        self.seated: dict[str, str] = {}
        self.starter = ThreadPoolExecutor(1)
        self.children: list[subprocess.Popen[bytes]] = []
        self.handles: dict[str, int] = {}  # pidfds, which cannot come to mean another process
        anchor_time()
        self.up = self.spawn(
            "up",
            [
                str(fabric),
                "up",
                str(file),
                "--dir",
                str(folder),
                "--base-port",
                str(base_port),
                "--seed",
                str(seed),
                *up_options,
            ],
        )
        listing = folder / "plant.json"
        wait_for(lambda: listing.exists() or self.up.poll() is not None, 150)
        if not listing.exists():
            self.stop()
            raise RuntimeError("the plant did not start: " + (folder / "logs" / "up.log").read_text())
        self.processes = {
            process["name"]: process for process in json.loads(listing.read_text())["processes"]
        }
        self.handles = {name: os.pidfd_open(process["pid"]) for name, process in self.processes.items()}

    def spawn(self, name: str, argv: list[str]) -> "subprocess.Popen[bytes]":
        """The child gets its signal when the thread that started it ends, so one thread starts them all."""
        return self.starter.submit(self.spawn_here, name, argv).result()

    def spawn_here(self, name: str, argv: list[str]) -> "subprocess.Popen[bytes]":
        (self.folder / "logs").mkdir(parents=True, exist_ok=True)
        ending = "TERM" if name == "up" or argv[0] == "timeout" else "KILL"  # those two pass it on
        with (self.folder / "logs" / f"{name}.log").open("ab") as log:
            child = subprocess.Popen(
                ["setpriv", "--pdeathsig", ending, *self.confine, *argv],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.children.append(child)
        return child

    def roles(self) -> dict[str, str]:
        return {name: process["role"] for name, process in self.processes.items()}

    def blank_record(self) -> Record:
        """The names come from the API. What it does not tell is as plant.toml has it."""
        roles = self.roles()
        replica = next(iter(roles))
        sources = {}
        for row in self.read(replica, "/api/v1/sources").body:
            audio_node = f"{row['site']}-node2" if "split" in row["name"] else row["node"]
            sources[row["name"]] = [row["node"], audio_node, row["node"]]
        destinations = {
            row["name"]: Destination(row["node"], (130 if "wall" in row["name"] else 80) * MS)
            for row in self.read(replica, "/api/v1/destinations").body
        }
        return Record(roles, sources, destinations)

    def adopt(self, names: list[str]) -> bool:
        """Takes charge of added processes, if `up` has started them all."""
        listed = {
            each["name"]: each for each in json.loads((self.folder / "plant.json").read_text())["processes"]
        }
        if not set(names) <= set(listed):
            return False
        for name in names:
            self.processes[name] = listed[name]
            self.handles[name] = os.pidfd_open(listed[name]["pid"])
        return True

    def seat(self, seat: str, newcomer: str) -> str:
        """Gives the seat to an adopted replica. Returns the name by which its predecessor can be watched."""
        leaver = f"{self.holder(seat)}, replaced"
        self.handles[leaver] = self.handles[seat]
        self.processes[seat], self.handles[seat] = self.processes.pop(newcomer), self.handles.pop(newcomer)
        self.seated[seat] = newcomer
        return leaver

    def holder(self, seat: str) -> str:
        return self.seated.get(seat, seat)

    def connect(self, name: str, timeout: float) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(urlsplit(self.processes[name]["url"]).netloc, timeout=timeout)

    def ask(self, name: str, method: str, path: str, body: Any = None, timeout: float = 3) -> Answer:
        connection = self.connect(name, timeout)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, (dict, list)) else body)
            response = connection.getresponse()
            confirmed = response.getheader("Fabric-Confirmed") == "true"
            return Answer(response.status, json.loads(response.read() or "{}"), confirmed)
        except (OSError, http.client.HTTPException):
            return Answer(0, {}, False)
        finally:
            connection.close()

    def read(self, name: str, path: str) -> Answer:
        """Asks until the replica can say, as a starved one may not at first."""
        deadline = time.monotonic() + 60
        while (answer := self.ask(name, "GET", path, timeout=30)).status in UNDECIDED:
            if time.monotonic() > deadline:
                raise RuntimeError(f"for a minute, {name} answered {path} with {answer}")
            time.sleep(0.1)
        return answer

    def is_healthy(self, name: str) -> bool:
        return self.ask(name, "GET", "/healthz").status == 200

    def has_ended(self, name: str, within: float = 0) -> bool:
        return bool(select.select([self.handles[name]], [], [], within)[0])

    def exit_status(self, name: str) -> str:
        own = [child for child in self.children if name in str(child.args)]
        return f"status {own[-1].poll()}" if own else "see logs/up.log"

    def signal(self, name: str, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handles[name], number)

    def start(self, name: str) -> None:
        old = self.handles[name]
        self.handles[name] = os.pidfd_open(self.spawn(name, self.processes[name]["argv"]).pid)
        os.close(old)

    def stop(self) -> None:
        for name in self.handles:
            self.signal(name, signal.SIGCONT)
        for child in reversed(self.children):
            child.terminate()
            child.wait(60)

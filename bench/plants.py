"""Starts real plants for the benchmarks, and reads their cost."""
import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, Sequence

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("FABRIC_BUILD", ROOT / "build"))
BASE_PORT = os.environ.get("FABRIC_BASE_PORT", "30000")


@contextlib.contextmanager
def started(command: Sequence[object], **options: Any) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen([str(word) for word in command], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def pinned(cpus: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus))]


def wait_until(condition: Callable[[], object], what: str, patience_s: float = 30) -> None:
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.02)


def cpu_seconds(pids: Iterable[int]) -> float:
    """User and kernel time of all their threads. The clock's id is the one that clock_getcpuclockid gives."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def fetch(url: str, body: Any = None) -> bytes:
    with urllib.request.urlopen(url, None if body is None else json.dumps(body).encode(), timeout=5) as reply:
        return bytes(reply.read())


class Plant:
    """The processes that `fabric up` has listed in a folder."""

    def __init__(self, folder: Path, launcher: "subprocess.Popen[str]") -> None:
        listing = folder / "plant.json"
        wait_until(lambda: listing.exists() or launcher.poll() is not None, "the plant plays")
        if not listing.exists():
            raise ChildProcessError("the plant did not start")
        self.folder = folder
        self.launcher = launcher.pid
        self.processes: list[Any] = json.loads(listing.read_text())["processes"]

    def each(self, key: str, role: str = "") -> list[Any]:
        return [process[key] for process in self.processes if role in ("", process["role"])]

    def counter(self, name: str, role: str) -> float:
        lines = (
            line for url in self.each("url", role) for line in fetch(f"{url}/metrics").decode().splitlines()
        )
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"fabric_{name}"))


@contextlib.contextmanager
def running(plant_text: str, prefix: Sequence[str] = (), options: Sequence[object] = ()) -> Iterator[Plant]:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "plant.toml").write_text(plant_text)
        command = [
            *prefix,
            BUILD / "fabric",
            "up",
            folder / "plant.toml",
            "--dir",
            folder,
            "--base-port",
            BASE_PORT,
            *options,
        ]
        with started(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as launcher:
            yield Plant(folder, launcher)

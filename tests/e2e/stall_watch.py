"""Finds when the host kept programs from running, without asking them, as a drill's StallWatch does."""
import multiprocessing
import os
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Callable, Iterator

NODE_STALL_S = 0.005  # a node writes a frame 8 ms ahead, and a probe may sleep through 2 ms of a stall
OTHER_STALL_S = 0.05  # half of a gateway's buffer, since a wait may span two readings


def probe(cpu: int, note: Callable[[], None]) -> None:
    """Notices if the CPU is taken away, as by a hypervisor."""
    os.sched_setaffinity(0, {cpu})
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    while True:
        due = time.monotonic() + 0.002
        time.sleep(0.002)
        if time.monotonic() > due + NODE_STALL_S:
            note()


def threads_under(pid: int) -> Iterator[tuple[Path, float, float]]:
    """Each with how long it has waited for a CPU, and what would be a stall."""
    with suppress(OSError):  # it may have ended
        is_node = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:2] == [b"node"]
        for thread in Path(f"/proc/{pid}/task").iterdir():
            waited = int((thread / "schedstat").read_text().split()[1]) / 1e9
            yield thread, waited, NODE_STALL_S if is_node else OTHER_STALL_S
            for child in (thread / "children").read_text().split():
                yield from threads_under(int(child))


def read_queues(pid: int, note: Callable[[], None]) -> None:
    before: dict[Path, float] = {}
    while True:
        for thread, waited, stall in threads_under(pid):
            if waited > before.get(thread, waited) + stall:
                note()
            before[thread] = waited
        time.sleep(0.1)


@contextmanager
def watching_for_stalls(pid: int, note: Callable[[], None]) -> Iterator[None]:
    """Other processes call `note` at each stall of that process or of its descendants."""
    watchers = [multiprocessing.Process(target=probe, args=(cpu, note)) for cpu in os.sched_getaffinity(0)]
    watchers.append(multiprocessing.Process(target=read_queues, args=(pid, note)))
    for watcher in watchers:
        watcher.start()
    try:
        yield
    finally:
        for watcher in watchers:
            watcher.kill()
            watcher.join()

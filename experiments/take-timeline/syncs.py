#!/usr/bin/env python3
"""Times syncs beside bursts of work on every CPU: ordinary, in real time, and kept off the writer's CPU."""

import multiprocessing
import os
import tempfile
import time

CPUS = sorted(os.sched_getaffinity(0))


def in_real_time(priority: int) -> None:
    os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(priority))


def burst(real_time: bool, cpus: list[int]) -> None:
    os.sched_setaffinity(0, cpus)
    if real_time:
        in_real_time(2)
    for _ in range(200):  # all at once, for 12 ms in every 20, as at a frame or a salvo
        time.sleep(0.02 - time.monotonic() % 0.02)
        while time.monotonic() % 0.02 < 0.012:
            pass


def write(cpus: list[int]) -> None:
    os.sched_setaffinity(0, cpus)
    in_real_time(3)
    times = []
    with tempfile.TemporaryFile(buffering=0) as file:
        for _ in range(300):
            began = time.monotonic()
            os.pwrite(file.fileno(), bytes(8192), 0)
            os.fdatasync(file.fileno())
            times.append(1e3 * (time.monotonic() - began))
            time.sleep(0.0047)
    print(*(f"p{share} {sorted(times)[3 * share]:.2f} ms" for share in (50, 90, 99)))


if __name__ == "__main__":
    for name, real, theirs, own in [("ordinary", False, CPUS, CPUS), ("real time", True, CPUS, CPUS),
                                    ("kept off", True, CPUS[:-1], CPUS[-1:])]:
        print(name, end=": ", flush=True)
        jobs = [multiprocessing.Process(target=burst, args=(real, theirs)) for _ in CPUS]
        jobs.append(multiprocessing.Process(target=write, args=(own,)))
        for job in jobs:
            job.start()
        for job in jobs:
            job.join()

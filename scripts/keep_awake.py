"""Keeps a CPU from halting until the parent process ends. Usage: keep_awake.py CPU

A virtual CPU that has halted must queue on its host to wake, which can take tens of milliseconds. One that
is kept busy is seldom held up. Any other thread takes the CPU from this one at once. See journal/ci-lanes.md.
"""
import os
import sys


def main() -> None:
    parent = os.getppid()
    os.sched_setaffinity(0, {int(sys.argv[1])})
    os.nice(19)  # the kernel then counts this time apart, so a drill does not take it for a stranger's work
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while os.getppid() == parent:
        for _ in range(10_000):
            pass
        os.sched_yield()  # the idle policy does not give way to a process of another session


if __name__ == "__main__":
    main()

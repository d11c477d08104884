#!/usr/bin/env python3
"""The cores and memory of a playing plant, without credentials and with. Usage: credentials.py PLANT.toml"""
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Iterator

from plants import BUILD, cpu_seconds, running

SECONDS = 5


@contextlib.contextmanager
def secrets_for(plant_text: str) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as name:
        file, secrets = Path(name, "plant.toml"), Path(name, "secrets")
        file.write_text(plant_text)
        subprocess.run([BUILD / "fabric", "credentials", file, secrets], check=True, capture_output=True)
        yield secrets


def proportional_mib(pid: int) -> float:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("Pss:")) / 1024


def measure(name: str, plant_text: str, *options: object) -> None:
    with running(plant_text, options=options) as plant:
        time.sleep(1)
        groups = plant.each("pid"), plant.each("pid", "registry")
        before = [cpu_seconds(pids) for pids in groups]
        time.sleep(SECONDS)
        cores, replicas = ((cpu_seconds(pids) - was) / SECONDS for pids, was in zip(groups, before))
        memory = sum(map(proportional_mib, groups[0]))
        print(f"{name}: {cores:.2f} cores, of which replicas {replicas:.2f}; {memory:.0f} MiB", flush=True)


if __name__ == "__main__":
    text = Path(sys.argv[1]).read_text()
    measure("without credentials", text)
    with secrets_for(text) as folder:
        measure("with credentials", text, "--credentials", folder)

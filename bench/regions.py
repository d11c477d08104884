#!/usr/bin/env python3
"""What one process costs to start, alone, as Larkspurs are added as regions: regions.py [RUNS]."""
import contextlib
import re
import sys
import tempfile
from pathlib import Path

from plants import BUILD, ROOT, cpu_seconds, fetch, started, wait_until

BASE_PORT = 7000
PROCESSES = [("registry", "room1-registry"), ("router", "core-red1"), ("node", "room1-node01")]


def torus(cameras: int) -> str:
    """A hundred regions, each tied to four, of which it imports that many cameras of each venue."""
    text = (ROOT / "plants/ten-regions.toml").read_text()
    parts = [text[: text.index("[[region]]")].replace("r{001..010}", "r{001..100}")]
    for number in range(100):
        near = [f"r{(number + step) % 100 + 1:03}" for step in (1, 10, -1, -10)]
        parts.append(
            f'[[region]]\nname = "r{number + 1:03}"\n'
            f'imports = "{{{",".join(near)}}}-venue{{1..6}}-cam{{001..{cameras:03}}}"\n'
            f'[[link]]\neach = "plane"\na = "r{number + 1:03}-core-{{plane}}1"\n'
            f'b = "{{{near[0]},{near[1]}}}-core-{{plane}}1"\nplane = "{{plane}}"\ndelay = "2ms"\n'
        )
    return "\n".join([*parts, text.partition("# The cores.")[2]])


def cost(text: str, role: str, name: str) -> tuple[float, float, float]:
    """CPU milliseconds until it answers, and then its resident and peak MiB."""
    with tempfile.TemporaryDirectory() as folder:
        plant, log = Path(folder) / "plant.toml", Path(folder) / "log"
        plant.write_text(text)
        which = ["--region", "r001", "--name", f"r001-{name}"] if "[[region]]" in text else ["--name", name]
        command = [BUILD / "fabric", role, plant, "--dir", folder, "--base-port", BASE_PORT, "--no-real-time"]
        with log.open("w") as output, started([*command, *which], stderr=output, stdout=output) as process:

            def answers() -> bool:
                assert process.poll() is None, log.read_text()
                address = re.search(r"with HTTP on (\S+)", log.read_text())
                with contextlib.suppress(OSError):
                    return bool(address and fetch(f"http://{address[1]}/healthz"))
                return False

            wait_until(answers, f"{name} answers")
            spent = cpu_seconds([process.pid])
            status = Path(f"/proc/{process.pid}/status").read_text()
        for link in filter(Path.is_symlink, Path(folder).rglob("*")):
            link.resolve().unlink(missing_ok=True)  # its rings, in shared memory, which only `up` tidies
    resident, peak = (int(re.findall(rf"{key}:\s+(\d+)", status)[0]) / 1024 for key in ("VmRSS", "VmHWM"))
    return spent * 1e3, resident, peak


def main() -> None:
    ten = (ROOT / "plants/ten-regions.toml").read_text()
    plants = {
        "one Larkspur": (ROOT / "plants/larkspur.toml").read_text(),
        "ten, one registry": (ROOT / "plants/ten-larkspurs.toml").read_text(),
        "ten regions, a tenth imported": ten,
        "ten regions, all imported": re.sub("imports = .*\n", "", ten),
        "a hundred, a tenth of four imported": torus(40),
        "a hundred, all of four imported": torus(400),
    }
    for _ in range(int(sys.argv[1]) if len(sys.argv) > 1 else 3):
        for title, text in plants.items():
            prefix = "r01-" if "r{01..10}" in text else ""
            costs = [(role, *cost(text, role, prefix + name)) for role, name in PROCESSES]
            cells = [f"{role} {ms:4.0f} ms {now:4.0f}/{peak:3.0f} MiB" for role, ms, now, peak in costs]
            print(f"{title:36}", *cells, sep="  ")


if __name__ == "__main__":
    main()

"""Runs clang-tidy on each folder that holds one of the given files. Usage: tidy.py FILE...

Nearly all of its time goes on the libraries' headers, so the sources of one target are joined and checked
once. They are copied together and not included, because some checks look only at the main file.

A pass is remembered, for every checkout, under a digest of all that it depends on.
"""
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build-tidy"
PASSES = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fabric-tidy"
LENIENCE = "-Wno-unknown-warning-option -Wno-error -fno-caret-diagnostics"  # the options are GCC's

Unit = tuple[str, list[Path]]  # a compiler's command up to its output, and the sources that share it


def parts_of(source: Path) -> list[Path]:
    """The files that one of CMake's unity sources includes, or else the source itself."""
    if source.parent.name != "Unity":
        return [source]
    return [Path(name) for name in re.findall(r'#include "(.*)"', source.read_text())]


def units_in(folders: set[Path]) -> list[Unit]:
    sources: dict[tuple[str, str, Path], list[Path]] = defaultdict(list)
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        source = Path(entry["file"])
        command, output = entry["command"].split(" -o ")
        for part in parts_of(source):
            if part.parent in folders:
                sources[command, output.partition(".dir/")[0], part.parent].append(part)
    return [(command, files) for (command, _, _), files in sources.items()]


@cache
def digest_of(file: Path) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()


@cache
def checker() -> str:
    version = subprocess.run(["clang-tidy", "--version"], capture_output=True, text=True, check=True).stdout
    return version + digest_of(ROOT / ".clang-tidy") + digest_of(Path(__file__))


def record_of(command: str, joined: Path) -> Path | None:
    """Where a pass of this source is noted. None if a header is missing, which clang-tidy will say."""
    as_clang = f"clang++ {command.split(' ', 1)[1]} {LENIENCE} -M '{joined}'"
    rule = subprocess.run(as_clang, shell=True, cwd=BUILD, capture_output=True, text=True)
    if rule.returncode != 0:
        return None
    headers = shlex.split(rule.stdout.replace("\\\n", ""))[2:]  # after the target and the source
    facts = [checker(), command, digest_of(joined)]
    facts += [f"{name} {digest_of(BUILD / name)}" for name in headers]
    return PASSES / hashlib.sha256("\n".join(facts).replace(str(ROOT), "").encode()).hexdigest()


def passes(unit: Unit, folder: Path) -> bool:
    command, sources = unit
    lines = [
        (f"{source}:{number}", line)
        for source in sources
        for number, line in enumerate(source.read_text().split("\n"), 1)
    ]
    joined = folder / "joined.cpp"
    folder.mkdir(parents=True, exist_ok=True)
    joined.write_text("\n".join(line for _, line in lines))
    record = record_of(command, joined)
    if record and record.exists():
        return True
    entry = {"directory": str(BUILD), "file": str(joined), "command": f"{command} {LENIENCE} -c '{joined}'"}
    (folder / "compile_commands.json").write_text(json.dumps([entry]))
    run = subprocess.run(
        ["clang-tidy", "--quiet", "-p", folder, joined], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    place = re.escape(str(joined)) + r":(\d+)"
    print(re.sub(place, lambda found: lines[int(found[1]) - 1][0], run.stdout.decode()), end="", flush=True)
    if record and run.returncode == 0:
        PASSES.mkdir(parents=True, exist_ok=True)
        record.touch()
    return run.returncode == 0


def main() -> int:
    units = units_in({Path(file).resolve().parent for file in sys.argv[1:]})
    units.sort(key=lambda unit: -len(unit[1]))  # so that no long one is left for last
    folders = [BUILD / "tidy" / str(number) for number in range(len(units))]
    with ThreadPoolExecutor(int(os.environ["JOBS"])) as pool:
        return 0 if all(list(pool.map(passes, units, folders))) else 1


if __name__ == "__main__":
    sys.exit(main())

"""Runs clang-tidy on each folder that holds one of the given files. Usage: tidy.py FILE...

Nearly all of its time goes on the libraries' headers, so the sources of one target are joined and checked
once. They are copied together and not included, because some checks look only at the main file.
"""
import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD = Path(__file__).resolve().parents[1] / "build-tidy"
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
    entry = {"directory": str(BUILD), "file": str(joined), "command": f"{command} {LENIENCE} -c '{joined}'"}
    (folder / "compile_commands.json").write_text(json.dumps([entry]))
    run = subprocess.run(
        ["clang-tidy", "--quiet", "-p", folder, joined], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    place = re.escape(str(joined)) + r":(\d+)"
    print(re.sub(place, lambda found: lines[int(found[1]) - 1][0], run.stdout.decode()), end="", flush=True)
    return run.returncode == 0


def main() -> int:
    units = units_in({Path(file).resolve().parent for file in sys.argv[1:]})
    units.sort(key=lambda unit: -len(unit[1]))  # so that no long one is left for last
    folders = [BUILD / "tidy" / str(number) for number in range(len(units))]
    with ThreadPoolExecutor(int(os.environ["JOBS"])) as pool:
        return 0 if all(list(pool.map(passes, units, folders))) else 1


if __name__ == "__main__":
    sys.exit(main())

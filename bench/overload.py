"""Clean frames a second as a plant's load passes what its CPUs can carry.

Each load is a match day on half of Larkspur, with sources, destinations and takes scaled to that percentage.
Real runs need root, and go side by side, each on CPUs and in a network namespace of its own.
"""
import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path

import variants


def write_drill(folder: Path, load: int, seconds: int, warm_up: int) -> Path:
    scale = load / 100
    plant = variants.half().replace("cam{001..400}", f"cam{{0001..{round(400 * scale):04}}}")
    plant = plant.replace("mon{0001..1500}", f"mon{{0001..{round(1500 * scale):04}}}")
    (folder / "plant.toml").write_text(plant)
    drill = folder / "drill.toml"
    drill.write_text(
        f'plant = "plant.toml"\nseconds = {seconds}\nwarm_up_s = {warm_up}\nsettle_s = 1\n'
        f"traffic = {{ changes_per_s = {round(300 * scale)}, salvo_routes = {round(250 * scale)} }}\n"
    )
    return drill


def describe(load: int, path: Path) -> str:
    if not path.exists() or path.stat().st_size == 0:
        return f"load {load}: no report, after {path.with_name('output').read_text()[-150:]!r}"
    report = json.loads(path.read_text())
    frames, singles = report["frames"], report["take_ms"]["single"]
    shares = {cause: round(100 * count / frames["total"], 1) for cause, count in frames["unclean"].items()}
    lost = ", ".join(f"{cause} {share}%" for cause, share in shares.items() if share)
    return (
        f"load {load}: {frames['clean'] / report['seconds']:.0f} clean/s, "
        f"{100 * report['clean_share']:.3f}%, "
        f"{report['cores']:.2f} cores, singles failed {singles['failed']}/{singles['count']}, "
        f"{lost}; {report['violation_counts']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", type=int, nargs="+")
    parser.add_argument("--lab", default="build/fabric-lab")
    parser.add_argument("--cpus", type=int, default=6, help="for each load")
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--warm-up", type=int, default=3)
    parser.add_argument("--limit", type=int, default=110, help="seconds, after which a run is given up")
    options = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < options.cpus * len(options.loads):
        parser.error("there are too few CPUs for so many loads")
    with tempfile.TemporaryDirectory() as scratch:
        runs = []
        for place, load in enumerate(options.loads):
            folder = Path(scratch, str(place))
            folder.mkdir()
            own = ",".join(map(str, cpus[place * options.cpus:][:options.cpus]))
            drill = write_drill(folder, load, options.seconds, options.warm_up)
            command = ["taskset", "-c", own, "unshare", "--net"]
            command += ["sh", "-c", 'ip link set lo up && exec "$@"', "-"]
            command += ["timeout", "-k", "5", str(options.limit), options.lab, "drill", str(drill)]
            command += ["--cpus", str(options.cpus), "--seed", "1"]
            command += ["--keep", str(folder / "plant"), "--report", str(folder / "report.json")]
            with (folder / "output").open("w") as output:
                runs.append((load, folder, subprocess.Popen(command, stdout=output, stderr=output)))
        for load, folder, run in runs:
            run.wait()
            print(describe(load, folder / "report.json"), flush=True)


if __name__ == "__main__":
    main()

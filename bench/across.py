#!/usr/bin/env python3
"""Runs match day on separate machines: `prepare` once, `steer`, `run` and `bare` on each, then `verdict`.

To compare builds, give each run its own --build and --name. See docs/scale.md.
"""

import argparse
import gzip
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

import bare_salvo
import dates
import phases

HERE = Path(__file__).resolve().parent
LAUNCH_S = 32  # from the dates' check until the judged part
WITNESS_S = 12  # to load the plant and open the rings, which for ten Larkspurs takes over 4 s
FIRST_PORT = 7000  # which is the first replica's
STARVED = 0.2  # the share of its CPU time that a machine may lose to its host

# A failed salvo counts as infinitely slow, so the limit on p99 also lets no more than 1% fail.
LIMITS = """
[at_least]
clean_share = 0.9999

[at_most]
take_ms.salvo.p99 = 200
"""


def prepare(options: argparse.Namespace) -> None:
    """The last address is the operators' machine, and the rest are dealt out by hosts.py."""
    folder: Path = options.folder
    folder.mkdir(parents=True)
    addresses = options.addresses.read_text().split()
    (folder / "addresses").write_text("\n".join(addresses))
    with (folder / "plant.toml").open("w") as plant:
        command = [HERE / "hosts.py", str(options.larkspurs), folder / "addresses", *options.shape]
        subprocess.run(command, stdout=plant, check=True)
    subprocess.run([options.build / "fabric", "check", folder / "plant.toml"], check=True)
    regions = max(round(options.larkspurs), 1)
    (folder / "drill.toml").write_text(
        f'plant = "plant.toml"\nseconds = {options.seconds}\nseed = {options.seed}\n'
        f"traffic = {{ changes_per_s = {600 * regions}, salvo_interval_s = {2 / regions}, "
        "salvo_routes = 500, cold_share = 0.25, surge_factor = 5, zipf = 0.8, fixed_share = 0.1, "
        f"breakaway_share = {options.breakaways}"
        + (f", regions = {regions} }}\n" if regions > 1 else " }\n")
        + LIMITS
    )
    (folder / "seed").write_text(str(options.seed))
    credentials = [options.build / "fabric", "credentials", folder / "plant.toml", folder / "secrets"]
    subprocess.run(credentials, check=True)


def steer(options: argparse.Namespace) -> None:
    """Keeps this machine's date to the operators', as root, until it is ended."""
    addresses = (options.folder / "addresses").read_text().split()
    if options.address == addresses[-1]:
        rules = ["local stratum 1", *(f"allow {each}" for each in sorted(set(addresses)))]
    else:
        rules = [f"server {addresses[-1]} iburst minpoll -2 maxpoll -2 filter 5", "makestep 0.002 5"]
    os.execvp(options.chronyd, [options.chronyd, "-d", "-u", "root", *rules])


def counters() -> dict[str, float]:
    stat = {line.split()[0]: line.split()[1:] for line in Path("/proc/stat").read_text().splitlines()}
    user, nice, system, idle, waiting, hard, soft, stolen = (int(ticks) / 100 for ticks in stat["cpu"][:8])
    network = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in network if "Udp:" in line)
    return {
        "seconds": time.monotonic(),
        "cpu_s": user + nice + system + hard + soft,
        "idle_s": idle + waiting,
        "withheld_s": stolen,
        "datagrams": int(values[names.index("InDatagrams")]),
        "task_switches": int(stat["ctxt"][0]),
    }


def sleep_until(date: float) -> None:
    time.sleep(max(date - time.time(), 0))


class Viewer:
    def __init__(self, secrets: Path) -> None:
        self.trust = ssl.create_default_context(cafile=secrets / "authority.pem")
        self.headers = {"Authorization": f"Bearer {(secrets / 'viewer.token').read_text().strip()}"}

    def get(self, url: str) -> bytes:
        request = urllib.request.Request(url, headers=self.headers)
        with urllib.request.urlopen(request, context=self.trust, timeout=5) as reply:
            return bytes(reply.read())


def metrics(kept: Path, viewer: Viewer) -> bytes:
    """Of every process on this machine. The judge reads none of them, but they explain a bad run."""
    processes = json.loads((kept / "plant.json").read_text())["processes"]
    return b"".join(viewer.get(f"{process['url']}/metrics") for process in processes)


def look_up_phases(record: Path, replica: str, viewer: Viewer) -> list[Any]:
    def get(path: str) -> Any:
        try:
            return json.loads(viewer.get(f"https://{replica}:{FIRST_PORT}{path}"))
        except OSError as error:  # the table counts those that it lacks
            print(f"{path}: {error}", file=sys.stderr)
            return {}

    return phases.look_up(json.loads(record.read_text()), get)


def run(options: argparse.Namespace) -> None:
    folder: Path = options.folder
    addresses = (folder / "addresses").read_text().split()
    reference = addresses[-1]
    if options.address == reference:
        dates.serve(reference)
    sleep_until(options.begin - LAUNCH_S - 3)
    before, doubt = dates.behind(reference)
    sleep_until(options.begin - LAUNCH_S)
    out: Path = options.out / options.name
    out.mkdir(parents=True, exist_ok=True)

    with tempfile.TemporaryDirectory() as name:
        work = Path(name)
        kept: Path = options.dir or work / "run"
        common: list[Any] = ["--credentials", folder / "secrets"]
        witness = [options.build / "fabric-lab", "witness", folder / "drill.toml", *common]
        witness += ["--begin", str(options.begin), "--record", work / "record.json"]
        up = None
        if options.address == reference:
            witness += ["--operate", "--look-up-last"]
        else:
            launch: list[Any] = [options.build / "fabric", "up", folder / "plant.toml"]
            launch += ["--host", options.address, "--dir", kept]
            launch += ["--test-signal", "--seed", (folder / "seed").read_text()]
            witness += ["--dir", kept, *(["--late"] if kept.exists() else [])]
            (kept / "plant.json").unlink(missing_ok=True)
            up = subprocess.Popen([*launch, *common])
        try:
            sleep_until(options.begin - WITNESS_S)
            while up and up.poll() is None and not (kept / "plant.json").exists():
                time.sleep(0.1)
            watching = subprocess.Popen(witness)
            sleep_until(options.begin)
            first = counters()
            samples = phases.sample_cpus(lambda: watching.poll() is not None)
            if watching.returncode != 0:
                sys.exit("the witness failed")
            used = {key: value - first[key] for key, value in counters().items()}
            viewer = Viewer(folder / "secrets")
            if not up:  # first, since the replicas only linger
                salvos = look_up_phases(work / "record.json", addresses[0], viewer)
                phases.save(out / "phases.json.gz", salvos)
            after, _ = dates.behind(reference)
            machine = {"address": options.address, "date_off_s": max(abs(before), abs(after)) + doubt, **used}
            machine["half_trip_s"] = doubt
            phases.save(out / f"cpus-{options.address}.json.gz", {**machine, "samples": samples})
            (out / f"machine-{options.address}.json").write_text(json.dumps(machine))
            record = gzip.compress((work / "record.json").read_bytes())
            (out / f"record-{options.address}.json.gz").write_bytes(record)
            if up:
                (out / f"metrics-{options.address}.gz").write_bytes(gzip.compress(metrics(kept, viewer)))
            # The operators are still looking salvos up, and the others comparing their dates.
            time.sleep(options.linger)
        finally:
            if up:
                up.terminate()
                up.wait()
                shutil.make_archive(str(out / f"logs-{options.address}"), "gztar", kept / "logs")


def bare(options: argparse.Namespace) -> None:
    """The bare loop, and bare salvos through its traffic: what these machines allow any product."""
    kinds, _ = phases.places(options.folder / "plant.toml")
    replicas, rooms, cores, venues = (
        [each for each in kinds if kinds[each] == kind] for kind in ("replica", "room", "core", "venue")
    )
    addresses = (options.folder / "addresses").read_text().split()
    if len(set(addresses)) < len(addresses):
        sys.exit("the bare loop needs an address for each machine")
    machines = bare_salvo.Machines(replicas, rooms, cores, venues, addresses[-1])
    os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(2))  # as the product's media has
    loop = None
    if options.address in rooms + cores + venues:
        command = [options.build / "bare_across", "--address", options.address, "--begin", str(options.begin)]
        command += ["--seconds", str(options.seconds), "--rooms", *rooms, "--cores", *cores]
        command += ["--venues", *venues, *options.loop]
        loop = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    salvos = bare_salvo.play(machines, options.address, options.begin, options.seconds)
    said = loop.communicate()[0] if loop else ""
    if loop and loop.returncode != 0:
        sys.exit("the bare loop failed")
    counts = re.findall(r"(\d+) ms ahead: (\d+) of (\d+)", said)
    frames = {ahead: [int(clean), int(total)] for ahead, clean, total in counts}
    out: Path = options.out / options.name
    out.mkdir(parents=True, exist_ok=True)
    phases.save(out / f"bare-{options.address}.json.gz", {"salvos": salvos, "frames": frames})


def verdict(options: argparse.Namespace) -> None:
    found = options.out.rglob(f"{options.name}/machine-*.json")
    machines: list[Any] = [json.loads(path.read_text()) for path in found]
    addresses = set((options.folder / "addresses").read_text().split())
    if absent := addresses - {each["address"] for each in machines}:
        sys.exit(f"{options.name} has no record from {', '.join(sorted(absent))}")
    print("address cores_busy withheld_share datagrams/s task_switches/s")
    starved: list[str] = []
    for each in sorted(machines, key=lambda each: str(each["address"])):
        lost = each["withheld_s"] / (each["cpu_s"] + each["idle_s"] + each["withheld_s"])
        rates = [each[key] / each["seconds"] for key in ("cpu_s", "datagrams", "task_switches")]
        figures = f"{rates[0]:.2f} {lost:.3f} {rates[1]:.0f} {rates[2]:.0f}"
        print(each["address"], figures, "starved" if lost > STARVED else "")
        starved += [each["address"]] if lost > STARVED else []
    within = 1000 * max(each["date_off_s"] for each in machines)
    with tempfile.TemporaryDirectory() as name:
        for path in options.out.rglob(f"{options.name}/record-*.json.gz"):
            (Path(name) / path.stem).write_bytes(gzip.decompress(path.read_bytes()))
        command = [options.build / "fabric-lab", "verdict", options.folder / "drill.toml"]
        command += ["--records", *Path(name).iterdir(), "--clocks-within-ms", f"{within:.2f}"]
        command += ["--starved", *starved] if starved else []
        command += options.judging
        sys.stdout.flush()
        report = options.out / f"{options.name}.json"
        report.unlink(missing_ok=True)
        status = subprocess.run([*command, "--report", report]).returncode
    if report.exists():
        half_trip_ms = 1000 * phases.at_share((each["half_trip_s"] for each in machines), 0.5)
        phases.print_table(options.out, options.name, options.folder / "plant.toml", half_trip_ms)
    sys.exit(status)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=HERE.parent / "build", help="where the programs are")
    steps = parser.add_subparsers(required=True)
    step = {each: steps.add_parser(each.__name__) for each in (prepare, steer, run, bare, verdict)}
    for function, each in step.items():
        each.set_defaults(step=function)
        each.add_argument("folder", type=Path, help="of the plant, its drill and its credentials")
    step[prepare].add_argument("addresses", type=Path, help="those for hosts.py, then the operators' own")
    step[prepare].add_argument("--larkspurs", type=float, default=1)
    step[prepare].add_argument("--seconds", type=int, default=400)
    step[prepare].add_argument("--seed", type=int, default=1)
    step[prepare].add_argument("--breakaways", type=float, default=0.05, help="0 if clocks cannot be proven")
    step[prepare].add_argument("--shape", type=str.split, default=[], help="more options for hosts.py")
    step[steer].add_argument("--chronyd", default="chronyd", help="the program")
    for function in (steer, run, bare):
        step[function].add_argument("--address", required=True, help="of this machine")
    step[run].add_argument("--begin", type=int, required=True, help="a Unix time, 40 s or more ahead")
    step[run].add_argument("--dir", type=Path, help="the plant's, to run it again after a power cut")
    step[run].add_argument("--linger", type=float, default=12, help="seconds to play on after the end")
    step[bare].add_argument("--begin", type=int, required=True, help="a Unix time, 5 s or more ahead")
    step[bare].add_argument("--seconds", type=int, default=60)
    step[bare].add_argument("--loop", type=str.split, default=[], help="more options for bare_across")
    step[verdict].add_argument("--judging", type=str.split, default=[], help="options for fabric-lab verdict")
    for function in (run, bare, verdict):
        step[function].add_argument("--out", type=Path, required=True, help="the folder of records")
        step[function].add_argument("--name", default="report", help="of this run, among those in --out")
    options = parser.parse_args()
    options.step(options)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs match day in Larkspurs that are regions, on separate machines. See docs/scale.md.

`prepare` once, `steer` and `run` on each machine, then `verdict`. `rehearse` is `run` for all of them here.
"""

import argparse
import contextlib
import functools
import itertools
import json
import lzma
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import across
import dates
import hosts
import phases
from across import sleep_until

LAUNCH_S = 48  # from the cold start until the judged part: a start may take 30 s, and then a witness's own
REGION_PORTS = 600  # a Larkspur on 44 machines takes 525
IMPORTED_CAMERAS = 0.1  # of each other region's
MOST = {"live_s": 30, "failed_share": 0.01, "busiest_thread": 0.5}
OVER_ONE = 1.2  # times one region's figure

Child = subprocess.Popen[bytes]


def machines_of_region(shape: argparse.Namespace) -> list[str]:
    """The kind of each, in the order of the file of addresses."""
    counts = {
        "room": hosts.ROOMS * shape.room_machines,
        "core": shape.core_machines,
        "venue": shape.all_venue_machines,
        "replica": shape.replica_machines,
        "operator": 1,
    }
    return [kind for kind, count in counts.items() for _ in range(count)]


class RegionWriter(hosts.Writer):
    def __init__(self, shape: argparse.Namespace, name: str, addresses: list[str]) -> None:
        of: dict[str, list[str]] = {kind: [] for kind in ("room", "core", "venue", "replica")}
        for kind, address in zip(machines_of_region(shape)[:-1], addresses):
            of[kind].append(address)

        def shared(machines: list[str], users: int) -> Iterator[str]:
            return (machines[user * len(machines) // users] for user in range(users))

        in_order = itertools.chain(
            shared(of["replica"] or of["room"], hosts.ROOMS),
            of["room"],
            shared(of["core"], len(hosts.PLANES_MS) * shape.core_routers),
            shared(of["venue"], shape.venues * shape.venue_machines),
        )
        super().__init__(shape, in_order)
        self.name = name
        self.venues: int = shape.venues
        self.cameras = round(400 * self.share)

    def machine(self, site: str) -> dict[str, object]:
        return {**super().machine(site), "region": self.name}

    def write(self, others: list[str], imported_share: float) -> None:
        def venues(regions: list[str], cameras: int) -> list[str]:
            return [f"{region}-venue{{1..{self.venues}}}-cam{{1..{cameras}}}" for region in regions]

        name = self.name
        imports = venues(others, math.ceil(IMPORTED_CAMERAS * self.cameras))
        hosts.entry("region", name=name, ports=REGION_PORTS, imports=imports or False)
        self.replicas(name)
        for number in range(1, hosts.ROOMS + 1):
            self.room(name, f"{name}-room{number}")
        self.core(name)
        for number, delay in enumerate(hosts.VENUES_MS[:self.venues], 1):
            self.venue(name, f"{name}-venue{number}", delay)
        monitors = round(3000 * self.share)
        away = round(imported_share * monitors) if others else 0
        for first, last, sources in (1, away, imports), (away + 1, monitors, venues([name], self.cameras)):
            if first <= last:
                watchers = f"{name}-room{{1..{hosts.ROOMS}}}-mon{{{first}..{last}}}"
                audience = {"destinations": watchers, "sources": sources, "zipf": 0.8, "cold": 0.1}
                hosts.entry("audience", region=name, **audience)

    def tie(self, number: int, other: int) -> None:
        """One line in each plane. A region's lines are spread over its core routers."""
        for plane in hosts.PLANES_MS:
            a, b = (f"r{each}-core-{plane}{(number + other) % self.cores + 1}" for each in (number, other))
            hosts.entry("link", a=a, b=b, plane=plane, delay="2ms", **self.wan)


def prepare(options: argparse.Namespace) -> None:
    folder: Path = options.folder
    kinds = machines_of_region(options)
    addresses = options.addresses.read_text().split()[:options.regions * len(kinds)]
    if len(set(addresses)) < options.regions * len(kinds):
        sys.exit(f"{options.addresses}: each region needs addresses of its own, for: {' '.join(kinds)}")
    names = [f"r{number}" for number in range(1, options.regions + 1)]
    if options.cut and (options.cut not in names or options.cut_at + options.cut_for >= options.seconds):
        sys.exit(f"--cut must be one of {' '.join(names)}, and end before the run does")
    options.control_only = not options.full_media
    folder.mkdir(parents=True)
    (folder / "addresses").write_text("\n".join(addresses))
    with (folder / "plant.toml").open("w") as plant, contextlib.redirect_stdout(plant):
        levels = hosts.FULL_LEVELS if options.full_media else hosts.THIN_LEVELS
        print(hosts.HEAD.format(levels=levels, offset=options.link_offset))
        if options.tick:
            print(f'tick = "{options.tick}"')
        for at, name in enumerate(names):
            writer = RegionWriter(options, name, addresses[at * len(kinds):])
            writer.write([each for each in names if each != name], options.imported_share)
            for earlier in range(at):
                writer.tie(earlier + 1, at + 1)
    subprocess.run([options.build / "fabric", "check", folder / "plant.toml"], check=True)
    (folder / "drill.toml").write_text(
        f'plant = "plant.toml"\nseconds = {options.seconds}\nseed = {options.seed}\n'
        f"traffic = {{ changes_per_s = {600 * options.larkspurs}, salvo_interval_s = 2, "
        f"salvo_routes = {round(500 * options.larkspurs)}, cold_share = 0.25, surge_factor = 5, zipf = 0.8, "
        f"fixed_share = 0.1, breakaway_share = 0, imported_share = {options.imported_share} }}\n"
    )
    places = {
        address: {"region": names[at // len(kinds)], "kind": kinds[at % len(kinds)]}
        for at, address in enumerate(addresses)
    }
    settings = {key: getattr(options, key) for key in ("seed", "seconds", "cut", "cut_at", "cut_for")}
    (folder / "run.json").write_text(json.dumps({**settings, "machines": places}))
    credentials = [options.build / "fabric", "credentials", folder / "plant.toml", folder / "secrets"]
    subprocess.run(credentials, check=True)


class RegionClient(across.Viewer):
    """Asks one region's replicas about that region alone."""

    def __init__(self, folder: Path, region: str) -> None:
        super().__init__(folder / "secrets")
        self.headers["Fabric-Region"] = region
        first = across.FIRST_PORT + REGION_PORTS * (int(region[1:]) - 1)
        tables = tomllib.loads((folder / "plant.toml").read_text())
        replicas = [each for each in tables["registry"] if each["region"] == region]
        self.urls = [f"https://{each['address']}:{first + 3 * at}" for at, each in enumerate(replicas)]

    def read(self, path: str) -> Any:
        try:
            return json.loads(self.get(self.urls[0] + path))
        except OSError:  # the table counts those that it lacks
            return {}

    def await_live(self, since: float, give_up: float) -> float | None:
        """The seconds until a replica with a quorum has said that every destination is live."""
        for url in itertools.cycle(self.urls):
            if time.time() > give_up:
                break
            request = Request(f"{url}/api/v1/destinations", headers=self.headers)
            with contextlib.suppress(OSError), urlopen(request, context=self.trust, timeout=5) as reply:
                states = {row["status"] for row in json.load(reply)}
                if states == {"live"} and reply.headers["Fabric-Confirmed"] == "true":
                    return time.time() - since
            time.sleep(0.5)
        return None


def replicas_threads(processes: list[Any]) -> dict[str, float]:
    """The CPU seconds so far of each of their threads."""
    return {
        f"{each['name']} {(thread / 'comm').read_text().strip()} {thread.name}":
            int((thread / "schedstat").read_text().split()[0]) / 1e9
        for each in processes if each["role"] == "registry"
        for thread in Path(f"/proc/{each['pid']}/task").iterdir()
    }


@dataclass
class Machine:
    """One machine's part of a run."""

    options: argparse.Namespace
    settings: Any
    work: Path

    def __post_init__(self) -> None:
        self.folder: Path = self.options.folder
        self.address: str = self.options.address
        self.begin: int = self.options.begin
        self.end: int = self.begin + self.settings["seconds"]
        self.region, self.kind = (self.settings["machines"][self.address][key] for key in ("region", "kind"))
        self.kept: Path = self.work / "run"
        self.out: Path = self.options.out / self.options.name
        self.out.mkdir(parents=True, exist_ok=True)
        self.is_cut: bool = self.settings["cut"] == self.region
        self.cut_at: float = self.begin + self.settings["cut_at"]
        self.back_at: float = self.cut_at + self.settings["cut_for"]
        self.processes: list[Any] = []  # of the plant, here
        self.facts: dict[str, Any] = {"address": self.address, "region": self.region, "kind": self.kind}

    def start(self, program: str, *words: Any) -> Child:
        command = [self.options.build / program, *words, "--region", self.region]
        return subprocess.Popen([*command, "--credentials", self.folder / "secrets"])

    def witness(self, *words: Any) -> Child:
        record = ["--begin", str(self.begin), "--record", self.work / "record.json"]
        return self.start("fabric-lab", "witness", self.folder / "drill.toml", *record, *words)

    def note(self, **facts: Any) -> None:
        """At once, so that a run which fails later still says how its start went."""
        self.facts.update(facts)
        (self.out / f"machine-{self.address}.json").write_text(json.dumps(self.facts))

    def measure(self, witness: Child) -> None:
        sleep_until(self.begin)
        first, threads = across.counters(), replicas_threads(self.processes)
        samples = phases.sample_cpus(lambda: time.time() >= self.end)
        used = {key: value - first[key] for key, value in across.counters().items()}
        shares = {name: (spent - threads.get(name, 0)) / used["seconds"]
                  for name, spent in replicas_threads(self.processes).items()}
        self.note(**used, threads=shares)
        phases.save(self.out / f"cpus-{self.address}.json.gz", {"address": self.address, "samples": samples})
        if witness.wait() != 0:
            sys.exit("the witness failed")
        record = (self.work / "record.json").read_bytes()
        if self.kind == "operator":  # first, since the replicas only linger
            self.look_up_phases(json.loads(record))
        # One list of destinations is much like the last, and further from it than gzip looks back.
        far = [{"id": lzma.FILTER_LZMA2, "preset": 1, "dict_size": 16 << 20}]
        (self.out / f"record-{self.address}.json.xz").write_bytes(lzma.compress(record, filters=far))

    def look_up_phases(self, record: Any) -> None:
        own = self.out / self.region / self.options.name  # where the table looks for them
        own.mkdir(parents=True, exist_ok=True)
        client = RegionClient(self.folder, self.region)
        phases.save(own / "phases.json.gz", phases.look_up(record, client.read))

    def operate(self) -> None:
        client = RegionClient(self.folder, self.region)
        launched = self.begin - self.options.launch
        self.note(live_s=client.await_live(launched, self.begin - across.WITNESS_S))

        def time_return() -> None:
            sleep_until(self.back_at)
            self.note(live_again_s=client.await_live(self.back_at, self.end))

        if self.is_cut:
            self.note(live_again_s=None)
            threading.Thread(target=time_return, daemon=True).start()
        sleep_until(self.begin - across.WITNESS_S)
        self.measure(self.witness("--operate", "--look-up-last"))

    def cut(self, stack: contextlib.ExitStack) -> None:
        """Kills all of the plant that is here, and starts it again in time. What it had written stays."""
        sleep_until(self.cut_at)
        for process in self.processes:
            os.kill(process["pid"], signal.SIGKILL)
        sleep_until(self.back_at)
        for process in self.processes:
            with (self.kept / "logs" / f"{process['name']}.log").open("a") as log:
                again = stack.enter_context(subprocess.Popen(process["argv"], stdout=log, stderr=log))
            stack.callback(again.terminate)
            process["pid"] = again.pid

    def play(self) -> None:
        place = ["--host", self.address, "--dir", self.kept]
        judged = ["--test-signal", "--seed", str(self.settings["seed"])]
        with contextlib.ExitStack() as stack:
            logs = str(self.out / f"logs-{self.address}")
            stack.callback(shutil.make_archive, logs, "xztar", self.kept / "logs")
            up = stack.enter_context(self.start("fabric", "up", self.folder / "plant.toml", *place, *judged))
            stack.callback(up.terminate)
            sleep_until(self.begin - across.WITNESS_S)
            while not (self.kept / "plant.json").exists():
                if up.poll() is not None or time.time() > self.begin:
                    sys.exit("the region did not start here")
                time.sleep(0.1)
            self.processes = json.loads((self.kept / "plant.json").read_text())["processes"]
            witness = self.witness("--dir", self.kept)
            if self.is_cut:
                self.cut(stack)
            self.measure(witness)
            metrics = across.metrics(self.kept, across.Viewer(self.folder / "secrets"))
            (self.out / f"metrics-{self.address}.xz").write_bytes(lzma.compress(metrics))
            time.sleep(self.options.linger)  # the operators are still looking salvos up


def run(options: argparse.Namespace) -> None:
    settings = json.loads((options.folder / "run.json").read_text())
    if options.address not in settings["machines"]:
        return print(f"{options.address} has no part in this plant")
    reference = list(settings["machines"])[-1]
    if options.address == reference:
        dates.serve(reference)
    with tempfile.TemporaryDirectory(dir=options.dir) as work:
        machine = Machine(options, settings, Path(work))
        sleep_until(options.begin - options.launch - 3)
        behind, doubt = dates.behind(reference)
        machine.note(date_off_s=abs(behind) + doubt, half_trip_s=doubt)
        sleep_until(options.begin - options.launch)
        machine.operate() if machine.kind == "operator" else machine.play()


def rehearse(options: argparse.Namespace) -> None:
    begin = int(time.time()) + options.launch + 5
    command: list[Any] = [sys.executable, __file__, "--build", options.build, "run", options.folder]
    command += ["--begin", str(begin), "--launch", str(options.launch), "--linger", "3"]
    command += ["--out", options.out, "--name", options.name]
    addresses = (options.folder / "addresses").read_text().split()
    runs = [subprocess.Popen([*command, "--address", address]) for address in addresses]
    if any([each.wait() for each in runs]):
        sys.exit("a machine's run failed")


def judge(options: argparse.Namespace, settings: Any, machines: list[Any], region: str) -> Any:
    """One region's report, from the records of its own machines."""
    own = [each for each in machines if each["region"] == region]
    report = options.out / f"{options.name}-{region}.json"
    report.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory() as name:
        work = Path(name)
        for each in own:
            for path in options.out.rglob(f"{options.name}/record-{each['address']}.json.xz"):
                (work / path.stem).write_bytes(lzma.decompress(path.read_bytes()))
        command = [options.build / "fabric-lab", "verdict", options.folder / "drill.toml", "--region", region]
        command += ["--records", *sorted(work.iterdir()), "--report", report, *options.judging]
        command += ["--clocks-within-ms", f"{1000 * max(each['date_off_s'] for each in machines):.2f}"]
        if starved := [each["address"] for each in own if withheld(each) > across.STARVED]:
            command += ["--starved", *starved]
        if settings["cut"]:
            cut = {"kind": "power_loss", "target": f"region:{settings['cut']}"}
            cut |= {"at_s": settings["cut_at"], "duration_s": settings["cut_for"]}
            (work / "faults").write_text(json.dumps(cut))
            command += ["--faults", work / "faults"]
        judged = subprocess.run(command, capture_output=True, text=True)
    print(f"{region}: {judged.stdout}{judged.stderr}", end="")
    return json.loads(report.read_text()) if report.exists() else None


def withheld(machine: Any) -> float:
    return float(machine["withheld_s"] / (machine["cpu_s"] + machine["idle_s"] + machine["withheld_s"]))


def figures_of(reports: list[Any], machines: list[Any]) -> dict[str, Any]:
    """A median is that of the regions' medians, and a p99 the worst region's. A failed take has no time."""
    take_ms = {}
    for kind in "salvo", "single":
        takes = [report["take_ms"][kind] for report in reports]
        take_ms[kind] = {
            **{key: sum(each[key] for each in takes) for key in ("count", "failed")},
            "p50": phases.at_share((each["p50"] for each in takes), 0.5),
            "p99": phases.at_share((each["p99"] for each in takes), 1),
        }

    def total(key: str) -> float:
        return float(sum(report[key] for report in reports))

    threads = {name: share for each in machines for name, share in each["threads"].items()}
    operators = [each for each in machines if each["kind"] == "operator"]
    return {
        "regions": len(reports),
        "live_s": phases.at_share((each["live_s"] for each in operators), 1),
        "live_again_s": phases.at_share((each.get("live_again_s", 0) for each in operators), 1),
        "route_changes_per_s": total("route_changes_per_s"),
        "failed_share": take_ms["salvo"]["failed"] / max(take_ms["salvo"]["count"], 1),
        "salvo_p50_ms": take_ms["salvo"]["p50"],
        "single_p50_ms": take_ms["single"]["p50"],
        "cores": total("cores"),
        "cores_per_1000_destinations": 1000 * total("cores") / total("destinations"),
        "busiest_thread": max(threads.values()),
        "busiest_thread_is": max(threads, key=threads.__getitem__),
        "clean_share": total("clean_share") / len(reports),
        "violations": sum(len(report["violations"]) for report in reports),
        "take_ms": take_ms,
    }


def verdict(options: argparse.Namespace) -> None:
    settings = json.loads((options.folder / "run.json").read_text())
    found = [json.loads(path.read_text()) for path in options.out.rglob(f"{options.name}/machine-*.json")]
    print("address region kind cores_busy withheld_share datagrams/s live_s")
    machines = [each for address in settings["machines"] for each in found if each["address"] == address]
    for each in machines:
        load = "no load was measured"
        if "seconds" in each:
            seconds = each["seconds"]
            load = f"{each['cpu_s'] / seconds:.2f} {withheld(each):.3f} {each['datagrams'] / seconds:.0f}"
        print(each["address"], each["region"], each["kind"], load, each.get("live_s", ""))
    if absent := set(settings["machines"]) - {each["address"] for each in machines if "seconds" in each}:
        sys.exit(f"{options.name} has no record from {', '.join(sorted(absent))}")
    regions = list(dict.fromkeys(each["region"] for each in machines))
    with ThreadPoolExecutor(options.jobs) as pool:
        reports: list[Any] = list(pool.map(functools.partial(judge, options, settings, machines), regions))
    if None in reports:
        sys.exit("some region could not be judged")

    # The region that was cut is judged above, and the figures are what its loss did to the others.
    spared = [each for region, each in zip(regions, reports) if region != settings["cut"]]
    figures = figures_of(spared or reports, machines)
    (options.out / f"{options.name}.json").write_text(json.dumps(figures))
    half_trip_ms = 1000 * phases.at_share((each["half_trip_s"] for each in machines), 0.5)
    phases.print_table(options.out, options.name, options.folder / "plant.toml", half_trip_ms)
    limits: dict[str, float] = {**MOST, "live_again_s": MOST["live_s"], "violations": 0}
    if settings["cut"]:  # each big salvo has some route from that region, and so fails while it is away
        del limits["failed_share"]
    if options.against:
        one = json.loads(options.against.read_text())
        compared = "salvo_p50_ms", "single_p50_ms", "cores_per_1000_destinations"
        limits |= {key: OVER_ONE * one[key] for key in compared}
    phases.heading("The whole plant.", "", "Measured", "At most")
    missed = [key for key in limits if figures[key] > limits[key]]
    for key, value in figures.items():
        if key != "take_ms":
            limit = f"{limits[key]:.4g}{': MISSED' if key in missed else ''}" if key in limits else ""
            phases.row(key, value if isinstance(value, str) else f"{value:.6g}", limit)
    sys.exit(bool(missed) or any(report["violations"] for report in reports))


def add_prepare_options(step: argparse.ArgumentParser) -> None:
    step.add_argument("addresses", type=Path, help="by region: rooms, core, venues, replicas, operator")
    step.add_argument("--regions", type=int, choices=range(1, 17), default=10, metavar="N")
    step.add_argument("--larkspurs", type=float, default=1, help="the size of each, up to 1")
    step.add_argument("--venues", type=int, choices=range(1, 7), default=6, help="fewer, for a rehearsal")
    step.add_argument("--full-media", action="store_true", help="or else no audio, and a picture of 32 bytes")
    step.add_argument("--imported-share", type=float, default=0.1, help="of routes, from other regions")
    step.add_argument("--seconds", type=int, default=100)
    step.add_argument("--seed", type=int, default=1)
    step.add_argument("--cut", metavar="REGION", help="kill all its processes at once, as in r1")
    step.add_argument("--cut-at", type=float, default=20, help="seconds")
    step.add_argument("--cut-for", type=float, default=10, help="seconds")
    step.add_argument("--core-machines", type=int, choices=range(1, 33), default=2, metavar="N")
    step.add_argument("--all-venue-machines", type=int, choices=[1, 2, 3, 6, 12], default=2)
    step.add_argument("--replica-machines", type=int, choices=[0, 1, 3], default=3, help="0: in the rooms'")
    hosts.add_shape_options(step)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=across.HERE.parent / "build", help="has the programs")
    steps = parser.add_subparsers(required=True)
    step = {each: steps.add_parser(each.__name__) for each in (prepare, across.steer, run, rehearse, verdict)}
    for function, each in step.items():
        each.set_defaults(step=function)
        each.add_argument("folder", type=Path, help="of the plant, its drill and its credentials")
    add_prepare_options(step[prepare])
    step[across.steer].add_argument("--chronyd", default="chronyd", help="the program")
    for function in (across.steer, run):
        step[function].add_argument("--address", required=True, help="of this machine")
    step[run].add_argument("--begin", type=int, required=True, help="a Unix time, 60 s or more ahead")
    step[run].add_argument("--dir", type=Path, help="on the disk that the plant is to use")
    step[run].add_argument("--linger", type=float, default=20, help="seconds to play on after the end")
    for function in (run, rehearse):
        step[function].add_argument("--launch", type=int, default=LAUNCH_S, help="seconds before --begin")
    step[verdict].add_argument("--judging", type=str.split, default=[], help="options for fabric-lab verdict")
    step[verdict].add_argument("--against", type=Path, help="the figures of a run of one region")
    step[verdict].add_argument("--jobs", type=int, default=5, help="regions to judge at once")
    for function in (run, rehearse, verdict):
        step[function].add_argument("--out", type=Path, required=True, help="the folder of records")
        step[function].add_argument("--name", default="report", help="of this run, among those in --out")
    options = parser.parse_args()
    options.step(options)


if __name__ == "__main__":
    main()

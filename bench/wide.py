#!/usr/bin/env python3
"""Times the fabric on plants and loads that it was not tuned to, and checks its answers.

Takes are given as count:median/worst in milliseconds, with `!N` if N failed. Those that failed by
cutting on a later frame are timed as `renamed`.
Plants are Larkspur unless a case says not.
"""
import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Optional

import pictures
import variants
from plants import BASE_PORT, BUILD, ROOT, Plant, cpu_seconds, fetch, running, started, wait_until
from variants import LARKSPUR

MATCH_DAY = "traffic = { salvo_interval_s = 1 }"
DESTINATIONS = 9000


class WrongAnswer(Exception):
    pass


INCONCLUSIVE = 3  # the exit code
outcomes: list[str] = []  # of the drills that the present case's figures rest on


def check(holds: bool, what: str) -> None:
    if not holds:
        raise WrongAnswer(what)


def drill(
    plant: str,
    script: str,
    seconds: float,
    beside: Optional[Callable[[Plant], None]] = None,
    edited: str = "",
    failed_share: float = 0.01,
) -> Any:
    """Runs the plant under the judge, and returns its report. The script may apply `edited.toml`.

    No more than `failed_share` of its takes may fail.
    """
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "plant.toml").write_text(plant)
        (folder / "edited.toml").write_text(edited)
        (folder / "drill.toml").write_text(f'plant = "plant.toml"\nsettle_s = 1\n{script}')
        command = [
            BUILD / "fabric-lab",
            "drill",
            folder / "drill.toml",
            "--seconds",
            seconds,
            "--seed",
            random.randrange(1 << 30),
            "--report",
            folder / "report.json",
            "--keep",
            folder / "run",
            "--base-port",
            BASE_PORT,
        ]
        with started(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as lab:
            if beside:
                beside(Plant(folder / "run", lab))
            errors = lab.communicate(timeout=seconds * 1.2 + 20)[1]
        if lab.returncode not in (0, 1, INCONCLUSIVE):
            raise ChildProcessError(errors.strip()[-100:])
        report = json.loads((folder / "report.json").read_text())
    broken = [each for each in report["violations"] if each["kind"] != "limit"]
    check(not broken, f"{json.dumps(report['violation_counts'])} {cost(report)}")
    timed_takes = report["frames_over_floor"]
    too_many = timed_takes["failed"] > failed_share * timed_takes["count"]
    outcomes.append("failed" if too_many else report["outcome"])
    return report


def takes(report: Any, kind: str) -> str:
    figures = report["take_ms"][kind]
    times = [each for each in figures["samples"] if each is not None]
    spread = f"{statistics.median(times):.0f}/{max(times):.0f}" if times else "none"
    return f"{figures['count']}:{spread}" + (f"!{figures['failed']}" if figures["failed"] else "")


def unclean(report: Any) -> int:
    """Frames that the judge was too slow to read are not counted here."""
    return sum(count for cause, count in report["frames"]["unclean"].items() if cause != "judge_unread")


def cost(report: Any) -> str:
    total, unread = report["frames"]["total"], report["frames"]["unclean"].get("judge_unread", 0)
    frames = f"{100 * unclean(report) / total:.2g}% bad" if unclean(report) else "clean"
    return f"{report['cores']:.1f}c {frames}" + (f" {unread / total:.1%} unread" if unread else "")


def summary(report: Any) -> str:
    kinds = (kind for kind in ("salvo", "single", "renamed") if report["take_ms"][kind]["count"])
    return "".join(f"{kind} {takes(report, kind)} " for kind in kinds) + cost(report)


def reference(seconds: float) -> str:
    report = drill(LARKSPUR, MATCH_DAY, seconds)
    return f"{summary(report)}, live after {report['launch_s']:.1f}s"


def random_routes(count: int) -> dict[str, str]:
    names = [f"room{room}-mon{number:04}" for room in (1, 2, 3) for number in range(1, 3001)]
    return {
        name: f"venue{random.randint(1, 6)}-cam{random.randint(1, 400):03}"
        for name in random.sample(names, count)
    }


def whole_plant_salvos(seconds: float) -> str:
    """The routes are listed, since a drill would draw half of the destinations at most."""
    events = ""
    for at in range(0, int(seconds), 2):
        pairs = random_routes(DESTINATIONS).items()
        routes = ",\n".join(f'{{ destination = "{to}", source = "{source}" }}' for to, source in pairs)
        events += f'[[event]]\nkind = "salvo"\nid = "all{at}"\nat_s = {at}\nspread_ms = 20\n'
        events += f"routes = [{routes}]\n"
    return summary(drill(LARKSPUR, events, seconds))


def busy(seconds: float) -> str:
    report = drill(
        LARKSPUR, "traffic = { changes_per_s = 6000, surge_factor = 1, salvo_interval_s = 1 }", seconds
    )
    return f"{report['route_changes_per_s']:.0f}/s {summary(report)}"


def leader_death(seconds: float) -> str:
    events = "".join(
        f"""
        [[event]]
        kind = "salvo"
        id = "s{at}"
        at_s = {at}.5
        routes = 500
        [[event]]
        kind = "kill"
        target = "registry:leader"
        after_sent = "s{at}"
        spread_ms = 4
        duration_ms = 600
    """
        for at in range(0, int(seconds), 3)
    )
    return summary(
        drill(LARKSPUR, "traffic = { salvo_routes = 0 }\njudge.big_salvo = 500\n" + events, seconds,
              failed_share=1 / 30)
    )


def plant_changes(seconds: float) -> str:
    """The plant grows, and shrinks again."""
    events = "".join(
        f'[[event]]\nkind = "apply"\nid = "{file}"\nat_s = {at}\nforce = true\nplant = "{file}.toml"\n'
        for file, at in (("edited", seconds / 8), ("plant", seconds * 5 / 8))
    )
    return summary(drill(LARKSPUR, f"{MATCH_DAY}\n{events}", seconds, edited=variants.grown()))


def timed(action: Callable[[], object]) -> float:
    began = time.perf_counter()
    action()
    return (time.perf_counter() - began) * 1000


def status_clients(seconds: float) -> str:
    """Each of 50 clients lists every destination once a second."""
    times: list[float] = []

    def client(url: str) -> None:
        time.sleep(random.random())
        for _ in range(int(seconds) + 1):
            began = time.perf_counter()
            body = fetch(f"{url}/api/v1/destinations")
            times.append(time.perf_counter() - began)
            check(len(body) > 100 * DESTINATIONS and body.rstrip().endswith(b"]"), "a short list")
            time.sleep(max(0, 1 - times[-1]))

    def beside(plant: Plant) -> None:
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(client, (plant.each("url", "registry") * 17)[:50]))

    report = drill(LARKSPUR, MATCH_DAY, seconds, beside)
    return f"list {statistics.median(times) * 1000:.0f}/{max(times) * 1000:.0f}ms {summary(report)}"


def listed(url: str, what: str) -> Any:
    return json.loads(fetch(f"{url}/api/v1/{what}"))


def time_salvo(plant: Plant, count: int, by_command: bool) -> float:
    """From asking to the answer. Status must then show every route playing."""
    url = plant.each("url", "registry")[0]
    routes = random_routes(count)
    if by_command:
        sheet = plant.folder / "salvo.csv"
        sheet.write_text(
            "destination,source\n" + "".join(f"{to},{source}\n" for to, source in routes.items())
        )
        command = [str(BUILD / "fabric"), "salvo", str(sheet), "--url", url]
        took = timed(lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL))
    else:
        body = {
            "id": str(random.random()),
            "routes": [{"destination": to, "source": source} for to, source in routes.items()],
        }
        took = timed(lambda: fetch(f"{url}/api/v1/salvos", body))

    def playing() -> bool:
        rows = {row["name"]: row for row in listed(url, "destinations")}
        return all(
            set(rows[to]["active"].values()) == {source} and rows[to]["status"] == "live"
            for to, source in routes.items()
        )

    wait_until(playing, f"{count} routes play", 5)
    return took


def catch_up(plant: Plant) -> float:
    """From starting a replica on an empty disk until it serves, with the same routes as another."""
    first, _, last = (process for process in plant.processes if process["role"] == "registry")

    def serves() -> bool:
        with contextlib.suppress(OSError):
            return bool(listed(last["url"], "admin/log")["serving"])
        return False

    os.kill(last["pid"], signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{last['pid']}").exists(), "the replica ends")
    for stored in Path(last["data_dir"]).iterdir():
        stored.unlink()
    with started(last["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        took = timed(lambda: wait_until(serves, "the replica serves"))
        ours, theirs = (
            [row["wanted"] for row in listed(one["url"], "destinations")] for one in (last, first)
        )
    check(ours == theirs, "the replica's routes differ")
    return took


def clients(_: float) -> str:
    """Replies to salvos of each size by the API and the command line, a listing, and a replica's catch-up."""
    with running(LARKSPUR) as plant:
        url = plant.each("url", "registry")[0]
        lists = [timed(lambda: fetch(f"{url}/api/v1/destinations")) for _attempt in range(9)]
        check(len(listed(url, "destinations")) == DESTINATIONS, "a short list")
        api, command = (
            "/".join(f"{time_salvo(plant, count, by_command):.0f}" for count in (1, 500, DESTINATIONS))
            for by_command in (False, True)
        )
        return (
            f"reply to 1/500/9000 API {api}ms CLI {command}ms, list {statistics.median(lists):.0f}ms, "
            f"catch-up {catch_up(plant):.0f}ms"
        )


def sizes(seconds: float) -> str:
    counts = (1125, 2250, 4500, 9000)
    return ", ".join(
        f"{count} {cost(drill(variants.with_destinations(count), '', seconds / 4))}" for count in counts
    )


def hd_router(seconds: float) -> str:
    """The router has 8 CPUs to itself, or 4 on a small host. The search ends on a step that is not clean."""
    cores = 8 if len(pictures.CPUS) >= 24 else min(4, len(pictures.CPUS) // 2)
    bare = f"a bare loop carries {pictures.bare_loop(cores)}"
    best = "none clean"
    for flows_a_core in (1, 2, 3, 4, 6, 8, 10):
        flows = flows_a_core * cores
        passage = pictures.through_router(flows, cores, seconds / 2)
        check(not passage.tally["wrong"], f"{flows} flows: {passage}")
        if not passage.clean:
            return f"{best}; {flows} {passage}; {bare}"
        best = f"{flows} clean on {cores} router cores ({passage})"
    return f"{best}; {bare}"


def cabled(*variations: str) -> Callable[[float], str]:
    def measure(seconds: float) -> str:
        command = [str(ROOT / "bench/cabled.py"), "--seconds", str(seconds)]
        found = (subprocess.check_output([*command, *each.split()], text=True) for each in variations)
        return "; ".join(each.strip() for each in found)

    return measure


def through_node(node: str, flows: int, seconds: float) -> tuple[Any, float]:
    """The node has 4 CPUs to itself, and all the flows. Returns the report, and the cores that it used."""
    used = []

    def beside(plant: Plant) -> None:
        own = [process["pid"] for process in plant.processes if process["name"] == node]
        pictures.keep_to({*plant.each("pid"), plant.launcher} - set(own), pictures.CPUS[4:])
        pictures.keep_to(own, pictures.CPUS[:4])
        before = cpu_seconds(own)
        time.sleep(seconds)
        used.append((cpu_seconds(own) - before) / seconds)

    others = -(-flows // pictures.FLOWS_A_STAND_IN)
    far_side, ends = ("out", (1, others)) if node == "in1" else ("in", (others, 1))
    direct = f'link = [{{ a = "{node}", b = "{far_side}{{1..{others}}}" }}, '  # spares the host a router
    plant = variants.full_pictures(flows, *ends).replace("link = [", direct)
    return drill(plant, "", seconds, beside), used[0]


def most_pictures(node: str, seconds: float) -> str:
    best = "none clean"
    for flows in (4, 8, 12, 16, 24, 32, 40):
        try:
            report, used = through_node(node, flows, seconds / 2)
        except (ChildProcessError, subprocess.TimeoutExpired):  # it never went live
            return f"{best}; {flows} never live"
        if report["clean_share"] < 1:
            outcomes.pop()  # the search ends on a step that is not clean
            return f"{best}; {flows} {used:.1f}c used, plant {cost(report)}"
        best = f"{flows} clean on 4 cores ({used:.1f}c used)"
    return best


def hd_node(seconds: float) -> str:
    return f"out of a node {most_pictures('in1', seconds)}. Into a node {most_pictures('out1', seconds)}"


def hd_salvo(seconds: float) -> str:
    """Eight monitors on two nodes cut together each second, to sources that nobody was watching."""
    events = ""
    for at in range(int(seconds)):
        kind = "cam" if at % 2 else "spare"
        routes = ", ".join(f'{{ destination = "mon{n}", source = "{kind}{n}" }}' for n in range(1, 9))
        events += f'[[event]]\nkind = "salvo"\nid = "s{at}"\nat_s = {at}\nspread_ms = 20\n'
        events += f"routes = [{routes}]\n"
    plant = variants.full_pictures(8, 2, 2).replace('"cam{1..8}", node', '["cam{1..8}", "spare{1..8}"], node')
    return summary(drill(plant, f"judge.big_salvo = 8\n{events}", seconds))


def paced(lines: int, packets: int, outputs: int, seconds: float) -> str:
    """Plain RTP out of one node, which also makes the picture. A frame leaves in that many packets."""
    ports = [int(BASE_PORT) + 200 + 2 * index for index in range(outputs)]
    text = variants.full_pictures(1, 1, 1, lines).replace('node = "in{1..1}"', 'node = "out1"')
    for port in ports:
        text += f'[[destination]]\nname = "to{port}"\nnode = "out1"\nroute = "cam1"\n'
        text += f'video = {{ format = "hd", output = {port} }}\n'
    with running(text):
        time.sleep(1)
        options = [*ports, "--packet-rate", 50 * packets, "--measure-ms", int(seconds * 1000)]
        found = subprocess.check_output([BUILD / "pacing_check", *map(str, options)], text=True)
    return f"{outputs} of {lines}p: {found.strip()}"


def hd_pacing(seconds: float) -> str:
    shapes = ((720, 2880, 1), (1080, 4320, 1), (1080, 4320, 4), (2160, 17280, 1))
    return "; ".join(paced(*shape, seconds / 2) for shape in shapes)


def idle_demo(seconds: float) -> str:
    with running((ROOT / "plants/demo.toml").read_text()) as plant:
        before = cpu_seconds(plant.each("pid"))
        time.sleep(seconds / 2)
        cores = (cpu_seconds(plant.each("pid")) - before) / (seconds / 2)
        rows = listed(plant.each("url", "registry")[0], "destinations")
        check(all(row["status"] == "live" for row in rows), "not live")
        return f"{cores:.2f}c"


def memory(seconds: float, plant_text: str, script: str) -> str:
    """Private memory of the replicas and of the rest, at five evenly spaced times."""
    samples: list[str] = []

    def mib(pids: list[int]) -> float:
        lines = (line for pid in pids for line in Path(f"/proc/{pid}/status").read_text().splitlines())
        return sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) / 1024

    def beside(plant: Plant) -> None:
        for _ in range(5):
            time.sleep(seconds / 5)
            replicas = mib(plant.each("pid", "registry"))
            samples.append(f"{replicas:.0f}+{mib(plant.each('pid')) - replicas:.0f}")

    report = drill(plant_text, script, seconds, beside)
    return f"{' '.join(samples)} MiB in {seconds:g}s {cost(report)}"


def variant(plant: Callable[[], str], script: str = MATCH_DAY) -> Callable[[float], str]:
    return lambda seconds: summary(drill(plant(), script, seconds))


CASES: dict[str, Callable[[float], str]] = {
    "reference": reference,
    "salvo-9000": whole_plant_salvos,
    "clients": clients,
    "6000-a-second": busy,
    "50-clients": status_clients,
    "leader-death": leader_death,
    "plant-changes": plant_changes,
    "300-nodes": variant(variants.small_nodes),
    "300-nodes-4ms-tick": variant(variants.small_nodes_slow_tick),
    "flat": variant(variants.flat, "traffic = { salvo_interval_s = 1, zipf = 0 }"),
    "mixed-rates": variant(variants.mixed_rates),
    "far-venues": variant(variants.far_venues),
    "10ms-offsets": variant(variants.short_offsets),
    "hd-node": hd_node,
    "hd-router": hd_router,
    "hd-router-veth": cabled("cost --flows 32", "cost --flows 12 --fan 4"),
    "hd-plant-veth": cabled("takes", "takes --unprivileged"),
    "hd-salvo": hd_salvo,
    "hd-pacing": hd_pacing,
    "hd-long-offset": variant(lambda: variants.full_pictures(4, 1, 1, offset_ms=400), ""),
    "uhd": variant(lambda: variants.full_pictures(2, 1, 1, lines=2160), ""),
    "sizes": sizes,
    "idle-demo": idle_demo,
}
NAMED_CASES: dict[str, Callable[[float], str]] = {
    "memory": lambda seconds: memory(seconds, LARKSPUR, "traffic = {}"),
    "memory-demo": lambda seconds: memory(
        seconds, (ROOT / "plants/demo.toml").read_text(), "traffic = { changes_per_s = 20, salvo_routes = 4 }"
    ),
}


def main() -> int:
    every = CASES | NAMED_CASES
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases",
        nargs="*",
        metavar="CASE",
        default=list(CASES),
        help=f"{', '.join(CASES)}; only when named: {', '.join(NAMED_CASES)}",
    )
    parser.add_argument("--seconds", type=float, default=4, help="measured in each case")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(every):
        parser.error(f"unknown case {min(unknown)}")
    failed = doubted = False
    for name in options.cases:
        load = os.getloadavg()[0]
        outcomes.clear()
        try:
            result = every[name](options.seconds)
            if "failed" in outcomes:
                result, failed = f"FAILED a limit: {result}", True
            elif "inconclusive" in outcomes:
                result, doubted = f"INCONCLUSIVE: {result}", True
        except subprocess.TimeoutExpired:
            result, failed = "FAILED to go live and finish in time", True
        except (WrongAnswer, OSError, subprocess.CalledProcessError) as error:
            result, failed = f"FAILED {error}", True
        print(f"{name} (load {load:.0f}): {result}", flush=True)
    return 1 if failed else INCONCLUSIVE if doubted else 0


if __name__ == "__main__":
    raise SystemExit(main())

"""Runs a real plant with foreign streams and IS-05 in its load. Exits with 1 if a promise was broken."""

import argparse
import gzip
import json
import random
import re
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from ..plant import PLANT_FILE, Plant, free_ports
from ..record import SECOND, now
from . import frames
from .promises import TIMING, Promises
from .senders import NAMES, Senders
from .show import EPISODES, REPLICAS, Show

BETWEEN_FAULTS = 4  # seconds, so that each is the only one


def plant_text(media_port: int, pick_frames: bool) -> str:
    network = PLANT_FILE.read_text().partition("[[source]]")[0].replace(", data = true", "")
    network = network.replace("destination = { ", 'destination = { link_offset = "120ms", ')
    media = Path(__file__).with_name("media.toml").read_text()
    media = re.sub(r"PORT(\d)", lambda found: str(media_port + int(found[1])), media)
    return "pick_frames = true\n" * pick_frames + network + media


def run(options: argparse.Namespace, folder: Path) -> None:
    media_port = free_ports()
    (folder / "outside.toml").write_text(plant_text(media_port, options.pick_frames))
    episodes = [EPISODES[index] for index in options.episodes or []]
    if options.episodes is None:
        episodes = random.Random(options.seed).sample(EPISODES, len(EPISODES))
    plant = Plant(options.fabric, folder, free_ports(), options.seed, folder / "outside.toml")
    try:
        senders = Senders(plant, media_port, int(60 + sum(each[2] + 2 * BETWEEN_FAULTS for each in episodes)))
        for name in NAMES:
            senders.start(name)
        time.sleep(7)  # for ffmpeg's reports
        show = Show(plant, senders, options.seed)
        sources = plant.read(REPLICAS[0], "/api/v1/plant/edition").body["sources"]
        with ProcessPoolExecutor(1, get_context("spawn")) as reader, ThreadPoolExecutor(32) as clients:
            reading = reader.submit(frames.read, folder, sources)
            try:
                time.sleep(3)  # `live` looks that far back
                show.record["began"].append({"time": now()})
                working = [clients.submit(task) for task in show.tasks()]
                time.sleep(BETWEEN_FAULTS * (1 if episodes else 5))
                for episode in episodes:
                    show.suffer(*episode)
                    time.sleep(BETWEEN_FAULTS)
                show.over.set()
                for each in working:
                    each.result()
                time.sleep(12)  # for the last booking to end, and fallbacks to return
                show.look_back()
            finally:
                show.over.set()
                (folder / "stop-reading").touch()
            saved = json.dumps([show.record, reading.result()])
        (folder / "record.json.gz").write_bytes(gzip.compress(saved.encode(), 1))
    finally:
        plant.stop()
        for name in NAMES:
            for level in ("video", "audio"):
                (folder / f"{name}.{level}").unlink(missing_ok=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent.outside", description=__doc__)
    parser.add_argument("--fabric", type=Path, default=Path("build/fabric"))
    parser.add_argument("--seed", type=int, default=1, help="draws the requests, and the order of the faults")
    parser.add_argument("--episodes", type=int, nargs="*", help="only these faults, by index, or none")
    parser.add_argument("--pick-frames", action="store_true", help="make every salvo open that can be")
    parser.add_argument("--record", type=Path, help="check this record.json.gz, and run no plant")
    parser.add_argument("--keep", action="store_true", help="keep the record and logs of a run that passes")
    parser.add_argument("--strict", action="store_true", help="fail on timing too")
    options = parser.parse_args()
    file = options.record or Path(tempfile.mkdtemp(prefix="fabric-outside-")) / "record.json.gz"
    if not options.record:
        run(options, file.parent)
    record, outputs = json.loads(gzip.decompress(file.read_bytes()))
    record.setdefault("faults", [])
    promises = Promises(record, {name: [frames.Frame(*each) for each in outputs[name]] for name in outputs})
    for fault in record["faults"]:
        start, end = ((fault[key] - promises.began) / SECOND for key in ("start", "end"))
        print(f"{start:6.2f} to {end:6.2f} s: {fault['kind']}", *fault["targets"])
    routes = Counter(route["state"] for call in record["salvos"] for route in call["final"].get("routes", []))
    print(f"{len(record['salvos'])} salvos, with routes {dict(routes)}")
    print("IS-05 answers:", dict(Counter(call["codes"][0] for call in record["activations"])))
    print("Bookings:", dict(Counter(call["final"].get("status") for call in record["bookings"])))
    print(promises.report())
    if promises.broken or options.keep:
        print(f"The record and logs are in {file.parent}")
    elif not options.record:
        shutil.rmtree(file.parent)
    return int(any(options.strict or statement not in TIMING for statement in promises.broken))


if __name__ == "__main__":
    sys.exit(main())

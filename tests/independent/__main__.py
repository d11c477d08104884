"""Runs a real plant under load and faults, and checks the record. Exits with 1 if a promise was broken."""

import argparse
import shutil
import sys
import tempfile
import time
from pathlib import Path

from . import blind, doctor, drawn, rings
from .checker import check
from .clients import Clients
from .cues import Cues
from .engineers import Engineers
from .epilogue import Epilogue
from .faults import Faults
from .follower import Follower
from .plant import PLANT_FILE, Plant, free_ports
from .record import Record, load, now
from .story import story
from .surge import Surge


def run(options: argparse.Namespace, folder: Path) -> Record:
    file = drawn.draw_plant(options.fabric, options.seed, folder) if options.drawn else PLANT_FILE
    if options.pick_frames:
        folder.mkdir(parents=True, exist_ok=True)
        text, file = file.read_text(), folder / "picking.toml"
        file.write_text("pick_frames = true\n" + text)
    plant = Plant(options.fabric, folder, options.base_port or free_ports(), options.seed, file, options.cpus)
    try:
        record = drawn.blank_record(file, plant.roles()) if options.drawn else plant.blank_record()
        clients = Clients(plant, record, options.seed)
        engineers = Engineers(clients, options.seed)
        faults = Faults(engineers, options.seed)
        others = [Follower(clients, options.seed).follow, Surge(clients, faults, options.seed).run]
        others += Cues(engineers, faults, options.seed).tasks()
        with rings.reading(folder, record):
            record.began = now()
            with clients.working([*clients.tasks(), *engineers.tasks(), *others]):
                faults.run(options.seconds, not (options.no_opening or options.drawn), options.only)
            clients.settle(engineers.acknowledge_failures)
            engineers.settle()
            time.sleep(0.3)
            record.ended = now()
        Epilogue(faults).run()
    finally:
        plant.stop()
    record.save(folder / "record.json.gz")
    return record


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent", description=__doc__)
    parser.add_argument("--seconds", type=float, default=30, help="of faults; the opening takes about 40")
    parser.add_argument("--seed", type=int, default=1, help="draws the requests, faults and clock errors")
    parser.add_argument("--no-opening", action="store_true", help="draw every fault at random")
    parser.add_argument("--only", default="", help="draw only faults of this KIND or KIND:ROLE")
    parser.add_argument("--drawn", action="store_true", help="draw the plant from the seed too; no opening")
    parser.add_argument("--pick-frames", action="store_true", help="make every salvo open that can be")
    parser.add_argument("--cpus", default="", help="confine the plant to these CPUs, such as 0 or 2-3")
    parser.add_argument("--fabric", type=Path, default=Path("build/fabric"))
    parser.add_argument("--base-port", type=int, help="default: a free block")
    parser.add_argument(
        "--keep", type=Path, help="a new folder for the record and logs; a failed run always keeps them"
    )
    parser.add_argument("--record", type=Path, help="check this record.json.gz, and run no plant")
    parser.add_argument(
        "--story", nargs=3, metavar=("DESTINATION", "FROM", "TO"), help="list its events in those seconds"
    )
    parser.add_argument("--strict", action="store_true", help="fail on timing too")
    parser.add_argument("--doctor", action="store_true", help="also show that forged records fail the check")
    options = parser.parse_args()

    if options.story:
        if not options.record:
            parser.error("--story needs --record")
        name, start, end = options.story
        print(story(load(options.record), name, float(start), float(end)))
        return 0
    if options.keep and options.keep.exists():
        parser.error(f"{options.keep} exists already")
    folder = options.keep or Path(tempfile.mkdtemp(prefix="fabric-independent-"))
    record = load(options.record) if options.record else run(options, folder)
    verdict = check(record)
    print(verdict.report(), flush=True)
    failed = verdict.broken(options.strict)
    if options.doctor:
        tried, missed = doctor.unnoticed(record)
        print(
            f"Forgeries: {tried - len(missed)} of {tried} caught.",
            *(f"NOT CAUGHT: {name}." for name in missed),
        )
        wrongly = blind.false_accusations(record, range(1, 3))
        print(f"With frames hidden from it, {len(wrongly)} more statements were broken.", *wrongly, sep="\n")
        failed |= bool(missed or wrongly)
    if not options.record and (failed or options.keep):
        print(f"The record and logs are in {folder}")
    elif not options.keep:
        shutil.rmtree(folder)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())

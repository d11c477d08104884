"""Runs trials on real plants. Exits with 1 if a promise was broken."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from ..plant import Plant, free_ports
from .of_cues import LongSchedule, Readings, SavedSalvos
from .of_devices import ThirdParty
from .of_links import AbsentBesideLossy, FullLinks, LatePlane
from .of_log import LaggingReplica, SlowCommit
from .of_recovery import MissedApply, Recovery, Restore
from .trial import Trial

TRIALS: dict[str, type[Trial]] = {
    each.__name__: each
    for each in (SlowCommit, LaggingReplica, LongSchedule, SavedSalvos, AbsentBesideLossy, FullLinks)
    + (Readings, LatePlane, Recovery, Restore, MissedApply, ThirdParty)
}


def holds(kind: type[Trial], options: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="fabric-trial-"))
    print(f"{kind.__name__}: {kind.__doc__}\nIf it fails, the record and logs stay in {folder}", flush=True)
    file = folder / "trial.toml"
    file.write_text(kind.plant_text())
    plant = Plant(options.fabric.resolve(), folder, options.base_port, options.seed, file)
    try:
        trial = kind(plant, options.seed)
        trial.run()
    finally:
        plant.stop()
    trial.record.save(folder / "record.json.gz")
    trial.judge()
    print(trial.verdict.report(), flush=True)
    if trial.verdict.broken(options.strict):
        return False
    shutil.rmtree(folder)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent.trials", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="TRIAL", help=f"default: all of {', '.join(TRIALS)}")
    parser.add_argument("--seed", type=int, default=1, help="draws the requests and faults")
    parser.add_argument("--fabric", type=Path, default=Path("build/fabric"))
    parser.add_argument("--base-port", type=int, default=free_ports())
    parser.add_argument("--strict", action="store_true", help="fail on timing too")
    options = parser.parse_args()
    if unknown := set(options.names) - set(TRIALS):
        parser.error(f"there is no trial named {min(unknown)}")
    return int(not all([holds(TRIALS[name], options) for name in options.names or TRIALS]))


if __name__ == "__main__":
    sys.exit(main())

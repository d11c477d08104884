"""Has an earlier build write a folder and a backup, and checks that this one opens both whole."""

import argparse
import json
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

from . import rings
from .cues import sleep_until
from .parts import table
from .plant import Plant, free_ports, wait_for
from .record import FRAME, SECOND, Json, Record, now
from .trials.trial import Trial

REPLICA = "room1-registry1"
SALVOS = ("cut", "bad", "cancelled", "tomorrow", "fired", "through")
DELAY = "sources/venue1-cam8/audio-delay"
SOON = 20 * 25  # frames: long enough for the upgrade


def api(plant: Plant, method: str, path: str, body: Json | None = None) -> Any:
    for _ in range(300):
        answer = plant.ask(REPLICA, method, f"/api/v1/{path}", body)
        if answer.status not in (0, 503, 504):
            break
        time.sleep(0.2)
    if answer.status not in (200, 201):
        raise RuntimeError(f"{method} {path}: {answer}")
    return answer.body


def salvo(name: str, destination: str, source: str | None, **more: Any) -> Json:
    return {"id": name, "routes": [{"destination": destination, "source": source}]} | more


def fill(plant: Plant, lasting: bool) -> None:
    """Stores something of every kind. A folder that is to last gets no take that waits."""
    routes: list[Json] = [{"destination": f"room1-mon{n}", "source": "venue1-cam5"} for n in (1, 3)]
    routes.append({"destination": "room1-mon2", "audio": "venue1-cam3", "data": None})
    wall = [{"destination": "room1-mon7", "video": "venue1-cam4"}]
    tomorrow = now() // FRAME + 86_400 * 25
    when = {} if lasting else {"frame": tomorrow}
    for method, path, body in (
        ("POST", "salvos", {"id": "cut", "routes": routes}),
        ("POST", "salvos", salvo("bad", "room1-mon3", "no-such-source")),
        ("POST", "salvos", salvo("cancelled", "room1-mon4", "venue1-cam1", frame=tomorrow)),
        ("DELETE", "salvos/cancelled", None),
        ("POST", "salvos", salvo("tomorrow", "room1-mon5", "venue1-cam2", **when)),
        ("PUT", "saved/wall", {"id": "save", "routes": wall, "description": 'Zoë\'s "wall"'}),
        ("PUT", "saved/all", {"id": "save-all", "current": True}),
        ("POST", "saved/wall/fire", {"id": "fired"}),
        ("POST", "locks", {"id": "lock", "destinations": ["room1-mon6", "room1-mon1"], "reason": "on air"}),
        ("POST", "salvos", salvo("through", "room1-mon6", "venue1-cam3", override=True)),
        ("PUT", DELAY, {"delay": "11ms"}),  # which is no whole number of packets
    ):
        api(plant, method, path, body)
    time.sleep(1)


def backup_of(plant: Plant) -> Json:
    backup = api(plant, "GET", "admin/backup")
    saved = [{key: each[key] for key in each if key != "revision"} for each in backup["saved"]]
    settings = [[each["node"], each["key"], each["value"]] for each in backup["settings"]]
    return {"routes": backup["routes"], "locks": backup["locks"], "saved": saved, "settings": settings}


def stored(plant: Plant) -> Json:
    paths = ["locks", "overrides", "saved", "saved/wall", "saved/all", DELAY]
    return {path: api(plant, "GET", path) for path in paths + [f"salvos/{name}" for name in SALVOS]}


def all_live(plant: Plant) -> bool:
    return wait_for(lambda: all(row["status"] == "live" for row in api(plant, "GET", "destinations")), 60)


def started(fabric: Path, folder: Path, options: argparse.Namespace) -> Plant:
    """On the plant file that the folder has, if any."""
    folder.mkdir(exist_ok=True)
    if not (folder / "plant.toml").exists():
        (folder / "plant.toml").write_text(Trial.plant_text())
    (folder / "plant.json").unlink(missing_ok=True)
    return Plant(fabric, folder, options.base_port, 1, folder / "plant.toml")


def kill(plant: Plant) -> None:
    for name in plant.processes:  # the harder case: the log is left with its write-ahead file
        plant.signal(name, signal.SIGKILL)
    for name in plant.processes:
        plant.has_ended(name, within=30)
    plant.stop()


def cuts_of(record: Record, name: str) -> list[int]:
    runs = record.outputs[name]
    return [new.first for old, new in zip(runs, runs[1:]) if old.labels != new.labels]


def keeps(old: object, new: object) -> bool:
    """Whether an answer says all that it said before. A later version may add members."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and keeps(value, new[key]) for key, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(keeps, old, new))
    return old == new


def write_folder(options: argparse.Namespace, folder: Path) -> None:
    """With what the earlier build answered."""
    plant = started(options.old, folder, options)
    try:
        fill(plant, lasting=bool(options.store))
        said = {"answers": stored(plant), "contents": backup_of(plant)}
        said["backup"] = api(plant, "GET", "admin/backup")
        said["request"] = salvo("bad", "room1-mon3", "no-such-source")
        if not options.store:
            said["request"] = salvo("soon", "room1-mon3", "venue1-cam4", frame=now() // FRAME + SOON)
            said["soon"] = api(plant, "POST", "salvos", said["request"])
        (folder / "said.json").write_text(json.dumps(said))
    finally:
        kill(plant)


def write_cue(options: argparse.Namespace, folder: Path) -> None:
    """A folder with a scheduled salvo, whose plant is killed before its frame."""
    plant = started(options.old, folder, options)
    try:
        request = salvo("cue", "room1-mon3", "venue1-cam4", frame=now() // FRAME + SOON)
        said = {"request": request, "cue": api(plant, "POST", "salvos", request)}
        (folder / "said.json").write_text(json.dumps(said))
    finally:
        kill(plant)


def check_cue(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    """Its frame is past, unless this host's date is earlier than the one on which it was stored."""
    plant = started(options.fabric, folder, options)

    def plays_once_due() -> bool:
        plays = api(plant, "GET", "destinations/room1-mon3")["active"]["video"] == "venue1-cam4"
        return bool(plays == (said["request"]["frame"] * FRAME < now()))

    try:
        results["every destination is live"] = all_live(plant)
        results["a scheduled salvo plays once it is due"] = wait_for(plays_once_due, 60)
        again = api(plant, "POST", "salvos", said["request"])
        results["a resend is known"] = again.get("resent", False)
        results["its record keeps its frame"] = again["frame"] == said["cue"]["frame"]
        results["its route stands"] = again["routes"][0]["state"] == "accepted"
    finally:
        plant.stop()


def store(folder: Path, path: Path) -> None:
    with tarfile.open(path, "x:xz") as archive:
        for each in folder.iterdir():
            if each.name not in ("logs", "rings", "plant.json", "time-anchor"):
                archive.add(each, each.name)


def check_folder(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    plant = started(options.fabric, folder, options)
    try:
        results["every destination is live"] = all_live(plant)
        for path, value in stored(plant).items():
            results[f"{path} is as it was"] = keeps(said["answers"][path], value)
        results["a new backup holds the same"] = backup_of(plant) == said["contents"]
        lines = api(plant, "GET", "as-run?all=true&limit=100000")
        logged = {(line["salvo"], line["result"]) for line in lines}
        results["the as-run log has its takes"] = {("cut", "cut"), ("fired", "cut")} <= logged
        results["and says that it may lack more"] = ("", "horizon") in logged
        results["a resend is known"] = api(plant, "POST", "salvos", said["request"]).get("resent", False)
        locked = api(plant, "POST", "salvos", salvo("locked", "room1-mon6", "venue1-cam1"))
        results["a lock still rejects"] = locked["outcome"] == "rejected"
        record = Trial.blank_record(plant)
        with rings.reading(folder, record):
            grown = (folder / "plant.toml").read_text() + table("source", name="guest", node="venue1-node1")
            change = api(plant, "POST", "admin/plant", {"id": "grow", "toml": grown})
            results["the plant can be changed"] = change["outcome"] == "accepted"
            sleep_until(said["request"].get("frame", 0) * FRAME + SECOND)
        if "soon" in said:
            named = said["soon"]["routes"][0]["frame"]
            results["a scheduled salvo cuts on its frame"] = cuts_of(record, "room1-mon3") == [named]
        changed = backup_of(plant)
        kill(plant)
        plant = started(options.fabric, folder, options)
        resumed = api(plant, "GET", "sources?name=guest") and backup_of(plant) == changed
        results["started with its first file, it resumes as changed"] = bool(resumed)
        if "soon" in said:
            results["a scheduled salvo can be cancelled"] = bool(api(plant, "DELETE", "salvos/tomorrow"))
    finally:
        plant.stop()


def check_restore(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    plant = started(options.fabric, folder, options)
    try:
        record, fresh = Trial.blank_record(plant), backup_of(plant)
        with rings.reading(folder, record):
            dropped = now() // FRAME + 250
            api(plant, "POST", "salvos", salvo("dropped", "room1-mon8", None, frame=dropped))
            preview = api(plant, "POST", "admin/restore", said["backup"])
            time.sleep(0.5)
            results["a preview changes nothing"] = backup_of(plant) == fresh
            confirmed = now()
            api(plant, "POST", f"admin/restore?confirm={preview['log']['epoch']}", said["backup"])
            sleep_until(dropped * FRAME + SECOND // 2)
        results["a restore brings back all of the backup"] = backup_of(plant) == said["contents"]
        results["every destination is live after it"] = all_live(plant)
        listed = {row["destination"] for row in preview["differences"]}
        results["just the previewed outputs cut, once, after the confirmation"] = bool(listed) and all(
            [confirmed < destination.due(frame) for frame in cuts_of(record, name)]
            == [True] * (name in listed)
            for name, destination in record.destinations.items()
        )
    finally:
        plant.stop()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent.upgrade", description=__doc__)
    parser.add_argument("old", type=Path, help="the earlier build's fabric, or a folder that was stored")
    parser.add_argument("--store", type=Path, help="only write the folder, to this new .tar.xz")
    parser.add_argument("--cue", action="store_true", help="the folder holds just a scheduled salvo")
    parser.add_argument("--fabric", type=Path, default=Path("build/fabric"))
    parser.add_argument("--base-port", type=int, default=free_ports())
    options = parser.parse_args()
    results: dict[str, bool] = {}
    with tempfile.TemporaryDirectory(prefix="fabric-upgrade-") as root:
        folder = Path(root, "upgraded")
        if options.old.suffix == ".xz":
            shutil.unpack_archive(options.old, folder)
        elif options.cue:
            write_cue(options, folder)
        else:
            write_folder(options, folder)
        if options.store:
            store(folder, options.store)
            return 0
        said = json.loads((folder / "said.json").read_text())
        if "cue" in said:
            check_cue(options, folder, said, results)
        else:
            check_folder(options, folder, said, results)
            check_restore(options, Path(root, "restored"), said, results)
    for statement, held in results.items():
        print(f"{'held' if held else 'BROKEN':8}{statement}")
    return int(not all(results.values()))


if __name__ == "__main__":
    sys.exit(main())

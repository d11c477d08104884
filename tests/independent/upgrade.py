"""Has an earlier build write a folder and a backup, and checks that this one opens both whole."""

import argparse
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from . import rings
from .parts import table
from .plant import PLANT_FILE, Plant, free_ports, wait_for
from .record import FRAME, SECOND, Json, Record, now

REPLICA = "room1-registry"
SALVOS = ("cut", "bad", "cancelled", "tomorrow", "fired", "through")
SOON = 20 * 25  # frames: long enough for the upgrade


def api(plant: Plant, method: str, path: str, body: Json | None = None) -> Any:
    for _ in range(100):
        answer = plant.ask(REPLICA, method, f"/api/v1/{path}", body)
        if answer.status not in (0, 503, 504):
            break
        time.sleep(0.2)
    if answer.status not in (200, 201):
        raise RuntimeError(f"{method} {path}: {answer}")
    return answer.body


def salvo(name: str, destination: str, source: str | None, **more: Any) -> Json:
    return {"id": name, "routes": [{"destination": destination, "source": source}]} | more


def fill(plant: Plant) -> None:
    """Stores something of every kind."""
    routes: list[Json] = [
        {"destination": f"room2-mon{n:02}", "source": "venue2-split1"} for n in range(1, 41)
    ]
    routes.append({"destination": "room1-mon02", "audio": "venue2-cam07", "data": None})
    wall = [{"destination": "room3-wall01", "video": "venue1-cam09"}]
    tomorrow = now() // FRAME + 86_400 * 25
    for method, path, body in (
        ("POST", "salvos", {"id": "cut", "routes": routes}),
        ("POST", "salvos", salvo("bad", "room1-mon03", "no-such-source")),
        ("POST", "salvos", salvo("cancelled", "room1-mon04", "venue2-cam01", frame=tomorrow)),
        ("DELETE", "salvos/cancelled", None),
        ("POST", "salvos", salvo("tomorrow", "room1-mon05", "venue2-cam02", frame=tomorrow)),
        ("PUT", "saved/wall", {"id": "save", "routes": wall, "description": 'Zoë\'s "wall"'}),
        ("PUT", "saved/all", {"id": "save-all", "current": True}),
        ("POST", "saved/wall/fire", {"id": "fired"}),
        ("POST", "locks", {"id": "lock", "destinations": ["room1-mon06", "room2-mon01"], "reason": "on air"}),
        ("POST", "salvos", salvo("through", "room1-mon06", "venue2-cam03", override=True)),
        ("PUT", "sources/venue1-cam12/audio-delay", {"delay": "10ms"}),
    ):
        api(plant, method, path, body)
    time.sleep(1)


def backup_of(plant: Plant) -> Json:
    backup = api(plant, "GET", "admin/backup")
    saved = [{key: each[key] for key in each if key != "revision"} for each in backup["saved"]]
    settings = [(each["node"], each["key"], each["value"]) for each in backup["settings"]]
    return {"routes": backup["routes"], "locks": backup["locks"], "saved": saved, "settings": settings}


def stored(plant: Plant) -> Json:
    paths = ["locks", "overrides", "saved", "saved/wall", "saved/all", "sources/venue1-cam12/audio-delay"]
    return {path: api(plant, "GET", path) for path in paths + [f"salvos/{name}" for name in SALVOS]}


def all_live(plant: Plant) -> bool:
    return wait_for(lambda: all(row["status"] == "live" for row in api(plant, "GET", "destinations")), 20)


def killed_and_started(plant: Plant, options: argparse.Namespace) -> Plant:
    for name in plant.processes:  # the harder case: the log is left with its write-ahead file
        plant.signal(name, signal.SIGKILL)
    plant.stop()
    (plant.folder / "plant.json").unlink(missing_ok=True)
    return Plant(options.fabric, plant.folder, options.base_port, 1)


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


def check_folder(options: argparse.Namespace, folder: Path, results: dict[str, bool]) -> Json:
    plant = Plant(options.old, folder, options.base_port, 1)
    try:
        fill(plant)
        before, contents, backup = stored(plant), backup_of(plant), api(plant, "GET", "admin/backup")
        request = salvo("soon", "room1-mon07", "venue2-cam04", frame=now() // FRAME + SOON)
        soon = api(plant, "POST", "salvos", request)
        plant = killed_and_started(plant, options)
        results["every destination is live"] = all_live(plant)
        for path, value in stored(plant).items():
            results[f"{path} is as it was"] = keeps(before[path], value)
        results["a new backup holds the same"] = backup_of(plant) == contents
        results["a resend is known"] = api(plant, "POST", "salvos", request).get("resent", False)
        locked = api(plant, "POST", "salvos", salvo("locked", "room1-mon06", "venue1-cam01"))
        results["a lock still rejects"] = locked["outcome"] == "rejected"
        record = plant.blank_record()
        with rings.reading(folder, record):
            grown = PLANT_FILE.read_text() + table("source", name="guest", node="venue1-node1")
            change = api(plant, "POST", "admin/plant", {"id": "grow", "toml": grown})
            results["the plant can be changed"] = change["outcome"] == "accepted"
            time.sleep(max(0, request["frame"] * FRAME - now()) / SECOND + 1)
        named = soon["routes"][0]["frame"]
        results["a scheduled salvo cuts on its frame"] = cuts_of(record, "room1-mon07") == [named]
        changed = backup_of(plant)
        plant = killed_and_started(plant, options)
        resumed = api(plant, "GET", "sources?name=guest") and backup_of(plant) == changed
        results["started with its first file, it resumes as changed"] = bool(resumed)
        results["a scheduled salvo can be cancelled"] = bool(api(plant, "DELETE", "salvos/tomorrow"))
        return {"file": backup, "contents": contents}
    finally:
        plant.stop()


def check_restore(options: argparse.Namespace, folder: Path, backup: Json, results: dict[str, bool]) -> None:
    plant = Plant(options.fabric, folder, options.base_port, 1)
    try:
        record, fresh = plant.blank_record(), backup_of(plant)
        with rings.reading(folder, record):
            api(plant, "POST", "salvos", salvo("dropped", "room1-mon08", None, frame=now() // FRAME + 100))
            preview = api(plant, "POST", "admin/restore", backup["file"])
            time.sleep(0.5)
            results["a preview changes nothing"] = backup_of(plant) == fresh
            confirmed = now()
            api(plant, "POST", f"admin/restore?confirm={preview['log']['epoch']}", backup["file"])
            time.sleep(4.5)
        results["a restore brings back all of the backup"] = backup_of(plant) == backup["contents"]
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
    parser.add_argument("old", type=Path, help="the earlier build's fabric")
    parser.add_argument("--fabric", type=Path, default=Path("build/fabric"))
    parser.add_argument("--base-port", type=int, default=free_ports())
    options = parser.parse_args()
    results: dict[str, bool] = {}
    with tempfile.TemporaryDirectory(prefix="fabric-upgrade-") as folder:
        backup = check_folder(options, Path(folder, "upgraded"), results)
        check_restore(options, Path(folder, "restored"), backup, results)
    for statement, held in results.items():
        print(f"{'held' if held else 'BROKEN':8}{statement}")
    return int(not all(results.values()))


if __name__ == "__main__":
    sys.exit(main())

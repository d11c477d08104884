"""Has an earlier build write a folder and a backup, and checks that this one opens both whole."""

import argparse
import json
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

from . import rings
from .cues import sleep_until
from .parts import table
from .plant import Plant, free_ports, wait_for
from .record import FRAME, SECOND, Json, Record, instant_of, now
from .trials.trial import Trial
from .upgrade_users import Secured

REPLICA, *OTHER_REPLICAS = (f"room1-registry{n}" for n in (1, 2, 3))
SALVOS = ("cut", "bad", "cancelled", "tomorrow", "fired", "through")
DELAY = "sources/venue1-cam8/audio-delay"
KEPT = ("locks", "overrides", "saved", "saved/wall", "saved/all", DELAY)
SOON = 20 * 25  # frames: long enough for the upgrade
PICKED = ("picked-by-leader", "picked-by-node")
DAY = 86_400  # seconds


def api(plant: Plant, method: str, path: str, body: Json | None = None, via: str = REPLICA) -> Any:
    for _ in range(300):
        answer = plant.ask(via, method, f"/api/v1/{path}", body)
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
    return {path: api(plant, "GET", path) for path in (*KEPT, *(f"salvos/{name}" for name in SALVOS))}


def all_live(plant: Plant) -> bool:
    return wait_for(lambda: all(row["status"] == "live" for row in api(plant, "GET", "destinations")), 60)


def started(fabric: Path, folder: Path, options: argparse.Namespace) -> Plant:
    """On the plant file that the folder has, if any."""
    folder.mkdir(exist_ok=True)
    if not (folder / "plant.toml").exists():
        (folder / "plant.toml").write_text(Trial.plant_text())
    (folder / "plant.json").unlink(missing_ok=True)
    return Plant(fabric, folder, options.base_port, 1, folder / "plant.toml")


def kill_some(plant: Plant, names: list[str]) -> None:
    for name in names:
        plant.signal(name, signal.SIGKILL)
    for name in names:
        plant.has_ended(name, within=30)


def kill(plant: Plant) -> None:
    kill_some(plant, list(plant.processes))  # the harder case: the log is left with its write-ahead file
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


def accept(plant: Plant, path: str, body: Json, via: str = REPLICA) -> None:
    """Then waits for its takes to be settled."""
    answer = api(plant, "POST", path, body, via)
    if answer["outcome"] != "accepted":
        raise RuntimeError(f"{path}: {answer}")
    time.sleep(1.5)


def recover_lost_changes(plant: Plant) -> None:
    """From a replica that has missed a take, a lock, a delay, and a cue that is cancelled afterwards."""
    kill_some(plant, [REPLICA])
    via = OTHER_REPLICAS[0]
    routes = [{"destination": f"room1-mon{n}", "source": "venue1-cam6"} for n in (3, 4)]
    frame = now() // FRAME + 2 * SOON
    accept(plant, "salvos", salvo("lost-take", "room1-mon8", "venue1-cam7"), via)
    accept(plant, "locks", {"id": "lost-lock", "destinations": ["room1-mon5"], "reason": "lost"}, via)
    api(plant, "PUT", "sources/venue1-cam7/audio-delay", {"delay": "4ms"}, via)
    accept(plant, "salvos", {"id": "lost-cue", "routes": routes, "require": "all", "frame": frame}, via)
    kill_some(plant, OTHER_REPLICAS)
    plant.start(REPLICA)

    def hears_all() -> bool:
        return all(each["now"] for each in api(plant, "POST", "admin/recover")["differences"])

    time.sleep(5)
    wait_for(hears_all, 60)
    api(plant, "POST", f"admin/recover?confirm={api(plant, 'POST', 'admin/recover')['log']['epoch']}")
    for name in OTHER_REPLICAS:
        plant.start(name)
    all_live(plant)
    api(plant, "DELETE", "salvos/lost-cue")
    sleep_until(frame * FRAME + SECOND)


def write_eventful(options: argparse.Namespace, folder: Path) -> None:
    """A folder whose plant was recovered, changed on air, restarted with another file, and changed again."""
    guest = table("source", name="venue1-guest", node="venue1-node1")
    extra = table("destination", name="extra", node="room1-node1", route="venue1-cam2")
    plant = started(options.old, folder, options)
    try:
        fill(plant, lasting=True)
        recover_lost_changes(plant)
        accept(plant, "admin/plant", {"id": "add", "toml": Trial.plant_text(guest) + extra})
        accept(plant, "salvos", salvo("guest", "extra", "venue1-guest"))
        accept(plant, "salvos", salvo("guest-too", "room1-mon4", "venue1-guest"))
        accept(plant, "admin/plant", {"id": "remove", "toml": Trial.plant_text(guest), "force": True})
    finally:
        plant.stop()
    # It lacks a source that is on air, gives the others new ids, and numbers the outputs' frames differently.
    first = table("source", name="venue1-first", node="venue1-node2")
    other = Trial.plant_text(first).replace("room1-mon{1..8}", "room1-mon{0..8}").replace("200ms", "130ms")
    (folder / "plant.toml").write_text(other)
    plant = started(options.old, folder, options)
    try:
        accept(plant, "salvos", salvo("first", "room1-mon4", "venue1-first"))
        accept(plant, "salvos", salvo("regretted", "room1-mon2", "venue1-cam8"))
        accept(plant, "undo", {"id": "undo"})
        accept(plant, "admin/plant", {"id": "add-again", "toml": other + extra})
        all_live(plant)
        time.sleep(15)  # for every replica to fill the gaps in its as-run log, and write it
        said = {"state": whole_state(plant, REPLICA), "as_run": as_run_of(plant, REPLICA)}
        said |= {"contents": backup_of(plant), "backup": api(plant, "GET", "admin/backup")}
        (folder / "said.json").write_text(json.dumps(said))
    finally:
        kill(plant)


def whole_state(plant: Plant, via: str) -> Json:
    state = {path: api(plant, "GET", path, via=via) for path in (*KEPT, "history?limit=1000")}
    for each in state["history?limit=1000"]:
        state[f"history/{each['id']}"] = api(plant, "GET", f"history/{each['id']}", via=via)
    destinations = api(plant, "GET", "destinations", via=via)
    return state | {"wanted": {row["name"]: row["wanted"] for row in destinations}}


def as_run_of(plant: Plant, via: str) -> list[Json]:
    return list(api(plant, "GET", "as-run?all=true&limit=100000", via=via))


def check_eventful(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    """Each replica replays its own log, and reads its own as-run file."""
    # One salvo was cancelled a day before its time. What happens from now on falls outside all the rest.
    times = [instant_of(line["time"]) for line in said["as_run"] if line["salvo"] != "cancelled"]

    def is_old(line: Json) -> bool:
        return line["salvo"] == "cancelled" or times[-1] <= instant_of(line["time"]) <= times[0]

    plant = started(options.fabric, folder, options)
    try:
        results["every destination is live"] = all_live(plant)
        for name in (REPLICA, *OTHER_REPLICAS):
            state = whole_state(plant, name)
            for path, value in said["state"].items():
                results[f"{path} is as it was at {name}"] = keeps(value, state.get(path))
            lines = list(filter(is_old, as_run_of(plant, name)))
            results[f"the as-run log is as it was at {name}"] = keeps(said["as_run"], lines)
        results["a new backup holds the same"] = backup_of(plant) == said["contents"]
        preview = api(plant, "POST", "admin/restore", said["backup"])
        results["its backup would change nothing"] = not preview["differences"]
        locked = api(plant, "POST", "salvos", salvo("locked", "room1-mon5", "venue1-cam1"))
        results["a lock that a node had kept still rejects"] = locked["outcome"] == "rejected"
    finally:
        plant.stop()


def book(plant: Plant, name: str, destination: str, start: int, end: int, **more: Any) -> None:
    """From and to so many seconds from now."""
    second = now() // SECOND
    times = {"start": f"{second + start}:0", "end": f"{second + end}:0"}
    request = salvo(f"book-{name}", destination, "venue1-cam4", **times, **more)
    answer = api(plant, "PUT", f"bookings/{name}", request)
    if answer["outcome"] != "accepted":
        raise RuntimeError(f"{name}: {answer}")


def write_show(options: argparse.Namespace, folder: Path) -> None:
    """A folder with picked salvos, bookings, and two fallbacks. Only a node's journal has the second."""
    slate = table("source", name="slate", node="room1-node1")
    tx = table("destination", name="tx", node="room1-node1", route="venue1-cam8", fallback=["slate", "black"])
    folder.mkdir()
    (folder / "plant.toml").write_text("pick_frames = true\n" + Trial.plant_text(slate) + tx)
    plant = started(options.old, folder, options)
    try:
        all_live(plant)
        book(plant, "over", "room1-mon5", 3, 8, then="venue1-cam6")
        book(plant, "running", "room1-mon6", 3, 300 * DAY, description="Zoë's")
        book(plant, "ahead", "room1-mon7", 200 * DAY, 201 * DAY, then="venue1-cam3")
        book(plant, "dropped", "room1-mon8", DAY, 2 * DAY)
        api(plant, "DELETE", "bookings/dropped")
        routes = [{"destination": f"room1-mon{n}", "source": "venue1-cam5"} for n in (1, 2)]
        accept(plant, "salvos", {"id": "picked-by-leader", "routes": routes})
        accept(plant, "salvos", salvo("picked-by-node", "room1-mon3", "venue1-cam7"))
        for name in PICKED:
            if "pick" not in api(plant, "GET", f"salvos/{name}?phases=true")["phases"]:
                raise RuntimeError(f"{name} was not picked")
        kill_some(plant, ["venue1-node2"])
        time.sleep(3)
        plant.start("venue1-node2")
        all_live(plant)
        time.sleep(15)  # for every replica to write its as-run log
        said: Json = {"show": show_of(plant, REPLICA), "as_run": as_run_of(plant, REPLICA)}
        if not any(line["result"] == "fallback" for line in said["as_run"]):
            raise RuntimeError("nothing fell back")
        said["backup"] = api(plant, "GET", "admin/backup")
        kill_some(plant, [REPLICA, *OTHER_REPLICAS])
        unheard_from = now()
        kill_some(plant, ["venue1-node2"])
        time.sleep(3)
        (folder / "said.json").write_text(json.dumps(said | {"unheard": [unheard_from, now()]}))
    finally:
        kill(plant)


def show_of(plant: Plant, via: str) -> Json:
    """What no later date changes, so only the terms of the bookings that have yet to end."""
    salvos = [f"{kind}/{name}" for kind in ("salvos", "history") for name in PICKED]
    show = {path: api(plant, "GET", path, via=via) for path in (*salvos, "bookings/over", "bookings/dropped")}
    for path in ("bookings/running", "bookings/ahead"):
        booking = api(plant, "GET", path, via=via)
        show[path] = {key: booking[key] for key in ("owner", "start", "end", "description", "then")}
        show[path]["routes"] = [[route["destination"], route["levels"]] for route in booking["routes"]]
    for name in ("tx", *(f"room1-mon{n}" for n in (1, 2, 3, 4, 5, 8))):
        show[f"the route of {name}"] = api(plant, "GET", f"destinations/{name}", via=via)["wanted"]
    return show


def check_show(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    plant = started(options.fabric, folder, options)
    since, until = said["unheard"]

    def has_unheard_fallback(via: str) -> bool:
        lines = [line for line in as_run_of(plant, via) if line["result"] == "fallback"]
        return any(since - SECOND < instant_of(line["time"]) < until for line in lines)

    def plays(name: str, source: str | None) -> bool:
        path = f"destinations/{name}"
        return wait_for(lambda: bool(api(plant, "GET", path)["active"]["video"] == source), 60)

    try:
        for name in (REPLICA, *OTHER_REPLICAS):
            show = show_of(plant, name)
            for path, value in said["show"].items():
                results[f"{path} is as it was at {name}"] = keeps(value, show[path])
            copied = wait_for(partial(has_unheard_fallback, name), 60)
            results[f"the fallback that only a journal had is logged at {name}"] = copied
            lines = as_run_of(plant, name)
            kept = all(any(keeps(old, new) for new in lines) for old in said["as_run"])
            results[f"the as-run log has every line at {name}"] = kept
        is_over = instant_of(said["show"]["bookings/running"]["end"]) < now()
        booked = None if is_over else "venue1-cam4"
        results["a booking plays until its end"] = plays("room1-mon6", booked)
        if not is_over:
            api(plant, "DELETE", "bookings/running")
            results["it can be ended"] = plays("room1-mon6", None)
        results["a route with fallbacks plays"] = plays("tx", "venue1-cam8")
        kill_some(plant, ["venue1-node2"])
        results["and falls back"] = plays("tx", "slate")
    finally:
        plant.stop()


def check_bookings(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    """In a plant that is rebuilt from the backup alone."""
    plant = restored(options, folder, said["backup"])
    try:
        for name in ("running", "ahead"):
            old = said["show"][f"bookings/{name}"]
            if now() < instant_of(old["end"]):  # a backup holds no others
                new = api(plant, "GET", f"bookings/{name}")
                is_same = all(old[key] == new[key] for key in ("start", "end", "description", "then"))
                results[f"the backup has the booking {name}"] = is_same
    finally:
        plant.stop()


def write_users(options: argparse.Namespace, folder: Path) -> None:
    """A folder with named users and invited venues, of which some are revoked."""
    secured = Secured(options.old, folder, options.base_port)
    try:
        (folder / "said.json").write_text(json.dumps(secured.fill()))
    finally:
        kill(secured.plant)


def check_users(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    secured = Secured(options.fabric, folder, options.base_port)
    try:
        for command, answer in secured.answers().items():
            results[f"`{command}` is as it was"] = keeps(said["answers"][command], answer)
        results |= secured.try_users(said["tokens"])
    finally:
        secured.plant.stop()


def restored(options: argparse.Namespace, folder: Path, backup: Json) -> Plant:
    folder.mkdir()
    (folder / "plant.toml").write_text(backup["plant_file"]["toml"])
    plant = started(options.fabric, folder, options)
    preview = api(plant, "POST", "admin/restore", backup)
    api(plant, "POST", f"admin/restore?confirm={preview['log']['epoch']}", backup)
    return plant


def check_rebuild(options: argparse.Namespace, folder: Path, said: Json, results: dict[str, bool]) -> None:
    plant = restored(options, folder, said["backup"])
    try:
        is_whole = wait_for(lambda: bool(backup_of(plant) == said["contents"]), 60)
        results["the plant can be rebuilt from its backup alone"] = is_whole and all_live(plant)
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
    parser.add_argument("--eventful", action="store_true", help="it is recovered, and its file changed")
    parser.add_argument("--users", action="store_true", help="it has named users and venues")
    parser.add_argument("--show", action="store_true", help="it has picks, bookings and fallbacks")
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
        elif options.eventful:
            write_eventful(options, folder)
        elif options.users:
            write_users(options, folder)
        elif options.show:
            write_show(options, folder)
        else:
            write_folder(options, folder)
        if options.store:
            store(folder, options.store)
            return 0
        said = json.loads((folder / "said.json").read_text())
        if "cue" in said:
            check_cue(options, folder, said, results)
        elif "tokens" in said:
            check_users(options, folder, said, results)
        elif "show" in said:
            check_show(options, folder, said, results)
            check_bookings(options, Path(root, "rebuilt"), said, results)
        elif "state" in said:
            check_eventful(options, folder, said, results)
            check_rebuild(options, Path(root, "rebuilt"), said, results)
        else:
            check_folder(options, folder, said, results)
            check_restore(options, Path(root, "restored"), said, results)
    for statement, held in results.items():
        print(f"{'held' if held else 'BROKEN':8}{statement}")
    return int(not all(results.values()))


if __name__ == "__main__":
    sys.exit(main())

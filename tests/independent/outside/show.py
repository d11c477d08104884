"""Operators, NMOS controllers, bookers and faults, all writing down what they asked and were told."""

import itertools
import random
import signal
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from ..plant import UNDECIDED, Plant, wait_for
from ..record import FRAME, MS, SECOND, Json, now
from .senders import Senders

ROOMS = ("room1", "room2", "room3")
REPLICAS = [f"{room}-registry" for room in ROOMS]
CAMERAS = [f"venue{venue}-cam{number}" for venue in (1, 2) for number in range(1, 5)]
FEEDS = ["ffmpeg-feed", "gst-feed"]
LEVELS = ("video", "audio")
CONNECTION = "/x-nmos/connection/v1.1"
# Each is a kind, its targets, and seconds. "leader" is the leader of the moment.
EPISODES: list[tuple[str, list[str], float]] = [
    ("kill", ["leader"], 1.5),
    ("pause", ["leader"], 1.5),
    ("kill", REPLICAS, 1),
    ("kill", ["core-red"], 2),
    ("pause", ["venue1-blue"], 1.5),
    ("kill", ["room1-blue", "leader"], 1.5),
    ("kill", ["room1-node1"], 1),
    ("pause", ["room2-node1"], 1.5),
    ("kill", ["room2-node1", "leader"], 0.3),
    ("kill", ["room3-node1"], 1.5),
    ("kill", ["room2-node2"], 13),
    ("kill", ["venue1-node1"], 1.5),
    ("pause", ["venue1-node2"], 1),
    ("cut_control", ["room1-node1"], 3),
    ("sender", ["ffmpeg-feed"], 1),
    ("sender", ["gst-feed", "gst-room1"], 1),
]


def text_of(instant: int) -> str:
    return f"{instant // SECOND}:{instant % SECOND}"


class Show:
    def __init__(self, plant: Plant, senders: Senders, seed: int) -> None:
        self.plant, self.senders, self.seed = plant, senders, seed
        self.record: dict[str, list[Json]] = defaultdict(list)
        self.over = threading.Event()
        self.ids = {
            row["label"]: row["id"]
            for kind in ("senders", "receivers")
            for row in plant.read(REPLICAS[0], f"/x-nmos/query/v1.3/{kind}?paging.limit=1000").body
        }

    def tasks(self) -> list[Callable[[], None]]:
        tasks: list[Callable[[], None]] = []
        for room in ROOMS:
            tasks += [partial(job, room) for job in (self.operate, self.book, self.watch)]
            tasks += [partial(self.control, room, f"{room}-desk{number}") for number in (1, 2)]
        return tasks

    def insist(self, room: str, method: str, path: str, body: Json) -> Json:
        """Resends to each replica in turn until one decides, as docs/salvos.md says."""
        sent = now()
        for attempt in range(400):
            answer = self.plant.ask(REPLICAS[(ROOMS.index(room) + attempt) % 3], method, path, body, 0.7)
            if answer.status not in UNDECIDED:
                return {"body": body, "sent": sent, "answered": now(), "reply": answer.body}
            time.sleep(0.05)
        raise RuntimeError(f"{path} was never decided: {answer}")

    def operate(self, room: str) -> None:
        draw = random.Random(f"{self.seed} {room}")
        mine = [f"{room}-mon{number}" for number in range(1, 9)]
        mine += [f"room3-twin{number}" for number in range(1, 5) if room == "room3"]
        for number in itertools.count():
            if self.over.wait(draw.uniform(0.05, 0.4)):
                return
            chosen = draw.sample(mine, draw.choice([1, 1, 2, len(mine)]))
            routes = [{"destination": name, "source": draw.choice(CAMERAS + FEEDS * 4)} for name in chosen]
            body = {"id": f"{room}-{number}", "routes": routes}
            self.record["salvos"].append(self.insist(room, "POST", "/api/v1/salvos", body))

    def control(self, room: str, desk: str) -> None:
        draw, node = random.Random(f"{self.seed} {desk}"), f"{room}-node1"
        guests = [f"{program}-{room}" for program in ("ffmpeg", "gst") if room != "room3"]
        while not self.over.wait(draw.uniform(0.4, 1.6)):
            source, bulk = draw.choice(CAMERAS[:2] + FEEDS + guests * 3), []
            for index, level in enumerate(LEVELS):
                patch: Json = {"master_enable": True, "activation": {"mode": "activate_immediate"}}
                if source in guests:
                    patch["sender_id"] = str(uuid.uuid5(uuid.NAMESPACE_URL, source + level))
                    sdp = self.senders.sdp(source, index)
                    patch["transport_file"] = {"type": "application/sdp", "data": sdp}
                else:
                    patch["sender_id"] = self.ids[f"{source} {level}"]
                bulk.append({"id": self.ids[f"{desk} {level}"], "params": patch})
            call: Json = {"destination": desk, "node": node, "source": source, "sent": now()}
            answer = self.plant.ask(node, "POST", f"{CONNECTION}/bulk/receivers", bulk, 8)
            codes = [each["code"] for each in answer.body] if answer.status == 200 else [answer.status] * 2
            call |= {"answered": now(), "codes": codes, "reply": answer.body}
            active = self.plant.ask(node, "GET", f"{CONNECTION}/single/receivers/{bulk[0]['id']}/active")
            if active.status == 200:
                call["active_agrees"] = active.body["sender_id"] == bulk[0]["params"]["sender_id"]
            self.record["activations"].append(call)

    def book(self, room: str) -> None:
        draw = random.Random(f"{self.seed} {room} bookings")
        for number in itertools.count():
            start = (now() + 3 * SECOND) // FRAME * FRAME
            end, name = start + 4 * SECOND, f"{room}-booking{number}"
            route = {"destination": f"{room}-booked", "source": draw.choice(FEEDS + CAMERAS[:1])}
            body = {"id": name, "routes": [route], "start": text_of(start), "end": text_of(end)}
            call = self.insist(room, "PUT", f"/api/v1/bookings/{name}", body | {"then": "venue2-cam3"})
            self.record["bookings"].append(call)
            if self.over.wait((end - now()) / SECOND):
                return

    def watch(self, room: str) -> None:
        kept = ("name", "node", "status", "wanted", "alignment", "protection")
        while not self.over.wait(0.3):
            sent, answer = now(), self.plant.ask(f"{room}-registry", "GET", "/api/v1/destinations", None, 1)
            if answer.status == 200:
                rows = [{key: row[key] for key in kept} for row in answer.body]
                self.record["listings"].append({"sent": sent, "answered": now(), "rows": rows})

    def leader(self) -> str:
        leader: str = self.plant.read(REPLICAS[0], "/api/v1/admin/log").body.get("leader") or REPLICAS[0]
        return leader

    def suffer(self, kind: str, targets: list[str], seconds: float) -> None:
        names, start = [self.leader() if name == "leader" else name for name in targets], now()
        if kind == "cut_control":
            start += 300 * MS
            event = {"kind": "partition", "control_only": True, "target": names}
            for name in self.plant.processes:
                told = self.plant.ask(
                    name, "POST", "/debug/faults", [event | {"start_ns": start, "duration_s": seconds}]
                )
                assert told.status == 200, told
        for name in names:
            if kind == "sender":
                self.senders.stop(name)
            elif kind != "cut_control":
                self.plant.signal(name, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        struck = max(start, now())
        time.sleep(max(0, start - now()) / SECOND + seconds)
        end = now()
        for name in names:
            if kind == "sender":
                self.senders.start(name)
            elif kind == "pause":
                self.plant.signal(name, signal.SIGCONT)
            elif kind == "kill":
                self.plant.start(name)
        wait_for(lambda: kind == "sender" or all(self.plant.is_healthy(name) for name in names), 30)
        self.record["faults"].append(
            {"kind": kind, "targets": names, "start": start, "struck": struck, "end": end, "healthy": now()}
        )

    def look_back(self) -> None:
        for call in self.record["salvos"]:
            call["final"] = self.plant.read(REPLICAS[1], "/api/v1/salvos/" + call["body"]["id"]).body
        for call in self.record["bookings"]:
            call["final"] = self.plant.read(REPLICAS[1], "/api/v1/bookings/" + call["body"]["id"]).body
        self.record["as_run"] = self.plant.read(REPLICAS[2], "/api/v1/as-run?all=true&limit=100000").body
        self.record["last_listing"] = self.plant.read(REPLICAS[0], "/api/v1/destinations").body
        self.record["ended"] = [{"name": name} for name in self.plant.processes if self.plant.has_ended(name)]

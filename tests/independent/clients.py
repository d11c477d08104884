"""Operators and status readers. They record all that they send and get back, and judge nothing."""

import itertools
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from urllib.parse import quote

from .plant import Plant, seat_of, wait_for
from .record import FRAME, LEVELS, SECOND, Call, Glimpse, Json, Line, Listing, Record, now

OPERATORS = 8
LATECOMERS = 2
OPTIONS = (("require", "all", 0.2), ("force", True, 0.05), ("dry_run", True, 0.03), ("override", True, 0.1))
VERDICTS = (200, 201, 404, 409)


def destination_row(row: Json) -> list[str]:
    return [row["status"], row["protection"], *(row["wanted"][level] for level in LEVELS)]


def lines_of(rows: list[Json]) -> list[Line]:
    return [Line(*(row[key] for key in ("salvo", "level", "from", "to", "frame", "result"))) for row in rows]


class Clients:
    def __init__(self, plant: Plant, record: Record, seed: int, pattern: str = "*") -> None:
        """Only the destinations that fit the pattern are watched."""
        self.pattern = pattern
        self.plant, self.record, self.seed = plant, record, seed
        self.replicas = record.named("registry")
        self.stopping = threading.Event()
        names = list(record.destinations)
        # Takes collide on the busy ones, and a lost change lasts on the quiet ones. The rest never switch.
        self.busy, self.usual, self.quiet = (
            names[0::12],
            names[1::2],
            names[2::12] + names[4::12] + names[6::12],
        )
        self.benches = names[8::96]  # one for each engineer
        self.spare = [name for name in names[8::12] if name not in self.benches]  # some are taken on cue
        self.doubted = names[10::12]
        # Each destination gets the sources in turn, so that an output shows which request it came from.
        shuffler = random.Random(seed)
        self.turns = {
            name: itertools.cycle(shuffler.sample(list(record.sources), len(record.sources)))
            for name in names
        }

    def call(self, via: str, method: str, salvo: str, body: Json | None = None, timeout: float = 3) -> Call:
        sent = now()
        answer = self.plant.ask(via, method, "/api/v1/salvos" + ("" if body else f"/{salvo}"), body, timeout)
        call = Call(method, salvo, body or {}, via, sent, now(), answer.status, answer.body)
        self.record.calls.append(call)
        return call

    def route(self, draw: random.Random, destination: str) -> Json:
        keys = ["source"] if draw.random() < 0.7 else draw.sample(LEVELS, draw.randint(1, 2))
        return {"destination": destination} | {key: next(self.turns[destination]) for key in keys}

    def compose(self, draw: random.Random, salvo: str) -> Json:
        pool, size = draw.choices(
            [
                (self.busy, 1),
                (self.busy, 5),
                (self.usual, 1),
                (self.usual, 8),
                (self.busy + self.usual, 80),
                (self.quiet, 2),
                (self.usual, 30),
            ],
            [25, 15, 25, 20, 3, 12, 3],
        )[0]
        body: Json = {"id": salvo, "routes": [self.route(draw, name) for name in draw.sample(pool, size)]}
        if draw.random() < 0.3:
            # Rounding makes salvos share frames. A few are past or too soon.
            body["frame"] = (now() // FRAME + draw.randint(-8, 75)) // 5 * 5
        if size > 1 and draw.random() < 0.15:
            draw.choice(body["routes"])["video"] = "no-such-source"
        for key, value, share in OPTIONS:
            if draw.random() < share:
                body[key] = value
        return body

    def fire(self, draw: random.Random, body: Json) -> Call:
        """Some operators give up after one sending, and the others fail over as the manual says."""
        via = draw.choice(self.replicas)
        if len(body["routes"]) == 1 and draw.random() < 0.25:
            via = self.record.destinations[body["routes"][0]["destination"]].node
        call = self.call(via, "POST", body["id"], body, draw.choice([0.3, 0.3, 1, 3]))
        for _ in range(draw.choice([0, 4])):
            if call.status in VERDICTS or self.stopping.wait(0.05):
                break
            call = self.call(draw.choice(self.replicas), "POST", body["id"], body, 0.5)
        return call

    def operate(self, number: int) -> None:
        draw = random.Random(f"{self.seed} operator {number}")
        past: list[Json] = []
        while not self.stopping.wait(draw.uniform(0, 0.25)):
            body = self.compose(draw, f"op{number}-{len(past)}")
            past.append(body)
            call = self.fire(draw, body)
            if call.status == 201 and draw.random() < 0.03:
                other = {"id": body["id"], "routes": [self.route(draw, draw.choice(self.quiet))]}
                self.call(draw.choice(self.replicas), "POST", body["id"], other, 0.5)
            if draw.random() < 0.5:
                self.call(draw.choice(self.replicas), "GET", body["id"], timeout=0.5)
            recent = draw.choice([3, 10, 1000])
            self.revisit(draw, draw.choice(past[-recent:]))

    def revisit(self, draw: random.Random, body: Json) -> None:
        via, chance = draw.choice(self.replicas), draw.random()
        if "frame" in body and chance < 0.6:
            self.call(via, "DELETE", body["id"], timeout=0.5)
        elif chance < 0.25:
            self.call(via, "POST", body["id"], body, 0.5)
        elif chance < 0.8:
            self.call(via, "GET", body["id"], timeout=0.5)

    def think_again(self) -> None:
        """Always has a salvo waiting, and cancels it, so that any node that is cut off must be put back."""
        draw = random.Random(f"{self.seed} doubter")
        for number in itertools.count():
            routes = [self.route(draw, name) for name in self.doubted]
            body = {"id": f"doubt-{number}", "frame": now() // FRAME + 40, "routes": routes}
            self.call(draw.choice(self.replicas), "POST", f"doubt-{number}", body, 0.3)
            if self.stopping.wait(0.8):
                return
            self.call(draw.choice(self.replicas), "DELETE", f"doubt-{number}", timeout=0.3)

    def think_late(self, number: int) -> None:
        """Cancels at the last moment, and waits for as long as the nodes' word may take."""
        draw = random.Random(f"{self.seed} latecomer {number}")
        for name in (f"late{number}-{count}" for count in itertools.count()):
            frame = now() // FRAME + 15
            routes = [self.route(draw, each) for each in draw.sample(self.doubted, 4)]
            body = {"id": name, "frame": frame, "routes": routes, "require": draw.choice(["any", "all"])}
            self.call(draw.choice(self.replicas), "POST", name, body)
            if self.stopping.wait((frame * FRAME - now()) / SECOND - draw.uniform(0, 0.15)):
                return
            self.call(draw.choice(self.replicas), "DELETE", name)

    def read_status(self, via: str, what: str) -> dict[str, list[str]]:
        sent = now()
        answer = self.plant.ask(via, "GET", f"/api/v1/{what}?name={'*' if what == 'nodes' else self.pattern}")
        if answer.status != 200:
            return {}
        done = now()
        rows = {
            seat_of(row["name"]): [row["status"]] if what == "nodes" else destination_row(row)
            for row in answer.body
        }
        self.record.listings.append(Listing(what, via, sent, done, answer.confirmed, rows))
        return rows

    def watch(self, via: str) -> None:
        while not self.stopping.wait(0.25):
            self.read_status(via, "destinations")
            self.read_status(via, "nodes")

    def glance(self, names: list[str]) -> None:
        """Reads the end of their as-run logs while takes are still under way."""
        draw = random.Random(f"{self.seed} glances")
        while not self.stopping.wait(0.05):
            name, via, sent = draw.choice(names), draw.choice(self.replicas), now()
            answer = self.plant.ask(via, "GET", f"/api/v1/as-run?destination={name}&limit=30", timeout=0.5)
            if answer.status == 200:
                self.record.glimpses.append(Glimpse(name, via, sent, now(), lines_of(answer.body)))

    def read_is04(self, via: str) -> None:
        """Its nodes, and one receiver of each node that has any."""
        first = {each.node: name for name, each in reversed(list(self.record.destinations.items()))}
        nodes = {f"{name} video": node for node, name in first.items() if node in self.record.roles}
        receivers = f"query.rql=in(label,({','.join(map(quote, nodes))}))"
        for what, query in (("nodes", "paging.limit=1000"), ("receivers", receivers)):
            sent = now()
            answer = self.plant.ask(via, "GET", f"/x-nmos/query/v1.3/{what}?{query}", timeout=0.5)
            if answer.status == 200:
                rows = {nodes.get(row["label"], row["label"]): [what] for row in answer.body}
                self.record.is04.append(Listing(what, via, sent, now(), True, rows))

    def watch_is04(self) -> None:
        for via in itertools.cycle(self.replicas):
            if self.stopping.wait(0.3):
                return
            self.read_is04(via)

    def watchers(self, glanced: list[str]) -> list[Callable[[], None]]:
        return [partial(self.glance, glanced), *(partial(self.watch, replica) for replica in self.replicas)]

    def tasks(self) -> list[Callable[[], None]]:
        return [
            *(partial(self.operate, number) for number in range(OPERATORS)),
            *(partial(self.think_late, number) for number in range(LATECOMERS)),
            *self.watchers(self.busy + self.doubted),
            self.think_again,
            self.watch_is04,
        ]

    @contextmanager
    def working(self, jobs: list[Callable[[], None]]) -> Iterator[None]:
        with ThreadPoolExecutor(len(jobs)) as pool:
            tasks = [pool.submit(job) for job in jobs]
            try:
                yield
            finally:
                self.stopping.set()
        for task in tasks:
            task.result()

    def all_well(self, via: str, acknowledge: Callable[[], None]) -> bool:
        acknowledge()
        rows = self.read_status(via, "destinations")
        return bool(rows) and all(map(self.record.is_well, rows.values()))

    def knows_latest_cuts(self, via: str) -> bool:
        """An output can be `live` on a source a moment before its take is `cut`."""
        lines = lines_of(self.plant.read(via, "/api/v1/as-run?limit=30").body)
        return all(line.result != "unconfirmed" for line in lines)

    def settle(self, acknowledge: Callable[[], None]) -> None:
        """Lets the last salvo fire and the plant recover, then looks up every id."""
        said = (each for call in self.record.calls for each in (call.body, call.reply))
        last_frame = max(int(each.get("frame") or 0) for each in said)
        wait_for(lambda: now() // FRAME > last_frame + 10, 10)
        for replica in self.replicas:
            wait_for(lambda: self.all_well(replica, acknowledge), 30)
        wait_for(lambda: all(map(self.knows_latest_cuts, self.replicas)), 3)
        self.record.healed = now()
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(self.read_as_run, self.turns, itertools.cycle(self.replicas)))
            list(
                pool.map(
                    self.look_up, {call.id for call in self.record.calls}, itertools.cycle(self.replicas)
                )
            )
        self.read_is04(self.replicas[0])
        history = "/api/v1/history"
        for row in self.plant.read(self.replicas[0], f"{history}?who=registry&limit=1000").body:
            for route in self.plant.read(self.replicas[0], f"{history}/{row['id']}").body["routes"]:
                if route["frame"] is not None:
                    self.record.put_backs.setdefault(route["destination"], []).append(route["frame"])

    def read_as_run(self, name: str, via: str) -> None:
        lines = self.plant.read(via, f"/api/v1/as-run?destination={name}&limit=100000").body
        self.record.as_run[name] = lines_of(lines)

    def look_up(self, salvo: str, via: str) -> None:
        wait_for(lambda: self.call(via, "GET", salvo).status in VERDICTS, 30)
        routes = self.plant.read(via, f"/api/v1/history/{salvo}").body.get("routes", [])
        self.record.results[salvo] = {route["destination"]: route["result"] for route in routes}

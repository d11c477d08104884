"""Trials of a log that is slow, or that one replica has yet to learn."""

import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

from ..cues import sleep_until
from ..parts import table
from ..record import FRAME, SECOND, Call, now
from .trial import Trial, frame_in, route


class SlowCommit(Trial):
    """Locks and takes meet while commits take seconds."""

    claims = {"slow decided": "a lock that waits for a stalled disk is accepted in the end"}

    def play(self) -> None:
        self.take_behind_a_lock()
        self.look_up_after_giving_up()

    def take_behind_a_lock(self) -> None:
        """One follower is down and the other's disk stalls, so the lock waits, and takes keep coming."""
        leader, (down, slow) = self.followers()
        self.faults.halt("kill", [down])
        stall, locked = self.draw.uniform(5.2, 5.8), self.monitors[:4]
        frame = frame_in(stall + 4)
        self.take([self.next_route(locked[0])], frame=frame + 1)
        self.faults.inject([("stalled_disk", [slow])], 0.5, amount_ms=int(1000 * stall))
        began = now()
        with ThreadPoolExecutor(len(self.monitors)) as pool:
            tasks: list[Future[object]] = [pool.submit(self.lock_and_look_up, locked, leader)]
            for monitor, share in zip(locked, (0.6, 0.75, 0.85, 0.9)):
                sleep_until(began + int(share * stall * SECOND))
                tasks.append(pool.submit(self.take, [self.next_route(monitor)], leader, frame=frame))
        for task in tasks:
            task.result()
        self.faults.revive([down])
        sleep_until((frame + 15) * FRAME)
        self.unlock(locked)

    def lock_and_look_up(self, names: list[str], via: str) -> None:
        """It is sent again only if it is not on record."""
        sent, body = now(), {"id": "lock", "destinations": names, "reason": "on air"}
        self.plant.ask(via, "POST", "/api/v1/locks", body, 20)
        answer = self.ask("GET", "salvos/lock", via=via)
        if answer.status == 404:
            answer = self.ask("POST", "locks", body, via)
        self.verdict.expect("slow decided", answer.body.get("outcome") == "accepted", answer.__repr__)
        self.record.edits.append(Call("lock", "lock", body, via, sent, now(), answer.status, answer.body))

    def look_up_after_giving_up(self) -> None:
        """A take waits behind an unlock on slow disks, and is sent only once. A 404 must be final."""
        leader, monitor = self.faults.leader(), self.monitors[-1]
        self.lock([monitor])
        self.faults.inject([("stalled_disk", self.replicas)], 3.2, amount_ms=900)
        other = {"id": "other", "destinations": [self.monitors[-2]]}
        ahead = [
            threading.Thread(target=self.ask, args=("POST", "acknowledge", other, leader)),
            threading.Thread(target=self.unlock, args=([monitor],)),
        ]
        for thread in ahead:
            thread.start()
            time.sleep(0.05)
        self.clients.call(leader, "POST", "once", {"id": "once", "routes": [self.next_route(monitor)]}, 20)
        self.until_decided(lambda: self.clients.call(leader, "GET", "once"))
        for thread in ahead:
            thread.join()


class LaggingReplica(Trial):
    """A replica that is behind is asked for what another has just acknowledged."""

    claims = {"lag knows": "a replica that is behind takes a name or a save that another has acknowledged"}

    def play(self) -> None:
        leader, (behind, _) = self.followers()
        self.faults.inject([("delay", [behind])], 5, amount_ms=self.draw.randint(120, 200))
        guests = ""
        for number in range(4):
            routes = [self.next_route(each) for each in self.draw.sample(self.monitors[:6], 2)]
            self.change("PUT", "saved/wall", {"routes": routes}, leader)
            fired = self.fire("wall", routes, behind).reply
            named = [each["destination"] for each in fired["routes"]]
            right = named == [each["destination"] for each in routes]
            self.verdict.expect("lag knows", right, fired.__repr__)

            guest = f"venue1-guest{number}"
            guests += table("source", name=guest, node="venue1-node1")
            self.add_source(guest, self.plant_text() + guests, leader)
            taken = self.take([route(self.monitors[-1], guest)], behind).reply
            self.verdict.expect("lag knows", "unknown" not in str(taken["routes"]), taken.__repr__)
        self.engineers.read_edition(leader)

    def add_source(self, name: str, text: str, via: str) -> None:
        sent, self.record.sources[name] = now(), ["venue1-node1"] * 3
        reply = self.change("POST", "admin/plant", {"toml": text}, via)
        self.record.edits.append(Call("apply", reply["id"], {"adds": [name]}, via, sent, now(), 201, reply))

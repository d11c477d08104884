"""A trial of takes to another maker's receivers."""

import threading
import time

from ...web.nmos_registry import devices
from ..cues import sleep_until
from ..parts import table
from ..plant import UNDECIDED, wait_for
from ..record import NEVER, SECOND, Json, now
from .trial import PATIENCE, Trial, frame_in, route

FATES = ("plain", "cancelled", "locked", "away", "absent", "undone")


class ThirdParty(Trial):
    """Takes to a device's receivers are cancelled, locked out and undone, and one receiver leaves."""

    claims = {
        "device told": "a take that stays accepted was handed to its receiver, for its instant",
        "device spared": "one that was rejected, or stopped 2 s ahead, never was",
        "device checked": "a source that is shown as absent is rejected, as for any destination",
        "device undone": "an undo restores a receiver, or lists it as skipped",
    }
    tables = table("destination", name="wall", node="room1-node1", route="venue1-cam1")

    def register(self, method: str, path: str, body: Json | None = None) -> None:
        def done() -> bool:
            path_there = f"{devices.REGISTRATION}/{path}"
            return self.plant.ask(self.running_replica(), method, path_there, body).status not in UNDECIDED

        wait_for(done, PATIENCE)

    def add(self, kind: str, resource: Json) -> Json:
        self.register("POST", "resource", {"type": kind, "data": resource})
        return resource

    def keep_registered(self, node: Json) -> None:
        while not self.clients.stopping.wait(1):
            self.register("POST", f"health/nodes/{node['id']}")

    def play(self) -> None:
        self.box = devices.Box()
        node = self.add("node", devices.node("box"))
        threading.Thread(target=self.keep_registered, args=(node,)).start()
        device = self.add("device", devices.device(node, self.box.url))
        flow = self.add("flow", devices.flow(device))
        self.add("sender", devices.sender("mic", device, flow, f"{self.box.url}/sdp"))
        self.receivers = {fate: self.add("receiver", devices.receiver(fate, device)) for fate in FATES}
        self.salvos: dict[str, Json] = {}
        self.stopped: dict[str, int] = {}
        self.put_on(self.monitors[0], self.cameras[1])
        self.take_an_absent_source()
        self.schedule_and_meddle()
        self.undo_both()
        self.ends = {fate: self.ask("GET", f"salvos/{fate}").body for fate in self.salvos}

    def send(self, fate: str, routes: list[Json], **more: object) -> Json:
        self.salvos[fate] = self.ask("POST", "salvos", {"id": fate, "routes": routes} | more).body
        return self.salvos[fate]

    def take_an_absent_source(self) -> None:
        source = self.cameras[-2]
        self.faults.inject([("essence_loss", [f"{source}/audio"])], 10 * PATIENCE)
        trying = {"id": "try", "dry_run": True, "routes": [route(self.monitors[0], source)]}
        wait_for(lambda: "is absent" in str(self.ask("POST", "salvos", trying).body), PATIENCE)
        reply = self.send("absent", [{"destination": "absent", "audio": source}])
        self.verdict.expect("device checked", reply["outcome"] == "rejected", reply.__repr__)

    def schedule_and_meddle(self) -> None:
        for fate in self.draw.sample(FATES[:4], 4):
            self.send(fate, [route(fate, "mic")], frame=frame_in(self.draw.uniform(4, 4.5)))
        self.ask("DELETE", "salvos/cancelled")
        self.stopped["cancelled"] = now()
        self.change("POST", "locks", {"destinations": ["locked"], "reason": "on air"})
        self.stopped["locked"] = now()
        self.register("DELETE", f"resource/receivers/{self.receivers['away']['id']}")
        time.sleep(self.draw.uniform(0.1, 1))
        self.add("receiver", self.receivers["away"])
        sleep_until(max(each["time_ns"] or 0 for each in self.salvos.values()))

    def undo_both(self) -> None:
        """The salvo's other route is to a destination that is not watched."""
        reply = self.send("undone", [route("undone", "mic"), route("wall", self.cameras[1])])
        sleep_until((reply["time_ns"] or 0) + SECOND)
        undo = self.ask("POST", "undo", {"id": "undo", "salvo": "undone", "dry_run": True}).body
        right = len(undo["routes"]) == 2 or not undo["routes"]
        self.verdict.expect("device undone", right, undo.__repr__)

    def is_told(self, fate: str) -> bool:
        times = [each["activation"].get("requested_time") for each in self.box.patches(self.receivers[fate])]
        return self.salvos[fate]["time"] in times

    def judge(self) -> None:
        super().judge()
        for fate, end in self.ends.items():
            state, told = end["routes"][0]["state"], self.is_told(fate)
            if state == "rejected" or self.stopped.get(fate, NEVER) < end["time_ns"] - 2 * SECOND:
                right = state != "accepted" and not self.box.patches(self.receivers[fate])
                self.verdict.expect("device spared", right, end.__repr__)
            else:
                self.verdict.expect("device told", told or state != "accepted", end.__repr__)

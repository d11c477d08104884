"""The NMOS registry, as real processes."""
import json
import os
import re
import signal
import socket
import subprocess
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import devices
import websocket
from devices import QUERY, REGISTRATION, Box, Json, call
from schemas import check_schema, run_tests
from running_plant import RunningPlant, wait_until


class WithRegistry(unittest.TestCase):
    plant_file = Path(__file__).with_name("plant.toml")

    def setUp(self) -> None:
        self.plant = RunningPlant(self.plant_file)
        self.addCleanup(self.plant.stop)
        self.urls = [self.plant.processes[f"reg{n}"]["url"] for n in (1, 2, 3)]

    def ask(self, method: str, target: str, body: Any = None, via: int = 0) -> Any:
        """Asks again after a 503, as a node does."""
        replies: list[Any] = []

        def answered() -> bool:
            replies.append(call(method, self.urls[via] + target, body))
            return bool(replies[-1][0] != 503)

        wait_until(answered, f"{target} is answered")
        return replies[-1]

    def post(self, kind: str, data: Json, via: int = 0, base: str = REGISTRATION) -> Any:
        return self.ask("POST", f"{base}/resource", {"type": kind, "data": data}, via)[0]

    def add(self, kind: str, data: Json, via: int = 0) -> Json:
        self.assertIn(self.post(kind, data, via), (200, 201))
        return data

    def beat(self, node: Json, via: int = 0) -> Any:
        return self.ask("POST", f"{REGISTRATION}/health/nodes/{node['id']}", via=via)[0]

    def labels(self, target: str, via: int = 0) -> list[str]:
        return [each["label"] for each in self.ask("GET", QUERY + target, via=via)[1]]

    def kill_leader(self) -> None:
        leaders: list[str] = []

        def found() -> bool:
            leaders.extend(each["name"] for each in self.plant.get("/api/v1/nodes") if each.get("leader"))
            return bool(leaders)

        wait_until(found, "there is a leader")
        os.kill(self.plant.processes[leaders[0]]["pid"], signal.SIGKILL)
        self.urls.remove(self.plant.processes[leaders[0]]["url"])
        self.plant.url = self.urls[0]


class Api(WithRegistry):
    def test_registration_checks_schema_parents_and_versions(self) -> None:
        node = devices.node("one")
        box = devices.device(node)
        self.assertEqual(self.post("device", box), 400)
        self.assertEqual([self.post("node", node), self.post("node", node, via=1)], [201, 200])
        self.assertEqual(self.post("device", box, via=2), 201)
        own = self.ask("GET", f"{QUERY}/nodes?label=in")[1][0]
        for change in ({"version": "0:9"}, {"id": box["id"]}, {"id": own["id"]}, {"id": "X"}, {"api": {}}):
            self.assertEqual(self.post("node", {**node, **change}), 400, change)
        self.assertEqual(self.post("node", node, base="/x-nmos/registration/v1.2"), 409)
        huge = json.dumps({"type": "node", "data": {**node, "caps": {"n": 7.5}}}).replace("7.5", "9e999")
        self.assertIn(self.ask("POST", f"{REGISTRATION}/resource", huge)[0], (200, 400))
        self.assertEqual(self.labels("/nodes?label=one"), ["one"])
        place = f"{REGISTRATION}/resource/nodes/{node['id']}"
        self.assertEqual(call("DELETE", self.urls[0] + place, Origin="http://other.example")[0], 403)
        self.assertEqual(self.ask("DELETE", place)[0], 204)
        self.assertEqual(
            [self.ask("GET", f"{QUERY}/devices/{box['id']}", via=1)[0], self.beat(node)], [404, 404]
        )

    def test_pages_and_filters_are_the_same_on_every_replica(self) -> None:
        for kind in ("nodes", "devices", "sources", "flows", "senders", "receivers"):
            check_schema(kind, self.ask("GET", f"{QUERY}/{kind}")[1])
        for n in range(5):
            self.add("node", {**devices.node(f"n{n}"), "description": "a&b"}, via=n % 3)
        target, seen = "/nodes?description=a%26b&paging.limit=2", []
        for via in range(3):
            _, page, headers = self.ask("GET", QUERY + target, via=via)
            seen += [each["label"] for each in page]
            target = headers["Link"].split(">")[0].split(QUERY)[1]
        self.assertEqual(seen, ["n4", "n3", "n2", "n1", "n0"])
        self.assertEqual(self.labels("/nodes?query.rql=or(eq(label,n1),eq(label,in))"), ["n1", "in"])
        self.assertEqual(self.ask("GET", f"{QUERY}/nodes?query.rql=sort(label)")[0], 501)
        for size, status in ((12_000, 200), (16_250, 414)):  # the Link header has it four times
            self.assertEqual(self.ask("GET", f"{QUERY}/nodes?label={'x' * size}")[0], status)
        self.assertEqual(self.post("node", devices.node("old"), base="/x-nmos/registration/v1.2"), 201)
        self.assertEqual(self.labels("/nodes?label=old"), [])
        self.assertEqual(self.labels("/nodes?label=old&query.downgrade=v1.2"), ["old"])
        self.assertNotIn("interfaces", self.ask("GET", "/x-nmos/query/v1.1/nodes?label=in")[1][0])

    def test_a_subscriber_sees_a_take(self) -> None:
        terms = {"resource_path": "/receivers", "params": {"label": "mon1 video"}, "persist": False}
        _, made, _ = self.ask("POST", f"{QUERY}/subscriptions", {**terms, "max_update_rate_ms": 10}, via=1)
        check_schema("queryapi-subscription-response", made)
        socket = websocket.create_connection(made["ws_href"], timeout=60)
        self.addCleanup(socket.close)
        (sync,) = json.loads(socket.recv())["grain"]["data"]
        self.assertEqual(sync["pre"], sync["post"])
        self.plant.post({"id": "t", "routes": [{"destination": "mon1", "source": "cam2"}]})
        grain = json.loads(socket.recv())
        check_schema("queryapi-subscriptions-websocket", grain)
        after = grain["grain"]["data"][0]["post"]
        self.assertEqual(self.labels(f"/senders?id={after['subscription']['sender_id']}"), ["cam2 video"])
        self.assertEqual(self.ask("GET", f"{QUERY}/receivers/{after['id']}", via=2)[1], after)

    def test_a_subscriber_that_only_listens_sees_a_restore(self) -> None:
        backup = str(self.plant.dir / "backup.json")
        wait_until(lambda: self.plant.fabric("backup", backup).returncode == 0, "it has a quorum")
        terms = {"resource_path": "/receivers", "params": {"label": "mon1 video"}, "persist": False}
        _, made, _ = self.ask("POST", f"{QUERY}/subscriptions", {**terms, "max_update_rate_ms": 10}, via=1)
        socket = websocket.create_connection(made["ws_href"], timeout=30)
        self.addCleanup(socket.close)

        def heard() -> Any:
            return json.loads(socket.recv())["grain"]["data"][-1]["post"]["subscription"]

        first = heard()
        self.plant.post({"id": "t", "routes": [{"destination": "mon1", "source": "cam2"}]})
        self.assertNotEqual(heard(), first)
        self.assertEqual(self.plant.fabric("restore", backup, "--confirm").returncode, 0)
        wait_until(lambda: heard() == first, "it is told of the old route")


class Leases(WithRegistry):
    def test_a_storm_expires_no_one_and_silence_does(self) -> None:
        started = time.monotonic()
        silent, busy = self.add("node", devices.node("silent")), self.add("node", devices.node("busy"))
        steady = [self.add("node", devices.node("steady")) for _ in self.urls]
        orphan, box = self.add("device", devices.device(silent)), self.add("device", devices.device(busy))
        registered: list[Json] = []

        def gone() -> bool:
            return bool(self.ask("GET", f"{QUERY}/devices/{orphan['id']}")[0] == 404)

        with ThreadPoolExecutor(16) as pool:
            while not gone() or len(registered) < 2500:
                self.assertEqual([self.beat(node, via) for via, node in enumerate(steady)], [200] * 3)
                registered += pool.map(
                    lambda n: self.add("receiver", devices.receiver("", box), n % 3), range(50)
                )
                self.assertLess(time.monotonic() - started, 200)
                time.sleep(0.1)
        self.assertGreaterEqual(time.monotonic() - started, 12)
        self.assertEqual([self.beat(node) for node in (silent, busy, *steady)], [404, 200, 200, 200, 200])
        self.assertEqual(
            len(self.labels(f"/receivers?device_id={box['id']}&paging.limit=10000")), len(registered)
        )

    def test_a_node_that_is_renewed_and_deleted_together_leaves_no_lease(self) -> None:
        for via in (0, 1, 2) * 20:
            node = self.add("node", devices.node("brief"), via)
            renewal, deletion = (HTTPConnection(urlsplit(self.urls[via]).netloc) for _ in range(2))
            for each in (renewal, deletion):
                self.addCleanup(each.close)
                each.connect()
            time.sleep(0.02)
            renewal.request("POST", f"{REGISTRATION}/resource", json.dumps({"type": "node", "data": node}))
            deletion.request("DELETE", f"{REGISTRATION}/resource/nodes/{node['id']}")
            for each in (renewal, deletion):
                each.getresponse()
        self.add("node", devices.node("last"))
        wait_until(lambda: not self.labels("/nodes?label=last"), "every lease has lapsed")
        for via in range(3):
            self.add("node", devices.node("after"), via)


class Failover(WithRegistry):
    def restart(self) -> None:
        self.plant.up.terminate()
        self.plant.up.wait()
        (self.plant.dir / "plant.json").unlink(missing_ok=True)
        self.assertTrue(self.plant.start(urlsplit(self.plant.processes["reg1"]["url"]).port or 0))

    def test_a_persistent_subscription_is_on_every_replica_until_it_is_deleted(self) -> None:
        terms = {"resource_path": "/nodes", "params": {}, "persist": True, "max_update_rate_ms": 10}
        status, made, _ = self.ask("POST", f"{QUERY}/subscriptions", terms)
        self.assertEqual(status, 201)
        path = f"{QUERY}/subscriptions/{made['id']}"
        self.restart()
        self.assertEqual(self.ask("GET", path)[0], 200)
        status, again, _ = self.ask("POST", f"{QUERY}/subscriptions", terms, via=1)
        self.assertEqual((status, again["id"]), (200, made["id"]))
        socket = websocket.create_connection(again["ws_href"], timeout=60)
        self.addCleanup(socket.close)
        self.assertEqual(json.loads(socket.recv())["flow_id"], made["id"])
        self.assertEqual(self.ask("DELETE", path, via=2)[0], 204)
        self.assertEqual([self.ask("GET", path, via=via)[0] for via in range(3)], [404] * 3)

    def test_a_killed_node_of_the_plant_is_dropped_and_comes_back_as_news(self) -> None:
        kinds = ("nodes", "devices", "sources", "flows", "senders", "receivers")

        def listed(via: int) -> list[list[str]]:
            return [sorted(self.labels(f"/{kind}?paging.limit=100", via)) for kind in kinds]

        whole = listed(0)
        for name, kept in (("out", "in"), ("in", "out")):
            os.kill(self.plant.processes[name]["pid"], signal.SIGKILL)
            if name == "out":
                self.kill_leader()
            for via in (0, 1):
                wait_until(lambda: self.labels("/nodes", via) == [kept], f"{name} is dropped")
                counts = [len(each) for each in listed(via)]
                self.assertEqual(counts, [1, 1, 6, 6, 6, 0] if kept == "in" else [1, 1, 0, 0, 0, 6])
            until = self.ask("GET", f"{QUERY}/nodes")[2]["X-Paging-Until"]

            node = subprocess.Popen(self.plant.processes[name]["argv"], stderr=subprocess.DEVNULL)
            self.addCleanup(node.wait)
            self.addCleanup(node.terminate)
            wait_until(lambda: listed(1) == whole, f"{name} is back")
            self.assertEqual(self.labels(f"/nodes?paging.since={until}"), [name])

    def test_a_killed_node_is_not_listed_late_however_often_the_registry_stalls(self) -> None:
        self.assertIn("out", self.labels("/nodes"))
        replicas = [each["pid"] for each in self.plant.processes.values() if each["role"] == "registry"]
        os.kill(self.plant.processes["out"]["pid"], signal.SIGKILL)
        killed = time.monotonic()
        while time.monotonic() < killed + 12:
            for stop_or_go, rest in ((signal.SIGSTOP, 1.5), (signal.SIGCONT, 1.5)):
                for pid in replicas:
                    os.kill(pid, stop_or_go)
                time.sleep(rest)

        def dropped() -> bool:
            status, nodes, _ = self.ask("GET", f"{QUERY}/nodes")
            self.assertTrue(status == 503 or "out" not in [node["label"] for node in nodes])
            return bool(status == 200)

        wait_until(dropped, "the query is answered")

    def test_registrations_outlive_the_leader_and_a_restart(self) -> None:
        node = self.add("node", devices.node("kept"))
        revisions = iter(range(1, 100_000))

        def snapshot_built() -> bool:
            large = {"version": f"1:{next(revisions)}", "description": "x" * 250_000}
            self.add("node", {**node, **large})
            return bool(re.search(r"log_snapshots_built\S* [1-9]", self.plant.get("/metrics")))

        wait_until(snapshot_built, "the registration is in a snapshot")
        self.kill_leader()
        self.assertEqual(self.beat(node), 200)
        self.add("device", devices.device(node), via=1)
        _, page, headers = self.ask("GET", f"{QUERY}/devices?paging.limit=1")
        self.restart()
        self.assertEqual(self.beat(node), 200)
        _, again, headers_again = self.ask("GET", f"{QUERY}/devices?paging.limit=1", via=1)
        self.assertEqual((again, headers_again["X-Paging-Since"]), (page, headers["X-Paging-Since"]))


class WithBox(WithRegistry):
    def setUp(self) -> None:
        super().setUp()
        self.box = self.serve("127.0.0.1")
        self.node = self.add("node", devices.node("maker"))
        self.device = self.add("device", devices.device(self.node, self.box.url))
        self.speaker = self.add("receiver", devices.receiver("speaker", self.device))
        self.flow = self.add("flow", devices.flow(self.device))
        self.mic = self.add("sender", devices.sender("mic", self.device, self.flow, f"{self.box.url}/sdp"))

    def serve(self, address: str) -> Box:
        box = Box(address)
        self.addCleanup(box.server_close)
        self.addCleanup(box.shutdown)
        return box

    def take(self, source: str, destination: str = "speaker", **more: Any) -> Any:
        self.beat(self.node)
        routes = [{"destination": destination, "source": source}, {"destination": "mon1", "source": "cam2"}]
        return self.plant.post({"id": str(uuid.uuid4()), "routes": routes, **more})[1]

    def failure_of(self, salvo: Json) -> Any:
        def route() -> Any:
            return self.plant.get(f"/api/v1/salvos/{salvo['id']}")["routes"][0]

        wait_until(lambda: route()["state"] == "failed", "the take fails")
        return route()["reason"]

    def lock(self, *names: str, action: str = "locks", who: str = "ada", **more: Any) -> Any:
        body = {"id": str(uuid.uuid4()), "destinations": names, **more}
        if action == "locks":
            body["reason"] = "on air"
        return self.plant.call("POST", f"/api/v1/{action}", body, {"From": who})


class Receivers(WithBox):
    def test_a_take_goes_by_a_second_address_and_follows_a_redirect(self) -> None:
        refuses = self.enterContext(socket.socket())
        refuses.bind(("127.0.0.1", 0))
        dead = {**self.device["controls"][0], "href": f"http://127.0.0.1:{refuses.getsockname()[1]}/"}
        self.add("device", {**self.device, "controls": [dead, *self.device["controls"]]})
        self.add("sender", {**self.mic, "manifest_href": f"{self.box.url}/moved"})
        self.take("mic")
        wait_until(lambda: bool(self.box.patches(self.speaker)), "the device is given the take")
        self.assertEqual(self.box.patches(self.speaker)[0]["transport_file"]["data"], devices.SDP)

    def test_a_salvo_schedules_it_and_it_is_never_live(self) -> None:
        self.box.refusals = [423]
        salvo = self.take("mic")
        self.assertEqual([route["state"] for route in salvo["routes"]], ["accepted", "accepted"])
        wait_until(
            lambda: len(self.box.patches(self.speaker)) >= 3, "the lock is lifted and the take scheduled"
        )
        _, unlock, patch, *_ = self.box.patches(self.speaker)
        self.assertEqual(unlock, {"activation": {"mode": None}})
        self.assertEqual(
            patch["activation"], {"mode": "activate_scheduled_absolute", "requested_time": salvo["time"]}
        )
        self.assertEqual((patch["sender_id"], patch["transport_file"]["data"]), (self.mic["id"], devices.SDP))
        self.add("receiver", {**self.speaker, "subscription": {"sender_id": self.mic["id"], "active": True}})
        target = "/api/v1/destinations/speaker"
        wait_until(
            lambda: self.plant.get(target)["active"] == {"audio": "mic"}, "it says that it has switched"
        )
        self.assertEqual(self.plant.get(target)["status"], "unverified")

    def test_its_route_is_counted_as_accepted(self) -> None:
        self.take("mic")
        wait_until(lambda: re.search(r"routes_accepted\S* [1-9]", self.plant.get("/metrics")), "it counts")
        metrics = self.plant.get("/metrics")
        self.assertRegex(metrics, r"routes_accepted\S* 2\n")
        self.assertRegex(metrics, r"routes_rejected\S* 0\n")

    def test_an_export_keeps_what_another_controller_connected(self) -> None:
        self.assertIn('"speaker","(none)"', self.plant.fabric("export", "speaker").stdout)
        self.add("receiver", {**self.speaker, "subscription": {"sender_id": self.mic["id"], "active": True}})
        sheet = self.plant.fabric("export", "speaker").stdout
        self.assertEqual(self.plant.fabric("salvo", "-", stdin=sheet).returncode, 0)
        wait_until(lambda: self.box.patches(self.speaker), "the sheet's route is handed over")
        self.assertEqual(self.box.patches(self.speaker)[0]["sender_id"], self.mic["id"])

    def test_a_source_of_the_plant_starts_its_sender(self) -> None:
        salvo = self.take("cam1", frame=self.plant.get("/api/v1/plant")["frame"] + 100)
        wait_until(lambda: self.box.patches(self.speaker), f"{salvo} is handed over")
        patch = self.box.patches(self.speaker)[0]
        self.assertIn("L16/48000", patch["transport_file"]["data"])
        target = f"{QUERY}/senders/{patch['sender_id']}"
        wait_until(lambda: self.ask("GET", target)[1]["subscription"]["active"], "queries show it active")
        sender = self.ask("GET", target, via=1)[1]
        self.assertEqual(sender["label"], "cam1 audio")
        self.assertTrue(
            call("GET", sender["manifest_href"].replace("transportfile", "active"))[1]["master_enable"]
        )

    def test_a_scheduled_take_outlives_the_leader_and_a_cancelled_one_is_never_sent(self) -> None:
        frame = self.plant.get("/api/v1/plant")["frame"]
        cancelled, kept = self.take("mic", frame=frame + 150), self.take("mic", frame=frame + 175)
        self.assertEqual(self.plant.call("DELETE", f"/api/v1/salvos/{cancelled['id']}")[0], 200)
        self.kill_leader()
        wait_until(lambda: self.box.patches(self.speaker), "the new leader hands it over")
        self.assertEqual(self.box.patches(self.speaker)[0]["activation"]["requested_time"], kept["time"])

    def test_a_lock_stops_takes_by_either_name_and_outlasts_the_registration(self) -> None:
        status, reply = self.lock("mon1", "speakr")
        self.assertEqual((status, self.plant.get("/api/v1/locks")), (400, []))
        self.assertIn("speakr", reply["error"])

        self.assertEqual(self.lock("speaker")[0], 201)
        self.assertEqual(self.plant.get("/api/v1/destinations/speaker")["lock"]["owner"], "ada")
        self.assertEqual(
            self.ask("DELETE", f"{REGISTRATION}/resource/receivers/{self.speaker['id']}")[0], 204
        )
        self.add("receiver", self.speaker)
        for name in ("speaker", self.speaker["id"]):
            route = self.take("mic", name)["routes"][0]
            self.assertEqual((route["state"], route["reason"]), ("rejected", "locked by ada: on air"))
        self.assertEqual(self.lock("speaker", action="unlock", who="bob")[1]["outcome"], "rejected")
        self.assertEqual(self.box.patches(self.speaker), [])

        self.assertEqual(self.take("mic", override=True)["routes"][0]["state"], "accepted")
        wait_until(lambda: self.box.patches(self.speaker), "the override is handed over")
        self.assertEqual([each["destination"] for each in self.plant.get("/api/v1/overrides")], ["speaker"])

        locks, backup = self.plant.get("/api/v1/locks"), str(self.plant.dir / "backup.json")
        self.assertEqual(self.plant.fabric("backup", backup).returncode, 0)
        self.assertEqual(self.lock(self.speaker["id"], action="unlock")[0], 201)
        self.assertEqual(self.plant.get("/api/v1/locks"), [])
        restore = f"/api/v1/admin/restore?confirm={self.plant.get('/api/v1/admin/log')['epoch']}"
        self.assertEqual(self.plant.call("POST", restore, Path(backup).read_text())[0], 201)
        wait_until(lambda: self.plant.get("/api/v1/locks") == locks, "the lock is back")
        wait_until(
            lambda: self.lock("speaker", action="unlock")[0] == 201, "it is unlocked while unregistered"
        )

    def test_a_salvo_switches_a_receiver_once_however_often_and_however_it_names_it(self) -> None:
        self.assertEqual(self.lock("speaker")[0], 201)
        routes = [{"destination": self.speaker["id"], "source": "mic"}]
        routes += [{"destination": "speaker", "source": None}] * 45_000
        salvo = {"id": "big", "override": True, "routes": routes}
        first, *repeats = self.plant.post(salvo)[1]["routes"]
        self.assertEqual(first["state"], "accepted")
        self.assertEqual(
            {route["reason"] for route in repeats}, {"the salvo has an earlier route to this destination"}
        )
        self.assertEqual(len(self.plant.get("/api/v1/overrides")), 1)

    def test_a_lock_on_either_destination_cancels_a_whole_salvo(self) -> None:
        frame = self.plant.get("/api/v1/plant")["frame"]
        for name in (self.speaker["id"], "mon1"):
            salvo = self.take("mic", frame=frame + 150, require="all")
            self.assertIn("cancelled the whole", self.lock(name)[1]["routes"][0]["reason"])
            routes = self.plant.get(f"/api/v1/salvos/{salvo['id']}")["routes"]
            self.assertEqual([route["state"] for route in routes], ["cancelled"] * 2)
            self.lock(name, action="unlock")
        kept = self.take("mic", frame=frame + 155)
        wait_until(lambda: self.box.patches(self.speaker), "a later take is handed over")
        self.assertEqual(self.box.patches(self.speaker)[0]["activation"]["requested_time"], kept["time"])

    def test_refusals_have_reasons_and_nothing_outside_the_allowed_networks_is_called(self) -> None:
        outside = self.serve("127.0.0.2")
        self.add(
            "receiver", devices.receiver("far", self.add("device", devices.device(self.node, outside.url)))
        )
        self.add("sender", devices.sender("remote", self.device, self.flow, f"{outside.url}/sdp"))
        self.add("sender", devices.sender("nosy", self.device, self.flow, f"{self.box.url}/secret"))
        for salvo in (self.take("mic", "far"), self.take("remote")):
            self.assertIn("allowed_networks", salvo["routes"][0]["reason"])
            self.assertEqual(salvo["rejected"], 1)
        self.add(
            "receiver", {**devices.receiver("fussy", self.device), "caps": {"media_types": ["audio/L20"]}}
        )
        for source, kind in (("cam1", "L16"), ("mic", "L24")):
            self.assertIn(
                f"{kind}, but the receiver takes", self.take(source, "fussy")["routes"][0]["reason"]
            )
        self.assertIn("not SDP", self.failure_of(self.take("nosy")))
        self.assertEqual((outside.requests, self.box.patches(self.speaker)), ([], []))
        self.box.refusals = [400]
        self.assertIn("wrong rate", self.failure_of(self.take("mic")))
        wait_until(lambda: "alarm" in self.plant.get("/api/v1/destinations/speaker"), "it shows an alarm")
        self.assertRegex(self.plant.get("/metrics"), r"fabric_status_failed_third_parties\{.*\} 1")
        self.assertEqual(self.plant.fabric("acknowledge", "--all").returncode, 0)
        self.assertNotIn("alarm", self.plant.get("/api/v1/destinations/speaker"))


if __name__ == "__main__":
    run_tests()

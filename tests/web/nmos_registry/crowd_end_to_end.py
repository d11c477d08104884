"""The plant's own takes, beside very many third-party resources."""
import json
import time
import unittest
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from itertools import takewhile
from urllib.parse import urlsplit

import devices
from running_plant import PATIENCE_S, RunningPlant

RECEIVERS = 40_000
THREADS = 16
MOST_IN_AN_ENTRY = 2 * 128  # from the replica that was asked, and from the leader: about 4 ms of work


class Crowd(unittest.TestCase):
    def test_a_large_node_that_leaves_holds_up_no_take(self) -> None:
        plant = RunningPlant()
        self.addCleanup(plant.stop)
        url = f"{plant.url}{devices.REGISTRATION}/resource"
        deadline = time.monotonic() + PATIENCE_S  # a slow machine needs fewer to show it
        made: list[str] = []

        def register(kind: str, resources: Iterable[devices.Json]) -> None:
            with closing(HTTPConnection(urlsplit(url).netloc, timeout=PATIENCE_S)) as connection:
                for data in takewhile(lambda _: time.monotonic() < deadline, resources):
                    connection.request("POST", urlsplit(url).path, json.dumps({"type": kind, "data": data}))
                    reply = connection.getresponse()
                    self.assertEqual(reply.status, 201, reply.read())
                    made.append(kind)

        def add_receivers(thread: int) -> None:
            numbers = range(thread, RECEIVERS, THREADS)
            register("receiver", (devices.receiver(f"in {number}", device) for number in numbers))

        node = devices.node("maker")
        device = devices.device(node, "http://127.0.0.1:1/")
        register("node", [node])
        register("device", [device])
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(add_receivers, range(THREADS)))
            first = plant.get("/api/v1/admin/log")["applied"]
            leaving = pool.submit(devices.call, "DELETE", f"{url}/nodes/{node['id']}")
            waits: list[float] = []
            while not (waits and leaving.done()):
                began = time.monotonic()
                take = {"id": str(len(waits)), "routes": [{"destination": "mon1", "source": "cam2"}]}
                self.assertEqual(plant.post(take)[1]["outcome"], "accepted")
                waits.append(time.monotonic() - began)
        print(f"the slowest of {len(waits)} takes was answered after {max(waits):.3f} s")
        self.assertEqual(leaving.result()[0], 204)
        self.assertEqual(devices.call("GET", f"{url}/devices/{device['id']}")[0], 404)
        entries = plant.get("/api/v1/admin/log")["applied"] - first - len(waits)
        self.assertGreaterEqual(entries, len(made) / MOST_IN_AN_ENTRY)
        # Counted, since a busy host can hold up any one of them. A single entry let one or two through.
        self.assertGreater(len(waits), len(made) / 5000)


if __name__ == "__main__":
    unittest.main()

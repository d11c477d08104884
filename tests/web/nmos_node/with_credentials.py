"""NMOS in a plant with credentials: TLS, tokens, and a device that is allowed by its address."""
import http.client
import json
import socket
import ssl
import subprocess
import tempfile
import unittest
import uuid
from pathlib import Path
from typing import Any, Optional
from urllib.parse import urlsplit

import devices
import websocket
from devices import QUERY, REGISTRATION, Box
from nmos_plant import CONNECTION, NODE, NOW
from running_plant import FABRIC, PATIENCE_S, RunningPlant, wait_until

LISTED = "127.0.0.7"
PLANT = """
house_rate = 25
formats.sound = { channels = 2, encoding = "L24" }
registry = [{ name = "reg{1..3}" }]
router = [{ name = "hub" }]
node = [{ name = "box" }]
link = [{ a = "{box,reg1,reg2,reg3}", b = "hub" }]
source = [{ name = "cam{1..2}", node = "box", audio = "sound" },
          { name = "guest", node = "box", audio = "sound", sender = "*" }]
destination = [{ name = "mon", node = "box", audio = "sound", link_offset = "200ms", route = "cam1" }]
"""


class WithCredentials(unittest.TestCase):
    def setUp(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.secrets = folder / "secrets"
        (folder / "plant.toml").write_text(PLANT)
        subprocess.run([FABRIC, "credentials", folder / "plant.toml", self.secrets], check=True)
        (self.secrets / "devices.txt").write_text(LISTED)
        self.plant = RunningPlant(folder / "plant.toml", options=["--credentials", str(self.secrets)])
        self.addCleanup(self.plant.stop)
        self.tls = ssl.create_default_context(cafile=self.secrets / "authority.pem")
        self.replica, self.node = self.plant.url, self.plant.processes["box"]["url"]

    def token(self, rank: str) -> dict[str, str]:
        return {"Authorization": "Bearer " + (self.secrets / f"{rank}.token").read_text().strip()}

    def call(
        self, method: str, url: str, body: Any = None, rank: Optional[str] = None, source: str = "127.0.0.1"
    ) -> tuple[int, Any]:
        parts = urlsplit(url)
        options: dict[str, Any] = {"timeout": PATIENCE_S, "source_address": (source, 0)}
        connection = (
            http.client.HTTPSConnection(parts.netloc, context=self.tls, **options)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, **options)
        )
        self.addCleanup(connection.close)
        text = None if body is None else json.dumps(body)
        connection.request(method, url.split(parts.netloc, 1)[1], text, self.token(rank) if rank else {})
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read() or "null")

    def read(self, url: str) -> Any:
        return self.call("GET", url, rank="viewer")[1]

    def test_a_listed_device_registers_with_or_without_tls_and_is_switched_and_taken(self) -> None:
        box = self.enterContext(Box())
        self.addCleanup(box.shutdown)
        node = devices.node("maker")
        device = devices.device(node, box.url)
        speaker, flow = devices.receiver("speaker", device), devices.flow(device)
        mic = devices.sender("mic", device, flow, box.url + "/sdp")
        plain = self.replica.replace("https", "http")
        family = {"node": node, "device": device, "receiver": speaker, "flow": flow, "sender": mic}
        for url, (kind, data) in zip([plain, self.replica] * 3, family.items()):
            place, body = url + REGISTRATION + "/resource", {"type": kind, "data": data}
            wait_until(lambda: self.call("POST", place, body, source=LISTED)[0] < 300, "it is registered")

        beat = f"{REGISTRATION}/health/nodes/{node['id']}"
        self.assertEqual(self.call("POST", plain + beat, source=LISTED)[0], 200)
        self.assertEqual(self.call("POST", self.replica + beat)[0], 401)
        self.assertEqual(self.call("POST", self.replica + beat, rank="viewer")[0], 403)
        self.assertRaises((OSError, http.client.HTTPException), self.call, "POST", plain + beat)
        self.assertEqual(self.call("GET", self.replica + QUERY + "/nodes", source=LISTED)[0], 401)
        self.assertEqual(self.call("GET", plain + QUERY + "/nodes", rank="admin", source=LISTED)[0], 403)
        for url in (plain, self.replica):
            self.assertEqual(
                self.call("GET", url + REGISTRATION + "/../../query/v1.3/", source=LISTED)[0], 404
            )

        salvo = {"id": str(uuid.uuid4()), "routes": [{"destination": "speaker", "source": "cam1"}]}
        self.assertEqual(self.call("POST", self.replica + "/api/v1/salvos", salvo, "operator")[0], 201)
        wait_until(lambda: box.patches(speaker), "the replica has read the node's SDP and handed it over")
        wait_until(lambda: self.read(self.replica + "/api/v1/inputs")[0]["label"] == "mic", "it is a source")
        self.assertEqual(box.authorizations, set())

    def test_a_viewer_subscribes_and_an_operator_connects_beside_stalled_handshakes(self) -> None:
        for url in (self.replica, self.node):
            for _ in range(100):
                address = ("127.0.0.1", urlsplit(url).port or 0)
                self.enterContext(socket.create_connection(address)).send(b"\x16\x03\x01")
        terms = {"resource_path": "/receivers", "params": {}, "persist": False, "max_update_rate_ms": 10}
        status, made = self.call("POST", self.replica + QUERY + "/subscriptions", terms, "viewer")
        self.assertEqual((status, made["secure"]), (201, True))
        options = {"sslopt": {"context": self.tls}, "timeout": PATIENCE_S}
        self.assertRaises(
            websocket.WebSocketException, websocket.create_connection, made["ws_href"], **options
        )
        grains = websocket.create_connection(made["ws_href"], header=self.token("viewer"), **options)
        self.addCleanup(grains.close)
        (sync,) = json.loads(grains.recv())["grain"]["data"]

        sender = next(each for each in self.read(self.node + NODE + "/senders") if "cam2" in each["label"])
        self.assertTrue(sender["manifest_href"].startswith("https://"))
        staged = f"{self.node}{CONNECTION}/single/receivers/{sync['path']}/staged"
        patch = {"sender_id": sender["id"], "master_enable": True, "activation": NOW}
        ranks = (None, "viewer", "operator")
        self.assertEqual([self.call("PATCH", staged, patch, rank)[0] for rank in ranks], [401, 403, 200])
        (change,) = json.loads(grains.recv())["grain"]["data"]
        self.assertEqual(change["post"]["subscription"]["sender_id"], sender["id"])
        self.assertIn("operator", self.read(self.replica + "/api/v1/history")[0]["who"])


if __name__ == "__main__":
    unittest.main()

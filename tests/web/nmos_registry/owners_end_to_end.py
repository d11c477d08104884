"""What a device that is listed in devices.txt may do to registrations, as real processes."""
import http.client
import json
import ssl
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import devices
from devices import REGISTRATION, Json
from running_plant import FABRIC, RunningPlant, wait_until

PLANT = Path(__file__).with_name("plant.toml")
CAMERA, CAMERA_SPARE, MIXER, OPERATOR = "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.1"


class Owners(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.secrets = Path(folder.name) / "secrets"
        subprocess.run([FABRIC, "credentials", PLANT, self.secrets], check=True, capture_output=True)
        (self.secrets / "devices.txt").write_text(f"{CAMERA} {CAMERA_SPARE}\n{MIXER}\n")

    def play(self, *options: str) -> None:
        self.plant = RunningPlant(PLANT, options=options)
        self.addCleanup(self.plant.stop)

    def ask(self, caller: str, method: str, path: str, body: Any = None, via: str = "reg1") -> int:
        """The status. Only the operator has a token, and so needs TLS."""
        url = urlsplit(self.plant.processes[via]["url"])
        statuses: list[int] = []

        def answered() -> bool:
            connection = http.client.HTTPConnection(url.netloc, source_address=(caller, 0))
            headers = {}
            if caller == OPERATOR:
                trust = ssl.create_default_context(cafile=self.secrets / "authority.pem")
                connection = http.client.HTTPSConnection(url.netloc, context=trust)
                headers["Authorization"] = "Bearer " + (self.secrets / "operator.token").read_text().strip()
            connection.request(method, REGISTRATION + path, body and json.dumps(body), headers)
            statuses.append(connection.getresponse().status)
            connection.close()
            return statuses[-1] != 503

        wait_until(answered, f"{path} is answered")
        return statuses[-1]

    def post(self, caller: str, kind: str, data: Json, via: str = "reg1") -> int:
        return self.ask(caller, "POST", "/resource", {"type": kind, "data": data}, via)

    def test_a_device_touches_only_its_own(self) -> None:
        self.play("--credentials", str(self.secrets))
        for owner in (CAMERA, OPERATOR):
            node = devices.node("own")
            box = devices.device(node)
            family = {"node": node, "device": box, "receiver": devices.receiver("speaker", box)}
            for kind, data in family.items():
                self.assertEqual(self.post(owner, kind, data), 201)
            for kind, data in family.items():
                place = f"/resource/{kind}s/{data['id']}"
                self.assertEqual(self.post(MIXER, kind, {**data, "label": "taken"}, "reg2"), 403)
                self.assertEqual(self.ask(MIXER, "DELETE", place, via="reg3"), 403)
                self.assertEqual(self.ask(owner, "GET", place), 200)
            self.assertEqual(self.post(MIXER, "device", devices.device(node)), 403)
            self.assertEqual(self.post(MIXER, "receiver", devices.receiver("planted", box)), 403)
            self.assertEqual(self.ask(MIXER, "POST", f"/health/nodes/{node['id']}"), 403)
            self.assertEqual(self.ask(owner, "POST", f"/health/nodes/{node['id']}"), 200)

    def test_a_device_keeps_its_own_at_any_of_its_addresses_until_it_is_deleted(self) -> None:
        self.play("--credentials", str(self.secrets))
        node = devices.node("camera")
        self.assertEqual(self.post(CAMERA_SPARE, "node", node), 201)
        self.assertEqual(self.post(OPERATOR, "node", {**node, "label": "edited"}), 200)
        self.assertEqual(self.post(CAMERA, "device", devices.device(node), "reg2"), 201)
        self.assertEqual(self.ask(OPERATOR, "DELETE", f"/resource/nodes/{node['id']}"), 204)
        self.assertEqual(self.post(MIXER, "node", node, "reg3"), 201)
        self.assertEqual(self.ask(MIXER, "DELETE", f"/resource/nodes/{node['id']}"), 204)

    def test_a_node_without_an_owner_goes_to_the_device_that_beats_for_it(self) -> None:
        self.play()
        node = devices.node("early")
        self.assertEqual(self.post(CAMERA, "node", node), 201)
        self.plant.up.terminate()
        self.plant.up.wait()
        (self.plant.dir / "plant.json").unlink(missing_ok=True)
        self.plant.options = ["--credentials", str(self.secrets)]
        self.assertTrue(self.plant.start(urlsplit(self.plant.url).port or 0))
        beat = f"/health/nodes/{node['id']}"
        self.assertEqual(self.ask(CAMERA, "POST", beat), 200)
        self.assertEqual(self.post(CAMERA, "device", devices.device(node)), 201)
        wait_until(lambda: self.ask(MIXER, "POST", beat) == 403, "the node has an owner")
        self.assertEqual(self.ask(CAMERA, "POST", beat), 200)


if __name__ == "__main__":
    unittest.main()

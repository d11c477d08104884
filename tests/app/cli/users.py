"""A freelancer and a director, through every interface of a real plant that has credentials."""
import http.client
import json
import ssl
import subprocess
import tempfile
import time
import unittest
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import devices
from panel_clients import Videohub
from running_plant import FABRIC, PATIENCE_S, PLANT_FILE, RunningPlant, check_reply, wait_until

CONNECTION = "/x-nmos/connection/v1.1/single"
AT_ONCE = {"mode": "activate_immediate"}


class Users(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        file = self.folder / "plant.toml"
        spares = '{ name = "spare{1,2}", node = "out", spare = true, video = false, data = false }'
        text = PLANT_FILE.read_text().replace('"cam{1..4}" }', '"cam{1..4}" }, ' + spares)
        file.write_text(text + 'panels.allow = "127.0.0.{1,2}"\n')
        self.secrets = self.folder / "secrets"
        subprocess.run([FABRIC, "credentials", file, self.secrets], check=True, capture_output=True)
        self.plant = RunningPlant(file, options=["--credentials", str(self.secrets)])
        self.addCleanup(self.plant.stop)
        self.enrol("ada", "--may-override")
        self.enrol("sam", "--sources", "cam[12]", "--destinations", "mon2,mon3", "--expires", "8h")

    def token_file(self, user: str) -> str:
        return str(self.secrets / f"{user}.token")

    def fabric(self, user: str, code: int, *arguments: str) -> str:
        proof = ["--ca", str(self.secrets / "authority.pem"), "--token-file", self.token_file(user)]
        run = self.plant.fabric(*arguments, *proof)
        self.assertEqual(run.returncode, code, run.stdout + run.stderr)
        return run.stdout + run.stderr

    def enrol(self, user: str, *options: str) -> None:
        self.fabric("admin", 0, "enrol", user, "--new-token", self.token_file(user), *options)
        self.await_everywhere(user, 200)

    def await_everywhere(self, user: str, status: int) -> None:
        for name in self.plant.processes:
            wait_until(lambda: self.ask(user, "GET", "/healthz", at=name)[0] == status, f"{name} has heard")

    def send(self, user: str, method: str, path: str, body: Any, at: str, claim: str = "") -> Any:
        trust = ssl.create_default_context(cafile=self.secrets / "authority.pem")
        address = urlsplit(self.plant.processes[at]["url"]).netloc
        connection = http.client.HTTPSConnection(address, context=trust, timeout=PATIENCE_S)
        self.addCleanup(connection.close)
        headers = {"Authorization": "Bearer " + Path(self.token_file(user)).read_text().strip()}
        if claim:
            headers["From"] = claim
        connection.request(method, path, body and json.dumps(body), headers)
        return connection.getresponse()

    def ask(
        self, user: str, method: str, path: str, body: Any = None, at: str = "reg1", claim: str = ""
    ) -> tuple[int, Any]:
        """Asks again while the request is turned away, as it may be on a busy machine."""
        deadline = time.monotonic() + PATIENCE_S
        while (reply := self.send(user, method, path, body, at, claim)).status == 503:
            self.assertLess(time.monotonic(), deadline, reply.read())
            time.sleep(0.1)
        content = json.loads(reply.read())
        if path.startswith("/api/"):
            check_reply(method, path, reply.status, "application/json", content)
        return reply.status, content

    def wanted(self, destination: str) -> Any:
        return self.ask("viewer", "GET", f"/api/v1/destinations/{destination}")[1]["wanted"]["video"]

    def test_limits_hold_on_the_command_line_and_the_api(self) -> None:
        self.fabric("ada", 0, "lock", "mon3", "--reason", "on air")
        self.assertIn('sam may not switch "mon1"', self.fabric("sam", 4, "take", "mon1", "cam2"))
        self.assertIn("may not override", self.fabric("sam", 4, "take", "mon3", "cam2", "--override"))
        self.assertIn("may not switch", self.fabric("sam", 4, "lock", "mon1", "--reason", "mine"))
        sheet = self.folder / "both.csv"
        sheet.write_text("destination,source\nmon2,cam2\nmon1,cam2\n")
        self.fabric("sam", 4, "salvo", str(sheet))
        routes = [{"destination": "mon1", "source": "cam2"}]
        self.assertEqual(self.ask("ada", "PUT", "/api/v1/saved/show", {"routes": routes})[0], 201)
        self.assertEqual(self.ask("sam", "PUT", "/api/v1/saved/mine", {"current": ["mon2"]})[0], 201)
        self.fabric("ada", 0, "take", "mon4", "cam2", "--in", "600", "--id", "cue")
        for method, path, body, at in (
            ("POST", "/salvos", {"routes": routes}, "reg2"),
            ("POST", "/salvos", {"routes": routes}, "out"),
            ("POST", "/saved/show/fire", {"id": "f"}, "reg1"),
            ("PUT", "/saved/mine", {"routes": routes}, "reg1"),
            ("PUT", "/saved/mine", {"current": True}, "reg1"),
            ("DELETE", "/saved/show", None, "reg1"),
            ("DELETE", "/salvos/cue", None, "reg3"),
            ("DELETE", "/salvos/cue", None, "out"),
            ("POST", "/acknowledge", {"destinations": ["mon1"]}, "reg1"),
            ("PUT", "/sources/cam1/audio-delay", {"delay": "1ms"}, "reg1"),
            ("PUT", "/admin/users/sam", {"destinations": ["*"]}, "reg1"),
        ):
            status, content = self.ask("sam", method, "/api/v1" + path, body, at)
            self.assertEqual(status, 403, (path, at, content))
        self.assertEqual([self.wanted(f"mon{n}") for n in (1, 2, 3)], ["cam1"] * 3)

        unlock = {"destinations": ["mon3"]}
        for user, who in (
            ("sam", "sam at 127.0.0.1 (own token)"),
            ("operator", "ada (unproven) at 127.0.0.1 (operator)"),
        ):
            reply = self.ask(user, "POST", "/api/v1/unlock", unlock, claim="ada")[1]
            self.assertEqual((reply["outcome"], reply["who"]), ("rejected", who))
        reply = self.ask("operator", "POST", "/api/v1/unlock", unlock, claim="ada at 10.1.0.9 (own token)")[1]
        self.assertIn("(unproven)", reply["who"])
        self.fabric("sam", 0, "take", "mon2", "cam2")
        wait_until(lambda: "(own token)" in self.fabric("viewer", 0, "as-run", "--who", "sam"), "it airs")
        me = self.ask("sam", "GET", "/api/v1/me")[1]
        self.assertEqual((me["may_take"], me["may_switch"]), (["cam1", "cam2"], ["mon2", "mon3"]))
        self.assertRegex(self.fabric("sam", 0, "whoami"), r"sam +operator +cam\[12\] +mon2,mon3 +no +20")
        self.fabric("operator", 0, "take", "mon3", "cam4", "--override")

    def test_limits_hold_by_nmos_and_from_a_panel(self) -> None:
        def ids(kind: str, node: str) -> dict[str, str]:
            listed = self.ask("sam", "GET", f"/x-nmos/node/v1.3/{kind}", at=node)[1]
            return {each["label"]: each["id"] for each in listed}

        senders, receivers = ids("senders", "in"), ids("receivers", "out")

        def connect(destination: str, source: str, **more: Any) -> int:
            patch = {"sender_id": senders[f"{source} video"], "master_enable": True, **more}
            receiver = receivers[f"{destination} video"]
            return self.ask("sam", "PATCH", f"{CONNECTION}/receivers/{receiver}/staged", patch, "out")[0]

        self.assertEqual(connect("mon1", "cam2"), 403)
        self.assertEqual(connect("mon1", "cam2", activation=AT_ONCE), 403)
        self.assertEqual(connect("mon2", "cam3", activation=AT_ONCE), 403)
        self.assertEqual(connect("mon2", "cam3"), 403)
        self.assertEqual(connect("mon2", "cam3", master_enable=False), 403)
        self.assertEqual(connect("mon2", "cam2"), 200)
        self.assertEqual(connect("mon2", "cam2", activation=AT_ONCE), 200)
        sender = f"{CONNECTION}/senders/{senders['cam1 video']}/staged"
        self.assertEqual(self.ask("sam", "PATCH", sender, {"master_enable": False}, "in")[0], 403)
        self.assertEqual(self.ask("sam", "POST", "/x-nmos/registration/v1.3/resource")[0], 403)
        maps = "/x-nmos/channelmapping/v1.0"
        outputs = self.ask("sam", "GET", f"{maps}/io", at="out")[1]["outputs"]
        for destination, status in (("mon1", 403), ("mon2", 200)):
            output = next(key for key, each in outputs.items() if destination in each["properties"]["name"])
            action = {output: {"0": {"input": None, "channel_index": None}}}
            change = {"activation": AT_ONCE, "action": action}
            answer = self.ask("sam", "POST", f"{maps}/map/activations", change, "out")
            self.assertEqual(answer[0], status, answer)

        self.fabric("admin", 0, "enrol", "desk", "--panel", "127.0.0.2", "--destinations", "mon4")
        hub = self.enterContext(closing(Videohub(self.plant.processes["reg1"]["videohub"], "127.0.0.2")))
        hub.until("END PRELUDE:")
        hub.send("VIDEO OUTPUT ROUTING:", "0 2", "3 2")
        hub.until("VIDEO OUTPUT ROUTING:", "3 2")
        self.assertEqual(self.wanted("mon1"), "cam1")
        self.assertIn("Videohub panel 127.0.0.2 at desk", self.fabric("viewer", 0, "history"))

    def test_a_stream_from_outside_needs_a_spare_that_the_user_may_take(self) -> None:
        self.enrol("bo", "--sources", "spare2")
        listed = self.ask("sam", "GET", "/x-nmos/node/v1.3/receivers", at="out")[1]
        receiver = next(each["id"] for each in listed if each["label"] == "mon2 audio")
        legs = [{"destination_port": "auto"}, {"rtp_enabled": False}]
        stream = {"sender_id": None, "master_enable": True, "transport_params": legs}
        later = {"mode": "activate_scheduled_relative", "requested_time": "600:0"}
        for user, patch, status in (
            ("sam", stream, 403),
            ("bo", stream, 200),
            ("bo", {"activation": later}, 202),
            ("sam", {"activation": {"mode": None}}, 200),
            ("sam", {"activation": AT_ONCE}, 403),
            ("sam", {"master_enable": False}, 200),
        ):
            answer = self.ask(user, "PATCH", f"{CONNECTION}/receivers/{receiver}/staged", patch, "out")
            self.assertEqual(answer[0], status, (user, patch, answer))

    def test_limits_hold_for_a_third_partys_receivers(self) -> None:
        node = devices.node("booth")
        box = devices.device(node)
        mine, theirs = devices.receiver("speaker", box), devices.receiver("tannoy", box)
        for kind, data in (("node", node), ("device", box), ("receiver", mine), ("receiver", theirs)):
            body = {"type": kind, "data": data}
            self.assertEqual(self.ask("ada", "POST", devices.REGISTRATION + "/resource", body)[0], 201)
        # The second pattern fits the other's id, as one could by chance.
        self.fabric("admin", 0, "enrol", "sam", "--destinations", f"speak*,{theirs['id'][:2]}*")
        for destination, source, status in (
            ("speaker", "cam2", 200),
            ("speaker", "cam3", 403),
            ("tannoy", "cam2", 403),
            (theirs["id"], "cam2", 403),
        ):
            self.ask("ada", "POST", f"{devices.REGISTRATION}/health/nodes/{node['id']}")
            salvo = {"dry_run": True, "routes": [{"destination": destination, "source": source}]}
            answer = self.ask("sam", "POST", "/api/v1/salvos", salvo)
            self.assertEqual((answer[0], answer[1]["rejected"]), (status, int(status != 200)), answer)
        self.fabric("sam", 0, "lock", "speaker", "--reason", "mine")
        self.assertIn("may not switch", self.fabric("sam", 4, "lock", "tannoy", "--reason", "mine"))

    def test_a_refused_take_leaves_its_id_free(self) -> None:
        take = ("take", "mon1", "cam2", "--id", "kick-off")
        self.fabric("sam", 4, *take)
        self.assertIn("sam may not switch", self.fabric("sam", 4, *take))
        self.fabric("ada", 0, *take)

    def test_so_does_a_refused_lock(self) -> None:
        lock = ("lock", "mon1", "--reason", "on air", "--id", "guard")
        for _ in range(2):
            self.assertIn("sam may not switch", self.fabric("sam", 4, *lock))
        self.fabric("ada", 0, *lock)
        self.fabric("ada", 0, "unlock", "mon1")

    def test_a_revocation_reaches_every_process_and_outlasts_a_restore(self) -> None:
        backup = self.folder / "backup.json"
        self.fabric("admin", 0, "backup", str(backup))
        self.assertEqual([each["name"] for each in json.loads(backup.read_text())["users"]], ["ada", "sam"])
        self.assertNotIn(Path(self.token_file("sam")).read_text().strip(), backup.read_text())
        self.fabric("sam", 0, "take", "mon2", "cam2", "--in", "600", "--id", "cue")
        events = self.send("sam", "GET", "/api/v1/events", None, "reg2")
        self.fabric("admin", 0, "revoke", "sam")
        events.read()
        self.await_everywhere("sam", 401)
        wait_until(
            lambda: "the rights of sam" in json.dumps(self.ask("ada", "GET", "/api/v1/salvos/cue")),
            "the cue is cancelled",
        )
        self.fabric("admin", 0, "restore", str(backup), "--confirm")
        self.assertRegex(self.fabric("admin", 0, "users"), r"ada .* active *\nsam .* revoked")
        self.assertIn("has been revoked", self.fabric("sam", 1, "status"))
        metrics = self.send("ada", "GET", "/metrics", None, "hub").read().decode()
        self.assertRegex(metrics, r"fabric_tokens_refused\S+ [1-9]")

        enrol = ["enrol", "bo", "--new-token"]
        self.assertIn("exists", self.fabric("admin", 1, *enrol, self.token_file("admin")))
        self.fabric("admin", 4, *enrol, self.token_file("bo"), "--expires", "2020-01-01 09:00")
        self.assertFalse(Path(self.token_file("bo")).exists())
        self.enrol("bo", "--expires", "2050-01-01 09:00")
        self.assertIn("2050-01-01 09:00:00", self.fabric("bo", 0, "whoami"))
        self.assertEqual(self.ask("admin", "GET", "/api/v1/admin/users")[1][2]["expires"], "2524608037:0")


if __name__ == "__main__":
    unittest.main()

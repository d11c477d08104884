"""Replacing replicas and credentials on air, against a plant of real processes."""
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
import unittest
from pathlib import Path
from typing import Any, Callable, Optional
from urllib.parse import urlsplit

from changing import WithFile, running
from running_plant import FABRIC, PATIENCE_S, wait_until

REST = """
house_rate = 25
defaults.process.host = "a"
formats.small = { width = 32, height = 18 }
router = [{ name = "hub" }]
node = [{ name = "{in,out}" }]
source = [{ name = "cam{1..4}", node = "in", video = "small" }]
destination = [{ name = "mon", node = "out", video = "small", route = "cam1", link_offset = "200ms" }]
"""


def plant_text(*numbers: int, elsewhere: tuple[int, ...] = ()) -> str:
    replicas = ", ".join(
        f'{{ name = "reg{n}", address = "127.0.0.{n}", host = "{n if n in elsewhere else "a"}" }}'
        for n in numbers
    )
    ends = json.dumps(["in", "out", *(f"reg{n}" for n in numbers)])
    return f'registry = [{replicas}]\nlink = [{{ a = "hub", b = {ends} }}]{REST}'


class OnAir(WithFile):
    """A plant with credentials, whose operator keeps taking."""

    def setUp(self) -> None:
        super().setUp()
        self.file.write_text(plant_text(1, 2, 3))
        self.keys = self.folder / "keys"
        self.copy = self.folder / "keys-of-a"
        self.credentials(0)
        self.hand_out(self.copy)
        self.start("--credentials", str(self.copy), "--host", "a")
        self.base_port = str(urlsplit(self.plant.url).port)
        self.urls: dict[str, str] = {}
        self.list_replicas(self.plant.dir)

    def credentials(self, code: int, *options: str) -> str:
        run = subprocess.run(
            [FABRIC, "credentials", str(self.file), str(self.keys), *options], text=True, capture_output=True
        )
        self.assertEqual(run.returncode, code, run.stdout + run.stderr)
        return run.stdout + run.stderr

    def hand_out(self, to: Path) -> None:
        shutil.copytree(self.keys, to, dirs_exist_ok=True)

    def list_replicas(self, folder: Path) -> None:
        for each in json.loads((folder / "plant.json").read_text())["processes"]:
            if each["role"] == "registry":
                self.urls[each["name"]] = each["url"]

    def proof(self, rank: str = "admin") -> list[str]:
        urls = [word for url in self.urls.values() for word in ("--url", url)]
        token = str(self.keys / f"{rank}.token")
        return ["--token-file", token, "--ca", str(self.keys / "authority.pem"), *urls]

    def open(
        self, name: str, path: str, token: str = "", authority: Optional[Path] = None
    ) -> http.client.HTTPResponse:
        context = ssl.create_default_context(cafile=authority or self.keys / "authority.pem")
        connection = http.client.HTTPSConnection(
            urlsplit(self.urls[name]).netloc, context=context, timeout=PATIENCE_S
        )
        self.addCleanup(connection.close)
        token = token or (self.keys / "admin.token").read_text().strip()
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse()

    def status(self, name: str, **proof: Any) -> int:
        try:
            return self.open(name, "/readyz", **proof).status
        except OSError:
            return 0

    def log(self, name: str) -> Any:
        return json.load(self.open(name, "/api/v1/admin/log"))

    def await_voters(self, via: str, *numbers: int) -> None:
        names = [f"reg{n}" for n in numbers]
        wait_until(lambda: self.log(via)["voters"] == names and self.log(via)["leader"], f"{names} vote")

    def take(self, source: str) -> None:
        self.fabric(0, "take", "mon", source, *self.proof("operator"))

    def keep_taking(self) -> Callable[[str], None]:
        """Returns a function that stops the takes, and checks that every one is in the history."""
        done = threading.Event()
        runs: list["subprocess.CompletedProcess[str]"] = []
        self.runs = runs

        def work() -> None:
            while not done.wait(0.1):
                id = f"take-{len(runs)}"
                source = f"cam{len(runs) % 4 + 1}"
                runs.append(self.plant.fabric("take", "mon", source, "--id", id, *self.proof("operator")))

        thread = threading.Thread(target=work)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(done.set)

        def finish(via: str) -> None:
            done.set()
            thread.join()
            self.assertEqual([run.stdout + run.stderr for run in runs if run.returncode != 0], [])
            self.assertGreater(len(runs), 5)
            for number in range(len(runs)):
                salvo = json.load(self.open(via, f"/api/v1/salvos/take-{number}"))
                self.assertEqual(salvo["outcome"], "accepted")

        return finish

    def await_takes(self) -> None:
        """So that one is made wholly in the plant's present state, however short that would have been."""
        ended = len(self.runs)
        wait_until(lambda: len(self.runs) >= ended + 2, "takes have gone on")


class Replicas(OnAir):
    def join(self, number: int, *options: str) -> "subprocess.Popen[bytes]":
        """Only the new host gets a certificate for its address."""
        keys, folder = self.folder / f"keys-of-{number}", self.folder / str(number)
        self.hand_out(keys)
        command = [FABRIC, "up", str(self.file), "--dir", str(folder), "--base-port", self.base_port]
        up = subprocess.Popen([*command, "--host", str(number), "--credentials", str(keys), *options])
        self.addCleanup(up.wait)
        self.addCleanup(up.terminate)
        return up

    def insist(self, *command: str) -> None:
        """It is refused until the dead are known to be, and for the second that added links stay down."""
        wait_until(lambda: self.plant.fabric(*command, *self.proof()).returncode == 0, command[0])

    def await_host(self, number: int) -> None:
        folder = self.folder / str(number)
        wait_until((folder / "plant.json").exists, "the host has joined")
        self.list_replicas(folder)

    def test_they_are_replaced_added_and_removed_while_takes_go_on(self) -> None:
        first = self.listed()
        finish = self.keep_taking()
        os.kill(first["reg1"]["pid"], signal.SIGKILL)
        self.assertIn("only 1 of its 3", self.apply(4, plant_text(3, 4, 5, elsewhere=(4, 5)), *self.proof()))
        self.assertIn("being only one", self.apply(4, plant_text(3), *self.proof()))

        self.file.write_text(plant_text(2, 3, 4, elsewhere=(4,)))
        self.credentials(0, "--renew")
        self.assertEqual(self.join(4, "--join", self.urls["reg2"]).wait(), 1, "the change is not made yet")
        self.apply(0, self.file.read_text(), "--no-wait", *self.proof())
        self.await_voters("reg2", 2, 3)
        self.join(4, "--join", self.urls["reg2"])
        self.await_host(4)
        self.await_voters("reg4", 2, 3, 4)

        self.apply(0, plant_text(2, 3, 4, 5, 6, elsewhere=(4, 5, 6)), "--no-wait", *self.proof())
        self.credentials(0, "--renew")
        hosts = {number: self.join(number, "--join", self.urls["reg4"]) for number in (5, 6)}
        self.await_host(5)
        self.await_host(6)
        self.await_voters("reg6", 2, 3, 4, 5, 6)

        # The last two of the first replicas leave while they run, and one of them most likely leads.
        self.file.write_text(plant_text(4, 5, 6, elsewhere=(4, 5, 6)))
        self.insist("apply", str(self.file), "--dry-run")
        self.apply(0, self.file.read_text(), *self.proof())
        self.await_voters("reg5", 4, 5, 6)
        wait_until(lambda: not any(running(first[name]["pid"]) for name in ("reg2", "reg3")), "they left")
        hosts[6].terminate()
        hosts[6].wait()
        finish("reg5")
        self.take("cam3")
        wait_until(
            lambda: json.load(self.open("reg4", "/api/v1/destinations/mon"))["active"] == {"video": "cam3"},
            "the node follows replicas that it did not start with",
        )
        self.assertEqual(self.listed()["out"]["pid"], first["out"]["pid"])

    def test_a_replica_that_is_asked_to_remove_itself_says_that_it_is_done(self) -> None:
        self.urls = {"reg1": self.urls["reg1"]}
        said = self.apply(0, plant_text(2, 3, 4, elsewhere=(4,)), "--no-wait", *self.proof())
        self.assertIn("runs edition 1", said)

    def test_two_that_are_lost_are_replaced_after_a_forced_recovery(self) -> None:
        self.take("cam2")
        for name in ("reg1", "reg2"):
            os.kill(self.listed()[name]["pid"], signal.SIGKILL)
            del self.urls[name]
        self.insist("recover", "--confirm")
        self.file.write_text(plant_text(3, 4, 5))
        self.credentials(0, "--renew")
        self.hand_out(self.copy)
        self.insist("apply", str(self.file))
        wait_until(lambda: "reg5" in self.listed() and not self.log("reg3")["alone"], "it has company")
        self.list_replicas(self.plant.dir)
        wait_until(lambda: self.status("reg4") == self.status("reg5") == 200, "both have caught up")
        os.kill(self.listed()["reg3"]["pid"], signal.SIGKILL)
        self.take("cam3")
        self.assertEqual(self.log("reg4")["voters"], ["reg3", "reg4", "reg5"])


class Secrets(OnAir):
    def test_a_token_is_replaced_and_then_revoked(self) -> None:
        old = (self.keys / "viewer.token").read_text().strip()
        events = self.open("reg1", "/api/v1/events", old)
        self.credentials(0, "--replace", "viewer")
        new = (self.keys / "viewer.token").read_text().strip()
        self.assertEqual(self.status("reg1", token=new), 401)
        self.hand_out(self.copy)
        wait_until(lambda: self.status("reg1", token=new) == 200, "the new token works")
        self.assertEqual(self.status("reg1", token=old), 200)
        self.assertEqual(self.open("reg1", "/api/v1/admin/log", old).status, 403)

        self.credentials(0, "--revoke")
        self.hand_out(self.copy)
        wait_until(lambda: self.status("reg1", token=old) == 401, "the old token is refused")
        self.assertEqual(self.status("reg1", token=new), 200)
        self.take("cam4")
        self.assertNotIn(b"take", events.read().replace(b"takes", b""), "its event stream ends")

    def test_the_authority_is_replaced_and_a_host_left_out_is_shut_out(self) -> None:
        old = self.folder / "old"
        self.hand_out(old)
        reg3 = self.listed()["reg3"]
        os.kill(reg3["pid"], signal.SIGTERM)
        wait_until(lambda: not running(reg3["pid"]), "it has stopped")
        left_out = subprocess.Popen([str(old) if word == str(self.copy) else word for word in reg3["argv"]])
        self.addCleanup(left_out.wait)
        self.addCleanup(left_out.terminate)
        wait_until(lambda: self.status("reg3") == 200, "it serves")
        finish = self.keep_taking()

        self.credentials(0, "--replace", "authority")
        self.assertIn("from a replaced authority", self.credentials(1, "--revoke"))
        self.hand_out(self.copy)
        self.await_takes()
        self.credentials(0, "--renew")
        self.hand_out(self.copy)
        wait_until(lambda: self.status("reg1", authority=old / "authority.pem") == 0, "the new one is shown")
        self.assertEqual(self.status("reg3"), 200)
        self.await_takes()
        self.credentials(0, "--revoke")
        self.hand_out(self.copy)
        wait_until(lambda: self.status("reg3", authority=old / "authority.pem") == 503, "it is shut out")
        self.await_takes()
        finish("reg1")

        self.hand_out(old)
        wait_until(lambda: self.status("reg3") == 200, "it is back, with no restart")

    def test_a_half_copied_folder_changes_nothing(self) -> None:
        self.credentials(0, "--renew")
        shutil.copy(self.keys / "plant.pem", self.copy)
        for name in ("admin.token", "authority.pem"):
            (self.copy / name).write_text("")
        log = self.plant.dir / "logs/reg1.log"
        wait_until(
            lambda: self.status("reg1") == 200 and "is not the key of" in log.read_text(), "it has looked"
        )
        time.sleep(1.1)
        self.take("cam2")
        self.assertEqual(self.status("reg1"), 200)
        metrics = self.open("reg1", "/metrics").read().decode().splitlines()
        (left,) = (line.split()[-1] for line in metrics if line.startswith("fabric_certificate_seconds_left"))
        self.assertTrue(395 < float(left) / 86_400 < 397)


if __name__ == "__main__":
    unittest.main()

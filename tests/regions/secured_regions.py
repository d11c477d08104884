"""Three regions on two hosts, with credentials, in a network namespace that has no route out."""
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

from running_plant import FABRIC, print_logs, wait_until

# So the tie lines from the west are encrypted toward the east, and only sealed toward the north.
HOSTS = {"east": "192.0.2.1", "west": "192.0.2.2", "north": "192.0.2.2"}
UNKNOWN = 5  # a command's exit status


def on_hosts() -> str:
    text = Path(__file__).with_name("compass.toml").read_text()
    regions = ", ".join(f'{{ name = "{name}", host = "{host}" }}' for name, host in HOSTS.items())
    text = text.replace('"{east,west,north}"', f"[{regions}]")
    for name, host in {**HOSTS, "{region}": "{region.host}"}.items():
        line = f'region = "{name}"\n'
        text = text.replace(line, f'{line}host = "{host}"\naddress = "{host}"\n')
    return text


class Secured(unittest.TestCase):
    def setUp(self) -> None:
        self.work = Path(self.enterContext(tempfile.TemporaryDirectory()))
        plant = self.work / "plant.toml"
        plant.write_text(on_hosts())
        self.secrets = self.work / "secrets"
        subprocess.run([FABRIC, "credentials", plant, self.secrets], check=True)
        for host in set(HOSTS.values()):
            subprocess.run(["ip", "address", "replace", host, "dev", "lo"], check=True)
            options: list[Any] = ["--host", host, "--dir", self.work / host, "--credentials", self.secrets]
            up = self.enterContext(subprocess.Popen([FABRIC, "up", plant, *options]))
            self.addCleanup(up.terminate)
        for region in HOSTS:
            self.addCleanup(print_logs, self.folder(region))
        for host in HOSTS.values():
            wait_until((self.work / host / "plant.json").exists, f"{host} plays")

    def folder(self, region: str) -> Path:
        return self.work / HOSTS[region] / region

    def ask(self, token: str, *words: str, region: str = "") -> "subprocess.CompletedProcess[str]":
        """Through the east's replicas, unless a region is named."""
        folder = self.folder(region) if region else self.work / HOSTS["east"]
        access: list[Any] = ["--ca", self.secrets / "authority.pem"]
        access += ["--token-file", self.secrets / f"{token}.token"]
        return subprocess.run([FABRIC, *words, "--dir", folder, *access], capture_output=True, text=True)

    def succeeds(self, token: str, *words: str, region: str = "") -> None:
        wait_until(lambda: self.ask(token, *words, region=region).returncode == 0, f"{token} may {words}")

    def says(self, wanted: str, token: str, *words: str, region: str = "") -> None:
        def is_said() -> bool:
            reply = self.ask(token, *words, region=region)
            return wanted in reply.stdout + reply.stderr

        wait_until(is_said, f"{words} says {wanted}")

    def plays(self, destination: str, source: str) -> None:
        def is_live() -> bool:
            rows = json.loads(self.ask("viewer", "status", "--json").stdout or "[]")
            row: Any = next((each for each in rows if each["name"] == destination), {})
            return bool(row.get("status") == "live" and row["active"]["video"] == source)

        wait_until(is_live, f"{destination} plays {source}")

    def signal_replicas(self, region: str, number: int) -> None:
        for each in json.loads((self.folder(region) / "plant.json").read_text())["processes"]:
            if each["role"] == "registry":
                os.kill(each["pid"], number)

    def test_media_and_callers_cross_between_regions(self) -> None:
        for destination, source in ("east-mon1", "west-cam2"), ("north-mon1", "west-cam3"):
            self.succeeds("operator", "take", destination, source)
            self.plays(destination, source)
        self.says("192.0.2.1 (operator)", "viewer", "history", region="north")
        self.says("needs the operator token", "viewer", "take", "west-mon1", "west-cam2")

        # A user is every region's, whichever is named, and has the same limits in all.
        enrol = ["enrol", "sam", "--new-token", str(self.secrets / "sam.token")]
        enrol += ["--destinations", "west-mon[12]"]
        self.assertIn(self.ask("admin", *enrol, region="east").returncode, (0, UNKNOWN))
        self.succeeds("sam", "take", "west-mon1", "east-cam2")
        self.plays("west-mon1", "east-cam2")
        self.says("sam at 192.0.2.1 (own token)", "viewer", "history", region="west")
        self.says('sam may not switch "west-mon3"', "sam", "take", "west-mon3", "west-cam1")

        # A revocation that a region has not had is not called done.
        self.signal_replicas("north", signal.SIGSTOP)
        try:
            revoked = self.ask("admin", "revoke", "sam", region="east")
        finally:
            self.signal_replicas("north", signal.SIGCONT)
        self.assertEqual(revoked.returncode, UNKNOWN)
        self.succeeds("admin", "revoke", "sam", region="east")
        for region in HOSTS:
            self.says("revoked", "sam", "whoami", region=region)

        # Only a replica is believed about whom it speaks for.
        token = (self.secrets / "admin.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Fabric-Caller": "viewer 10.0.0.1"}
        trust = ssl.create_default_context(cafile=self.secrets / "authority.pem")
        request = Request(f"https://{HOSTS['east']}:7000/api/v1/me", headers=headers)
        with urlopen(request, context=trust) as me:
            self.assertEqual(json.load(me)["rank"], "admin")


if __name__ == "__main__":
    if sys.argv[1:] != ["inside"]:
        private = ["unshare", "--net", *([] if os.getuid() == 0 else ["--map-root-user"])]
        if subprocess.run([*private, "true"]).returncode != 0:
            sys.exit(77)
        os.execvp("unshare", [*private, sys.executable, __file__, "inside"])
    os.environ["PATH"] += ":/usr/sbin"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    unittest.main(argv=sys.argv[:1])

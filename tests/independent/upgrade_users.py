"""For the upgrade check: a plant with credentials, named users and venues, handled by the command line."""

import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from .plant import Plant, wait_for
from .record import Json

PLANT_TEXT = """
name = "secured"
house_rate = 25
formats.small = { width = 32, height = 18 }
defaults.process = { host = "studio" }
registry = [{ name = "registry" }]
router = [{ name = "hub" }]
node = [{ name = "gallery" }, { name = "truck", host = "truck" }, { name = "van", host = "van" }]
link = [
  { a = "hub", b = ["gallery", "registry"] },
  { a = ["truck", "van"], b = "hub", dial = "127.0.0.1:7800", capacity = "50Mbit/s" },
]
source = [{ name = "cam{1..3}", node = "gallery", video = "small" }]
destination = [{ name = "mon{1..4}", node = "gallery", video = "small", route = "cam1" }]
"""
PEOPLE: dict[str, list[str]] = {
    "ada": ["--may-override"],
    "sam": ["--sources", "cam[12]", "--destinations", "mon[2-4]"],
    "gone": [],
    "brief": ["--expires", "1s"],
}


class Secured:
    """The credentials lie beside the folder, so a stored one holds no keys, and is opened with new ones."""

    def __init__(self, fabric: Path, folder: Path, base_port: int) -> None:
        self.fabric, self.folder, self.secrets = fabric, folder, folder.parent / "secrets"
        file = folder / "plant.toml"
        folder.mkdir(exist_ok=True)
        if not file.exists():
            file.write_text(PLANT_TEXT)
        if not self.secrets.exists():
            subprocess.run([fabric, "credentials", file, self.secrets], check=True, capture_output=True)
        (folder / "plant.json").unlink(missing_ok=True)
        more = ["--credentials", str(self.secrets), "--host", "studio", "--new-plant"]
        self.plant = Plant(fabric, folder, base_port, 1, file, up_options=more)

    def run(self, *words: str, token: str = "") -> "subprocess.CompletedProcess[str]":
        token = token or (self.secrets / "admin.token").read_text().strip()
        env = {"FABRIC_TOKEN": token, "FABRIC_CA": str(self.secrets / "authority.pem")}
        argv = [str(self.fabric), *words, "--dir", str(self.folder), "--json", "--timeout", "60"]
        return subprocess.run(argv, env=os.environ | env, capture_output=True, text=True)

    def do(self, *words: str, token: str = "") -> Any:
        done = self.run(*words, token=token)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stdout}{done.stderr}")
        return json.loads(done.stdout)

    def fill(self) -> Json:
        tokens = {}
        for name, limits in PEOPLE.items():
            file = self.secrets.with_name(f"{name}.token")
            self.do("enrol", name, "--new-token", str(file), *limits)
            tokens[name] = file.read_text().strip()
        self.do("enrol", "desk", "--panel", "127.0.0.7", "--destinations", "mon4")
        self.do("take", "mon2", "cam2", token=tokens["sam"])
        self.do("take", "mon4", "cam3", "--in", "3600", "--id", "left-behind", token=tokens["gone"])
        self.do("lock", "mon3", "--reason", "on air", token=tokens["gone"])
        self.do("revoke", "gone")
        self.do("invite", "truck", "--hours", "2160")
        self.do("invite", "van")
        self.do("hosts", "--revoke", "van")
        time.sleep(3)  # for the as-run log to be written
        return {"tokens": tokens, "answers": self.answers()}

    def answers(self) -> Json:
        said = {command: self.do(*command.split()) for command in ("users", "history", "as-run mon2")}
        said["as-run mon2"] = [line for line in said["as-run mon2"] if line["action"] == "take"]
        # No invitation lasts over 90 days.
        said["hosts"] = {
            host["name"]: host["status"].replace("expired", "invited") for host in self.do("hosts")
        }
        return said

    def try_users(self, tokens: dict[str, str]) -> dict[str, bool]:
        def take(user: str, *words: str) -> bool:
            return self.run("take", *words, token=tokens[user]).returncode == 0

        return {
            "a user can take": wait_for(lambda: take("sam", "mon4", "cam2"), 60),
            "only to their destinations": not take("sam", "mon1", "cam2"),
            "and only their sources": not take("sam", "mon4", "cam3"),
            "a revoked user cannot": not take("gone", "mon1", "cam2"),
            "nor an expired one": not take("brief", "mon1", "cam2"),
            "a revoked user's lock stands": not take("sam", "mon3", "cam2", "--override"),
            "a user who may override can": take("ada", "mon3", "cam2", "--override"),
        }

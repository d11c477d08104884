"""A real plant for one test, and a client that checks every reply against docs/openapi.yaml."""
import http.client
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import uuid
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Callable, Optional, Sequence
from urllib.parse import urlsplit

import jsonschema
import yaml

ROOT = Path(__file__).resolve().parents[3]
PLANT_FILE = ROOT / "tests/app/cli/plant.toml"
FABRIC = os.environ.get("FABRIC", str(ROOT / "build/fabric"))
SPEC = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
PATIENCE_S = 60


def resolved(node: Any) -> Any:
    if "$ref" not in node:
        return node
    _, section, kind, name = node["$ref"].split("/")
    return SPEC[section][kind][name]


def check_reply(method: str, target: str, status: int, content_type: str, body: Any) -> None:
    path = urlsplit(target).path
    described = [
        item
        for pattern, item in SPEC["paths"].items()
        if re.fullmatch(re.sub("{[^}]*}", "[^/]+", pattern), path)
    ]
    responses = described[0][method.lower()]["responses"]
    assert status >= 400 or str(status) in responses, f"{method} {path} does not describe {status}"
    schema = resolved(responses.get(str(status), responses["default"]))["content"][content_type]["schema"]
    jsonschema.Draft202012Validator({**schema, "components": SPEC["components"]}).validate(body)


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


def true_time() -> float:
    """TAI, as the plant that started last keeps it. The host's date may have been stepped since then."""
    return time.monotonic() + RunningPlant.time_anchor


def anchor_by_the_date() -> tuple[float, float]:
    """The least and the most that TAI can be ahead of the monotonic clock, by the host's date."""
    before, date, after = time.monotonic(), time.time() + 37, time.monotonic()
    return date - after, date - before


def print_logs(folder: Path) -> None:
    """CTest shows them only if the test has failed. Each line of a process begins with its time."""
    logs = [log.read_text(errors="replace") for log in folder.glob("logs/*.log")]
    lines = sorted("".join(logs).splitlines())
    print("\nThe end of the plant's logs:", *lines[-60:], sep="\n", file=sys.stderr)


def claim_ports(claim: socket.socket) -> int:
    """The first of 200 ports that no other test uses while the socket is open."""
    for base in random.sample(range(12_000, 20_000, 200), 40):
        with suppress(OSError):
            claim.bind(f"\0fabric-test-ports-{base}")
            return base
    raise AssertionError("other tests have claimed every port")


class RunningPlant:
    time_anchor = 0.0

    def __init__(
        self, plant_file: Path = PLANT_FILE, stored: Optional[Path] = None, options: Sequence[str] = ()
    ) -> None:
        self.options = options
        self.plant_file = plant_file
        self.folder = tempfile.TemporaryDirectory()
        self.dir = Path(self.folder.name)
        if stored:
            shutil.copytree(stored, self.dir, dirs_exist_ok=True)
        try:
            anchors = list(anchor_by_the_date())
            self.claim = socket.socket(socket.AF_UNIX)
            while not self.start(claim_ports(self.claim)):
                self.claim.close()
                self.claim = socket.socket(socket.AF_UNIX)
            anchors += anchor_by_the_date()  # the date may have been stepped meanwhile
            anchor = RunningPlant.time_anchor = int((self.dir / "time-anchor").read_text().split()[0]) / 1e9
            assert min(anchors) - 0.02 < anchor < max(anchors) + 0.02, f"{anchor} is not in {anchors}"
        except BaseException:
            self.stop()
            raise
        self.processes = {
            each["name"]: each for each in json.loads((self.dir / "plant.json").read_text())["processes"]
        }
        self.url: str = next(each["url"] for each in self.processes.values() if each["role"] == "registry")

    def start(self, base_port: int) -> bool:
        """False if another program has one of the ports."""
        log = self.dir / "up.log"
        with log.open("w") as output:
            command = [
                FABRIC,
                "up",
                str(self.plant_file),
                "--dir",
                str(self.dir),
                "--base-port",
                str(base_port),
                *self.options,
            ]
            self.up = subprocess.Popen(command, stdout=output, stderr=output)
        wait_until(
            lambda: (self.dir / "plant.json").exists() or self.up.poll() is not None, "the plant plays"
        )
        assert self.up.poll() is None or "in use" in log.read_text(), log.read_text()
        return self.up.poll() is None

    def stop(self) -> None:
        self.up.terminate()
        self.up.wait()
        self.claim.close()
        print_logs(self.dir)
        self.folder.cleanup()

    def call(
        self,
        method: str,
        target: str,
        body: Any = None,
        headers: Optional[dict[str, str]] = None,
        url: str = "",
    ) -> tuple[int, Any]:
        connection = http.client.HTTPConnection(urlsplit(url or self.url).netloc, timeout=PATIENCE_S)
        try:
            connection.request(
                method, target, json.dumps(body) if isinstance(body, dict) else body, headers or {}
            )
            reply = connection.getresponse()
            text = reply.read().decode()
        finally:
            connection.close()
        content_type = reply.headers.get_content_type()
        content = json.loads(text) if content_type == "application/json" else text
        check_reply(method, target, reply.status, content_type, content)
        return reply.status, content

    def get(self, target: str, url: str = "") -> Any:
        status, content = self.call("GET", target, url=url)
        assert status == 200, content
        return content

    def post(self, salvo: Any, headers: Optional[dict[str, str]] = None) -> tuple[int, Any]:
        """Resends while the plant gives no verdict, as it may on a busy machine."""
        replies: list[tuple[int, Any]] = []

        def answered() -> bool:
            replies.append(self.call("POST", "/api/v1/salvos", salvo, headers))
            return replies[-1][0] < 500

        wait_until(answered, "a salvo has a verdict")
        return replies[-1]

    def take(self, destination: str, source: str, **more: Any) -> None:
        routes = [{"destination": destination, "source": source}]
        reply = self.post({"id": str(uuid.uuid4()), "routes": routes, **more})[1]
        assert reply.get("outcome") == "accepted", reply

    def wanted(self) -> dict[str, Any]:
        return {each["name"]: each["wanted"] for each in self.get("/api/v1/destinations")}

    def wait_for(self, name: str, **sources: Optional[str]) -> None:
        def plays() -> bool:
            destination = self.get(f"/api/v1/destinations/{name}")
            return bool(destination["status"] == "live" and sources.items() <= destination["active"].items())

        try:
            wait_until(plays, f"{name} plays {sources}")
        except AssertionError as error:
            error.add_note(self.fabric("why", name).stdout + self.fabric("history").stdout)
            raise

    def inject(self, roles: Sequence[str] = ("registry",), **fault: Any) -> None:
        """At each of those roles, from now on, in a plant of 25 frames a second that allows faults."""
        fault["start_ns"] = self.get("/api/v1/plant")["frame"] * 40_000_000
        for each in self.processes.values():
            if each["role"] not in roles:
                continue
            with closing(http.client.HTTPConnection(urlsplit(each["url"]).netloc, timeout=PATIENCE_S)) as to:
                to.request("POST", "/debug/faults", json.dumps(fault))
                assert to.getresponse().status < 300

    def slow_down_disks(self, by_ms: int, seconds: float) -> None:
        for name, each in self.processes.items():
            if each["role"] == "registry":
                self.inject(kind="disk_slow", target=name, amount_ms=by_ms, duration_s=seconds)

    def fabric(self, *arguments: str, stdin: str = "") -> "subprocess.CompletedProcess[str]":
        environment = {key: value for key, value in os.environ.items() if key != "FABRIC_URL"}
        return subprocess.run(
            [FABRIC, *arguments],
            input=stdin,
            text=True,
            capture_output=True,
            timeout=PATIENCE_S,
            env={**environment, "FABRIC_DIR": str(self.dir)},
        )

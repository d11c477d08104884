#!/usr/bin/env python3
"""Times IS-05 activations on one node of 500 receivers, with three replicas and media playing.

A reply comes only once the change is durable and plays. Usage: nmos_bulk.py [ROUNDS [BASE_PORT]]
"""
import http.client
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

FABRIC = Path(__file__).resolve().parents[1] / "build/fabric"
PLANT = """
house_rate = 50
formats.small = { width = 32, height = 18, packets_per_frame = 6 }
formats.mono = { channels = 1, encoding = "L16" }
registry = [{ name = "reg{1..3}" }]
router = [{ name = "{red,blue}" }]
node = [{ name = "{in,out}" }]
link = [{ a = "{reg1,reg2,reg3,in,out}", b = "red", plane = "red" },
        { a = "{reg1,reg2,reg3,in,out}", b = "blue", plane = "blue" }]
source = [{ name = "cam{1..50}", node = "in", video = "small", audio = "mono" }]
destination = [{ name = "mon{1..250}", node = "out", video = "small", audio = "mono", route = "cam1" }]
"""
NODE, CONNECTION = "/x-nmos/node/v1.3", "/x-nmos/connection/v1.1"


def call(node: http.client.HTTPConnection, method: str, path: str, body: Any = None) -> tuple[Any, float]:
    text = None if body is None else json.dumps(body).encode()
    start = time.perf_counter()
    node.request(method, path, text)
    reply = node.getresponse()
    content = reply.read()
    milliseconds = 1000 * (time.perf_counter() - start)
    assert reply.status == 200, content
    return json.loads(content) if "json" in reply.headers["content-type"] else content.decode(), milliseconds


def measure(nodes: dict[str, http.client.HTTPConnection], rounds: int) -> None:
    patches = {}  # by label, each as a controller sends it
    for sender in call(nodes["in"], "GET", NODE + "/senders")[0]:
        sdp = call(nodes["in"], "GET", urlsplit(sender["manifest_href"]).path)[0]
        patches[sender["label"]] = {
            "sender_id": sender["id"],
            "master_enable": True,
            "transport_file": {"data": sdp, "type": "application/sdp"},
            "activation": {"mode": "activate_immediate"},
        }
    receivers = call(nodes["out"], "GET", NODE + "/receivers")[0]
    times: dict[str, list[float]] = {"bulk of 500": [], "single": []}
    for turn in range(1, rounds + 1):
        bulk = [
            {
                "id": each["id"],
                "params": patches[
                    f"cam{(turn + i // 2) % 25 + turn % 2 * 25 + 1} {each['label'].split()[1]}"
                ],
            }
            for i, each in enumerate(receivers)
        ]
        time.sleep(0.2 + random.random() * 0.02)  # any phase of the frame
        results, milliseconds = call(nodes["out"], "POST", CONNECTION + "/bulk/receivers", bulk)
        refused = [each for each in results if each["code"] != 200]
        assert len(results) == 500 and not refused, refused[:1]
        times["bulk of 500"].append(milliseconds)
        time.sleep(0.05 + random.random() * 0.02)
        path = f"{CONNECTION}/single/receivers/{bulk[0]['id']}/staged"
        times["single"].append(call(nodes["out"], "PATCH", path, bulk[2]["params"])[1])
    for name, each in times.items():
        print(f"{name}: median {statistics.median(each):.1f} ms, from {min(each):.1f} to {max(each):.1f}")


def main(rounds: str = "50", base_port: str = "23000") -> None:
    with tempfile.TemporaryDirectory(dir=FABRIC.parent) as folder:
        plant, started = Path(folder, "bulk.toml"), Path(folder, "plant.json")
        plant.write_text(PLANT)
        with subprocess.Popen(
            [FABRIC, "up", plant, "--dir", folder, "--base-port", base_port], stdout=sys.stderr
        ) as up:
            try:
                while not started.exists():
                    assert up.poll() is None, "the plant did not start"
                    time.sleep(0.1)
                urls = {
                    each["name"]: urlsplit(each["url"])
                    for each in json.loads(started.read_text())["processes"]
                }
                measure(
                    {name: http.client.HTTPConnection(url.netloc) for name, url in urls.items()}, int(rounds)
                )
            finally:
                up.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:])

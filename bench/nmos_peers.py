#!/usr/bin/env python3
"""Gives the fabric and nmos-cpp the same NMOS load, one after the other.

`registry` runs nmos_bench, on the fabric through a follower. `bulk` times IS-05 activations on one node of
500 receivers. The fabric has three replicas, carries media, and answers once a change is durable and plays.
It all runs in a network namespace of its own, so it needs root.
"""
import argparse
import contextlib
import http.client
import json
import os
import random
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterator
from urllib.parse import urlsplit

from plants import BUILD, fetch, running, started, wait_until

CORE = """
house_rate = 50
formats.small = { width = 32, height = 18, packets_per_frame = 6 }
formats.mono = { channels = 1, encoding = "L16" }
defaults.source = { node = "in", video = "small", audio = "mono" }
defaults.destination = { node = "out", video = "small", audio = "mono" }
registry = [{ name = "reg{1..3}" }]
router = [{ name = "{red,blue}" }]
node = [{ name = "{in,out}" }]
link = [{ a = "{reg1,reg2,reg3,in,out}", b = "red", plane = "red" },
        { a = "{reg1,reg2,reg3,in,out}", b = "blue", plane = "blue" }]
"""
NODE, CONNECTION = "/x-nmos/node/v1.3", "/x-nmos/connection/v1.1"
PEER_ADDRESS, PEER_PORT = "192.0.2.1", 3210  # nmos-cpp's node ignores loopback
PEER_SETTINGS = {
    "http_port": PEER_PORT,
    "host_address": PEER_ADDRESS,
    "host_addresses": [PEER_ADDRESS],
    "pri": 2**31 - 1,  # no DNS-SD
    "highest_pri": 2**31 - 1,
    "logging_level": 40,
    "http_trace": False,
}


def plant_of(sources: int, destinations: int) -> str:
    return CORE + (
        f'source = [{{ name = "cam{{1..{sources}}}" }}]\n'
        f'destination = [{{ name = "mon{{1..{destinations}}}", route = "cam1" }}]\n'
    )


@contextlib.contextmanager
def peer(program: Path, ready: str, count: int, **settings: Any) -> Iterator[str]:
    """Its address, once the list at `ready` has `count` items."""
    url = f"http://{PEER_ADDRESS}:{PEER_PORT}"

    def is_ready() -> bool:
        with contextlib.suppress(OSError):
            return len(json.loads(fetch(url + ready))) >= count
        return False

    command = [program, json.dumps({**PEER_SETTINGS, **settings})]
    with started(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(is_ready, "nmos-cpp answers")
            yield url
        finally:
            process.kill()


def registry(nmos_cpp: Path | None) -> None:
    with running(plant_of(1, 1)) as plant:
        urls = dict(zip(plant.each("name"), plant.each("url")))
        nodes = json.loads(fetch(urls["reg1"] + "/api/v1/nodes"))
        follower = next(each["name"] for each in nodes if each.get("leader") is False)
        print("fabric", flush=True)
        subprocess.run([BUILD / "nmos_bench", urls[follower]], check=True)
    if nmos_cpp:
        settings: dict[str, Any] = {"query_paging_limit": 10_000, "registration_expiry_interval": 120}
        with peer(nmos_cpp / "nmos-cpp-registry", "/x-nmos", 1, **settings) as url:
            print("nmos-cpp", flush=True)
            subprocess.run([BUILD / "nmos_bench", url], check=True)


def call(node: http.client.HTTPConnection, method: str, path: str, body: Any = None) -> tuple[Any, float]:
    text = None if body is None else json.dumps(body).encode()
    start = time.perf_counter()
    node.request(method, path, text, {"Content-Type": "application/json"})
    reply = node.getresponse()
    content = reply.read()
    milliseconds = 1000 * (time.perf_counter() - start)
    assert reply.status == 200, content
    return json.loads(content) if "json" in reply.headers["content-type"] else content.decode(), milliseconds


def read_patches(node: http.client.HTTPConnection) -> dict[str, list[Any]]:
    """For 50 senders of each format, as a controller sends them."""
    formats = {flow["id"]: flow["format"] for flow in call(node, "GET", NODE + "/flows")[0]}
    patches: dict[str, list[Any]] = {}
    for sender in call(node, "GET", NODE + "/senders")[0]:
        alike = patches.setdefault(formats[sender["flow_id"]], [])
        if len(alike) < 50:
            sdp = call(node, "GET", f"{CONNECTION}/single/senders/{sender['id']}/transportfile")[0]
            alike.append(
                {
                    "sender_id": sender["id"],
                    "master_enable": True,
                    "transport_file": {"data": sdp, "type": "application/sdp"},
                    "activation": {"mode": "activate_immediate"},
                }
            )
    return patches


def time_bulks(name: str, senders_at: str, receivers_at: str, rounds: int = 15) -> None:
    patches = read_patches(http.client.HTTPConnection(urlsplit(senders_at).netloc))
    node = http.client.HTTPConnection(urlsplit(receivers_at).netloc)
    receivers = call(node, "GET", NODE + "/receivers")[0]
    times: dict[str, list[float]] = {"bulk of 500": [], "single": []}
    for turn in range(1, rounds + 1):
        bulk = [
            {"id": each["id"], "params": patches[each["format"]][(turn + i // 2) % 25 + turn % 2 * 25]}
            for i, each in enumerate(receivers)
        ]
        time.sleep(0.2 + random.random() * 0.02)  # any phase of the frame
        results, milliseconds = call(node, "POST", CONNECTION + "/bulk/receivers", bulk)
        refused = [each for each in results if each["code"] != 200]
        assert len(results) == 500 and not refused, refused[:1]
        times["bulk of 500"].append(milliseconds)
        time.sleep(0.1 + random.random() * 0.02)
        path = f"{CONNECTION}/single/receivers/{bulk[0]['id']}/staged"
        times["single"].append(
            call(node, "PATCH", path, patches[receivers[0]["format"]][49 - turn % 2 * 25])[1]
        )
    for kind, each in times.items():
        print(f"{name}, {kind}: median {statistics.median(each):.1f} ms, {min(each):.1f} to {max(each):.1f}")


def bulk(nmos_cpp: Path | None) -> None:
    with running(plant_of(50, 250)) as plant:
        time_bulks("fabric", *plant.each("url", "node"))
    if nmos_cpp:
        settings: dict[str, Any] = {"how_many": 250, "senders": ["v", "a"], "receivers": ["v", "a"]}
        settings |= {"control_protocol_ws_port": -1, "simulate_status_monitor_activity": False}
        with peer(nmos_cpp / "nmos-cpp-node", NODE + "/receivers", 500, **settings) as url:
            time.sleep(2)  # while it enables its senders
            time_bulks("nmos-cpp", url, url)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", choices=("registry", "bulk"))
    parser.add_argument("--nmos-cpp", type=Path, help="the folder that has its two programs")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", *sys.argv, "--inside"])
    for words in ("link add near type veth peer name far", f"address add {PEER_ADDRESS}/24 dev near"):
        subprocess.run(["ip", *words.split()], check=True)
    for name in ("lo", "near", "far"):
        subprocess.run(["ip", "link", "set", name, "up"], check=True)
    (registry if options.load == "registry" else bulk)(options.nmos_cpp)


if __name__ == "__main__":
    main()

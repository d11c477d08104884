"""A real plant, a controller's view of its nodes, and devices that stand outside it."""
import atexit
import contextlib
import json
import os
import random
import signal
import socket
import string
import struct
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Callable, Iterator, Optional

from running_plant import PATIENCE_S, RunningPlant, true_time, wait_until

NODE, CONNECTION = "/x-nmos/node/v1.3", "/x-nmos/connection/v1.1"
NOW = {"mode": "activate_immediate"}


def request(method: str, url: str, body: Any = None) -> tuple[int, Any]:
    data = None if body is None else json.dumps(body).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        reply = opener.open(urllib.request.Request(url, data, method=method), timeout=PATIENCE_S)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        text = reply.read().decode()
        return reply.status, json.loads(text) if reply.headers.get_content_subtype() == "json" else text


def listener() -> socket.socket:
    """On a port that is given only once, as is its neighbour for RTCP. The kernel picks from higher ones."""
    claim = socket.socket(socket.AF_UNIX)
    atexit.register(claim.close)
    while True:
        port = random.randrange(20_000, 26_000, 2)
        udp = socket.socket(type=socket.SOCK_DGRAM)
        udp.settimeout(PATIENCE_S)
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as neighbour:
            udp.bind(("127.0.0.1", port))
            neighbour.bind(("127.0.0.1", port + 1))
            claim.bind(f"\0fabric-test-port-{port}")
            return udp
        udp.close()


def port_of(udp: socket.socket) -> int:
    return int(udp.getsockname()[1])


def free_port() -> int:
    with listener() as udp:
        return port_of(udp)


def packets(udp: socket.socket) -> Iterator[bytes]:
    """Those that come from now on."""
    udp.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while udp.recv(2000):
            pass
    udp.settimeout(PATIENCE_S)
    deadline = time.monotonic() + PATIENCE_S
    while True:
        assert time.monotonic() < deadline, "gave up waiting for the right packets"
        yield udp.recv(2000)


def rtp(payload_type: int, sequence: int, timestamp: int, payload: bytes, marker: bool = False) -> bytes:
    return (
        struct.pack(">BBHII", 0x80, marker << 7 | payload_type, sequence % 2**16, timestamp % 2**32, 7)
        + payload
    )


def audio_sdp(*legs: tuple[str, int], source: str = "127.0.0.1") -> str:
    text = "v=0\no=- 1 1 IN IP4 127.0.0.1\ns=x\nt=0 0\n" + ("a=group:DUP 0 1\n" if len(legs) > 1 else "")
    for mid, (address, port) in enumerate(legs):
        text += f"m=audio {port} RTP/AVP 101\nc=IN IP4 {address}\na=rtpmap:101 L24/48000/2\na=mid:{mid}\n"
        text += f"a=source-filter: incl IN IP4 {address} {source}\n"
    return text


def with_file(sdp: str, **more: Any) -> dict[str, Any]:
    return {"master_enable": True, "transport_file": {"data": sdp, "type": "application/sdp"}, **more}


@contextlib.contextmanager
def sending(
    rate: int,
    make: Callable[[int], list[tuple[bytes, tuple[str, int]]]],
    source: str = "127.0.0.1",
    source_port: int = 0,
) -> Iterator[None]:
    """Sends make(n) at the nth tick since the TAI epoch."""
    stop = threading.Event()

    def run() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            udp.bind((source, source_port))
            tick = int(true_time() * rate)
            while not stop.wait(max(0, tick / rate - true_time())):
                for packet, address in make(tick):
                    udp.sendto(packet, address)
                tick += 1

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def tone(
    byte: int, *legs: tuple[str, int], source: str = "127.0.0.1", source_port: int = 0
) -> "contextlib.AbstractContextManager[None]":
    """Audio made of one byte. Each packet takes only one of the legs, so all are needed."""
    payload = bytes([byte]) * 1152
    return sending(250, lambda n: [(rtp(101, n, 192 * n, payload), legs[n % len(legs)])], source, source_port)


class Device(ThreadingHTTPServer):
    """Answers with `answer(method, path)`, and keeps what it was asked."""

    def __init__(self, answer: Callable[[str, str], tuple[int, str]]) -> None:
        heard: list[tuple[str, str, Any]] = []

        class Handler(BaseHTTPRequestHandler):
            def reply(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                status, text = answer(self.command, self.path)
                heard.append((self.command, self.path, json.loads(body or "null")))
                self.send_response(status)
                if status // 100 == 3:
                    self.send_header("location", text)
                self.send_header("content-length", str(len(text)))
                self.end_headers()
                with contextlib.suppress(ConnectionError):  # the plant is being stopped
                    self.wfile.write(text.encode())

            do_GET = do_POST = do_DELETE = reply

            def log_message(self, *_: Any) -> None:
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.heard = heard
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class PlantTest(unittest.TestCase):
    plant: RunningPlant
    outputs: dict[str, socket.socket]
    children: dict[str, "subprocess.Popen[bytes]"]
    registries: list[str] = []

    @classmethod
    def setUpClass(cls) -> None:
        cls.outputs = {level: cls.enterClassContext(listener()) for level in ("video", "audio", "data")}
        ports = {f"{level}_output": port_of(udp) for level, udp in cls.outputs.items()}
        template = string.Template((Path(__file__).parent / "plant.toml").read_text())
        file = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "plant.toml"
        text = template.substitute(ports, registries=json.dumps(cls.registries))
        file.write_text(cls.edited(text.replace("nmos_registries = []", "")))
        cls.children = {}
        cls.plant = RunningPlant(file)
        cls.addClassCleanup(cls.plant.stop)

    @classmethod
    def edited(cls, plant: str) -> str:
        return plant

    def url(self, node: str) -> str:
        return str(self.plant.processes[node]["url"])

    def get(self, url: str) -> Any:
        status, content = request("GET", url)
        self.assertEqual(status, 200, content)
        return content

    def resource(self, kind: str, label: str) -> Any:
        node = "in" if label.startswith(("cam", "small")) else "out"
        return next(each for each in self.get(f"{self.url(node)}{NODE}/{kind}") if each["label"] == label)

    def sender(self, label: str) -> str:
        return str(self.resource("senders", label)["manifest_href"]).removesuffix("/transportfile")

    def receiver(self, label: str) -> str:
        return f"{self.url('out')}{CONNECTION}/single/receivers/{self.resource('receivers', label)['id']}"

    def target(self, label: str) -> str:
        return f"{self.url('out')}{NODE}/receivers/{self.resource('receivers', label)['id']}/target"

    def to(self, sender: Optional[str], activation: Any = NOW) -> dict[str, Any]:
        sender_id = sender and self.resource("senders", sender)["id"]
        return {"sender_id": sender_id, "master_enable": bool(sender), "activation": activation}

    def patch(self, end: str, body: Any, expected: int = 200) -> Any:
        """Asks again while the plant has no contact, as can happen on a busy machine."""
        replies: list[tuple[int, Any]] = []

        def answered() -> bool:
            replies.append(request("PATCH", end + "/staged", body))
            return replies[-1][0] != 503 or expected == 503

        wait_until(answered, "the node has a lease")
        self.assertEqual(replies[-1][0], expected, replies[-1][1])
        return replies[-1][1]

    def hear(self, byte: int) -> None:
        """Waits for 40 ms on end of that tone from the speaker."""
        run = 0
        for packet in packets(self.outputs["audio"]):
            run = run + 1 if set(packet[12:]) == {byte} else 0
            if run == 40:
                return

    def register(self, kind: str, **fields: Any) -> str:
        data = {
            "id": str(uuid.uuid4()),
            "version": f"{int(time.time())}:0",
            "label": "",
            "description": "",
            "tags": {},
            **fields,
        }
        status, reply = request(
            "POST", self.plant.url + "/x-nmos/registration/v1.3/resource", {"type": kind, "data": data}
        )
        self.assertEqual(status, 200 if "id" in fields else 201, reply)
        return str(data["id"])

    def add_device(self, url: str) -> tuple[str, str]:
        """Its node's id, and its own."""
        api = {"versions": ["v1.3"], "endpoints": []}
        node = self.register("node", href=url, caps={}, api=api, services=[], clocks=[], interfaces=[])
        return node, self.register(
            "device", type="urn:x-nmos:device:generic", node_id=node, senders=[], receivers=[], controls=[]
        )

    def add_sender(
        self, owner: str, url: str, label: str, group: str, active: bool = True, **more: Any
    ) -> str:
        return self.register(
            "sender",
            label=label,
            tags={"urn:x-nmos:tag:grouphint/v1.0": [f"{group}:Audio 1"]} if group else {},
            device_id=owner,
            flow_id=None,
            manifest_href=f"{url}/{label}",
            transport="urn:x-nmos:transport:rtp",
            interface_bindings=[],
            subscription={"receiver_id": None, "active": active},
            **more,
        )

    def add_box(self, url: str, *labels: str, group: str = "") -> str:
        node, owner = self.add_device(url)
        for label in labels:
            self.add_sender(owner, url, label, group)
        return node

    def labels(self) -> dict[str, str]:
        """Of the registered senders that sources have taken."""
        return {each["source"]: each["label"] for each in self.plant.get("/api/v1/inputs") if each["label"]}

    @contextlib.contextmanager
    def paused(self, *names: str) -> Iterator[None]:
        pids = [self.plant.processes[name]["pid"] for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def start_again(self, node: str) -> None:
        process = self.plant.processes[node]
        if node in self.children:
            self.children[node].kill()
            self.children[node].wait()
        else:
            os.kill(process["pid"], signal.SIGKILL)
            wait_until(lambda: not Path(f"/proc/{process['pid']}").exists(), "it has gone")
        again = subprocess.Popen(process["argv"])
        self.addClassCleanup(again.wait)
        self.addClassCleanup(again.terminate)
        self.children[node] = again

    def restart(self, node: str) -> None:
        self.start_again(node)

        def answers() -> bool:
            with contextlib.suppress(OSError):
                return request("GET", self.url(node) + "/readyz")[0] == 200
            return False

        wait_until(answers, "it is back")

    def staged_after_a_restart(self, end: str) -> Any:
        self.restart("out")
        wait_until(lambda: request("GET", end + "/staged")[0] == 200, "it knows what is stored")
        return self.get(end + "/staged")


class Registering(PlantTest):
    """Its nodes register with an outside registry, which accepts everything."""

    registry: Device

    @classmethod
    def setUpClass(cls) -> None:
        registry = Device(lambda _, path: (200 if "/health/" in path else 201, "{}"))
        cls.registry = cls.enterClassContext(registry)
        cls.registries = [cls.registry.url]
        super().setUpClass()

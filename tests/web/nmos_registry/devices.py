"""A stand-in for third-party NMOS equipment, and a client that checks replies against the IS-04 schemas."""
import http.client
import json
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import urlsplit

REGISTRATION = "/x-nmos/registration/v1.3"
QUERY = "/x-nmos/query/v1.3"
SDP = (
    "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=mic\r\nt=0 0\r\n"
    "m=audio 5004 RTP/AVP 97\r\nc=IN IP4 127.0.0.1\r\na=rtpmap:97 L24/48000/2\r\n"
)
Json = dict[str, Any]


def call(method: str, url: str, body: Any = None, **headers: str) -> tuple[int, Any, http.client.HTTPMessage]:
    origin = urlsplit(url).netloc
    connection = http.client.HTTPConnection(origin, timeout=60)
    try:
        text = json.dumps(body) if isinstance(body, dict) else body
        connection.request(method, url.split(origin, 1)[1], text, headers)
        reply = connection.getresponse()
        content = json.loads(reply.read() or "null")
    finally:
        connection.close()
    if reply.status >= 400:
        assert content["code"] == reply.status and content["error"] and "debug" in content, content
    return reply.status, content, reply.headers


def resource(label: str, **fields: Any) -> Json:
    return {
        "id": str(uuid.uuid4()),
        "version": "1:0",
        "label": label,
        "description": "",
        "tags": {},
        **fields,
    }


def node(label: str) -> Json:
    api = {"versions": ["v1.3"], "endpoints": []}
    return resource(label, href="http://127.0.0.1/", caps={}, api=api, services=[], clocks=[], interfaces=[])


def device(parent: Json, href: str = "http://127.0.0.1/") -> Json:
    controls = [{"type": "urn:x-nmos:control:sr-ctrl/v1.1", "href": href}]
    kind = "urn:x-nmos:device:generic"
    return resource("box", type=kind, node_id=parent["id"], senders=[], receivers=[], controls=controls)


def port(label: str, parent: Json, peer: str, **fields: Any) -> Json:
    return resource(
        label,
        device_id=parent["id"],
        transport="urn:x-nmos:transport:rtp",
        interface_bindings=[],
        subscription={peer: None, "active": False},
        **fields,
    )


def receiver(label: str, parent: Json) -> Json:
    return port(label, parent, "sender_id", format="urn:x-nmos:format:audio", caps={})


def flow(parent: Json) -> Json:
    return resource(
        "",
        device_id=parent["id"],
        source_id=str(uuid.uuid4()),
        parents=[],
        format="urn:x-nmos:format:audio",
        media_type="audio/L24",
        bit_depth=24,
        sample_rate={"numerator": 48000},
    )


def sender(label: str, parent: Json, of: Json, manifest: str) -> Json:
    return port(label, parent, "receiver_id", flow_id=of["id"], manifest_href=manifest)


class Box(ThreadingHTTPServer):
    """Serves SDP at /sdp and something else at /secret, and records every request."""

    def __init__(self, address: str = "127.0.0.1") -> None:
        super().__init__((address, 0), BoxHandler)
        self.url = f"http://{address}:{self.server_port}"
        self.requests: list[tuple[str, Any]] = []
        self.times: list[float] = []  # of its answers, by the monotonic clock
        self.refusals: list[int] = []
        self.delay_of_patch = 0.0
        self.status_of_get = 200
        self.active: Json | None = None  # of every receiver
        self.may_answer = threading.Event()  # a GET
        self.may_answer.set()
        self.authorizations: set[str] = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def patches(self, of: Json) -> list[Json]:
        staged = f"/single/receivers/{of['id']}/staged"
        return [body for path, body in self.requests if path == staged and body is not None]


class BoxHandler(BaseHTTPRequestHandler):
    server: Box

    def answer(self, status: int, text: str) -> None:
        self.server.authorizations.update(self.headers.get_all("Authorization", []))
        self.server.times.append(time.monotonic())
        self.send_response(status)
        if status == 307:
            self.send_header("Location", text)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self) -> None:
        self.server.requests.append((self.path, None))
        self.server.may_answer.wait()
        if self.path == "/moved":
            return self.answer(307, "/sdp")
        if self.path.endswith("/active") and self.server.active:
            return self.answer(200, json.dumps(self.server.active))
        self.answer(self.server.status_of_get, SDP if self.path == "/sdp" else "not for devices")

    def do_PATCH(self) -> None:
        self.server.requests.append(
            (self.path, json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        )
        time.sleep(self.server.delay_of_patch)
        status = self.server.refusals.pop(0) if self.server.refusals else 202
        self.answer(status, json.dumps({"code": status, "error": "wrong rate", "debug": None}))

    def log_message(self, *_: Any) -> None:
        pass

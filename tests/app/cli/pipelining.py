"""A request that waits unread, behind another on its connection, is one that the plant has."""
import json
import socket
import time
import unittest
from urllib.parse import urlsplit

from running_plant import PATIENCE_S, RunningPlant, wait_until


def take(name: str) -> bytes:
    body = json.dumps({"id": name, "routes": [{"destination": "mon1", "source": "cam2"}]})
    head = f"Connection: close\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    return f"POST /api/v1/salvos HTTP/1.1\r\nHost: 127.0.0.1\r\n{head}\r\n\r\n{body}".encode()


class Pipelining(unittest.TestCase):
    def test_a_take_behind_unread_replies_does_not_act_after_a_404(self) -> None:
        plant = RunningPlant()
        self.addCleanup(plant.stop)

        def status() -> int:
            return plant.call("GET", "/api/v1/salvos/behind")[0]

        wait_until(lambda: status() == 404, "the plant has started")
        time.sleep(3)  # until then, every 404 is slow
        with socket.socket() as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.settimeout(PATIENCE_S)
            client.connect(("127.0.0.1", urlsplit(plant.url).port))
            client.sendall(b"GET /metrics HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n" * 1000 + take("behind"))
            wait_until(lambda: status() in (200, 404), "the look-up has an answer")
            before = status()
            replies = b"".join(iter(lambda: client.recv(1 << 16), b""))
        self.assertEqual(replies.count(b"HTTP/1.1 "), 1001)
        self.assertEqual(before, 404, "the replies did not hold the take up")
        self.assertRegex(replies.split(b"HTTP/1.1 ")[-1], b"^50[34]")


if __name__ == "__main__":
    unittest.main()

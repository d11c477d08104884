#!/usr/bin/env python3
"""Times single takes in a plant with credentials, while other clients keep the same replica busy.

The Query API has 9,000 receivers. Each line gives the times from a request to its reply, and to its cut.
"""
import asyncio
import contextlib
import http.client
import json
import multiprocessing
import random
import ssl
import statistics
import time
from pathlib import Path
from typing import Any, Callable, Iterator
from urllib.parse import urlsplit

from credentials import secrets_for
from nmos_peers import CORE
from plants import running

LEVELS = ", ".join(f'audio{n} = "mono"' for n in range(2, 9))
PLANT = f"""{CORE.replace("in,out", "in,out,idle")}
source = [{{ name = "cam{{1..2}}" }}]
destination = [{{ name = "mon", route = "cam1" }},
               {{ name = "idle{{1..1125}}", node = "idle", video = false, {LEVELS} }}]
"""
QUERIES = ("paging.limit=10000", "query.rql=lt(label,idle1000)")
OTHER_ADDRESS = ("127.0.0.2", 0)


class Replica:
    def __init__(self, url: str, secrets: Path) -> None:
        self.url = urlsplit(url)
        self.tls = ssl.create_default_context(cafile=secrets / "authority.pem")
        self.headers = {"Authorization": "Bearer " + (secrets / "operator.token").read_text().strip()}

    def connect(self, **options: Any) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.url.netloc, context=self.tls, **options)

    def ask(self, connection: http.client.HTTPSConnection, target: str, body: Any = None) -> bytes:
        connection.request(
            "POST" if body else "GET", target, body and json.dumps(body).encode(), self.headers
        )
        reply = connection.getresponse()
        content = reply.read()
        assert reply.status < 300, content
        return content


def query(replica: Replica, number: int) -> None:
    connection = replica.connect(source_address=OTHER_ADDRESS)
    while True:
        replica.ask(connection, "/x-nmos/query/v1.3/receivers?" + QUERIES[number % 2])


def reconnect(replica: Replica, _: int) -> None:
    async def again_and_again() -> None:
        while True:
            with contextlib.suppress(OSError):
                place = replica.url.hostname, replica.url.port
                writer = (await asyncio.open_connection(*place, ssl=replica.tls, local_addr=OTHER_ADDRESS))[1]
                writer.transport.abort()

    async def many() -> None:
        await asyncio.gather(*(again_and_again() for _ in range(50)))

    asyncio.run(many())


@contextlib.contextmanager
def load(work: Callable[[Replica, int], None], replica: Replica, count: int) -> Iterator[None]:
    clients = [multiprocessing.Process(target=work, args=(replica, n)) for n in range(count)]
    for client in clients:
        client.start()
    try:
        time.sleep(0.5)
        yield
        assert all(client.is_alive() for client in clients), "a client was refused"
    finally:
        for client in clients:
            client.kill()
            client.join()


def time_takes(name: str, replica: Replica, seconds: float = 3) -> None:
    kept = replica.connect()
    replica.ask(kept, "/api/v1/nodes")
    rows: dict[str, list[float]] = {"reply": [], "reply on a new connection": [], "cut": []}
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for source, connection in (("cam2", kept), ("cam1", replica.connect())):
            time.sleep(0.01 + random.random() * 0.02)  # any phase of the frame
            salvo = {"id": str(random.random()), "routes": [{"destination": "mon", "source": source}]}
            start = time.time()
            reply = json.loads(replica.ask(connection, "/api/v1/salvos", salvo))
            rows["reply" if connection is kept else "reply on a new connection"].append(time.time() - start)
            if connection is kept:
                rows["cut"].append(reply["time_ns"] / 1e9 - 37 - start)
    figures = (
        f"{key} {1e3 * statistics.median(row):.1f} / {1e3 * max(row):.1f}" for key, row in rows.items()
    )
    print(f"{name}, {len(rows['cut'])} takes, median / worst ms: {'; '.join(figures)}", flush=True)


def main() -> None:
    with secrets_for(PLANT) as secrets, running(PLANT, options=["--credentials", secrets]) as plant:
        replica = Replica(plant.each("url", "registry")[0], secrets)
        replica.ask(replica.connect(), "/x-nmos/query/v1.3/receivers")
        time_takes("alone", replica)
        with load(query, replica, 8):
            time_takes("8 query clients", replica)
        with load(reconnect, replica, 8):
            time_takes("400 TLS handshakes at once", replica)


if __name__ == "__main__":
    main()

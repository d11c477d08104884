#!/usr/bin/python3
"""Times bookings through the API and the command line, and takes beside them: with one, and with 1,000."""
import http.client
import json
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable
from urllib.parse import urlsplit

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/app/cli"))
from running_plant import RunningPlant  # noqa: E402

# The link holds twelve pictures, and every booking has ten, so each take has to be tried against them all.
PLANT = """
house_rate = 25
formats.v = { width = 64, height = 40 }
defaults.source = { node = "truck", video = "v" }
defaults.destination = { node = "room", video = "v", link_offset = "200ms" }
registry = [{ name = "reg{1..3}" }]
router = [{ name = "{venue,hub}" }]
node = [{ name = "{truck,room}" }]
link = [{ a = "venue", b = "truck" }, { a = "venue", b = "hub", capacity = "27Mbit/s" },
        { a = "hub", b = "{room,reg1,reg2,reg3}" }]
source = [{ name = "cam{1..20}" }]
destination = [{ name = "mon{1..20}" }, { name = "pgm", route = "cam19" }]
"""
ROUTES = [{"destination": f"mon{n}", "source": f"cam{n}"} for n in range(1, 11)]


def timed(name: str, act: Callable[[int], Any], times: int = 40) -> None:
    taken = []
    for turn in range(times):
        began = time.monotonic()
        act(turn)
        taken.append(1e3 * (time.monotonic() - began))
        time.sleep(0.05)
    print(f"  {name:20} median {statistics.median(taken):6.1f} ms, worst {max(taken):6.1f}")


def measure(plant: RunningPlant) -> None:
    connection = http.client.HTTPConnection(urlsplit(plant.url).netloc)
    tomorrow = int(time.time()) + 86_400

    def ask(method: str, path: str, body: Any = None) -> None:
        connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
        answer = connection.getresponse()
        text = answer.read()
        assert answer.status == (200 if method == "GET" else 201), text

    def book(hour: int) -> None:
        start = tomorrow + 3600 * hour
        terms = {"start": str(start), "end": str(start + 3600), "routes": ROUTES}
        ask("PUT", f"/api/v1/bookings/{hour}", terms)

    def take(turn: int) -> None:
        ask("POST", "/api/v1/salvos", {"routes": [{"destination": "pgm", "source": f"cam{17 + turn % 4}"}]})

    print("no bookings")
    timed("take", take)
    for count in (1, 1000):
        for hour in range(count):
            book(hour)
        print(count, "bookings")
        timed("take", take)
        timed("book", lambda _: book(0))
        timed("list a day", lambda _: ask("GET", f"/api/v1/bookings?until={tomorrow + 86_400}"))
        timed("/metrics", lambda _: ask("GET", "/metrics"))
        timed("fabric bookings", lambda _: plant.fabric("bookings").check_returncode(), 5)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        (Path(folder) / "plant.toml").write_text(PLANT)
        running = RunningPlant(Path(folder) / "plant.toml")
        try:
            measure(running)
        finally:
            running.stop()

#!/usr/bin/env python3
"""Times IS-08: the list of inputs, and immediate activations of few and many outputs."""
import json
import statistics
import time
from typing import Any

from plants import fetch, running

PLANT = """
house_rate = 50
registry = [{ name = "reg" }]
router = [{ name = "hub" }]
node = [{ name = ["in", "out"] }]
link = [{ a = "hub", b = ["reg", "in", "out"] }]
source = [{ name = "mic{1..2400}", node = "in", audio.channels = 1 }]
destination = [{ name = "mon{1..250}", node = "out", audio.channels = 2, link_offset = "100ms" }]
"""


def report(name: str, url: str, bodies: list[Any]) -> None:
    times = []
    for body in bodies:
        time.sleep(0.407)  # at each phase of the frame, and within the budget for big salvos
        start = time.monotonic()
        fetch(url, body)
        times.append(1e3 * (time.monotonic() - start))
    print(f"{name}: median {statistics.median(times):.0f} ms, worst {max(times):.0f}", flush=True)


def activation(outputs: list[str], source: str) -> Any:
    entries = {channel: {"input": source, "channel_index": 0} for channel in "01"}
    return {"activation": {"mode": "activate_immediate"}, "action": dict.fromkeys(outputs, entries)}


def main() -> None:
    with running(PLANT) as plant:
        api = plant.each("url", "node")[1] + "/x-nmos/channelmapping/v1.0"
        io = json.loads(fetch(api + "/io"))
        for path in ("io", "map/active"):
            report(path, f"{api}/{path}", [None] * 20)
        for count in (1, 250):
            bodies = [activation(list(io["outputs"])[:count], source) for source in list(io["inputs"])[:20]]
            report(f"activation of {count}", api + "/map/activations", bodies)
        assert json.loads(fetch(api + "/map/active"))["map"] == bodies[-1]["action"]


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Compares ways to get a salvo's first packets across a lossy link with no time to ask again.

It is a model of one link, not the product. journal/ready-at-the-frame.md has its results.
"""
import bisect
import random

PACKETS = 700  # four frames of a 100 Mbit/s picture
PACKET_MS = 0.012  # on a link of 1 Gbit/s
TRIALS = 2000
GROUP = 10  # packets to one of parity


def draw_losses(draw: random.Random, times: list[float], loss: float, burst_ms: float) -> list[bool]:
    if burst_ms == 0:
        return [draw.random() < loss for _ in times]
    edges = [-50 * burst_ms]
    while edges[-1] < times[-1]:
        edges.append(edges[-1] + draw.expovariate(loss / burst_ms))
        edges.append(edges[-1] + draw.expovariate(1 / burst_ms))
    return [bisect.bisect(edges, time) % 2 == 0 for time in times]


def copies_fail(draw: random.Random, copies: int, loss: float, burst_ms: float) -> bool:
    gap = max(3 * burst_ms, PACKETS * PACKET_MS)
    times = [copy * gap + i * PACKET_MS for copy in range(copies) for i in range(PACKETS)]
    lost = draw_losses(draw, times, loss, burst_ms)
    return any(all(lost[i::PACKETS]) for i in range(PACKETS) if lost[i])


def parity_fails(draw: random.Random, loss: float, burst_ms: float) -> bool:
    groups = PACKETS // GROUP  # interleaved, which suits bursts best
    lost = draw_losses(draw, [i * PACKET_MS for i in range(PACKETS + groups)], loss, burst_ms)
    return any(sum(lost[i::groups]) > 1 for i in range(groups))


def main() -> None:
    draw = random.Random(1)
    print("| Loss | Once | Parity, 1 to 10 | Twice | Three times |\n|---|---|---|---|---|")
    for loss, burst_ms in ((0.001, 0), (0.01, 0), (0.05, 0), (0.01, 5)):
        holes = [sum(copies_fail(draw, n, loss, burst_ms) for _ in range(TRIALS)) for n in (1, 2, 3)]
        holes.insert(1, sum(parity_fails(draw, loss, burst_ms) for _ in range(TRIALS)))
        name = f"{loss:.1%}" + (f", in bursts of {burst_ms} ms" if burst_ms else "")
        print(f"| {name} | " + " | ".join(f"{count / TRIALS:.2%}" for count in holes) + " |")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Plots the share of takes slower than each time, with gnuplot: match_day.py | plot_takes.py OUT.svg"""
import math
import re
import subprocess
import sys

TITLES = {"salvo": "500-route salvos", "single_in_room": "single takes in the room"}
LONGEST_MS = 90
SCRIPT = f"""
set terminal svg size 640,360 font "sans,12" background "white"
set xlabel "take time, ms"
set ylabel "takes that were this slow or slower"
set xrange [0:{LONGEST_MS}]
set logscale y
set yrange [0.001:150]
set format y "%g%%"
set grid
set key below
"""


def tail(histogram: str) -> str:
    """Failed takes are slower than any time, so a curve levels off at their share."""
    bins = {float(start): int(count) for start, count in re.findall(r"(\w+):(\d+)", histogram)}
    total = sum(bins.values())
    rows = ""
    for ms in range(LONGEST_MS + 1):
        slower = sum(count for start, count in bins.items() if start >= ms)
        rows += f"{ms} {100 * slower / total if slower else math.nan}\n"
    return f"{rows}e\n"


def main() -> None:
    histograms = dict(re.findall(r"^histogram of (\w+): (.+)$", sys.stdin.read(), re.MULTILINE))
    if len(sys.argv) != 2 or not histograms:
        sys.exit(__doc__)
    curves = ", ".join(f'"-" with lines linewidth 2 title "{TITLES[kind]}"' for kind in histograms)
    plot = f'plot {curves}, 1 with lines dashtype 2 linecolor "black" title "p99"\n'
    rows = "".join(tail(histogram) for histogram in histograms.values())
    with open(sys.argv[1], "wb") as picture:
        subprocess.run(["gnuplot"], input=f"{SCRIPT}{plot}{rows}".encode(), stdout=picture, check=True)


if __name__ == "__main__":
    main()

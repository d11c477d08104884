#!/usr/bin/env python3
"""Plots cores against destinations with gnuplot: wide.py sizes | plot_cores.py OUT.svg"""
import re
import subprocess
import sys

SCRIPT = """
set terminal svg size 560,320 font "sans,12" background "white"
set xlabel "destinations"
set ylabel "cores"
set xrange [0:*]
set yrange [0:*]
set offsets 0, 500, 2, 0
set grid
set key bottom right
plot "-" with linespoints pointtype 7 linewidth 2 title "48 routers, 60 nodes, 2,400 sources"
"""


def main() -> None:
    points = re.findall(r"(\d+) ([\d.]+)c", sys.stdin.read())
    if len(sys.argv) != 2 or not points:
        sys.exit(__doc__)
    rows = "".join(f"{destinations} {cores}\n" for destinations, cores in points)
    with open(sys.argv[1], "wb") as picture:
        subprocess.run(["gnuplot"], input=f"{SCRIPT}{rows}e\n".encode(), stdout=picture, check=True)


if __name__ == "__main__":
    main()

# A salvo's timeline

`experiments/take-timeline/probes.py add` puts probes along a salvo's path, and `report.py` prints when each step ended.

#!/usr/bin/env python3
"""Fires one salvo. For example: fire_salvo.py run mon1=cam2 mon2=cam3"""
import json
import sys
import urllib.error
import urllib.request
import uuid
from pathlib import Path


def main(plant_dir: str, *takes: str) -> int:
    processes = json.loads(Path(plant_dir, "plant.json").read_text())["processes"]
    routes = [dict(zip(("destination", "source"), take.split("=", 1))) for take in takes]
    salvo = {"id": str(uuid.uuid4()), "require": "all", "routes": routes}
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    # Any replica will do. The id stays the same, so trying another never cuts twice.
    for url in (process["url"] for process in processes if process["role"] == "registry"):
        try:
            with direct.open(f"{url}/api/v1/salvos", json.dumps(salvo).encode(), timeout=5) as reply:
                result = json.load(reply)
        except urllib.error.HTTPError as refusal:
            print(url, refusal.read().decode().strip(), file=sys.stderr)
            if refusal.code < 500:
                return 1
        except OSError as error:
            print(url, error, file=sys.stderr)
        else:
            for route in result["routes"]:
                print(route["destination"], route["state"], route["frame"] or route["reason"])
            return 0 if result["outcome"] == "accepted" else 1
    print(f"no verdict: look up salvo {salvo['id']}", file=sys.stderr)
    return 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 2 else __doc__)

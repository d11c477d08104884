"""The parts that are added to the running plant, and the plant file that has them."""

import json
import random
from typing import NamedTuple

from .record import ADDED_OFFSET, MS

DELAYS_MS = {"venue1": 2, "venue2": 7, "room1": 1, "room2": 2, "room3": 3}


class Part(NamedTuple):
    """A source and a destination that starts on it, perhaps on new nodes, perhaps with a new router."""

    source: str
    sender: str
    destination: str
    player: str
    processes: list[str]
    tables: list[str]

    @property
    def names(self) -> list[str]:
        return [self.source, self.destination, *self.processes]


def table(kind: str, **keys: str | list[str]) -> str:
    return f"[[{kind}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def draw_part(draw: random.Random, number: int) -> Part:
    venue, room = f"venue{draw.randint(1, 2)}", f"room{draw.randint(1, 3)}"
    processes, tables, nodes = [], [], []
    for site in (venue, room):
        node = f"{site}-node{draw.randint(1, 2)}"
        if draw.random() < 0.3:
            node = f"{site}-added{number}"
            processes.append(node)
            tables.append(table("node", name=node, site=site))
            tables += [table("link", a=f"{site}-{plane}", b=node, plane=plane) for plane in ("red", "blue")]
        nodes.append(node)
    if draw.random() < 0.4:  # a second path of as few hops, so that running flows move to it and back
        site, plane = draw.choice([venue, room]), draw.choice(["red", "blue"])
        router = f"{site}-{plane}-spare{number}"
        processes.append(router)
        tables += [
            table("router", name=router, site=site),
            table("link", a=router, b=f"core-{plane}", plane=plane, delay=f"{DELAYS_MS[site]}ms"),
            table("link", a=router, b=f"{site}-node{{1..2}}", plane=plane),
        ]
    source, destination = f"{venue}-guest{number}", f"{room}-extra{number}"
    offset = f"{ADDED_OFFSET // MS}ms"
    tables.append(table("source", name=source, node=nodes[0]))
    tables.append(table("destination", name=destination, node=nodes[1], link_offset=offset, route=source))
    return Part(source, nodes[0], destination, nodes[1], processes, tables)


def plant_text(first: str, draw: random.Random, parts: list[Part], seated: dict[str, str]) -> str:
    """The parts go before or after the first entries, so that whatever survives moves about in the file."""
    text, added = first, "".join(table for part in parts for table in part.tables)
    for seat, replica in seated.items():
        text = text.replace(f'"{seat}"', f'"{replica}"')
    at = draw.choice([text.index("[[router]]"), len(text)])
    return text[:at] + added + text[at:]

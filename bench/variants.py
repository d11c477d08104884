"""Plants that differ from Larkspur in one way each."""
import re

from plants import ROOT

LARKSPUR = (ROOT / "plants/larkspur.toml").read_text()


def changed(*pairs: tuple[str, str]) -> str:
    text = LARKSPUR
    for old, new in pairs:
        if old not in text:
            raise ValueError(f"plants/larkspur.toml no longer has {old}")
        text = text.replace(old, new)
    return text


def small_nodes() -> str:
    """300 nodes in place of 60."""
    return changed(
        ("node{1..4}", "node{01..20}"),
        ("node{01..12}", "node{01..60}"),
        ('"{01..06}"', '"{01..30}"'),
        ('"{07..12}"', '"{31..60}"'),
    )


def small_nodes_slow_tick() -> str:
    """Half the wake-ups, so that one host can run them all."""
    return 'tick = "4ms"\n' + small_nodes().replace('link_offset = "40ms"', 'link_offset = "60ms"')


def grown() -> str:
    """Another core router in each plane with its 18 links, 24 more sources and 36 more destinations."""
    return (
        changed(
            ('["core-red{2..3}", "core-blue{1..3}"]', '["core-red{2..4}", "core-blue{1..4}"]'),
            ('b = "core-{plane}{1..3}"', 'b = "core-{plane}{1..4}"'),
            ('core = [', 'core = [{ name = "4", delay = "2ms" }, '),
        )
        + """
        [[source]]
        each = "venue"
        name = "{venue}-spare{1..4}"
        node = "{venue}-node{1..4}"
        [[destination]]
        each = "room"
        name = "{room}-spare{01..12}"
        node = "{room}-node{01..12}"
    """
    )


def flat() -> str:
    return changed(("zipf = 0.8", "zipf = 0"))


def far_venues() -> str:
    text = changed(('link_offset = "40ms"', 'link_offset = "140ms"'))
    return re.sub(r'(name = "venue\d", delay = )"\dms"', r'\1"100ms"', text)


def short_offsets() -> str:
    """10 ms needs a campus: no delay between sites, and each source on one clock."""
    text = changed(
        ('link_offset = "40ms"', 'link_offset = "10ms"'), ("split_audio = 0.1", ""), ('jitter = "0.5ms"', "")
    )
    return re.sub(r'(delay|extra) = "[\d.]+ms"', r'\1 = "0.1ms"', text)


def mixed_rates() -> str:
    """Each room and two venues at their own rate."""
    rooms = {"room1": ("1..2", 50), "room2": ("3..4", 59.94), "room3": ("5..6", 25)}
    text = re.sub(r"\[\[(source|destination|audience)\]\]\n(.+\n)+", "", LARKSPUR)
    for room, (venues, rate) in rooms.items():
        for venue in venues.split(".."):
            text += (
                f'[[source]]\nname = "venue{venue}-cam{{001..400}}"\nnode = "venue{venue}-node{{1..4}}"\n'
                f"split_audio = 0.1\nrate = {rate}\n"
            )
        text += f"""
            [[destination]]
            name = "{room}-mon{{0001..3000}}"
            node = "{room}-node{{01..12}}"
            rate = {rate}
            [[audience]]
            destinations = "{room}-mon{{0001..3000}}"
            sources = "venue{{{venues}}}-cam{{001..400}}"
            zipf = 0.8
            cold = 0.1
        """
    return text


def with_destinations(count: int) -> str:
    return changed(("{0001..3000}", f"{{0001..{count // 3:04}}}"))


def full_pictures(flows: int, senders: int, receivers: int, lines: int = 1080, offset_ms: int = 40) -> str:
    """10-bit 50 Hz flows on one plane through one router, dealt to the nodes at each end."""
    return f"""
        formats.hd = {{ width = {lines * 16 // 9}, height = {lines}, depth = 10 }}
        defaults.link.capacity = "100Gbit/s"
        registry = [{{ name = "registry" }}]
        router = [{{ name = "hub" }}]
        node = [{{ name = ["in{{1..{senders}}}", "out{{1..{receivers}}}"] }}]
        link = [{{ a = "hub", b = ["registry", "in{{1..{senders}}}", "out{{1..{receivers}}}"] }}]
        source = [{{ name = "cam{{1..{flows}}}", node = "in{{1..{senders}}}", video = "hd" }}]
        [[destination]]
        name = "mon{{1..{flows}}}"
        node = "out{{1..{receivers}}}"
        route = "cam{{1..{flows}}}"
        video = "hd"
        link_offset = "{offset_ms}ms"
        plane = "red"
    """


def half() -> str:
    """Half the sources and destinations on about half the processes, each of which does as much."""
    return changed(
        ('{ name = "venue2", delay = "2ms" }, ', ""),
        ('{ name = "venue4", delay = "5ms" }, { name = "venue5", delay = "7ms" }, ', ""),
        ("venue{1..6}", "venue{1,3,6}"),
        (', { name = "2", nodes = "{07..12}" }', ""),
        ("{border,access1,access2}", "{border,access1}"),
        ("node{01..12}", "node{01..06}"),
        ("mon{0001..3000}", "mon{0001..1500}"),
    )


def quarter() -> str:
    """A quarter of the sources and destinations, on as many routers. Each output node does as much."""
    return changed(
        ("node{1..4}", "node{1..2}"),
        ("cam{001..400}", "cam{001..100}"),
        ("mon{0001..3000}", "mon{0001..0750}"),
        ("node{01..12}", "node{01..03}"),
        ('"{01..06}"', '"{01..02}"'),
        ('"{07..12}"', '"03"'),
    )

"""IS-08 on a real plant, held against the samples in its ring."""
import struct
import unittest
from typing import Any, Optional

from nmos_plant import NODE, NOW, Registering, audio_sdp, free_port, request, tone, with_file
from running_plant import wait_until

LATER = {"mode": "activate_scheduled_relative", "requested_time": "600:0"}
Channel = Optional[tuple[str, int]]

# At five frames a second, a ring holds 1.6 s.
SLOW_PLANT = """
house_rate = 5
formats.wide = { channels = 8, encoding = "L24" }
defaults.source = { node = "in", audio = "wide" }
defaults.destination = { node = "out", link_offset = "500ms", route = "cam" }
registry = [{ name = "reg" }]
router = [{ name = "hub" }]
node = [{ name = ["in", "out"] }]
link = [{ a = "hub", b = ["reg", "in", "out"] }]
source = [{ name = ["cam", "booth"] }]
destination = [
  { name = "cam", audio = "wide" },
  { name = "booth", audio = "wide", route = "booth" },
  { name = "pgm", audio = { channels = 4, encoding = "L24", pick = "1-4" }, audio2.into = "audio@3-4" },
  { name = "mon", audio = { channels = 2, encoding = "L24", pick = "1-2" } },
]
"""


def channels(source: str, *indexes: int) -> list[Channel]:
    return [(source, index) for index in indexes]


class Mapping(Registering):
    def setUp(self) -> None:
        self.api = self.url("out") + "/x-nmos/channelmapping/v1.0"
        io = self.get(self.api + "/io")
        self.inputs, self.outs = (
            {each["properties"]["name"].removesuffix(" audio"): key for key, each in io[side].items()}
            for side in ("inputs", "outputs")
        )

    def entries(self, wanted: list[Channel], first: int = 0) -> Any:
        return {
            str(at): {"input": each and self.inputs[each[0]], "channel_index": each and each[1]}
            for at, each in enumerate(wanted, first)
        }

    def ask(self, method: str, path: str, body: Any, expected: int) -> Any:
        replies = []

        def answered() -> bool:
            replies.append(request(method, f"{self.api}/map/activations{path}", body))
            return replies[-1][0] != 503

        wait_until(answered, "the node has a lease")
        self.assertEqual(replies[-1][0], expected, replies[-1][1])
        return replies[-1][1]

    def post(self, when: Any = NOW, expected: int = 200, first: int = 0, **maps: list[Channel]) -> Any:
        action = {self.outs[name]: self.entries(wanted, first) for name, wanted in maps.items()}
        reply = self.ask("POST", "", {"activation": when, "action": action}, expected)
        if expected < 400:
            self.assertEqual([each["action"] for each in reply.values()], [action])
        return reply

    def shows(self, **maps: list[Channel]) -> bool:
        active = self.get(self.api + "/map/active")["map"]
        return all(active[self.outs[name]] == self.entries(wanted) for name, wanted in maps.items())


class MapsPlay(Mapping):
    @classmethod
    def edited(cls, plant: str) -> str:
        return SLOW_PLANT

    def sound_in_ring(self) -> dict[str, dict[int, list[bytes]]]:
        """Each channel's samples, by destination and due time."""
        ring, again = ((self.plant.dir / "rings/out").read_bytes() for _ in range(2))
        count, _, entries = struct.unpack_from("=IQQ", ring, 12)
        sound: dict[str, dict[int, list[bytes]]] = {}
        for entry in range(entries, entries + 168 * count, 168):
            name, slots, slot_bytes, slot_count = struct.unpack_from("=128s8xQQI", ring, entry)
            frames = sound[name.split(b"\0")[0].decode()] = {}
            for at in range(slots, slots + slot_count * slot_bytes, slot_bytes):
                sequence, due, offset, size = struct.unpack_from("=Q8xq12xII", ring, at)
                if sequence != 0 and ring[at:at + 8] == again[at:at + 8]:
                    samples = [ring[i:i + 3] for i in range(at + offset, at + offset + size, 3)]
                    width = len(samples) // 9600
                    frames[due] = [b"".join(samples[channel::width]) for channel in range(width)]
        return sound

    def check_cut(self, before: dict[str, list[Channel]], after: dict[str, list[Channel]]) -> None:
        wait_until(lambda: self.shows(**after), "IS-08 shows it")
        seconds, nanos = self.get(self.api + "/map/active")["activation"]["activation_time"].split(":")
        cut = int(seconds) * 10**9 + int(nanos)
        sound: dict[str, dict[int, list[bytes]]] = {}

        def has_the_cut() -> bool:
            for name, frames in self.sound_in_ring().items():
                sound.setdefault(name, {}).update(frames)
            return all(cut in frames for frames in sound.values())

        wait_until(has_the_cut, "the first new frame is written")
        for due, maps in ((cut - 200_000_000, before), (cut, after)):
            self.assertEqual(len({*sound["cam"][due], *sound["booth"][due]}), 16, "no two channels are alike")
            for name, wanted in maps.items():
                expected = [sound[each[0]][due][each[1]] if each else bytes(3 * 9600) for each in wanted]
                self.assertTrue(sound[name][due] == expected, f"{name} plays {wanted} at {due - cut} ns")

    def test_each_plays_from_the_frame_that_it_shows_exact_to_the_sample(self) -> None:
        maps = {"pgm": channels("cam", 0, 1, 2, 3), "mon": channels("cam", 0, 1)}
        for name in self.outs:
            self.plant.wait_for(name)
        self.assertTrue(self.shows(**maps))
        soon = {**LATER, "requested_time": "1:0"}
        steps: list[tuple[Any, int, dict[str, list[Channel]]]] = [
            (NOW, 0, {"mon": channels("cam", 7, 6), "pgm": channels("cam", 4, 5) + channels("booth", 2, 2)}),
            (soon, 1, {"mon": channels("cam", 7)}),
            (NOW, 2, {"pgm": channels("cam", 6, 7)}),
            (NOW, 0, {"mon": [None, None], "pgm": [None, None, *channels("booth", 1, 0)]}),
        ]
        for when, first, action in steps:
            before = maps
            maps = maps | {name: maps[name][:first] + wanted for name, wanted in action.items()}
            self.post(when, 200 if when == NOW else 202, first, **action)
            self.assertTrue(when != NOW or self.shows(**maps), "it is answered only once it plays")
            self.check_cut(before, maps)
        self.plant.wait_for("pgm", audio2="booth@2-1")
        self.assertEqual(self.plant.call("POST", "/api/v1/undo", {})[1]["rejected"], 0)
        self.check_cut(maps, before)
        self.assertRegex(self.plant.fabric("as-run").stdout, "mon +audio +cam@8-7 +cam@8 ")


class MapsAreKept(Mapping):
    def test_a_scheduled_one_outlasts_a_restart_and_is_cancelled_whole(self) -> None:
        wanted = channels("cam2", 1, 0)
        before = self.get(self.api + "/map/active")["map"]
        for by_is_05 in (False, True):
            reply = self.post(LATER, 202, mon1=wanted, mon2=wanted)
            self.restart("out")
            self.assertEqual(self.get(self.api + "/map/activations"), reply)
            self.post(expected=423, mon1=wanted)
            self.patch(self.receiver("mon2 audio"), self.to("cam1 audio"), 423)
            if by_is_05:
                self.patch(self.receiver("mon2 audio"), {"activation": {"mode": None}})
            else:
                self.ask("DELETE", f"/{min(reply)}", None, 204)
            self.assertEqual(self.get(self.api + "/map/activations"), {})
            self.ask("DELETE", f"/{min(reply)}", None, 404)
            routes = self.plant.get(f"/api/v1/salvos/{min(reply)}")["routes"]
            self.assertEqual([each["state"] for each in routes], ["cancelled"] * 2)
        self.assertEqual(self.get(self.api + "/map/active")["map"], before)

    def test_a_scheduled_one_neither_stages_values_nor_loses_those_that_are_staged(self) -> None:
        staged, plain = self.receiver("mon1 audio"), self.receiver("mon2 audio")
        self.patch(staged, {"sender_id": self.inputs["small"]})
        before = [self.get(each + "/staged")["sender_id"] for each in (staged, plain)]
        reply = self.post(LATER, 202, mon1=channels("cam2", 1, 0), mon2=channels("cam2", 1, 0))
        self.restart("out")
        self.ask("DELETE", f"/{min(reply)}", None, 204)
        self.assertEqual([self.get(each + "/staged")["sender_id"] for each in (staged, plain)], before)

    def test_one_lock_or_bad_entry_refuses_it_all(self) -> None:
        before, good = self.plant.wanted(), channels("cam2", 0, 0)
        self.assertEqual(self.plant.fabric("lock", "mon2", "--reason", "on air").returncode, 0)
        self.assertIn("on air", self.post(expected=423, mon1=good, mon2=good)["error"])
        self.assertEqual(self.plant.fabric("unlock", "mon2").returncode, 0)
        for bad, cause in [
            (channels("cam2", 0, 2), "from 0 to 1"),
            (channels("cam2", 0, 0, 0), "channels from 0 to 1"),
            (channels("cam2", 0) + channels("cam1", 1), "`into`"),
        ]:
            self.assertIn(cause, self.post(expected=400, mon1=good, mon2=bad)["error"])
        half = {self.outs["mon1"]: {"0": {"input": None, "channel_index": 0}}}
        for action in (half, {"nowhere": {}}, {}):
            self.ask("POST", "", {"activation": NOW, "action": action}, 400)
        self.assertEqual(self.plant.wanted(), before)

    def test_every_api_gives_the_device_one_new_version(self) -> None:
        [before] = self.get(self.url("out") + NODE + "/devices")
        self.post(single=channels("cam1", 1, 1))
        [after] = self.get(self.url("out") + NODE + "/devices")
        self.assertGreater(*([int(part) for part in each["version"].split(":")] for each in (after, before)))
        query = f"{self.plant.url}/x-nmos/query/v1.3/devices/{after['id']}"
        wait_until(lambda: request("GET", query)[1] == after, "the Query API has it")
        posted = {"type": "device", "data": after}
        wait_until(lambda: posted in [body for _, _, body in self.registry.heard], "it is registered")
        active = self.get(self.receiver("single audio") + "/active")
        self.assertEqual(active["sender_id"], self.inputs["cam1"])

    def test_a_foreign_stream_keeps_its_transport_file(self) -> None:
        leg, speaker = ("127.0.0.1", free_port()), self.receiver("speaker audio")
        with tone(0x11, leg):
            connected = self.patch(speaker, with_file(audio_sdp(leg), activation=NOW))
            self.hear(0x11)
            spare = self.plant.wanted()["speaker"]["audio"]
            wait_until(lambda: self.plant.get(f"/api/v1/sources?name={spare}&status=present"), "it is there")
            self.post(speaker=channels(spare, 1, 0))
            self.assertEqual(self.plant.wanted()["speaker"]["audio"], spare + "@2-1")
            self.hear(0x11)
            self.assertEqual(self.get(speaker + "/active")["transport_file"], connected["transport_file"])


if __name__ == "__main__":
    unittest.main()

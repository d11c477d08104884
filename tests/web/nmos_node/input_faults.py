"""`why` names what is wrong with an input, and its remedy works on air."""
import re
import struct
import tempfile
import unittest
from pathlib import Path
from typing import Any, ContextManager

from nmos_plant import free_port, rtp, sending
from running_plant import RunningPlant, wait_until

PLANT = """house_rate = 25
formats.small = {{ width = 32, height = 18 }}
registry = [{{ name = "reg" }}]
router = [{{ name = "{{red,blue}}" }}]
node = [{{ name = "{{venue,gallery}}" }}]
link = [{{ a = "red", b = "{{reg,venue,gallery}}", plane = "red" }},
        {{ a = "blue", b = "{{reg,venue,gallery}}", plane = "blue" }}]
destination = [{{ name = "pgm", node = "gallery", link_offset = "1s", video = "small", route = "cam" }}]
[[source]]
name = "cam"
node = "venue"
video = {{ format = "small", input = {ports}, payload_type = 96 }}
input_buffer = "200ms"
"""


class InputFaults(unittest.TestCase):
    def start(self, legs: int = 1, more: str = "") -> None:
        self.ports = [free_port() for _ in range(legs)]
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.file = Path(folder.name) / "plant.toml"
        self.file.write_text(PLANT.format(ports=self.ports if legs > 1 else self.ports[0]) + more)
        self.plant = RunningPlant(self.file)
        self.addCleanup(self.plant.stop)

    def pictures(
        self, width: int = 32, height: int = 18, payload_type: int = 96, frames_late: int = 0, legs: int = 1
    ) -> ContextManager[None]:
        def frame(tick: int) -> list[tuple[bytes, tuple[str, int]]]:
            number = tick - frames_late
            rows = [struct.pack(">2xHHH", 2 * width, row, 0) + bytes(2 * width) for row in range(height)]
            packets = [
                rtp(payload_type, number * height + i, number * 3600, row, i == height - 1)
                for i, row in enumerate(rows)
            ]
            return [(packet, ("127.0.0.1", port)) for port in self.ports[:legs] for packet in packets]

        return sending(25, frame)

    def remedy_for(self, cause: str) -> str:
        found: list[str] = []

        def named() -> bool:
            findings = self.plant.get("/api/v1/destinations/pgm/why")["findings"]
            found[:] = [each["remedy"] for each in findings[:1] if re.search(cause, each["cause"])]
            return bool(found)

        wait_until(named, f"why says {cause}")
        return found[0]

    def follow(self, remedy: str) -> None:
        key, value = re.findall(r"(\w+) = (\S+) in the plant file", remedy)[0]
        self.file.write_text(re.sub(rf'{key} = [\w"]+', f"{key} = {value}", self.file.read_text()))
        applied = self.plant.fabric("apply", str(self.file))
        self.assertEqual(applied.returncode, 0, applied.stdout + applied.stderr)
        self.plant.wait_for("pgm", video="cam")

    def test_a_wrong_size_and_then_a_wrong_payload_type(self) -> None:
        self.start()
        with self.pictures(64, 36):
            self.assertIn("32x18p25", self.remedy_for("comes as 64x36p 8-bit"))
        with self.pictures(payload_type=112):
            self.follow(self.remedy_for("payload type 112"))

    def test_a_locked_input_that_is_late(self) -> None:
        self.start(more='locked_within = "2us"')
        with self.pictures(frames_late=8):
            self.follow(self.remedy_for(r"comes up to \d+ ms late"))

    def test_a_dead_leg(self) -> None:
        self.start(legs=2)

        def protection() -> Any:
            return self.plant.get("/api/v1/destinations/pgm")["protection"]

        with self.pictures(legs=2):
            wait_until(lambda: protection() == "both", "both legs deliver")
        with self.pictures(legs=1):
            self.remedy_for("leg 2 is dead")
            self.assertEqual(protection(), "single")


if __name__ == "__main__":
    unittest.main()

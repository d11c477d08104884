"""A microphone stops, returns and falls silent, as the console, the API and the commands tell it."""
import socket
import struct
import threading
import time
import unittest
from typing import Optional

from running_plant import wait_until
from with_console import WithConsole, named


def free_port() -> int:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


PORT = free_port()
SOUND = "video = false, data = false"
SOURCES = (f'{{ name = "commentary", {SOUND}, audio.input = {PORT}, audio.encoding = "L16", '
           f'input_buffer = "600ms", alarm_after = "1s" }}, '
           f'{{ name = "apology", {SOUND}, signal = "slate" }},')
RADIO = f'{{ name = "radio", {SOUND}, route = "commentary", fallback = "apology" }},'


class Fallback(WithConsole):
    edits = {"source = [": "source = [" + SOURCES, "destination = [": "destination = [" + RADIO}
    sample: Optional[int] = None

    def speak(self) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            began, n = time.monotonic(), 0
            while (sample := self.sample) is not None:
                n += 1
                time.sleep(max(0, began + n * 0.004 - time.monotonic()))
                header = struct.pack("!BBHII", 0x80, 97, n % 65536, n * 192, 1)
                out.sendto(header + struct.pack("!h", sample) * 192, ("127.0.0.1", PORT))

    def await_radio(self, **wanted: object) -> None:
        path = "/api/v1/destinations/radio"
        wait_until(lambda: wanted.items() <= self.plant.get(path).items(), f"it has {wanted}")

    def test_a_commentary(self) -> None:
        self.await_radio(status="fallback", fallback="apology", active={"audio": "apology"})
        self.page.driver.get(f"{self.plant.processes['reg1']['url']}/#status")
        self.page.see(".alarms", "On a fallback")

        edited = self.plant.dir / "edited.toml"
        edited.write_text(self.plant.plant_file.read_text().replace('back = "apology"', 'back = "black"'))
        wait_until(lambda: self.plant.fabric("apply", str(edited)).returncode == 0, "the change is made")
        self.await_radio(status="fallback", fallback="black", fallbacks=["black"], active={"audio": None})

        self.sample = 16384
        threading.Thread(target=self.speak, daemon=True).start()
        self.addCleanup(setattr, self, "sample", None)
        self.await_radio(status="live", active={"audio": "commentary"})
        source = "/api/v1/sources?name=commentary"
        wait_until(lambda: self.plant.get(source)[0].get("peaks_dbfs") == {"audio": [-6]}, "it has a level")
        self.assertRegex(self.plant.fabric("as-run", "radio").stdout, r"commentary +apology +\d+ +fallback")

        self.sample = 0
        self.await_radio(status="live", content_alarm='the audio of "commentary" is silent')
        self.assertEqual(self.plant.fabric("why", "radio").returncode, 8)
        wait_until(lambda: 'level="audio",alarm="silent"} 1' in self.plant.get("/metrics"), "it has a metric")
        self.page.see(".alarms", '"commentary" is silent')
        self.page.click("nav a", "panel")
        self.page.see(named(".sources .tile", "commentary"), "silent")
        self.page.see(named(".sources .tile", "commentary") + ' .peak[title="-96 dBFS"]')


if __name__ == "__main__":
    unittest.main()

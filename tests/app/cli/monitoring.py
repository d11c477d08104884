"""What the files in monitoring/ name, a running demo plant must serve."""
import re
import shutil
import socket
import struct
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

import yaml
from running_plant import PLANT_FILE, ROOT, RunningPlant, wait_until

FOLDER = ROOT / "monitoring"


class Monitoring(unittest.TestCase):
    def series_that_name_trouble(self) -> str:
        """No well plant has these, so one is given a silent microphone and a dead one."""
        udp = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            port = probe.getsockname()[1]
        sound = "video = false, data = false"
        sources = (f'{{ name = "quiet", {sound}, audio.input = {port}, audio.encoding = "L16", '
                   f'input_buffer = "600ms", alarm_after = "1s" }}, '
                   f'{{ name = "dead", {sound}, audio.input = {port ^ 2} }},')
        radio = f'{{ name = "radio", {sound}, route = "dead", fallback = "black" }},'
        text = PLANT_FILE.read_text().replace("source = [", "source = [" + sources)
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
        file.write_text(text.replace("destination = [", "destination = [" + radio))
        plant = RunningPlant(file)
        self.addCleanup(plant.stop)
        wanted = (r'fabric_destination_in_trouble{.*,destination="radio",status="fallback"} 1\n',
                  r'fabric_source_content_alarm{.*,source="quiet",level="audio",alarm="silent"} 1\n')
        began, sent = time.monotonic(), 0

        def has_both() -> bool:
            nonlocal sent
            while sent < (time.monotonic() - began) * 250:
                sent += 1
                header = struct.pack("!BBHII", 0x80, 97, sent % 65536, sent * 192, 1)
                udp.sendto(header + bytes(384), ("127.0.0.1", port))
            found[:] = [line for each in wanted for line in re.findall(each, plant.get("/metrics"))]
            return len(found) == len(wanted)

        found: list[str] = []
        wait_until(has_both, "each is named")
        return "".join(found)

    def test_the_demo_serves_all_that_is_named(self) -> None:
        plant = RunningPlant(ROOT / "plants/demo.toml")
        self.addCleanup(plant.stop)
        urls = [process["url"] for process in plant.processes.values()]
        served = "".join(plant.get("/metrics", url) for url in urls) + self.series_that_name_trouble()

        for file in ("alerts.yml", "dashboard.json"):
            text = (FOLDER / file).read_text()
            names = set(re.findall(r"\bfabric_\w+", text))
            self.assertTrue(names, file)
            self.assertEqual(names - set(re.findall(r"^\w+", served, re.MULTILINE)), set(), file)
            for label, values in re.findall(r'\b(status|protection|role)=~?\\?"([\w|]+)', text):
                for value in values.split("|"):
                    self.assertTrue(f'{label}="{value}"' in served, f"{file}: {label}={value}")

        ports = [urlsplit(url).port or 0 for url in urls]
        job = yaml.safe_load((FOLDER / "prometheus.yml").read_text())["scrape_configs"][0]
        expected = [f"127.0.0.1:{port - min(ports) + 7000}" for port in ports]
        self.assertEqual(job["static_configs"][0]["targets"], expected)

    @unittest.skipUnless(shutil.which("promtool"), "needs promtool")
    def test_a_busy_plant_raises_no_alert(self) -> None:
        subprocess.run(["promtool", "test", "rules", ROOT / "tests/app/cli/alerts_test.yml"], check=True)


if __name__ == "__main__":
    unittest.main()

"""What the files in monitoring/ name, a running demo plant must serve."""
import re
import shutil
import subprocess
import unittest
from urllib.parse import urlsplit

import yaml
from running_plant import ROOT, RunningPlant

FOLDER = ROOT / "monitoring"


class Monitoring(unittest.TestCase):
    def test_the_demo_serves_all_that_is_named(self) -> None:
        plant = RunningPlant(ROOT / "plants/demo.toml")
        self.addCleanup(plant.stop)
        urls = [process["url"] for process in plant.processes.values()]
        served = "".join(plant.get("/metrics", url) for url in urls)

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

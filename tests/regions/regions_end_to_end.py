"""Three regions as real processes, under one `fabric up`."""
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

from browser import Browser
from running_plant import FABRIC, RunningPlant, claim_ports, print_logs, wait_until

COMPASS = Path(__file__).with_name("compass.toml")
SOUTH = """
[[registry]]
name = "south-reg"
region = "south"

[[link]]
a = "south-{red,blue}"
b = "south-reg"

[[link]]
each = "plane"
a = "south-{plane}"
b = "east-{plane}"
plane = "{plane}"
"""


class RunningRegions(RunningPlant):
    """Its clocks and logs are in each region's folder."""

    def __init__(self) -> None:
        self.options = ()
        self.plant_file = COMPASS
        self.folder = tempfile.TemporaryDirectory()
        self.dir = Path(self.folder.name)
        self.claim = socket.socket(socket.AF_UNIX)
        self.base_port = claim_ports(self.claim)

    def play(self) -> None:
        assert self.start(self.base_port)
        listed = json.loads((self.dir / "plant.json").read_text())["processes"]
        self.processes = {each["name"]: each for each in listed}
        self.url = self.processes["east-reg1"]["url"]

    def stop(self) -> None:
        for region in "east", "west", "north":
            print_logs(self.dir / region)
        super().stop()


class EndToEnd(unittest.TestCase):
    def test_check_goes_through_every_region(self) -> None:
        checked = subprocess.run([FABRIC, "check", COMPASS, "--json"], capture_output=True, text=True)
        self.assertEqual(checked.returncode, 0, checked.stdout + checked.stderr)
        regions = [json.loads(line)["region"] for line in checked.stdout.splitlines()]
        self.assertEqual(regions, ["east", "west", "north"])
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as twice:
            twice.write(COMPASS.read_text().replace("{region}-mon", "mon"))
            twice.flush()
            checked = subprocess.run([FABRIC, "check", twice.name], capture_output=True, text=True)
        self.assertIn('two regions have a destination called "mon1"', checked.stderr)

    def test_the_console_raises_no_alarm_for_another_regions_processes(self) -> None:
        plant = RunningRegions()
        self.addCleanup(plant.stop)
        plant.play()
        browser = Browser(str(plant.dir))
        self.addCleanup(browser.driver.quit)
        os.kill(plant.processes["east-blue"]["pid"], signal.SIGKILL)
        browser.driver.get(plant.url + "/#status")

        def silent() -> str:
            lines = browser.run("return document.body.innerText").splitlines()
            title = "Process not answering"
            return str(lines[lines.index(title) + 1]) if title in lines else ""

        wait_until(lambda: silent() == "east-blue", "the dead router alone is said not to answer")

    def test_the_console_names_its_region_in_an_undo(self) -> None:
        plant = RunningRegions()
        self.addCleanup(plant.stop)
        plant.play()
        browser = Browser(str(plant.dir))
        self.addCleanup(browser.driver.quit)
        browser.driver.get(plant.url)

        def is_answered() -> bool:
            buttons = "[...document.querySelectorAll('button')]"
            browser.run(buttons + ".find((each) => each.innerText == 'Undo')?.click()")
            return "no salvo of" in browser.run("return document.body.innerText")

        wait_until(is_answered, "the region's own log is asked")

    def test_the_console_and_the_commands_show_and_switch_every_region(self) -> None:
        plant = RunningRegions()
        self.addCleanup(plant.stop)
        plant.play()
        browser = Browser(str(plant.dir))
        self.addCleanup(browser.driver.quit)
        browser.driver.get(plant.url + "/#regions")

        def heading(region: str) -> str:
            found = f"document.querySelector('[data-region={region}] h2')"
            return str(browser.run(f"return {found}?.textContent"))

        wait_until(lambda: "6 live" in heading("north"), "the far region is listed")
        for region in "east", "north":
            field = browser.driver.find_element("css selector", f"[data-name={region}-mon1] input")
            field.send_keys(f"{region}-cam4")
        browser.driver.find_element("css selector", ".regions header button").click()
        for region in "east", "north":
            plant.wait_for(f"{region}-mon1", video=f"{region}-cam4")

        sheet = plant.dir / "wall.csv"
        sheet.write_text("destination,source\nwest-mon2,west-cam6\nnorth-mon2,north-cam6\n")
        wait_until(lambda: plant.fabric("save", "wall", str(sheet)).returncode == 0, "it is saved")
        wait_until(lambda: plant.fabric("fire", "wall").returncode == 0, "it is fired")
        plant.wait_for("north-mon2", video="north-cam6")

        def watched() -> str:
            lines = plant.fabric("watch", "north-mon2", "--json", "--for", "1.5").stdout.splitlines()
            return str(json.loads(lines[-1]).get("status")) if lines else ""

        wait_until(lambda: watched() == "live", "its events come")
        os.kill(plant.processes["north-reg"]["pid"], signal.SIGKILL)
        wait_until(lambda: watched() == "stale", "its events say that it is out of reach")
        wait_until(lambda: "6 stale" in heading("north") and "6 live" in heading("west"), "so does the page")
        self.assertIn("cannot be reached: north", plant.fabric("locks").stderr)
        browser.driver.get(plant.url + "/#status")
        wait_until(lambda: "Region out of reach" in browser.run("return document.body.innerText"), "an alarm")

    def test_one_plant_that_outlives_a_region_and_a_restart(self) -> None:
        plant = RunningRegions()
        self.addCleanup(plant.stop)
        plant.play()
        self.assertEqual(len(plant.processes), 19)

        def plays(destination: str, source: str) -> None:
            def takes() -> bool:  # a tie line may still be coming up
                routes = [{"destination": destination, "source": source}]
                return bool(plant.post({"routes": routes})[1]["outcome"] == "accepted")

            wait_until(takes, f"{destination} takes {source}")
            plant.wait_for(destination, video=source, audio=source)

        plays("east-mon1", "west-cam2")
        plays("west-mon1", "north-cam3")
        self.assertEqual(len(plant.get("/api/v1/sources")), 18)
        self.assertIn("north-mon6", plant.fabric("status").stdout)
        exported = plant.fabric("export", "--json", "--dir", str(plant.dir / "east")).stdout
        self.assertEqual(len(json.loads(exported)["routes"]), 6)
        history = plant.fabric("history").stdout
        self.assertTrue("east-mon1" in history and "west-mon1" in history, history)
        both = [{"destination": f"{region}-mon3", "source": "west-cam5"} for region in ("east", "west")]
        wait_until(lambda: plant.post({"routes": both, "require": "all"})[1]["outcome"] == "accepted", "both")
        for route in both:
            plant.wait_for(route["destination"], video="west-cam5")
        self.assertIn("only be asked of one region", plant.fabric("recover").stderr)
        self.assertIn("west-mon1", plant.fabric("history", "--dir", str(plant.dir / "west")).stdout)
        north = ("--dir", str(plant.dir / "north"))
        wait_until(lambda: plant.fabric("take", "north-mon1", "north-cam2", *north).returncode == 0, "a take")
        plant.wait_for("north-mon1", video="north-cam2")
        self.assertIn("only be asked of one region", plant.fabric("undo").stderr)
        self.assertIn('in the region "west"', plant.fabric("take", "west-mon1", "west-cam2", *north).stderr)
        wait_until(lambda: plant.fabric("undo", *north).returncode == 0, "it is undone")
        plant.wait_for("north-mon1", video="north-cam1")

        for each in plant.processes.values():
            if each["region"] == "west":
                os.kill(each["pid"], signal.SIGKILL)
        plays("east-mon2", "east-cam5")
        for listing in "destinations", "nodes":
            rows = [row for row in plant.get(f"/api/v1/{listing}") if row["region"] == "west"]
            self.assertEqual({row["status"] for row in rows}, {"stale"})
        routes = [{"destination": "west-mon2", "source": "west-cam1"}]
        self.assertIn(plant.call("POST", "/api/v1/salvos", {"routes": routes})[0], (503, 504))

        plant.up.terminate()
        plant.up.wait()
        self.expect_no_empty_start(plant)
        plant.play()
        plant.wait_for("east-mon1", video="west-cam2")
        plant.wait_for("west-mon1", video="north-cam3")

        east, backup = ("--dir", str(plant.dir / "east")), str(plant.dir / "backup.json")
        wait_until(lambda: plant.fabric("backup", backup, *east).returncode == 0, "a backup is made")
        plays("east-mon1", "east-cam1")
        wait_until(lambda: "west-cam2" in plant.fabric("restore", backup, *east).stdout, "it has a preview")
        self.assertNotIn('"west-in", which is not heard', plant.fabric("restore", backup, *east).stdout)

    def test_a_region_is_added_on_air(self) -> None:
        plant = RunningRegions()
        self.addCleanup(plant.stop)
        plant.play()
        edited = plant.dir / "compass.toml"
        edited.write_text(COMPASS.read_text().replace("west,north}", "west,north,south}", 1) + SOUTH)
        applied = plant.fabric("apply", str(edited))
        self.assertEqual(applied.stdout.count("The plant runs edition 1"), 3, applied.stdout + applied.stderr)
        self.assertIn('"south" is new', applied.stderr)
        options = ["--region", "south", "--dir", str(plant.dir / "south")]
        options += ["--base-port", str(plant.base_port)]
        south = self.enterContext(subprocess.Popen([FABRIC, "up", str(edited), *options]))
        self.addCleanup(south.terminate)
        for destination, source in ("south-mon1", "east-cam2"), ("east-mon1", "south-cam3"):
            wait_until(lambda: plant.fabric("take", destination, source).returncode == 0, "a take")
            plant.wait_for(destination, video=source)

        plant.up.terminate()
        plant.up.wait()
        plant.plant_file = edited
        south.terminate()
        south.wait()
        plant.play()
        plant.wait_for("east-mon1", video="south-cam3")

    def test_a_plant_is_divided_by_its_backup(self) -> None:
        work = Path(self.enterContext(tempfile.TemporaryDirectory()))
        text = re.sub(r'\[\[region]]\n(.+\n)+|^region = .*\n', "", COMPASS.read_text(), flags=re.M)
        (work / "compass.toml").write_text(text.replace("west-reg{1..3}", "west-reg1"))
        whole = RunningPlant(work / "compass.toml")
        self.addCleanup(whole.stop)
        whole.take("east-mon1", "west-cam2")
        whole.take("west-mon2", "west-cam5")
        wall = {"routes": [{"destination": "west-mon3", "source": "north-cam1"}]}
        self.assertEqual(whole.call("PUT", "/api/v1/saved/wall", wall)[0], 201)
        self.assertEqual(whole.fabric("lock", "west-mon2", "--reason", "on air").returncode, 0)
        backup = str(work / "backup.json")
        wait_until(lambda: whole.fabric("backup", backup).returncode == 0, "a backup is made")
        whole.up.terminate()
        whole.up.wait()

        plant = RunningRegions()
        self.addCleanup(plant.stop)
        plant.play()
        for region in "east", "west", "north":
            restored = plant.fabric("restore", backup, "--confirm", "--dir", str(plant.dir / region))
            self.assertEqual(restored.returncode, 0, restored.stdout + restored.stderr)
        plant.wait_for("east-mon1", video="west-cam2")
        plant.wait_for("west-mon2", video="west-cam5")
        west = ("--dir", str(plant.dir / "west"))
        self.assertIn("on air", plant.fabric("take", "west-mon2", "west-cam1", *west).stdout)
        wait_until(lambda: plant.fabric("fire", "wall", *west).returncode == 0, "it fires")
        plant.wait_for("west-mon3", video="north-cam1")

    def expect_no_empty_start(self, plant: RunningRegions) -> None:
        def refusal(file: Path, folder: Path, *more: str) -> str:
            options = ("--dir", str(folder), "--base-port", str(plant.base_port), "--for", "1")
            return plant.fabric("up", str(file), *options, *more).stderr

        self.assertIn("Give that as --dir", refusal(COMPASS, plant.dir, "--region", "east"))
        self.assertIn("To divide them among regions", refusal(COMPASS, plant.dir / "east"))
        renamed = plant.dir / "renamed.toml"
        renamed.write_text(COMPASS.read_text().replace("north", "south"))
        self.assertIn(f"Rename it to {plant.dir / 'south'}", refusal(renamed, plant.dir))


if __name__ == "__main__":
    unittest.main()

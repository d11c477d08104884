"""A plant of real processes and a browser, shared by the tests of one suite."""
import os
import tempfile
import unittest
import uuid
from pathlib import Path
from typing import Any

from browser import Browser
from running_plant import RunningPlant, wait_until
from selenium.webdriver.common.keys import Keys

PLANT_FILE = Path(__file__).with_name("plant.toml")


def named(kind: str, name: str) -> str:
    return f'{kind}[data-name="{name}"]'


class WithConsole(unittest.TestCase):
    plant: RunningPlant
    page: Browser
    edits: dict[str, str] = {}  # to the plant file

    @classmethod
    def start_plant(cls) -> RunningPlant:
        text = PLANT_FILE.read_text()
        for old, new in cls.edits.items():
            text = text.replace(old, new)
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        edited = Path(folder.name) / "plant.toml"
        edited.write_text(text)
        return RunningPlant(edited)

    @classmethod
    def setUpClass(cls) -> None:
        # Chromium's helpers may still be writing as its folder is removed.
        cls.page = Browser(cls.enterClassContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        cls.addClassCleanup(cls.page.driver.quit)
        cls.plant = cls.start_plant()
        cls.addClassCleanup(cls.plant.stop)

    def tearDown(self) -> None:
        self.assertEqual(self.page.errors(), [])

    def open(self, view: str = "panel", replica: str = "reg1") -> None:
        self.page.driver.get("about:blank")
        self.page.driver.get(f"{self.plant.processes[replica]['url']}/#{view}")
        self.page.see(".counts", "5 live")

    def preset(self, destinations: str, source: str) -> None:
        self.page.type(Keys.ESCAPE, "d", destinations, Keys.SHIFT + Keys.ENTER, source, Keys.ENTER)

    def rows(self) -> list[str]:
        """Of the preset."""
        return [text.split("×")[0] for text in self.page.texts(".preset-row")]

    def schedule(self, at: str) -> None:
        self.page.type(Keys.ESCAPE, "t", at)
        self.page.take()

    def change(self, method: str, path: str, who: str = "bo", **body: Any) -> Any:
        """As another operator would, from elsewhere."""
        request = {"id": uuid.uuid4().hex, **body}
        answers = []

        def answered() -> bool:
            answers.append(self.plant.call(method, f"/api/v1/{path}", request, {"From": who}))
            return bool(answers[-1][0] < 500)

        wait_until(answered, f"{path} has a verdict")
        self.assertEqual(answers[-1][1].get("outcome"), "accepted", answers[-1])
        return answers[-1][1]

    def schedule_as(self, who: str, seconds: int, destination: str, source: str = "cam1") -> str:
        frame = self.plant.get("/api/v1/plant")["frame"] + 25 * seconds
        routes = [{"destination": destination, "source": source}]
        return str(self.change("POST", "salvos", who, frame=frame, routes=routes)["id"])

    def waiting(self) -> list[str]:
        return [each["id"] for each in self.plant.get("/api/v1/history?waiting=true")]

    def cancel_all(self) -> None:
        for each in self.waiting():
            self.plant.call("DELETE", f"/api/v1/salvos/{each}")

    def leader(self) -> str:
        self.page.see(".registry span", "leads")
        leading = [text[:4] for text in self.page.texts(".registry span") if "leads" in text]
        return leading[0] if leading else self.leader()

    def signal(self, number: int, *names: str) -> None:
        for name in names:
            os.kill(self.plant.processes[name]["pid"], number)

"""Headless Chromium with the console open."""
import os
import shutil
import time
from typing import Any

from running_plant import wait_until
from selenium import webdriver
from selenium.common.exceptions import (
    ElementNotInteractableException,
    NoSuchElementException,
    StaleElementReferenceException,
)
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
]


class Browser:
    def __init__(self, scratch: str, width: int = 1280, height: int = 720) -> None:
        options: Any = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium") or "chromium"
        options.accept_insecure_certs = True
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        for flag in FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        service = Service("chromedriver", env={**os.environ, "TMPDIR": scratch})  # it leaves files there
        self.driver: Any = webdriver.Chrome(service=service, options=options)
        self.resize(width, height)

    def resize(self, width: int, height: int) -> None:
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)

    def run(self, script: str, *arguments: Any) -> Any:
        return self.driver.execute_script(script, *arguments)

    def texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map((each) => each.textContent)"
        return list(self.run(script, selector))

    def see(self, selector: str, text: str = "") -> None:
        wait_until(lambda: any(text in each for each in self.texts(selector)), f"{selector} shows {text!r}")

    def see_none(self, selector: str) -> None:
        wait_until(lambda: not self.texts(selector), f"{selector} is gone")

    def click(self, selector: str, text: str = "") -> None:
        def clicked() -> bool:
            try:
                for each in self.driver.find_elements(By.CSS_SELECTOR, selector):
                    if text in each.get_attribute("textContent") and each.is_enabled():
                        each.click()
                        return True
            except (NoSuchElementException, StaleElementReferenceException):
                pass
            return False

        wait_until(clicked, f"{selector} {text!r} can be clicked")

    def centre(self, selector: str, text: str = "") -> list[float]:
        script = """
        const all = [...document.querySelectorAll(arguments[0])];
        const box = all.find((each) => each.textContent.includes(arguments[1])).getBoundingClientRect();
        return [box.x + box.width / 2, box.y + box.height / 2];
        """
        self.see(selector, text)
        return list(self.run(script, selector, text))

    def is_in_sight(self, selector: str) -> bool:
        script = """
        const element = document.querySelector(arguments[0]);
        const { left, right, top, bottom } = element.getBoundingClientRect();
        return [[left + 9, top + 9], [right - 9, bottom - 9]].every(([x, y]) =>
          element.contains(document.elementFromPoint(x, y)));
        """
        return bool(self.run(script, selector))

    def click_at(self, point: list[float], nth: int = 1) -> None:
        """Whatever is there. The second click of a double-click has `nth` 2, and a second tap has 1."""
        for kind in ("mousePressed", "mouseReleased"):
            event = {"type": kind, "x": point[0], "y": point[1], "button": "left", "clickCount": nth}
            self.driver.execute_cdp_cmd("Input.dispatchMouseEvent", event)

    def press(self, key: str, **details: Any) -> None:
        """For what a keyboard can do and `type` cannot, such as repeating, or capitals without Shift."""
        for kind in ("keyDown", "keyUp"):
            self.driver.execute_cdp_cmd("Input.dispatchKeyEvent", {"type": kind, "key": key, **details})

    def type_without_pause(self, *keys: str) -> None:
        """Each key states when it was pressed, so that a busy host cannot part them."""
        began = time.time()
        for place, key in enumerate(keys):
            self.press(key, timestamp=began + place / 100)

    def value(self, label: str) -> str:
        self.see(f'[aria-label="{label}"]')
        return str(self.run("return document.querySelector(arguments[0]).value", f'[aria-label="{label}"]'))

    def ticked(self) -> list[str]:
        return [text.strip() for text in self.texts("label:has(:checked)")]

    def type(self, *keys: str) -> None:
        """Sends each to whatever has the focus by then."""
        def sent(text: str) -> bool:
            try:
                self.driver.switch_to.active_element.send_keys(text)
            except (ElementNotInteractableException, StaleElementReferenceException):
                return False  # it was disabled or removed after being found, so nothing was typed
            return True

        for each in keys:
            wait_until(lambda: sent(each), "something that takes keys has the focus")

    def take(self) -> None:
        self.see(".take:enabled")
        self.type(Keys.CONTROL + Keys.ENTER)

    def errors(self) -> list[str]:
        """Exceptions and breaches of the page's policy. A request to a dead replica is neither."""
        return [each["message"] for each in self.driver.get_log("browser") if each["source"] != "network"]

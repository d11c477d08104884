"""An administrator enrols a freelancer, who sees their limits, and is then revoked."""
import unittest

import as_shown
from selenium.webdriver.common.keys import Keys
from with_console import named


class NamedUsers(as_shown.WithCredentials):
    def sign_in_afresh(self, token: str) -> None:
        self.page.driver.get(self.plant.url)
        self.page.run("sessionStorage.clear()")
        self.page.driver.refresh()
        self.sign_in(token)

    def test_a_freelancer_is_enrolled_limited_and_revoked(self) -> None:
        admin = (self.secrets / "admin.token").read_text().strip()
        self.sign_in_afresh(admin)
        self.page.click("footer button", "Users")
        self.page.click("dialog button", "Enrol a person")
        typed = {"Name": "sam", "Sources": "cam1, cam2", "Destinations": "mon2", "Hours": "8"}
        for label, text in typed.items():
            self.page.click(f'dialog [aria-label="{label}"]')
            self.page.type(text)
        self.page.type(Keys.ENTER)
        self.page.see(".users tr[data-name=sam]", "active")
        self.sign_in_afresh(self.page.texts(".token")[0])

        self.page.see(".me", "sam")
        self.page.see(named(".tile", "cam3") + ".forbidden")
        self.page.see_none(named(".tile", "mon2") + ".forbidden")
        self.page.see(named(".tile", "mon1") + ".forbidden")
        self.preset("mon1", "cam2")
        self.page.take()
        self.page.see(".notice", 'sam may not switch "mon1"')

        self.sign_in_afresh(admin)
        self.page.click("footer button", "Users")
        self.page.click(".users button", "Revoke")
        self.page.click("dialog .primary", "Revoke sam")
        self.page.see(".users tr[data-name=sam]", "revoked")


if __name__ == "__main__":
    unittest.main()

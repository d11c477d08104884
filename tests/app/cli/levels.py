"""A take leaves alone a level that its source lacks, by every way of asking, on a plant of real processes."""
import json
import tempfile
import unittest
from pathlib import Path
from typing import Optional

from end_to_end import WithPlant
from running_plant import PLANT_FILE, RunningPlant

PARTIAL = '{ name = "mute", audio = false }, { name = "mic", video = false, data = false }, '


class LackingLevels(WithPlant):
    @classmethod
    def setUpClass(cls) -> None:
        plant_file = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "plant.toml"
        plant_file.write_text(PLANT_FILE.read_text().replace("\nsource = [", f"\nsource = [{PARTIAL}"))
        cls.plant = RunningPlant(plant_file)
        cls.addClassCleanup(cls.plant.stop)

    def setUp(self) -> None:
        self.start_on_cam1()

    def start_on_cam1(self) -> None:
        self.expect(0, "take", "mon1", "cam1")
        self.plays("cam1", "cam1")

    def plays(self, video: str, audio: Optional[str]) -> None:
        self.plant.wait_for("mon1", video=video, audio=audio)

    def test_a_take_keeps_them_and_so_does_its_undo(self) -> None:
        self.expect(0, "take", "mon1", "mute")
        self.plays("mute", "cam1")
        self.expect(0, "take", "mon1", "mic")
        self.plays("mute", "mic")
        self.expect(0, "undo")
        self.plays("mute", "cam1")

    def test_a_take_clears_one_if_it_is_asked_to(self) -> None:
        self.expect(0, "take", "mon1", "mute", "--audio", "(none)")
        self.plays("mute", None)
        self.expect(0, "undo")
        self.plays("cam1", "cam1")

    def test_sheets_and_saved_salvos_do_the_same(self) -> None:
        for cell, audio in ("", "cam1"), ("(none)", None):
            sheet = f"destination,source,audio\r\nmon1,mute,{cell}\r\n"
            self.expect(0, "save", "cue", "-", stdin=sheet)
            for command in ("salvo", "-"), ("fire", "cue"):
                self.expect(0, *command, stdin=sheet)
                self.plays("mute", audio)
                self.start_on_cam1()

    def test_what_was_recorded_of_an_output_puts_all_of_it_back(self) -> None:
        self.expect(0, "take", "mon1", "mute", "--audio", "(none)")
        self.plays("mute", None)
        self.expect(0, "save", "as-it-was", "--current")
        sheet = self.expect(0, "export")
        backup = self.plant.dir / "backup.json"
        backup.write_text(json.dumps(self.plant.get("/api/v1/admin/backup")))
        for command in ("fire", "as-it-was"), ("salvo", "-"), ("restore", str(backup), "--confirm"):
            self.start_on_cam1()
            self.expect(0, *command, stdin=sheet)
            self.plays("mute", None)

    def test_a_salvo_that_an_earlier_release_saved_still_clears_them(self) -> None:
        for name in "old", "new":
            self.expect(0, "save", name, "-", stdin="destination,source\r\nmon1,mute\r\n")
        contents = self.plant.get("/api/v1/admin/backup")
        del next(each for each in contents["saved"] if each["name"] == "old")["keeps_levels"]
        backup = self.plant.dir / "backup.json"
        backup.write_text(json.dumps(contents))
        self.expect(0, "restore", str(backup), "--confirm")
        self.expect(0, "fire", "new")
        self.plays("mute", "cam1")
        self.expect(0, "fire", "old")
        self.plays("mute", None)
        self.expect(0, "saved", "old", says="(none)")


if __name__ == "__main__":
    unittest.main()

"""`fabric up --restart`, on real processes."""
import json
import os
import signal
import unittest

from running_plant import RunningPlant, wait_until


class Restarting(unittest.TestCase):
    def test_those_that_die_start_again_and_one_that_was_stopped_does_not(self) -> None:
        plant = RunningPlant(options=["--restart"])
        self.addCleanup(plant.stop)

        def restarted() -> list[str]:
            listed = json.loads((plant.dir / "plant.json").read_text())["processes"]
            self.assertEqual([each["name"] for each in listed], list(plant.processes))
            return [each["name"] for each in listed if each["pid"] != plant.processes[each["name"]]["pid"]]

        for name in ("reg2", "hub", "out"):
            os.kill(plant.processes[name]["pid"], signal.SIGKILL)
        wait_until(lambda: {"reg2", "hub", "out"} <= set(restarted()), "they have started again")
        take = {"routes": [{"destination": "mon1", "source": "cam2"}]}
        wait_until(lambda: plant.post(take)[0] == 201, "a take is accepted")
        plant.wait_for("mon1", video="cam2")

        os.kill(plant.processes["reg3"]["pid"], signal.SIGTERM)
        wait_until(lambda: "reg3 ended" in (plant.dir / "up.log").read_text(), "reg3 has stopped")
        os.kill(plant.processes["in"]["pid"], signal.SIGKILL)
        wait_until(lambda: "in" in restarted(), "one that died later has started again")
        self.assertNotIn("reg3", restarted())


if __name__ == "__main__":
    unittest.main()

"""What /console/state tells a page that already has an earlier state. No browser is needed."""
import json
import unittest
from typing import Any
from urllib.request import ProxyHandler, build_opener

from running_plant import RunningPlant, wait_until


class StateFeed(unittest.TestCase):
    def setUp(self) -> None:
        self.plant = RunningPlant()
        self.addCleanup(self.plant.stop)

    def state(self, since: str = "", replica: str = "reg1") -> Any:
        url = f"{self.plant.processes[replica]['url']}/console/state?since={since}"
        with build_opener(ProxyHandler({})).open(url) as reply:
            return json.load(reply)

    def rows(self, state: Any) -> dict[int, Any]:
        ids = state.get("ids", range(len(state["destinations"])))
        return {
            each: [state["texts"][text] for text in row[:5]] + row[5:]
            for each, row in zip(ids, state["destinations"], strict=True)
        }

    def test_its_changes_add_up_to_the_whole(self) -> None:
        first = self.state()
        states, rows = [first], self.rows(first)

        def is_checked() -> bool:
            """Unless a row changed while the whole was read."""
            states.append(self.state(states[-1]["version"]))
            rows.update(self.rows(states[-1]))
            whole = self.rows(self.state())
            if self.state(states[-1]["version"])["ids"]:
                return False
            self.assertEqual(rows, whole)
            return True

        for source in ("cam2", None, "cam1"):
            before = rows[0]
            self.plant.post({"routes": [{"destination": "mon1", "source": source}]})
            wait_until(lambda: is_checked() and rows[0][5] != before[5], "the take is among the changes")
        version = first["version"]
        for since, replica in [(version, "reg2"), (version + "000000", "reg1"), ("x", "reg1")]:
            whole = self.state(since, replica)
            self.assertNotIn("ids", whole)
            self.assertEqual([len(whole[key]) for key in ("sources", "destinations")],
                             [len(first[key]) for key in ("sources", "destinations")])


if __name__ == "__main__":
    unittest.main()

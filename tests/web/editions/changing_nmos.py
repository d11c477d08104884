"""What NMOS controllers, an outside registry and a receiver of plain RTP see of a change to the plant."""
import json
import unittest

from nmos_plant import NOW, Registering
from running_plant import wait_until


class Nmos(Registering):
    def registered(self) -> set[str]:
        labels: dict[str, str] = {}
        for method, path, body in list(self.registry.heard):
            if body:
                labels[body["data"]["id"]] = body["data"]["label"]
            elif method == "DELETE":
                labels.pop(path.split("/")[-1], "")
        return set(labels.values())

    def enable(self, label: str, enabled: bool) -> None:
        self.patch(self.sender(label), {"master_enable": enabled, "activation": NOW})

    def next_ssrc(self) -> bytes:
        return bytes(self.outputs["audio"].recv(2000)[8:12])

    def test_resources_follow_and_an_output_runs_on(self) -> None:
        wait_until(lambda: {"small video", "far audio"} <= self.registered(), "the node has registered")
        text = self.plant.plant_file.read_text().replace('name = "small"', 'name = "tiny"')
        self.plant.plant_file.write_text(text.replace('"far"', '"near"').replace('"single"', '"alone"'))
        apply = ["apply", str(self.plant.plant_file), "--timeout", "30", "--json"]

        self.enable("small video", True)
        self.assertIn("IS-05 sender is enabled", json.loads(self.plant.fabric(*apply).stdout)["reason"])
        self.enable("small video", False)
        ssrc = self.next_ssrc()
        self.assertEqual(json.loads(self.plant.fabric(*apply).stdout)["edition"], 1)

        wait_until(lambda: {"tiny video", "near audio"} <= self.registered(), "the new ones are registered")
        self.assertFalse({"small video", "far audio"} & self.registered())
        self.patch(self.receiver("alone audio"), self.to("cam2 audio"))
        self.plant.wait_for("alone", audio="cam2")
        self.assertEqual({self.next_ssrc() for _ in range(2000)}, {ssrc})


if __name__ == "__main__":
    unittest.main()

import assert from "node:assert/strict";
import { test } from "node:test";
import { complete } from "../src/model/plant";
import { Preset } from "../src/model/preset";

const levels = ["video", "audio", "data"];

function editing() {
  const cameras = ["cam2", "cam3"];
  const plant = complete({
    processes: [{ site: "" }],
    links: [],
    flows: cameras.flatMap((_, source) => levels.map((level) => ({ source, level }))),
    sources: cameras.map((name, id) => ({ name, node: 0, flows: levels.map((_, at) => id * 3 + at) })),
    destinations: ["mon5", "mon6"].map((name) => ({ name, node: 0, levels })),
  });
  const preset = new Preset();
  preset.follow(plant);
  const routes = plant.destinations.map(({ name }) => ({ destination: name, source: "cam2" }));
  preset.edit({ name: "show", require: "all" }, routes, "");
  return { preset, mon5: plant.destinations[0] };
}

test("a save keeps the saved levels that are off, in whatever order the edit is made", () => {
  for (const order of [
    "off select pick",
    "select off pick",
    "select pick off",
    "select pick off leave off",
  ]) {
    const { preset, mon5 } = editing();
    const steps = {
      off: () => preset.toggleLevels(["video", "data"]),
      select: () => preset.select([mon5]),
      leave: () => preset.select([]),
      pick: () => preset.assign("cam3"),
    };
    for (const step of order.split(" ")) steps[step]();
    assert.deepEqual(preset.routes.get("mon5"), { destination: "mon5", audio: "cam3" }, order);
    assert.deepEqual(
      preset.toSave,
      [
        { destination: "mon5", video: "cam2", audio: "cam3", data: "cam2" },
        { destination: "mon6", source: "cam2" },
      ],
      order,
    );
  }
});

test("a route that is removed is not saved, and the edit goes on without any", () => {
  const { preset, mon5 } = editing();
  for (const name of ["mon5", "mon6"]) preset.remove(name);
  assert.equal(preset.editing.name, "show");
  preset.toggleLevels(["video", "data"]);
  preset.select([mon5]);
  preset.assign("cam3");
  assert.deepEqual(preset.toSave, [{ destination: "mon5", audio: "cam3" }]);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { WallClock } from "../src/model/clock";

test("a time is taken up to twelve hours ahead, and refused truthfully past that", () => {
  const clock = new WallClock("UTC", 0, [25, 1]);
  const now = (4 * 3600 + 32 * 60) * 1e3;
  assert.deepEqual(clock.when("+10000", now), { frame: (now / 1e3 + 10_000) * 25 });
  assert.deepEqual(clock.when("16:00:00", now), { timecode: "16:00:00:00" });
  for (const late of ["+43201", "23:59:59"]) assert.throws(() => clock.when(late, now), /twelve hours ahead/);
  assert.throws(() => clock.when("04:31:00", now), /has passed/);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { FreezeMeter } from "../demo/freeze_meter.js";

test("continues_a_freeze_after_a_pause_of_the_page", () => {
  const meter = new FreezeMeter();
  const recordRefreshes = (startS: number, endS: number, hasFrames: boolean) => {
    for (let index = startS * 60; index < endS * 60; ++index) {
      meter.recordRefresh((1000 * index) / 60, hasFrames);
    }
  };
  recordRefreshes(0, 1, true);
  recordRefreshes(1, 2, false);
  recordRefreshes(20, 30, false);
  assert(Math.abs((meter.freezeMaxMs ?? 0) - 11_000) < 40, `freezeMaxMs=${meter.freezeMaxMs}`);
});

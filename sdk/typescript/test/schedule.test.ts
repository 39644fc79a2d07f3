import assert from "node:assert/strict";
import { test } from "node:test";
import { estimateBoundary } from "../src/client/schedule.js";

test("a boundary gives the next one for at most one epoch", () => {
  const last = { epoch: 4, endsAt: 1000 };
  assert.deepEqual(estimateBoundary(last, 900, 30_000), last);
  assert.deepEqual(estimateBoundary(last, 3000, 30_000), { epoch: 5, endsAt: 31_000 });
  assert.equal(estimateBoundary(last, 31_001, 30_000), undefined);
  assert.equal(estimateBoundary(undefined, 0, 30_000), undefined);
});

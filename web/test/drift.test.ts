import assert from "node:assert/strict";
import { test } from "node:test";
import { Drift, STRETCH_POLLS } from "../src/client/drift.ts";

test("each stretch has one pace, and can leave the polls anywhere in the second", () => {
  const drift = new Drift();
  const tenths = new Set<number>();
  for (let atS = 0; atS < 1000 * STRETCH_POLLS; atS += STRETCH_POLLS) {
    const stepS = drift.afterS(atS, 1);
    assert.equal(drift.afterS(atS + STRETCH_POLLS - 1, 1), stepS);
    tenths.add(Math.floor(10 * STRETCH_POLLS * stepS + 5));
  }
  assert.deepEqual([...tenths].sort(), [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
});

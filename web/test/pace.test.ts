/** A relay that asks for slower polls gets them, from the courier's thread alone. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Errand } from "../src/client/courier-worker.ts";

test("polls to a relay stay here for as long as it asks, up to six seconds", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const hints = ["3", "999"];
  const left: Record<string, number[]> = { slow: [], quick: [] };
  t.mock.method(globalThis, "fetch", async (url: string) => {
    left[url.split("/")[0] ?? ""]?.push(Date.now() / 1000);
    const hint = url.startsWith("slow") && hints.shift();
    return new Response(
      "",
      hint ? { status: hints.length ? 200 : 503, headers: { "Retry-After": hint } } : {},
    );
  });
  let send = (_: Errand) => {};
  const addEventListener = (_: string, hear: (event: { data: Errand }) => void) => {
    send = (data) => hear({ data });
  };
  const tempos: string[] = [];
  const postMessage = ({ number, tempo }: { number: number; tempo: string }) => {
    if (number > 0) tempos.push(tempo);
  };
  Object.assign(globalThis, { addEventListener, postMessage });
  await import("../src/client/courier-worker.ts");

  const call = { timeoutS: 5, maxBytes: 1 };
  for (let inS = 1; inS <= 11; inS++) {
    send({ number: inS, inS, url: `slow/${inS}`, call });
    send({ number: -inS, inS, url: `quick/${inS}`, call });
  }
  for (let atMs = 0; atMs < 11_500; atMs += 100) {
    t.mock.timers.tick(100);
    await new Promise(setImmediate);
  }
  assert.deepEqual(left.slow, [1, 4, 10, 11]);
  assert.equal(left.quick?.length, 11);
  assert.deepEqual(tempos.slice(0, 4), ["paced", "skipped", "skipped", "paced"]);
  assert.equal(tempos.at(-1), "usual");
});

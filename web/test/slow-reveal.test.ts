import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Listener } from "../src/client/client.ts";
import { steadyNowS } from "../src/client/clock.ts";
import { revealSlowly } from "../src/page/slow-reveal.ts";

async function reveal(deadlineS: number, failure?: Error): Promise<[string, number]> {
  let shown = "";
  const startS = steadyNowS();
  const ask = async (listener: Listener) => {
    for (const [index, letter] of [..."abcd"].entries())
      listener.onText(index, letter, index + 1, false);
    if (failure) throw failure;
  };
  const onText = (_: number, text: string) => {
    shown += text;
  };
  const pace = { length: 4, deadlineS, owedS: 0, isHurried: () => false };
  const ending = await revealSlowly(ask, { onEvent() {}, onText }, pace).catch((e) => e);
  assert.equal(ending, failure);
  return [shown, steadyNowS() - startS];
}

/** On a clock that only the test moves, since after a stall all would end together. */
async function onPaper<T>(t: TestContext, run: () => Promise<T>): Promise<T> {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  let isOver = false;
  const running = run().finally(() => {
    isOver = true;
  });
  while (!isOver) {
    await new Promise(setImmediate);
    t.mock.timers.tick(50);
  }
  return running;
}

test("all of the answer is shown in order, and ends at a random time before the deadline", async (t) => {
  const runs = await onPaper(t, () => Promise.all(Array.from({ length: 100 }, () => reveal(8))));
  assert.deepEqual([...new Set(runs.map(([shown]) => shown))], ["abcd"]);
  const timesS = runs.map(([, timeS]) => timeS);
  assert(Math.max(...timesS) - Math.min(...timesS) > 1.5 && Math.max(...timesS) < 8);
});

test("a failure is told at once, with all that had come", async () => {
  const [shown, timeS] = await reveal(10_000, new Error("failed"));
  assert.equal(shown, "abcd");
  assert(timeS < 10);
});

test("the first words show at once, the rest wait for the time owed, and hurrying ends that", async () => {
  const answer = "a😀".repeat(50);
  let [shown, isHurried] = ["", false];
  const onText = (index: number, text: string) => {
    shown = shown.slice(0, index) + text;
  };
  const revealing = revealSlowly(
    async (listener) => listener.onText(0, answer, 100, false),
    { onEvent() {}, onText },
    { length: 100, deadlineS: 0, owedS: 1e6, isHurried: () => isHurried },
  );
  await new Promise((resolve) => setTimeout(resolve, 0));
  assert.equal(shown, "a😀".repeat(5));
  isHurried = true;
  await revealing;
  assert.equal(shown, answer);
});

test("the time that it says is left is the time that it takes", async (t) => {
  const promisedS: number[] = [];
  const onShowingSlowly = (leftS: number) => promisedS.push(steadyNowS() + leftS);
  const endedS = await onPaper(t, async () => {
    await revealSlowly(
      async (listener) => listener.onText(0, "a".repeat(100), 100, false),
      { onEvent() {}, onText() {}, onShowingSlowly },
      { length: 100, deadlineS: 90, owedS: 40, isHurried: () => false },
    );
    return steadyNowS();
  });
  assert(promisedS.length > 100);
  assert(promisedS.every((atS) => Math.abs(atS - endedS) < 1.1));
});

/** Two requests share a session whose relay lets only every other poll leave. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Unavailable } from "../src/base/errors.ts";
import { sleep } from "../src/client/clock.ts";
import { Poller } from "../src/client/poller.ts";
import type { Request } from "../src/client/request.ts";
import { Session } from "../src/client/session.ts";
import { config, rosterOf } from "./support.ts";

const MOST_POLLS = 40;

test("they take turns in the polls that leave", async (t) => {
  const rules = { ...config.rules, pollPeriodS: 0.1 };
  const roster = Object.assign(rosterOf(), { config: { ...config, rules } });
  const mirror = { roster, config: roster.config, isConfirmed: true };
  const served = new Set<string>();
  let [booked, asking] = [0, ""];
  const isOver = () => served.size === 2 || booked > MOST_POLLS;
  const depart = function (this: Session) {
    this.isPlaced = true;
    this.nextAtS += rules.pollPeriodS;
    return [this.route, null];
  };
  t.mock.method(Session.prototype, "depart", depart);
  t.mock.method(Session.prototype, "recheck", () => []);
  t.mock.getter(Session.prototype, "isOver", isOver);
  const book = (inS: number) => {
    const tempo = booked++ % 2 ? "skipped" : "paced";
    const reply = sleep(inS).then(() => Promise.reject(new Unavailable("the call failed")));
    const swap = async () => {
      if (tempo !== "skipped" && asking) served.add(asking);
      return true;
    };
    return { reply, tempo: () => tempo, swap };
  };
  const parts = [mirror, { book }, {}] as unknown;
  const poller = new Poller(...(parts as ConstructorParameters<typeof Poller>));
  let hasEnded = false;
  const stop = () => {
    hasEnded = true;
  };
  for (const name of "ab") {
    const poll = async () => {
      asking = name;
      return null;
    };
    const request = { poll, checkTime() {}, stop, hasLeft: true, givesUpAtS: Infinity };
    poller.carry(request as unknown as Request, () => {});
  }
  while (!hasEnded) await sleep(rules.pollPeriodS);
  assert.equal(served.size, 2);
});

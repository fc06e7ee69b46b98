import assert from "node:assert/strict";
import { test } from "node:test";
import { item } from "../src/base/bytes.ts";
import { BUSY_DAY_BATCH, type Route, Session } from "../src/client/session.ts";
import { MEMORY_S } from "../src/client/shortlist.ts";
import { inTurns } from "../src/client/turns.ts";
import { acceptanceS } from "../src/protocol/config.ts";
import { canServe } from "../src/protocol/polls.ts";
import { config, rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

const roster = rosterOf();
const { deadlineS, pollBoundaryS } = config.rules;
const gateways = roster.serving("gateway").map(({ key }) => key);
gateways.sort();

test("polls end on the shared boundary, after any answer could", () => {
  for (const nowS of [1000.2, 1007, 1013.9]) {
    const session = new Session(roster, nowS);
    assert.equal(session.endsAtS % pollBoundaryS, 0);
    assert(session.endsAtS > nowS + acceptanceS(config.rules) + deadlineS);
  }
});

test("polls that a pause made late are skipped, and the rhythm is kept", () => {
  const session = new Session(roster, 100.25);
  session.depart(roster, 100.1);
  assert.equal(session.nextAtS, 101.25);
  session.depart(roster, 105);
  assert.equal(session.nextAtS, 106.25);
});

test("on a small network all sessions start at one gateway", () => {
  const starts = Array.from({ length: 30 }, () => new Session(roster, 0).route.gateway.key);
  assert(gateways.length > 1);
  assert.deepEqual([...new Set(starts)], gateways.slice(0, 1));
});

// In each round, each gateway answers ("+"), is silent (".") or gives an error ("x").
for (const { name, rounds, result } of vectors.sessions) {
  test(`the route is the Python client's: ${name}`, () => {
    const session = new Session(roster, 0);
    const visit = (route: Route, round: string) => {
      const number = gateways.indexOf(route.gateway.key);
      if (round[number] === "+") session.answered(route);
      if (round[number] === "x") session.failed(route);
      return number;
    };
    const visited = rounds.map((round, nowS) =>
      (round.endsWith("!") ? session.recheck(roster) : session.depart(roster, nowS)).flatMap(
        (route) => (route ? visit(route, round) : []),
      ),
    );
    assert.deepEqual(visited, result);
  });
}

test("on a quiet day a session lingers for a random time, which it draws once", () => {
  const endsS = Array.from({ length: 100 }, () => {
    const session = new Session(roster, 0);
    session.place(roster, 0);
    const { endsAtS } = session;
    session.place(roster, 0);
    session.prolong(1);
    assert.equal(session.endsAtS, endsAtS);
    return endsAtS;
  });
  assert(Math.min(...endsS) > deadlineS && Math.max(...endsS) - Math.min(...endsS) > 200);
});

test("a first reply that comes after a long sleep does not revive a session", () => {
  const session = new Session(roster, 0);
  session.depart(roster, session.endsAtS);
  session.place(roster, 0);
  assert(session.isOver);
});

test("on a busy day it ends on the boundary", () => {
  const session = new Session(roster, 0);
  session.place(roster, 16);
  assert.equal(session.endsAtS, new Session(roster, 0).endsAtS);
});

test("each slow relay is left once", () => {
  const session = new Session(roster, 0);
  const count = roster.serving("relay").length;
  const relays = Array.from({ length: count + 3 }, () => {
    const { route } = session;
    session.slowed(roster, route);
    return route.relay.key;
  });
  assert.equal(new Set(relays.slice(0, count)).size, count);
  assert.equal(new Set(relays.slice(count - 1)).size, 1);
});

test("a group of many relays gets no more sessions than any other, and costs one try", () => {
  const crowded = rosterOf();
  const honest = item(roster.listed("relay"), 0);
  const dead = Array.from({ length: 100 }, (_, at) => ({ ...honest, key: `${at}`, operator: "x" }));
  crowded.listed = (role) => (role === "relay" ? [honest, ...dead] : roster.listed(role));
  crowded.isServing = () => true;
  const sessions = Array.from({ length: 400 }, () => new Session(crowded, 0));
  const misled = sessions.filter(({ route }) => route.relay !== honest);
  assert(100 < misled.length && misled.length < 300);
  for (const session of misled) {
    session.failed(session.depart(crowded, 0)[0]);
    assert.equal(session.depart(crowded, 1)[0].relay, honest);
  }
  const firstTwo = inTurns(crowded, crowded.listed("relay")).slice(0, 2); // as issuers are tried
  assert(firstTwo.includes(honest));
});

test("a session leaves a relay that the roster no longer lists", () => {
  const [session, later] = [new Session(roster, 0), rosterOf()];
  const present = { ...session.route.relay, key: "another" };
  later.listed = (role) => (role === "relay" ? [present] : roster.listed(role));
  assert.equal(session.depart(later, 0)[0].relay, present);
});

test("a gateway cannot serve without the ledger, its pairs or our epoch", () => {
  const well = { reply: null, anonymitySet: 0, lacksLedger: false, lacksPairs: false, epoch: 7 };
  const fates = [{}, { epoch: 8 }, { epoch: 6 }, { lacksLedger: true }, { lacksPairs: true }];
  const verdicts = fates.map((fate) => canServe({ ...well, ...fate, isFull: true }, 7));
  assert.deepEqual(verdicts, [true, true, false, false, false]);
});

function twoOpenOfThree() {
  const wide = rosterOf();
  const three = ["a", "b", "c"].map((key) => ({ ...item(roster.listed("gateway"), 0), key }));
  wide.listed = wide.serving = (role) => (role === "gateway" ? three : roster.listed(role));
  wide.isServing = () => true;
  Object.defineProperty(wide, "seats", { value: 2 * config.rules.seatsPerGateway });
  return wide;
}

for (const [anonymitySet, wanted] of [
  [BUSY_DAY_BATCH, ["c"]],
  [0, ["b"]],
] as const) {
  test(`only on a busy day do a lost gateway's clients go to the standby: ${anonymitySet}`, () => {
    const wide = twoOpenOfThree();
    const probed = Array.from({ length: 30 }, () => {
      const session = new Session(wide, 0);
      session.place(wide, anonymitySet);
      session.failed(session.depart(wide, 0)[0]);
      return session.depart(wide, 1)[1]?.gateway.key;
    });
    assert.deepEqual([...new Set(probed)], wanted);
  });
}

for (const [full, wanted] of [
  ["a", "b"],
  ["ab", "c"],
  ["abc", "ab"],
] as const) {
  test(`a new session takes a standby only once every open gateway is full: ${full}`, () => {
    const wide = twoOpenOfThree();
    const found = Array.from({ length: 60 }, () => {
      const session = new Session(wide, 0);
      for (let words = 0; words < 4; words++)
        session.place(wide, BUSY_DAY_BATCH, full.includes(session.route.gateway.key));
      assert(session.isPlaced);
      const { key } = session.route.gateway;
      session.place(wide, BUSY_DAY_BATCH, true);
      assert.equal(session.route.gateway.key, key);
      return key;
    });
    assert.equal([...new Set(found)].sort().join(""), wanted);
  });
}

test("if an answer could come in parts, every session outlasts the longest try", () => {
  const lengthsS = [9, 17].map((exchangesPerToken) => {
    const roster = rosterOf();
    const rules = { ...roster.config.rules, exchangesPerToken };
    return new Session(Object.assign(roster, { config: { ...roster.config, rules } }), 0).endsAtS;
  });
  assert.deepEqual(
    lengthsS.map((lengthS) => lengthS > MEMORY_S),
    [false, true],
  );
});

test("a session takes its gateway's new key with the roster", () => {
  const session = new Session(roster, 0);
  const [before] = session.depart(roster, 0);
  const later = rosterOf();
  const ohttpConfig = Uint8Array.of(7);
  for (const gateway of later.listed("gateway")) Object.assign(gateway, { ohttpConfig });
  for (const nowS of [1, 2]) {
    session.answered(before);
    const [{ gateway }, probe] = session.depart(later, nowS);
    assert.deepEqual([gateway, probe], [{ ...before.gateway, ohttpConfig }, null]);
  }
  session.failed(before);
  const again = session.recheck(later).map(({ gateway }) => gateway.ohttpConfig);
  assert.deepEqual(again, [ohttpConfig, ohttpConfig]);
});

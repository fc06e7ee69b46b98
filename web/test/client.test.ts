/** What the client and its wallet keep between tries. Nothing is sent. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { fromHex, item, randomBytes } from "../src/base/bytes.ts";
import { decode } from "../src/base/codec.ts";
import { BadInput, Refused } from "../src/base/errors.ts";
import { Client, type Wish } from "../src/client/client.ts";
import { Paused, TooLong } from "../src/client/events.ts";
import { Poller } from "../src/client/poller.ts";
import { Purse } from "../src/client/purse.ts";
import { Question } from "../src/client/question.ts";
import { Replay } from "../src/client/replay.ts";
import type { Request } from "../src/client/request.ts";
import { Session } from "../src/client/session.ts";
import { OutOfCredit, Wallet } from "../src/client/wallet.ts";
import type { Rules } from "../src/protocol/config.ts";
import { Credit, type Draw, TokenKey } from "../src/protocol/tokens.ts";
import { config, rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

const [first] = item(vectors.conversations, 0).steps;
const credit = decode(Credit, fromHex(first?.begins?.credits[0] ?? ""));
const DAY_S = 86_400;
const listener = { onEvent() {}, onText() {} };
const WHY = { prompt: "why", seed: 1n, maxTokens: 16, isSeedDrawn: false, mostParts: 1 };

function mirrorWith(t: TestContext, changes: Partial<Rules> = {}) {
  const rules = { ...config.rules, ...changes };
  const roster = Object.assign(rosterOf(), { config: { ...config, rules } });
  t.mock.method(roster, "copy", () => roster);
  return { roster, config: roster.config, requireFresh: async () => roster };
}

/** Each of its requests is charged, gets one more output token, and fails. */
function unlucky(t: TestContext, mirror = mirrorWith(t)) {
  const drawn: Credit[] = [];
  const wallet = {
    giveBack() {},
    async take(_: unknown, count: number) {
      const taken = Array.from({ length: count }, () => ({
        ...credit,
        holderSecret: randomBytes(32),
      }));
      drawn.push(...taken);
      return taken;
    },
  };
  const replayer = { async ready() {}, replay: async () => new Replay(new Uint8Array()) };
  t.mock.getter(Session.prototype, "isOver", () => true);
  const carry = t.mock.method(Poller.prototype, "carry", (request: Request) => {
    const member = request.book.holder.public;
    request.book.sign(16, [member, member, member, member], 0);
    request.output += "w";
    request.stop("it failed");
  });
  const parts = [mirror, wallet, replayer, null, () => {}] as unknown;
  const client = new Client(...(parts as ConstructorParameters<typeof Client>));
  const ask = async (wish: Partial<Wish> = {}) =>
    client.ask(await client.prepare({ ...WHY, ...wish }), listener);
  return { client, ask, drawn, carry, output: () => carry.mock.calls.at(-1)?.arguments[0]?.output };
}

test("each answer that failed keeps its token, even through a try with no gateway", async (t) => {
  const { ask, drawn } = unlucky(t);
  for (const seed of [1n, 2n, 1n, 2n]) await assert.rejects(ask({ seed }), Paused);
  assert.equal(drawn.length, 2);

  const refuses = t.mock.method(Session.prototype, "prolong", () => {
    throw new Refused("no gateway is online", 10);
  });
  await assert.rejects(ask(), Paused);
  refuses.mock.restore();
  await assert.rejects(ask(), Paused);
  assert.equal(drawn.length, 2);
});

test("the same words with a newly drawn seed get a new answer on the same token", async (t) => {
  const { ask, drawn, output } = unlucky(t);
  const outputs = [];
  for (const seed of [1n, 1n, 2n]) {
    await assert.rejects(ask({ seed, isSeedDrawn: true }), Paused);
    outputs.push(output());
  }
  assert.deepEqual([outputs, drawn.length], [["w", "ww", "w"], 1]);
  await assert.rejects(ask({ seed: 2n, maxTokens: 32, isSeedDrawn: true }), Paused);
  assert.deepEqual([output(), drawn.length], ["w", 1]);
  await assert.rejects(ask({ prompt: "why not", isSeedDrawn: true }), Paused);
  assert.equal(drawn.length, 2);
});

test("a token stays with its question when the model loses its temperature", async (t) => {
  const mirror = mirrorWith(t, { hasTemperature: true, modelDigest: "warm" });
  const { client, ask, drawn, output } = unlucky(t, mirror);
  await assert.rejects(ask({ temperature: 0.8 }), Paused);
  assert.equal(client.creditsNeeded(WHY), 1);

  Object.assign(mirror, mirrorWith(t, { hasTemperature: false, modelDigest: "plain" }));
  await assert.rejects(ask({ temperature: 0.8 }), BadInput);
  assert.equal(client.creditsNeeded(WHY), 0);
  for (const due of ["w", "ww"]) {
    await assert.rejects(ask(), Paused);
    assert.equal(output(), due);
  }
  assert.equal(drawn.length, 1);
});

test("a token stays with words that are cut to fit a new model", async (t) => {
  const mirror = mirrorWith(t, { longestPrompt: 6144, modelDigest: "long" });
  const { client, ask, drawn } = unlucky(t, mirror);
  const cut = { ...WHY, prompt: "why ".repeat(100) };
  await assert.rejects(ask({ prompt: "why ".repeat(300) }), Paused);
  assert.equal(client.creditsNeeded(cut), 1);

  Object.assign(mirror, mirrorWith(t, { longestPrompt: null, modelDigest: "short" }));
  assert.equal(client.creditsNeeded({ ...WHY, prompt: "who" }), 1);
  await assert.rejects(ask(cut), Paused);
  assert.equal(drawn.length, 1);
});

test("a question that may have been charged may come in parts", async (t) => {
  const { ask } = unlucky(t);
  const begin = t.mock.method(Question.prototype, "begin");
  for (const _ of [1, 2]) await assert.rejects(ask(), Paused);
  assert.deepEqual(
    begin.mock.calls.map((call) => call.arguments[2]),
    [false, true],
  );
});

test("a change of model buys a gateway no more committees", async (t) => {
  const mirror = mirrorWith(t, { modelDigest: "0".repeat(64) });
  const { ask, carry } = unlucky(t, mirror);
  carry.mock.mockImplementation((request: Request) => request.stop("it is refused"));
  const begin = t.mock.method(Question.prototype, "begin");
  const askAndName = async () => {
    await assert.rejects(ask(), Refused);
    const { shortlist, model } = (item(begin.mock.calls.slice(-1), 0).this as Question).occasion;
    const named = [0, 1, 2, 3].map((place) => shortlist.choose(place, 0)?.committee);
    return [model.modelDigest, named];
  };
  const [, first] = await askAndName();
  Object.assign(mirror, mirrorWith(t, { modelDigest: "1".repeat(64) }));
  assert.deepEqual(await askAndName(), ["1".repeat(64), first]);
});

test("a refused question gets its own token back, though another came back later", async () => {
  const [wallet, other] = [new Wallet(new Purse("code")), { ...credit }];
  wallet.giveBack([other, credit]);
  assert.equal(item(await wallet.take(rosterOf(), 1, [credit]), 0), credit);
});

for (const statuses of [
  [402, 402],
  [402, 502],
]) {
  test(`a draw is dropped only if every issuer has no credit: ${statuses}`, async (t) => {
    const [roster, purse, left] = [rosterOf(), new Purse("code"), [...statuses]];
    // A group that cannot pay for two tokens is asked for one.
    if (statuses.every((status) => status === 402)) left.push(...statuses);
    const issuer = { ...item(roster.listing.machines, 0), url: "http://127.0.0.1:1" };
    t.mock.method(roster, "listed", () => ["a", "b"].map((operator) => ({ ...issuer, operator })));
    t.mock.method(globalThis, "fetch", async () => new Response("", { status: left.pop() ?? 0 }));
    const error = await new Wallet(purse).topUp(roster, 1).catch((error) => error);
    const isAgreed = statuses.every((status) => status === 402);
    assert.deepEqual(
      [left, error instanceof OutOfCredit, purse.read().pending === null],
      [[], isAgreed, isAgreed],
    );
  });
}

/** A roster whose present token key has so long to live. It also lists one before, which it returns. */
function withEarlierKey(t: TestContext, leftS: number) {
  const roster = rosterOf();
  const { publication, startsAtS } = roster.listing;
  const encoded = Uint8Array.from(item(publication.tokenKeys, 0));
  encoded.set([item(encoded, encoded.length - 9) ^ 1], encoded.length - 9);
  const tokenKeySinceS = startsAtS + leftS - config.rules.tokenKeyS;
  Object.assign(publication, { tokenKeys: [encoded, ...publication.tokenKeys], tokenKeySinceS });
  const issuer = { ...item(roster.listing.machines, 0), url: "http://127.0.0.1:1" };
  t.mock.method(roster, "listed", () => [issuer]);
  t.mock.method(TokenKey.prototype, "finalize", async () => [{ ...credit }]);
  return { roster, earlier: new TokenKey(encoded) };
}

test("a draw whose key no issuer has holds up no other, and comes if the key does", async (t) => {
  const [{ roster, earlier: lost }, purse] = [withEarlierKey(t, 10 * DAY_S), new Purse("code")];
  let isLost = true;
  const fetched = t.mock.method(globalThis, "fetch", async (url: string) => {
    return new Response("", { status: isLost && url.endsWith(lost.id) ? 503 : 200 });
  });
  purse.write({ ...purse.read(), pending: { keyId: lost.id, blanks: [] } });
  const wallet = new Wallet(purse);
  await wallet.take(roster, 1);
  isLost = false;
  await wallet.take(roster, 2);
  assert.deepEqual(
    fetched.mock.calls.map(({ arguments: [url] }) => String(url).endsWith(lost.id)),
    [true, false, true, false],
  );
});

for (const leftS of [DAY_S + 1, DAY_S]) {
  test(`no question starts under a key in its last day: ${leftS} s are left`, async (t) => {
    const { roster, earlier } = withEarlierKey(t, leftS);
    const wallet = new Wallet(new Purse("code"));
    t.mock.method(globalThis, "fetch", async () => new Response(""));
    wallet.giveBack([{ ...credit, token: { ...credit.token, keyId: earlier.id } }]);
    const { token } = item(await wallet.take(roster, 1), 0);
    assert.equal(token.keyId, leftS > DAY_S ? earlier.id : credit.token.keyId);
  });
}

test("a shorter answer with the same repeat number takes the longer one's token", async (t) => {
  const { ask, drawn } = unlucky(t);
  for (const maxTokens of [300, 100]) await assert.rejects(ask({ maxTokens }), Paused);
  assert.equal(drawn.length, 1);
});

test("an answer that starts afresh keeps its parts, or shorter ones if it must", async (t) => {
  const mirror = mirrorWith(t, { exchangesPerToken: 9, modelDigest: "fast" });
  const { ask, carry } = unlucky(t, mirror);
  const last = () => carry.mock.calls.at(-1)?.arguments[0] as Request;
  const askLong = (seed: bigint) =>
    assert.rejects(ask({ seed, maxTokens: 1000, isSeedDrawn: true, mostParts: 4 }), Paused);
  await askLong(1n);
  last().longest = 500;
  await askLong(2n);
  assert.equal(last().longest, 500);
  Object.assign(mirror, mirrorWith(t, { exchangesPerToken: 18, modelDigest: "slow" }));
  await askLong(2n);
  assert.equal(last().longest, 250);
});

test("a slower model gives a paid answer no more parts than its asker agreed to", async (t) => {
  const mirror = mirrorWith(t, { exchangesPerToken: 9, modelDigest: "fast" });
  const { ask, carry, drawn } = unlucky(t, mirror);
  await assert.rejects(ask({ maxTokens: 300 }), Paused);
  Object.assign(mirror, mirrorWith(t, { exchangesPerToken: 18, modelDigest: "slow" }));
  carry.mock.mockImplementation((request: Request, onChange: () => void) => {
    setImmediate(() => {
      request.stop("it failed");
      onChange();
    });
  });
  const offers = (error: unknown) => error instanceof TooLong && error.parts === 2;
  for (const _ of [1, 2]) await assert.rejects(ask({ maxTokens: 300 }), offers);
  await assert.rejects(ask({ maxTokens: 300, mostParts: 2 }), Paused);
  assert.equal(drawn.length, 1);
});

/** Each issuer answers as `statusFor` says. `sizes` are those of the draws that were signed. */
function withIssuers(t: TestContext, count: number, statusFor: (at: number, n: number) => number) {
  const [roster, sizes] = [rosterOf(), [] as number[]];
  const issuers = Array.from({ length: count }, (_, at) => ({
    ...item(roster.listing.machines, 0),
    operator: `${at}`,
    url: `http://127.0.0.1:${at + 1}`,
  }));
  t.mock.method(roster, "listed", () => issuers);
  t.mock.method(
    TokenKey.prototype,
    "requests",
    ({ blanks }: Draw) => new Uint8Array(blanks.length),
  );
  t.mock.method(TokenKey.prototype, "finalize", async ({ blanks }: Draw) => {
    sizes.push(blanks.length);
    return blanks.map(() => ({ ...credit }));
  });
  t.mock.method(globalThis, "fetch", async (url: string, { body }: RequestInit) => {
    const status = statusFor(Number(new URL(url).port) - 1, (body as Uint8Array).length);
    return new Response("", { status });
  });
  return { roster, sizes, wallet: new Wallet(new Purse("code")) };
}

test("a group's last credits are drawn while one issuer is down", async (t) => {
  const { roster, sizes, wallet } = withIssuers(t, 2, (at, n) => (at ? 502 : n > 1 ? 402 : 200));
  for (const _ of [1, 2]) await wallet.take(roster, 1);
  assert.deepEqual(sizes, [1, 1]);
});

test("a draw whose reply was lost comes once its code's cap is lifted", async (t) => {
  let status = 502;
  const { roster, sizes, wallet } = withIssuers(t, 2, () => status);
  const made = t.mock.method(TokenKey.prototype, "newDraw");
  await assert.rejects(wallet.topUp(roster, 1));
  status = 402;
  for (const _ of [1, 2]) await assert.rejects(wallet.topUp(roster, 1), OutOfCredit);
  status = 200;
  const count = made.mock.callCount();
  await wallet.topUp(roster, 1);
  assert.deepEqual([sizes, made.mock.callCount()], [[2], count]);
});

test("the last issuer with some of a cap left is found", async (t) => {
  let calls = 0;
  const { roster, sizes, wallet } = withIssuers(t, 7, () => (++calls < 7 ? 402 : 200));
  await wallet.topUp(roster, 1);
  assert.deepEqual(sizes, [2]);
});

/** What the client and its wallet keep between tries. Nothing is sent. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, item } from "../src/base/bytes.ts";
import { decode } from "../src/base/codec.ts";
import { BadInput, Refused } from "../src/base/errors.ts";
import { Client } from "../src/client/client.ts";
import { Failed } from "../src/client/events.ts";
import type { Mirror } from "../src/client/mirror.ts";
import { Poller } from "../src/client/poller.ts";
import { Purse } from "../src/client/purse.ts";
import { Question } from "../src/client/question.ts";
import type { Request } from "../src/client/request.ts";
import { Session } from "../src/client/session.ts";
import { Shortlist } from "../src/client/shortlist.ts";
import { OutOfCredit, Wallet } from "../src/client/wallet.ts";
import { Keyring } from "../src/protocol/keyring.ts";
import { Credit, TokenKey } from "../src/protocol/tokens.ts";
import { config, rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

const [first] = item(vectors.conversations, 0).steps;
const credit = decode(Credit, fromHex(first?.begins?.credits[0] ?? ""));
const listener = { onEvent() {}, onText() {} };

test("each answer that failed keeps its token, even through a try with no gateway", async (t) => {
  const roster = rosterOf();
  const mirror = { roster, config, requireFresh: async () => roster };
  let taken = 0;
  const wallet = {
    giveBack() {},
    async take(_: unknown, count: number) {
      taken += count;
      return Array(count).fill(credit);
    },
  };
  t.mock.getter(Session.prototype, "isOver", () => true);
  t.mock.method(Poller.prototype, "carry", (request: Request) => {
    request.state = "charged";
    request.stop("it failed");
  });
  const client = new Client(mirror as unknown as Mirror, wallet as unknown as Wallet, () => {});
  const ask = (seed: bigint) =>
    client.ask({ prompt: "why", seed, maxTokens: 16, secondOpinion: false }, listener);
  for (const seed of [1n, 2n, 1n, 2n]) await assert.rejects(ask(seed), Failed);
  assert.equal(taken, 2);

  const refuses = t.mock.method(Session.prototype, "prolong", () => {
    throw new Refused("no gateway is online", 10);
  });
  await assert.rejects(ask(1n), Failed);
  refuses.mock.restore();
  await assert.rejects(ask(1n), Failed);
  assert.equal(taken, 2);
});

test("a token stays with its question when the model loses its temperature", async (t) => {
  const [warm, plain] = [true, false].map((hasTemperature) => {
    const rules = { ...config.rules, hasTemperature, modelDigest: `${hasTemperature}` };
    const roster = Object.assign(rosterOf(), { config: { ...config, rules } });
    t.mock.method(roster, "copy", () => roster);
    return { roster, config: roster.config, requireFresh: async () => roster };
  });
  const mirror = { ...warm };
  let taken = 0;
  const wallet = {
    giveBack() {},
    async take(_: unknown, count: number) {
      taken += count;
      return Array(count).fill(credit);
    },
  };
  t.mock.getter(Session.prototype, "isOver", () => true);
  t.mock.method(Poller.prototype, "carry", (request: Request) => {
    request.state = "charged";
    request.stop("it failed");
  });
  const client = new Client(mirror as unknown as Mirror, wallet as unknown as Wallet, () => {});
  const wish = { prompt: "why", seed: 1n, maxTokens: 16, secondOpinion: false, temperature: 0.8 };
  await assert.rejects(client.ask(wish, listener), Failed);
  assert.equal(client.creditsNeeded({ ...wish, temperature: 1 }), 1);

  Object.assign(mirror, plain);
  await assert.rejects(client.ask(wish, listener), BadInput);
  assert.equal(client.creditsNeeded({ ...wish, temperature: 1 }), 0);
  for (const _ of [1, 2]) {
    await assert.rejects(client.ask({ ...wish, temperature: 1 }, listener), Failed);
  }
  assert.equal(taken, 1);
});

for (const [temperature, length, then] of [
  [0.8, 4, "wwww charged"],
  [0.8, 16, `${"w".repeat(16)} finished`],
  [1, 4, " charged"],
] as const) {
  test(`output returns only to its own model and temperature: ${then}`, (t) => {
    const shortlistOf = (modelDigest: string) => {
      const rules = { ...config.rules, modelDigest };
      const roster = Object.assign(rosterOf(), { config: { ...config, rules } });
      t.mock.method(roster, "copy", () => roster);
      return new Shortlist(roster, new Uint8Array(32));
    };
    const query = { prompt: "why", seed: 1n, maxTokens: 16, length: 16, temperature: 0.8 };
    const question = new Question(query, 1, shortlistOf("warm"), (size) => new Uint8Array(size));
    question.begin([credit], 0);
    const request = item(question.requests, 0);
    const tryUnder = (model: string, at: number) => {
      request.stop("it failed");
      question.changeModel(shortlistOf(model), { ...query, temperature: at });
      question.begin(Array(question.creditsNeeded).fill(credit), 0);
      return `${request.output} ${request.state}`;
    };
    Object.assign(request, { state: "charged", output: "w".repeat(length) });
    assert.equal(tryUnder("plain", 1), " charged");
    request.output = "p";
    assert.equal(tryUnder("warm", temperature), then);
    assert.equal(tryUnder("plain", 1), "p charged");

    request.state = "spent";
    question.begin([credit], 0);
    assert.equal(tryUnder("warm", temperature), " unspent");
  });
}

test("a change of model buys a gateway no more committees", async (t) => {
  const [before, after] = ["0", "1"].map((digit) => {
    const rules = { ...config.rules, modelDigest: digit.repeat(64) };
    const roster = Object.assign(rosterOf(), { config: { ...config, rules } });
    t.mock.method(roster, "copy", () => roster);
    return { roster, config: roster.config, requireFresh: async () => roster };
  });
  const mirror = { ...before };
  const wallet = { giveBack() {}, take: async (_: unknown, n: number) => Array(n).fill(credit) };
  t.mock.getter(Session.prototype, "isOver", () => true);
  t.mock.method(Poller.prototype, "carry", (request: Request) => request.stop("it is refused"));
  const under = t.mock.method(Shortlist.prototype, "under");
  const client = new Client(mirror as unknown as Mirror, wallet as unknown as Wallet, () => {});
  const wish = { prompt: "why", seed: 1n, maxTokens: 16, secondOpinion: false };
  const askAndName = async () => {
    await assert.rejects(client.ask(wish, listener), Refused);
    const shortlist = under.mock.calls.at(-1)?.result;
    return [0, 1, 2, 3].map((place) => shortlist?.choose(place, new Set(), 0));
  };
  await askAndName();
  const first = await askAndName();
  Object.assign(mirror, after);
  const second = await askAndName();
  assert.deepEqual(
    second.map((choice) => [choice?.committee, choice?.rules.modelDigest]),
    first.map((choice) => [choice?.committee, "1".repeat(64)]),
  );
});

for (const statuses of [
  [402, 402],
  [402, 502],
]) {
  test(`a draw is dropped only if every issuer has no credit: ${statuses}`, async (t) => {
    const [roster, purse, left] = [rosterOf(), new Purse("code"), [...statuses]];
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

test("a draw whose key no issuer has holds up no other, and comes if the key does", async (t) => {
  const [roster, purse] = [rosterOf(), new Purse("code")];
  const issuer = { ...item(roster.listing.machines, 0), url: "http://127.0.0.1:1" };
  const current = new Keyring(roster.listing.publication).current;
  const lost = Object.assign(new TokenKey(item(roster.listing.publication.tokenKeys, 0)), {
    id: "0".repeat(64),
  });
  let isLost = true;
  t.mock.method(roster, "listed", () => [issuer]);
  t.mock.method(Keyring.prototype, "find", (id: string) => (id === lost.id ? lost : current));
  t.mock.method(TokenKey.prototype, "finalize", async () => [credit]);
  const fetched = t.mock.method(globalThis, "fetch", async (url: string) => {
    return new Response("", { status: isLost && url.endsWith(lost.id) ? 503 : 200 });
  });
  purse.write({ ...purse.read(), pending: await lost.newDraw(1) });
  const wallet = new Wallet(purse);
  await wallet.take(roster, 1);
  isLost = false;
  await wallet.take(roster, 2);
  assert.deepEqual(
    fetched.mock.calls.map(({ arguments: [url] }) => String(url).endsWith(lost.id)),
    [true, false, true, false],
  );
});

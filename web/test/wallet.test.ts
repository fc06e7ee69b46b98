/** The wallet buys nothing that is not asked for, and throws nothing away. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { fromHex, item } from "../src/base/bytes.ts";
import { decode } from "../src/base/codec.ts";
import { Purse } from "../src/client/purse.ts";
import { UnknownCode, Wallet } from "../src/client/wallet.ts";
import { Credit } from "../src/protocol/tokens.ts";
import { rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

const [first] = item(vectors.conversations, 0).steps;
const credit = decode(Credit, fromHex(first?.begins?.credits[0] ?? ""));

/** It knows one code, and fails the test if it is asked for a token. */
function withIssuer(t: TestContext) {
  const roster = rosterOf();
  const issuer = { ...item(roster.listing.machines, 0), url: "http://127.0.0.1:1" };
  t.mock.method(roster, "listed", () => [issuer]);
  t.mock.method(globalThis, "fetch", async (_: string, { headers, body }: RequestInit) => {
    assert.equal((body as Uint8Array).length, 0);
    const code = new Headers(headers).get("Authorization")?.replaceAll("-", "");
    return new Response("", { status: code === "Bearer AB12CD34" ? 422 : 401 });
  });
  return roster;
}

test("a code is tried without buying a token", async (t) => {
  const roster = withIssuer(t);
  await new Wallet(new Purse("AB12-CD34")).tryCode(roster);
  await assert.rejects(new Wallet(new Purse("AB12-CD35")).tryCode(roster), UnknownCode);
});

test("a code is taken as messengers and word processors give it", async (t) => {
  const roster = withIssuer(t);
  const gaps = [..."\u2013\u2011\u2212\u00a0\t"].map((gap) => `AB12${gap}CD34`);
  const labelled = ["Code: AB12-CD34", "Tu código:\nAB12-CD34:"];
  for (const pasted of ["\u200eAB12-CD34\u200b", "\u201cAB12-CD34\u201d.\n", ...gaps, ...labelled])
    await new Wallet(new Purse(pasted)).tryCode(roster);
  for (const wrong of ["...", "\u0416AB12"])
    assert.throws(() => new Wallet(new Purse(wrong)), UnknownCode);
});

test("a token outlives a roster that lacks its key", async () => {
  const purse = new Purse("code");
  const unlisted = { ...credit, token: { ...credit.token, keyId: "0".repeat(64) } };
  const wallet = new Wallet(purse);
  wallet.giveBack([unlisted, credit]);
  assert.deepEqual(await wallet.take(rosterOf(), 1), [credit]);
  assert.deepEqual(purse.read().credits, [unlisted]);
});

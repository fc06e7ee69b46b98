import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, item, toHex } from "../src/base/bytes.ts";
import { TokenKey } from "../src/protocol/tokens.ts";
import vectors from "./vectors.json" with { type: "json" };

test("no token's secret or blinding factor repeats, though the clock stands still", (t) => {
  t.mock.method(Date, "now", () => 0);
  t.mock.method(performance, "now", () => 0);
  t.mock.method(Math, "random", () => 0);
  const draw = () => new TokenKey(fromHex(item(vectors.tokenKeys, 0).key)).newDraw(2);
  const blanks = [...draw().blanks, ...draw().blanks];
  const secrets = blanks.flatMap(({ holderSecret, inverse }) => [holderSecret, inverse].map(toHex));
  assert.equal(new Set(secrets).size, 2 * blanks.length);
});

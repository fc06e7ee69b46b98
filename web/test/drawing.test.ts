/** A long code signs its draw, as in tests/issuer/test_signed_draws.py, and is never shown. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { authorization, plainCode } from "../src/protocol/drawing.ts";

const CODE = "7k2m-9qxd-4trb-owce-h5na-owce-h5na-7k2m-9qxd-4trl";
const blinded = Uint8Array.from({ length: 32 }, (_, at) => at);
const draw = {
  keyId: "0".repeat(64),
  blanks: [{ blinded, holderSecret: blinded, inverse: blinded }],
};

test("a long code signs as the other client does", () => {
  const part = authorization(CODE, 2, draw).slice(56, 96);
  assert.equal(part, "60d903d125f83c5f.0bd8682e3e27f2b89c8bddb");
});

test("only a short code is shown", () => {
  assert.equal(authorization(CODE.slice(0, 24), 2, draw), `Bearer ${CODE.slice(0, 24)}`);
  for (const typed of [CODE, CODE.slice(1), `${CODE}a`])
    assert.match(authorization(typed, 2, draw), /^Bearer _[0-9a-f]{64}\.[0-9a-f]{128}$/);
});

test("a pasted code is read as the other client reads it", () => {
  const file = new URL("../../tests/protocol/pasted_codes.json", import.meta.url);
  for (const { pasted, code } of JSON.parse(readFileSync(file, "utf8")))
    assert.equal(plainCode(pasted), code, pasted);
});

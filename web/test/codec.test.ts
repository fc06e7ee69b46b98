import assert from "node:assert/strict";
import { test } from "node:test";
import { concat } from "../src/base/bytes.ts";
import { type Codec, decode, encode } from "../src/base/codec.ts";
import { PeerFault } from "../src/base/errors.ts";

const anything: Codec<unknown> = { read: (raw) => raw, write: (value) => value };

test("every size of number, text, bytes and array is read", () => {
  const sizes = [0, 15, 16, 31, 32, 255, 256, 65535, 65536];
  const numbers = [...sizes, 2 ** 32, 0.5].flatMap((each) => [each, -each - 1]);
  const lengthy = sizes.map((size) => [
    "x".repeat(size),
    new Uint8Array(size),
    Array(size).fill(1),
  ]);
  const value = [...numbers, null, true, false, ...lengthy];
  assert.deepEqual(decode(anything, encode(anything, value)), value);
});

test("a message that would take far more memory than its bytes is refused", () => {
  const deep = concat(new Uint8Array(1000).fill(0x91), Uint8Array.of(0));
  const wide = concat(Uint8Array.of(0xdd, 0, 0x20, 0, 0), new Uint8Array(2 ** 21).fill(0x90));
  for (const data of [deep, wide]) assert.throws(() => decode(anything, data), PeerFault);
});

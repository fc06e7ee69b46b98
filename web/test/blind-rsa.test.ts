/** Against OpenSSL, which signs what we blind, and checks what we unblind. */

import assert from "node:assert/strict";
import {
  constants,
  generateKeyPairSync,
  privateDecrypt,
  publicEncrypt,
  sign,
  verify,
} from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Bytes, fromHex, item, randomBytes, toHex } from "../src/base/bytes.ts";
import { PeerFault } from "../src/base/errors.ts";
import { blind, MODULUS_BYTES, unblind } from "../src/protocol/blind-rsa.ts";

const { privateKey: key } = generateKeyPairSync("rsa", { modulusLength: 2048 });
const { n = "" } = key.export({ format: "jwk" });
const modulus = BigInt(`0x${toHex(Buffer.from(n, "base64url"))}`);
const pss = { key, padding: constants.RSA_PKCS1_PSS_PADDING, saltLength: 48 };
const raw = { key, padding: constants.RSA_NO_PADDING };
const message = randomBytes(98);
const check = (signature: Bytes) => unblind(modulus, message, signature, Uint8Array.of(1));

test("an unblinded signature is an ordinary one, and not what the signer saw", () => {
  for (let round = 0; round < 50; round++) {
    const { blinded, inverse } = blind(modulus, message);
    const response = privateDecrypt(raw, blinded);
    const signature = unblind(modulus, message, response, inverse);
    assert(verify("sha384", message, pss, signature));
    assert.notEqual(toHex(signature), toHex(response));
  }
});

test("RFC 9578's salts and blinds give its requests, and its responses give its tokens", (t) => {
  const file = new URL("../../tests/protocol/rfc9578_vectors.json", import.meta.url);
  const { shared, vectors } = JSON.parse(readFileSync(file, "utf8"));
  const theirs = BigInt(`0x${shared.pkS.slice(-10 - 2 * MODULUS_BYTES, -10)}`);
  const lots: string[] = [];
  t.mock.method(crypto, "getRandomValues", (lot: Bytes) => {
    lot.set(fromHex((lots.shift() ?? "").padStart(2 * lot.length, "0")));
    return lot;
  });
  for (const number of [1, 2, 3, 4, 5]) {
    const vector = vectors[number];
    const signed = fromHex(vector.token).subarray(0, -MODULUS_BYTES);
    lots.push(vector.salt, vector.blind);
    const { blinded, inverse } = blind(theirs, signed);
    assert.equal(toHex(blinded), vector.token_request.slice(6));
    const signature = unblind(theirs, signed, fromHex(vector.token_response), inverse);
    assert.equal(toHex(signed) + toHex(signature), vector.token);
  }
});

test("a signature is refused if any byte of its padding is wrong, or its message or salt", () => {
  const signature = sign("sha384", message, pss);
  assert.equal(toHex(check(signature)), toHex(signature));
  for (let at = 0; at < MODULUS_BYTES; at++) {
    const padded = publicEncrypt(raw, signature);
    padded[at] = item(padded, at) ^ 1;
    assert.throws(() => check(privateDecrypt(raw, padded)), PeerFault);
  }
  assert.throws(() => check(sign("sha384", randomBytes(98), pss)), PeerFault);
  assert.throws(() => check(sign("sha384", message, { ...pss, saltLength: 32 })), PeerFault);
});

test("a small divisor of the modulus never shows through the blinding", () => {
  const unsound = modulus - (modulus % 6n) + 3n;
  for (let round = 0; round < 100; round++) {
    try {
      assert.notEqual(BigInt(`0x${toHex(blind(unsound, message).blinded)}`) % 3n, 0n);
    } catch (error) {
      assert(error instanceof PeerFault);
    }
  }
});

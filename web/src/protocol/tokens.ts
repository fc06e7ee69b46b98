/**
 * Privacy Pass tokens (RFC 9578, type 2): one buys one answer, and says nothing of who drew it.
 *
 * A token's nonce is the hash of a one-time signing key, so seeing it is not enough to spend it.
 */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import type { Bytes, Id } from "../base/bytes.ts";
import {
  concat,
  equalBytes,
  fromHex,
  item,
  randomBytes,
  split,
  toHex,
  utf8,
} from "../base/bytes.ts";
import { bytes, bytes32, id, list, message, type Of } from "../base/codec.ts";
import { PeerFault } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import { Signer } from "../base/signing.ts";
import { blind, MODULUS_BYTES, unblind } from "./blind-rsa.ts";

export const BATCH_PREFIX = "/tokens/";
export const BATCH_REQUEST_TYPE = "application/x-blindpair-token-requests";
export { MODULUS_BYTES };

const TYPE = Uint8Array.of(0, 2);
const CHALLENGE_DIGEST = sha256(concat(TYPE, utf8("\x00\x09blindpair\x00\x00\x00")));

// The DER around the modulus. The key's id hashes these exact bytes, so no other form is accepted.
const KEY_PREFIX = fromHex(
  "30820152303d06092a864886f70d01010a3030a00d300b0609608648016503040202a11a301806092a864886" +
    "f70d010108300b0609608648016503040202a2030201300382010f003082010a0282010100",
);
const KEY_SUFFIX = fromHex("0203010001");

export const Token = message({
  keyId: id,
  nonce: bytes32,
  signature: bytes(MODULUS_BYTES, MODULUS_BYTES),
});
export type Token = Of<typeof Token>;

/** A token and the secret that spends it. */
export const Credit = message({ token: Token, holderSecret: bytes32 });
export type Credit = Of<typeof Credit>;

/** One token that lacks its signature. `inverse` undoes the blinding. */
const Blank = message({ holderSecret: bytes32, blinded: bytes(), inverse: bytes() });
type Blank = Of<typeof Blank>;

/** A batch being drawn. Sent again as it is, it is not charged for again. */
export const Draw = message({ keyId: id, blanks: list(Blank) });
export type Draw = Of<typeof Draw>;

export function tokenId(token: Token): Bytes {
  return digest("token id", fromHex(token.keyId), token.nonce);
}

/** Take it only from a verified roster: a key shown to one member would mark their tokens. */
export class TokenKey {
  readonly id: Id;
  readonly #modulus: bigint;

  constructor(encoded: Bytes) {
    const modulus = encoded.subarray(KEY_PREFIX.length, KEY_PREFIX.length + MODULUS_BYTES);
    if (!equalBytes(encoded, concat(KEY_PREFIX, modulus, KEY_SUFFIX))) {
      throw new PeerFault("malformed token key");
    }
    if (item(modulus, 0) < 0x80 || item(modulus, MODULUS_BYTES - 1) % 2 === 0) {
      throw new PeerFault("not a 2048-bit RSA modulus");
    }
    this.#modulus = bytesToNumberBE(modulus);
    this.id = toHex(sha256(encoded));
  }

  newDraw(count: number): Draw {
    const blanks = Array.from({ length: count }, () => this.#newBlank());
    return { keyId: this.id, blanks };
  }

  requests(draw: Draw): Bytes {
    const header = concat(TYPE, fromHex(this.id).subarray(-1));
    return concat(...draw.blanks.flatMap((blank) => [header, blank.blinded]));
  }

  finalize(draw: Draw, responses: Bytes): Credit[] {
    if (responses.length !== draw.blanks.length * MODULUS_BYTES) {
      throw new PeerFault("the issuer sent the wrong number of signatures");
    }
    const signatures = split(responses, MODULUS_BYTES);
    return draw.blanks.map((blank, at) => this.#finish(blank, item(signatures, at)));
  }

  #newBlank(): Blank {
    const holderSecret = randomBytes(32);
    return { holderSecret, ...blind(this.#modulus, this.#signedPart(nonceOf(holderSecret))) };
  }

  #finish({ holderSecret, inverse }: Blank, response: Bytes): Credit {
    const nonce = nonceOf(holderSecret);
    const signature = unblind(this.#modulus, this.#signedPart(nonce), response, inverse);
    return { token: { keyId: this.id, nonce, signature }, holderSecret };
  }

  #signedPart(nonce: Bytes): Bytes {
    return concat(TYPE, nonce, CHALLENGE_DIGEST, fromHex(this.id));
  }
}

function nonceOf(holderSecret: Bytes): Bytes {
  return digest("token nonce", fromHex(new Signer(holderSecret).public));
}

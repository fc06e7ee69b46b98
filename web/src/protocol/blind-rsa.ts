/**
 * The client's half of RSABSSA-SHA384-PSS-Deterministic (RFC 9474), for a modulus of 2048 bits.
 *
 * The libraries that offer it need WebCrypto, which a page opened from a bookmark does not have.
 */

import { invert, pow } from "@noble/curves/abstract/modular.js";
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { sha384 } from "@noble/hashes/sha2.js";
import { type Bytes, concat, equalBytes, item, randomBytes } from "../base/bytes.ts";
import { PeerFault } from "../base/errors.ts";

export const MODULUS_BYTES = 256;
const EXPONENT = 65537n;
const HASH_BYTES = 48; // The salt is as long.
const BLOCK_BYTES = MODULUS_BYTES - HASH_BYTES - 1;

const toBytes = (value: bigint): Bytes => numberToBytesBE(value, MODULUS_BYTES);

/** `blinded` goes to the signer. `inverse` stays secret, and undoes the blinding. */
export function blind(modulus: bigint, message: Bytes) {
  const padded = bytesToNumberBE(pad(message, randomBytes(HASH_BYTES)));
  // Twice as long as the modulus, so that the remainder is uniform.
  const factor = bytesToNumberBE(randomBytes(2 * MODULUS_BYTES)) % modulus;
  try {
    invert(padded, modulus); // A divisor that it shared with the modulus would show through.
    const blinded = (padded * pow(factor, EXPONENT, modulus)) % modulus;
    return { blinded: toBytes(blinded), inverse: toBytes(invert(factor, modulus)) };
  } catch {
    throw new PeerFault("the RSA modulus is unsound");
  }
}

/** The signature of `message`, which the signer has never seen. Throws unless it verifies. */
export function unblind(modulus: bigint, message: Bytes, response: Bytes, inverse: Bytes): Bytes {
  const signature = (bytesToNumberBE(response) * bytesToNumberBE(inverse)) % modulus;
  const padded = toBytes(pow(signature, EXPONENT, modulus));
  // Padding again with the same salt checks every byte, and leaves no field to parse.
  const block = masked(padded.subarray(0, BLOCK_BYTES), padded.subarray(BLOCK_BYTES, -1));
  if (!equalBytes(padded, pad(message, block.subarray(-HASH_BYTES)))) {
    throw new PeerFault("the blind signature is wrong");
  }
  return toBytes(signature);
}

/** EMSA-PSS-ENCODE, of RFC 8017. */
function pad(message: Bytes, salt: Bytes): Bytes {
  const hash = sha384(concat(new Uint8Array(8), sha384(message), salt));
  const block = concat(new Uint8Array(BLOCK_BYTES - HASH_BYTES - 1), Uint8Array.of(1), salt);
  const padded = concat(masked(block, hash), hash, Uint8Array.of(0xbc));
  padded[0] = item(padded, 0) & 0x7f; // so that it is below the modulus
  return padded;
}

/** By MGF1. Masking twice gives the block back. */
function masked(block: Bytes, seed: Bytes): Bytes {
  const length = Math.ceil(block.length / HASH_BYTES);
  const mask = concat(
    ...Array.from({ length }, (_, at) => sha384(concat(seed, Uint8Array.of(0, 0, 0, at)))),
  );
  return block.map((byte, at) => byte ^ item(mask, at));
}

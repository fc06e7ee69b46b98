/** What a client derives from an attempt's master seed. */

import { type Bytes, concat, item, type Pair } from "../base/bytes.ts";
import { digest, expand } from "../base/hashing.ts";

const PAD_BYTES = 8;

export function hostSeeds(master: Bytes): Pair<Bytes> {
  const seed = (side: number) => digest("host seed", master, Uint8Array.of(side));
  return [seed(0), seed(1)];
}

/** The mask of each output token: the lowest bytes of the hosts' pads, added. */
export function outputMasks(master: Bytes, answerLength: number): Bytes {
  const pads = (seed: Bytes) => expand("output pads", [seed], PAD_BYTES * answerLength);
  const [seedA, seedB] = hostSeeds(master);
  const [ofA, ofB] = [pads(seedA), pads(seedB)];
  const mask = (_: unknown, at: number) => item(ofA, PAD_BYTES * at) + item(ofB, PAD_BYTES * at);
  return Uint8Array.from({ length: answerLength }, mask);
}

/** The draws' key, a byte for each input token, and three for each draw. Each byte has its own mask. */
export function maskInput(master: Bytes, key: Bytes, tokens: Bytes, draws: Bytes): Bytes {
  const plain = concat(key, tokens, draws);
  const masks = expand("input masks", [master], plain.length);
  return plain.map((byte, at) => byte + item(masks, at));
}

/**
 * A question: a signed manifest, four sealed envelopes, and the masked input.
 *
 * A dealer's envelope holds the master seed. A host's holds its own seed and the input key, which
 * no dealer gets: a dealer knows every mask, so it must never see a masked value.
 */

import { gcm } from "@noble/ciphers/aes.js";
import { type Bytes, concat, type Id, item, type Pair, toHex } from "../base/bytes.ts";
import type { Of } from "../base/codec.ts";
import { bytes, bytes32, bytes64, count, encode, id, list, message, tuple } from "../base/codec.ts";
import { PeerFault } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import type { Signer } from "../base/signing.ts";
import { DRAW_BYTES, KEY_BYTES } from "../model/reference.ts";
import { Job } from "../mpc/job.ts";
import { hostSeeds } from "../mpc/seeds.ts";
import { Committee } from "./committees.ts";
import type { ReplyKey } from "./sealed-tokens.ts";
import { SUITE } from "./suite.ts";

export const SECRET_BYTES = 32;
const TAG_BYTES = 16;
const INPUT_NONCE = new Uint8Array(12); // an input key encrypts one message in its life

const Nonce = bytes(8, 8);
export const Nonces = tuple(Nonce, Nonce, Nonce, Nonce);

export const Terms = message({
  model: id,
  epoch: count,
  job: Job,
  committee: Committee,
  nonces: Nonces,
});
export const Manifest = message({
  terms: Terms,
  holder: id,
  seedHashes: tuple(bytes32, bytes32),
  inputHash: bytes32,
});
type Manifest = Of<typeof Manifest>;

export const Question = message({
  manifest: Manifest,
  signature: bytes64,
  envelopes: list(bytes()),
  sealedInput: bytes(),
});
export type Question = Of<typeof Question>;

/** One-way images of secrets. They let anyone check one host's tags, and show nothing else. */
export const TagOpening = message({ seedImage: bytes32, keyImage: bytes32, inputImage: bytes32 });
export type TagOpening = Of<typeof TagOpening>;

/** Both are fresh from the operating system for every attempt. */
export interface Secrets {
  readonly master: Bytes;
  readonly inputKey: Bytes;
}

export interface Sealed {
  readonly manifest: Id;
  /** What a claim says of the question. */
  readonly claimed: { readonly manifest: Manifest; readonly inputHash: Bytes };
  readonly replyKeys: Pair<ReplyKey>;
  readonly tagOpenings: Pair<TagOpening>;
  /** `sealingKeys` are the members' X25519 keys: hosts A and B, then dealers A and B. */
  question(sealingKeys: readonly Bytes[]): Promise<Question>;
}

export function sealedInputBytes({ inputLength, answerLength }: Job): number {
  return KEY_BYTES + inputLength + DRAW_BYTES * answerLength + TAG_BYTES;
}

export function sealInput(inputKey: Bytes, maskedInput: Bytes): Bytes {
  return gcm(inputKey, INPUT_NONCE).encrypt(maskedInput);
}

export function sealQuestion(
  terms: Of<typeof Terms>,
  holder: Signer,
  secrets: Secrets,
  maskedInput: Bytes,
): Sealed {
  const { master, inputKey } = secrets;
  const [seedA, seedB] = hostSeeds(master);
  const [keyImage, inputImage] = [image(inputKey), image(inputKey, maskedInput)];
  const tagOpening = (seed: Bytes) => ({ seedImage: image(seed), keyImage, inputImage });
  const manifest: Manifest = {
    terms,
    holder: holder.public,
    seedHashes: [commitment(image(seedA)), commitment(image(seedB))],
    inputHash: commitment(keyImage, inputImage),
  };
  const manifestId = digest("manifest", encode(Manifest, manifest));
  const replyKey = (seed: Bytes) => ({
    pad: digest("reply pad", manifestId, inputKey),
    tag: digest("reply key", manifestId, image(seed), keyImage),
  });
  const sealedInput = sealInput(inputKey, maskedInput);
  const contents = [concat(seedA, inputKey), concat(seedB, inputKey), master, master];
  return {
    manifest: toHex(manifestId),
    claimed: { manifest, inputHash: digest("sealed input", sealedInput) },
    replyKeys: [replyKey(seedA), replyKey(seedB)],
    tagOpenings: [tagOpening(seedA), tagOpening(seedB)],
    question: async (sealingKeys) => ({
      manifest,
      signature: holder.sign("question", manifestId),
      envelopes: await Promise.all(
        contents.map((each, seat) => envelope(item(sealingKeys, seat), manifestId, seat, each)),
      ),
      sealedInput,
    }),
  };
}

function image(...secrets: Bytes[]): Bytes {
  return digest("image", ...secrets);
}

function commitment(...images: Bytes[]): Bytes {
  return digest("commitment to images", ...images);
}

async function envelope(
  key: Bytes,
  manifestId: Bytes,
  seat: number,
  contents: Bytes,
): Promise<Bytes> {
  const info = digest("envelope", manifestId, Uint8Array.of(seat));
  try {
    const sealed = await SUITE.Seal(await SUITE.DeserializePublicKey(key), contents, { info });
    return concat(sealed.encapsulatedSecret, sealed.ciphertext);
  } catch {
    throw new PeerFault("a committee member's sealing key is unusable");
  }
}

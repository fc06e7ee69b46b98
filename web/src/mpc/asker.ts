/** The client's part of the engine: mask what goes in, unmask what comes out. */

import { type Bytes, concat, item, littleEndian } from "../base/bytes.ts";
import { PeerFault } from "../base/errors.ts";
import { expand } from "../base/hashing.ts";
import type { Job } from "./job.ts";
import { maskInput, outputMasks } from "./seeds.ts";
import { type Alphabet, inTokens, tokenize } from "./tokenizer.ts";

const DRAW_BYTES = 3;
const PIECE_VALUES = 2 ** 7;
const COOLING_STEPS = 8;

/**
 * `seed` only samples the answer. The committee is asked for `length` tokens, and only the client knows
 * that those past `maxTokens` are padding.
 */
export interface Query {
  readonly prompt: string;
  readonly seed: bigint;
  readonly maxTokens: number;
  readonly length: number;
  /** 1 if it is left out. Like the seed, it reaches the committee only under masks. */
  readonly temperature?: number;
}

/** Throws `BadInput` if the model could not answer `query`. */
export function jobOf(query: Query, given: number): Job {
  const padded = tokenize(query.prompt, query.maxTokens);
  return { inputLength: padded.length + given, answerLength: query.length - given };
}

/** One attempt at the tokens that follow `given`. `master` is fresh from the operating system. */
export class Asker {
  readonly #alphabet: Alphabet;
  readonly #outputMasks: Bytes;
  readonly job: Job;
  readonly maskedInput: Bytes;

  constructor(alphabet: Alphabet, query: Query, given: string, master: Bytes) {
    const prompt = inTokens(alphabet, tokenize(query.prompt, query.maxTokens));
    const tokens = concat(
      prompt,
      Uint8Array.from(given, (token) => token.charCodeAt(0)),
    );
    this.#alphabet = alphabet;
    this.job = jobOf(query, given.length);
    this.maskedInput = maskInput(master, tokens, draws(query).slice(DRAW_BYTES * given.length));
    this.#outputMasks = outputMasks(master, this.job.answerLength);
  }

  /** This attempt's token at `index`. Call it only once both hosts vouch for `masked`. */
  unmask(index: number, masked: number): string {
    const token = this.#alphabet.tokens[(masked - item(this.#outputMasks, index)) & 255];
    if (token === undefined) {
      throw new PeerFault("both hosts vouched for a token that the model cannot produce");
    }
    return String.fromCharCode(token);
  }
}

/**
 * Each draw is three pieces: the two halves of a fraction, and a dither. Their bytes' top bits
 * spell the temperature, which is the nearest of the eight from 1 down to 8/15.
 */
function draws(query: Query): Bytes {
  const stream = expand("sampling", [littleEndian(query.seed, 8)], DRAW_BYTES * query.length);
  const temperature = Math.min(Math.max(query.temperature ?? 1, 8 / 15), 1);
  const cooling = Math.round(COOLING_STEPS / temperature) - COOLING_STEPS;
  const topBit = (at: number) => (cooling >> (at % DRAW_BYTES)) & 1;
  return stream.map((byte, at) => (byte % PIECE_VALUES) + topBit(at) * PIECE_VALUES);
}

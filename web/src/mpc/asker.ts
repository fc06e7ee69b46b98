/** The client's part of the engine: mask what goes in, unmask what comes out. */

import { type Bytes, concat, item } from "../base/bytes.ts";
import { DRAW_BYTES, draws } from "../model/reference.ts";
import { type Alphabet, inTokens, MOST_PROMPT_BYTES, tokenize } from "../model/tokenizer.ts";
import type { Job } from "./job.ts";
import { maskInput, outputMasks } from "./seeds.ts";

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

/**
 * One attempt at the tokens that follow `given`, up to `stop`. `master` is fresh from the operating
 * system.
 */
export class Asker {
  readonly #alphabet: Alphabet;
  readonly #outputMasks: Bytes;
  readonly job: Job;
  readonly maskedInput: Bytes;

  constructor(alphabet: Alphabet, query: Query, given: string, stop: number, master: Bytes) {
    // The caller has checked that the prompt is not too long for its model.
    const prompt = inTokens(alphabet, tokenize(query.prompt, query.maxTokens, MOST_PROMPT_BYTES));
    const tokens = concat(
      prompt,
      Uint8Array.from(given, (token) => token.charCodeAt(0)),
    );
    this.#alphabet = alphabet;
    this.job = { inputLength: tokens.length, answerLength: stop - given.length };
    const { key, pieces } = draws(query.seed, stop, query.temperature);
    this.maskedInput = maskInput(master, key, tokens, pieces.slice(DRAW_BYTES * given.length));
    this.#outputMasks = outputMasks(master, this.job.answerLength);
  }

  /** This attempt's token at `index`, or null if both hosts vouched for one that the model lacks. */
  unmask(index: number, masked: number): string | null {
    const token = this.#alphabet.tokens[(masked - item(this.#outputMasks, index)) & 255];
    return token === undefined ? null : String.fromCharCode(token);
  }
}

/**
 * The device's own check on a committee. Two of its members together can forge past the MACs, so
 * each output token is compared with the plaintext reference before it is shown.
 *
 * The replay only accepts or rejects, and never supplies output. It is possible only for a small model.
 */

import type { Bytes } from "../base/bytes.ts";
import type { Model } from "../model/model.ts";
import { continuation, draws } from "../model/reference.ts";
import { inTokens, tokenize } from "../model/tokenizer.ts";
import type { Query } from "../mpc/asker.ts";

export class Replay {
  readonly #due: Bytes;

  /** `due` is what `replay` gave. */
  constructor(due: Bytes) {
    this.#due = due;
  }

  accepts(index: number, token: string): boolean {
    return token.charCodeAt(0) === this.#due[index];
  }
}

/**
 * The tokens that are due. It can take seconds, so run it where it cannot delay a poll.
 *
 * It covers the padding and what follows an end token. Otherwise colluders could find where the
 * answer ends, by seeing which forgeries are let through.
 */
export function replay(model: Model, query: Query): Bytes {
  const padded = tokenize(query.prompt, query.maxTokens, model.longestPrompt);
  const prompt = inTokens(model.alphabet, padded);
  return continuation(model, prompt, draws(query.seed, query.length, query.temperature));
}

/** A question as sealed for one committee: fresh seeds, and the keys to its output. */

import { type Bytes, type Id, item, type Pair } from "../base/bytes.ts";
import { expected } from "../base/errors.ts";
import type { Signer } from "../base/signing.ts";
import { Asker, type Query } from "../mpc/asker.ts";
import {
  type Fetch,
  type Offer,
  type Stream,
  signMismatch,
  type TagMismatch,
} from "../protocol/polls.ts";
import { type Question, type Sealed, type Secrets, sealQuestion } from "../protocol/question.ts";
import { isAuthentic, openToken, SEALED_TOKEN_BYTES } from "../protocol/sealed-tokens.ts";
import type { Choice } from "./shortlist.ts";

/** An attempt at the output that follows `given`. */
export class Attempt {
  readonly #asker: Asker;
  readonly #sealed: Sealed;
  readonly #start: number;
  readonly #holder: Signer;
  readonly choice: Choice;
  readonly offer: Offer;
  /** `null` if a member published a key that nothing can be sealed to. */
  readonly question: Promise<Question | null>;
  isSpoilt = false;
  objection: TagMismatch | null = null;

  constructor(
    query: Query,
    given: string,
    choice: Choice,
    offer: Offer,
    holder: Signer,
    secrets: Secrets,
  ) {
    const { roster, rules, committee, members } = choice;
    const asker = new Asker(rules.alphabet, query, given, secrets.master);
    const model = rules.modelDigest;
    const terms = { model, epoch: roster.epoch, job: asker.job, committee, nonces: offer.nonces };
    this.#asker = asker;
    this.#sealed = sealQuestion(terms, holder, secrets, asker.maskedInput);
    this.#start = given.length;
    this.#holder = holder;
    this.choice = choice;
    this.offer = offer;
    this.question = this.#sealed
      .question(members.map(({ sealingKey }) => sealingKey))
      .catch((error) => {
        expected(error);
        return null;
      });
  }

  get manifest(): Id {
    return this.#sealed.manifest;
  }

  fetch(have: number): Fetch {
    return { manifest: this.manifest, index: have - this.#start };
  }

  /**
   * What `stream` adds to an answer of `have` tokens, up to the first token that is wrong.
   * After a wrong one it reads no more, so a forger gets a single guess.
   */
  read(stream: Stream, have: number): string {
    const shorter = Math.min(...stream.sealed.map(({ length }) => length));
    const end = stream.index + Math.floor(shorter / SEALED_TOKEN_BYTES);
    let [text, index] = ["", have - this.#start];
    if (this.isSpoilt || index < stream.index) return text;
    try {
      for (; index < Math.min(end, this.#asker.job.answerLength); index++) {
        const masked = openToken(this.#sealed.replyKeys, index, sealedAt(stream, index));
        text += this.#asker.unmask(index, masked);
      }
    } catch (error) {
      expected(error);
      this.isSpoilt = true;
      this.objection = this.#mismatch(sealedAt(stream, index), index);
    }
    return text;
  }

  /** Our signature can open a host's view, so it goes only on a tag that is really wrong. */
  #mismatch(sealed: Pair<Bytes>, index: number): TagMismatch | null {
    const side = this.#sealed.replyKeys.findIndex(
      (key, side) => !isAuthentic(key, index, item(sealed, side)),
    );
    return side < 0
      ? null
      : signMismatch(this.#holder, this.manifest, side, index, item(sealed, side));
  }
}

function sealedAt(stream: Stream, index: number): Pair<Bytes> {
  const start = (index - stream.index) * SEALED_TOKEN_BYTES;
  const cut = (sealed: Bytes) => sealed.subarray(start, start + SEALED_TOKEN_BYTES);
  return [cut(stream.sealed[0]), cut(stream.sealed[1])];
}

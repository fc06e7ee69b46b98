/** A question as sealed for one committee: fresh seeds, and the reading of its output. */

import { type Bytes, type Id, item, type Pair } from "../base/bytes.ts";
import { expected } from "../base/errors.ts";
import type { Signer } from "../base/signing.ts";
import { Asker, type Query } from "../mpc/asker.ts";
import type { Rules } from "../protocol/config.ts";
import {
  type Claim,
  type Fetch,
  type Offer,
  type Stream,
  signAdoption,
  signMismatch,
  type TagMismatch,
} from "../protocol/polls.ts";
import { type Question, type Sealed, type Secrets, sealQuestion } from "../protocol/question.ts";
import { isAuthentic, openToken, SEALED_TOKEN_BYTES } from "../protocol/sealed-tokens.ts";
import type { Ticket } from "../protocol/tickets.ts";
import type { Replay } from "./replay.ts";
import type { Choice, Shortlist } from "./shortlist.ts";

/** What the attempts at one answer have in common. */
export interface Occasion {
  readonly query: Query;
  readonly model: Rules;
  /** Of this query. It is null only if the rules say that the model is too large. */
  readonly replay: Replay;
  readonly shortlist: Shortlist;
  readonly entropy: (size: number) => Bytes;
}

/** An attempt at the tokens that follow `given`, up to `stop`. */
export class Attempt {
  readonly #asker: Asker;
  readonly #replay: Replay;
  readonly #sealed: Sealed;
  readonly start: number;
  readonly #holder: Signer;
  readonly stop: number;
  readonly choice: Choice;
  /** `null` if a member published a key that nothing can be sealed to. */
  readonly question: Promise<Question | null>;
  isSpoilt = false; // by a wrong token, after which nothing more is read
  isForged = false; // Both hosts vouched for that token.
  objection: TagMismatch | null = null;
  readonly ticket: Ticket;
  isSaved = false; // its ticket, as a gateway has said
  moves = 0; // to another gateway, since it was sealed

  constructor(
    { query, model, replay, shortlist }: Occasion,
    given: string,
    stop: number,
    choice: Choice,
    { nonces }: Offer,
    holder: Signer,
    secrets: Secrets,
    ticket: Ticket,
  ) {
    const { roster, committee, members } = choice;
    const asker = new Asker(model.alphabet, query, given, stop, secrets.master);
    const terms = {
      model: model.modelDigest,
      epoch: roster.epoch,
      job: asker.job,
      committee,
      nonces,
    };
    this.#asker = asker;
    this.#replay = replay;
    this.#sealed = sealQuestion(terms, holder, secrets, asker.maskedInput);
    this.start = given.length;
    this.#holder = holder;
    this.stop = stop;
    this.ticket = ticket;
    this.choice = choice;
    // A member may have lost the key that it had in the committee's own epoch.
    this.question = this.#sealed
      .question(members.map((member) => shortlist.roster.entryFor(member).sealingKey))
      .catch((error) => {
        expected(error);
        return null;
      });
  }

  get manifest(): Id {
    return this.#sealed.manifest;
  }

  fetch(have: number): Fetch {
    return { manifest: this.manifest, index: have - this.start };
  }

  /** It lets that gateway adopt the attempt, until we next move. */
  claim(gateway: Id): Claim {
    const [{ number, length }, turn] = [this.ticket, this.moves];
    const signature = signAdoption(this.#holder, gateway, this.manifest, turn);
    return { ...this.#sealed.claimed, number, length, turn, signature };
  }

  /**
   * What `stream` adds to an answer of `have` tokens, up to the first token that is wrong.
   * After a wrong one it reads no more, so a forger gets a single guess.
   */
  read(stream: Stream, have: number): string {
    const shorter = Math.min(...stream.sealed.map(({ length }) => length));
    const end = stream.index + Math.floor(shorter / SEALED_TOKEN_BYTES);
    let [text, index] = ["", have - this.start];
    if (index < stream.index) return text;
    for (; index < Math.min(end, this.stop - this.start) && !this.isSpoilt; index++) {
      text += this.#open(sealedAt(stream, index), index);
    }
    return text;
  }

  /** The token, or nothing if it is wrong. */
  #open(sealed: Pair<Bytes>, index: number): string {
    try {
      const token = this.#asker.unmask(index, openToken(this.#sealed.replyKeys, index, sealed));
      if (token && this.#replay.accepts(this.start + index, token)) return token;
      this.isForged = true;
    } catch (error) {
      expected(error);
      this.objection = this.#mismatch(sealed, index);
    }
    this.isSpoilt = true;
    return "";
  }

  /** Our signature can open a host's view, so it goes only on a tag that is really wrong. */
  #mismatch(sealed: Pair<Bytes>, index: number): TagMismatch | null {
    const side = this.#sealed.replyKeys.findIndex(
      (key, side) => !isAuthentic(key, index, item(sealed, side)),
    );
    if (side < 0) return null;
    const opening = item(this.#sealed.tagOpenings, side);
    return signMismatch(this.#holder, this.manifest, side, index, item(sealed, side), opening);
  }
}

function sealedAt(stream: Stream, index: number): Pair<Bytes> {
  const start = (index - stream.index) * SEALED_TOKEN_BYTES;
  const cut = (sealed: Bytes) => sealed.subarray(start, start + SEALED_TOKEN_BYTES);
  return [cut(stream.sealed[0]), cut(stream.sealed[1])];
}

/**
 * One question, for all the times that it is asked: its committees, and a request for each opinion.
 *
 * There is no I/O here. Each try calls `prepare`, `begin`, `nextPiece` as replies come, and `stop`.
 */

import { type Bytes, item } from "../base/bytes.ts";
import { type BlindpairError, Refused } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import type { Query } from "../mpc/asker.ts";
import type { Roster } from "../protocol/roster.ts";
import type { Credit } from "../protocol/tokens.ts";
import { Disagreed, Failed } from "./events.ts";
import { Request } from "./request.ts";
import { Shortlist } from "./shortlist.ts";

export class Question {
  readonly #roster: Roster;
  #shortlist: Shortlist | null = null;
  readonly #entropy: (size: number) => Bytes;
  #query: Query | null = null;
  #opinions = 1;
  #given = 0; // output tokens that the reader has had, in this try
  isAnswered = false;
  requests: Request[] = [];

  constructor(roster: Roster, entropy: (size: number) => Bytes) {
    this.#roster = roster;
    this.#entropy = entropy;
  }

  get alphabet() {
    return this.#roster.config.rules.alphabet;
  }

  get creditsNeeded(): number {
    return this.#opinions - this.requests.filter((request) => !request.needsCredit).length;
  }

  /** With another seed or length it is another answer, and only the committees stay. */
  prepare(query: Query, opinions: number): void {
    const terms = ["seed", "maxTokens", "temperature"] as const;
    const isSame = terms.every((term) => query[term] === this.#query?.[term]);
    if (!isSame || opinions !== this.#opinions) this.requests = [];
    this.#query = query;
    this.#opinions = opinions;
    this.#given = 0;
  }

  begin(taken: readonly Credit[], nowS: number): void {
    const query = this.#query;
    if (!query) throw new Error("the question is not prepared");
    // A refused token is the wallet's next, so a kept wallet draws the same after a reload.
    this.#shortlist ??= new Shortlist(
      this.#roster,
      digest("shortlist", item(taken, 0).holderSecret),
    );
    let used = 0;
    for (const request of this.requests) {
      request.resume(request.needsCredit ? item(taken, used++) : request.credit, nowS);
    }
    const claims = new Map();
    const occasion = { query, shortlist: this.#shortlist, entropy: this.#entropy, claims };
    this.requests.push(...taken.slice(used).map((credit) => new Request(occasion, credit, nowS)));
  }

  /** What all opinions have added, which may be nothing yet. Throws once there will be no more. */
  nextPiece(): string {
    const texts = this.requests.map((request) => request.text.slice(this.#given));
    const text = commonStart(texts);
    this.#given += text.length;
    this.isAnswered = this.#given === this.#query?.maxTokens;
    if (text) return text;
    if (texts.every(Boolean)) {
      this.#query = null; // neither answer is worth continuing
      throw new Disagreed("the two committees disagree, so one of them is cheating");
    }
    const error = this.#error();
    if (error) throw error;
    return "";
  }

  /** End this try. Returns the credit tokens that may be used for any other question. */
  stop(): Credit[] {
    // If the reader left, the committee will finish and be paid.
    if (!this.requests.some(({ error }) => error)) this.#query = null;
    for (const request of this.requests) {
      if (!request.isWhole) request.stop("the answer was abandoned");
    }
    return this.requests.filter(({ state }) => state === "refused").map(({ credit }) => credit);
  }

  #error(): BlindpairError | null {
    const error = this.requests.find((request) => request.error)?.error ?? null;
    const isFree = this.requests.every(({ state }) => state === "unspent" || state === "refused");
    if (!(error instanceof Refused) || isFree) return error;
    return new Failed("one of the two opinions could not be had; the other may be charged");
  }
}

function commonStart(texts: readonly string[]): string {
  const first = item(texts, 0);
  let length = 0;
  while (length < first.length && texts.every((text) => text[length] === first[length])) length++;
  return first.slice(0, length);
}

/**
 * One answer, for all the times that it is asked for: a request for each opinion.
 *
 * There is no I/O here. Each try calls `begin`, `nextPiece` as replies come, and `stop`.
 */

import { type Bytes, item } from "../base/bytes.ts";
import { type BlindpairError, Refused } from "../base/errors.ts";
import type { Query } from "../mpc/asker.ts";
import type { Credit } from "../protocol/tokens.ts";
import { Disagreed, Unconfirmed } from "./events.ts";
import { type Occasion, Request } from "./request.ts";
import type { Shortlist } from "./shortlist.ts";

export class Question {
  #occasion: Occasion;
  readonly #opinions: number;
  #given = 0; // output tokens that the reader has had, in this try
  #isGivenUp = false;
  isAnswered = false;
  readonly requests: Request[] = [];

  constructor(
    query: Query,
    opinions: number,
    shortlist: Shortlist,
    entropy: (size: number) => Bytes,
  ) {
    this.#occasion = { query, shortlist, entropy };
    this.#opinions = opinions;
  }

  get rules() {
    return this.#occasion.shortlist.rules;
  }

  get creditsNeeded(): number {
    return this.#opinions - this.requests.filter((request) => !request.needsCredit).length;
  }

  /** Whether it holds a credit token or some output that another try could use. */
  get canContinue(): boolean {
    return !this.#isGivenUp && this.requests.some((each) => each.output || !each.needsCredit);
  }

  /** Another model gives another answer, on the same credit tokens. */
  changeModel(shortlist: Shortlist, query = this.#occasion.query): void {
    this.#occasion = { ...this.#occasion, query, shortlist };
    for (const request of this.requests) request.changeModel(this.#occasion);
  }

  begin(taken: readonly Credit[], nowS: number): void {
    this.#given = 0;
    let used = 0;
    for (const request of this.requests) {
      request.resume(request.needsCredit ? item(taken, used++) : request.credit, nowS);
    }
    for (const credit of taken.slice(used)) {
      const request = new Request(this.#occasion, credit, nowS);
      for (const first of this.requests) [first.other, request.other] = [request, first];
      this.requests.push(request);
    }
  }

  /**
   * What all opinions have added, which may be nothing yet. Throws once there will be no more.
   *
   * The last token waits for the padding. Otherwise what the reader does next would show a gateway,
   * which can hand over one token at a time, where the padding begins.
   */
  nextPiece(): string {
    const { length, maxTokens } = this.#occasion.query;
    const agreed = this.#agreed();
    this.isAnswered = agreed.length === length;
    const text = agreed.slice(this.#given, this.isAnswered ? maxTokens : maxTokens - 1);
    this.#given += text.length;
    if (text) return text;
    if (this.#hasDisagreed()) {
      throw new Disagreed("the two committees disagree, so one of them is cheating");
    }
    const error = this.#error();
    if (error) throw error;
    return "";
  }

  /** End this try. Returns the credit tokens that may be used for any other question. */
  stop(): Credit[] {
    // If the reader left after the question did, the committee will finish and be paid.
    const hasLeft = this.requests.some((request) => request.hasLeft);
    const isAbandoned = hasLeft && !this.requests.some(({ error }) => error);
    for (const request of this.requests) request.stop("the answer was abandoned");
    this.#isGivenUp = isAbandoned || this.isAnswered || this.#hasDisagreed();
    return this.requests.filter(({ state }) => state === "refused").map(({ credit }) => credit);
  }

  #agreed(): string {
    return commonStart(this.requests.map(({ output }) => output));
  }

  #hasDisagreed(): boolean {
    const { length } = this.#agreed();
    return this.requests.every(({ output }) => output.length > length);
  }

  #error(): BlindpairError | null {
    const error = this.requests.find((request) => request.error)?.error ?? null;
    if (!(error instanceof Refused) || this.requests.every(({ isFree }) => isFree)) return error;
    const reason = "one of the two opinions could not be had, and the other may be charged";
    return new Unconfirmed(reason, error.retryAfterS);
  }
}

function commonStart(texts: readonly string[]): string {
  const first = item(texts, 0);
  let length = 0;
  while (length < first.length && texts.every((text) => text[length] === first[length])) length++;
  return first.slice(0, length);
}

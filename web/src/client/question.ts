/**
 * One answer, for all the times that it is asked for.
 *
 * There is no I/O here. Each try calls `begin`, `nextPiece` as replies come, and `stop`.
 */

import { item } from "../base/bytes.ts";
import { alwaysWhole, roundDown, roundUp } from "../protocol/lengths.ts";
import { MARK_BYTES, openBy, ownMark } from "../protocol/tickets.ts";
import type { Credit } from "../protocol/tokens.ts";
import type { Occasion } from "./attempt.ts";
import { Book } from "./book.ts";
import { Request } from "./request.ts";

export class Question {
  occasion: Occasion;
  #given = 0; // output tokens that the reader has had, in this try
  #isGivenUp = false;
  isAnswered = false;
  request: Request | null = null; // until the first try

  constructor(occasion: Occasion) {
    this.occasion = occasion;
  }

  get creditsNeeded(): number {
    return Number(this.request?.needsCredit ?? true);
  }

  /** Whether another try could use its credit token, or its output. */
  get canContinue(): boolean {
    return !this.#isGivenUp && Boolean(this.request?.output || this.request?.book.hasSigned);
  }

  /**
   * Between two tries. Another model or seed gives another answer, on the next tickets.
   *
   * Admission takes those with no test of pace, so a part may take no more exchanges than the
   * earlier try's did, while there are tickets enough.
   */
  startAfresh(occasion: Occasion): void {
    const [earlier, { model, query }] = [this.request, this.occasion];
    this.occasion = occasion;
    if (!earlier) return;
    this.request = new Request(occasion, earlier.book);
    const whole = earlier.longest === query.length ? alwaysWhole(model.exchangesPerToken) : 0;
    const exchanges = model.exchangesPerToken * Math.max(earlier.longest, whole);
    const [{ length }, { exchangesPerToken, deadlineS }] = [occasion.query, occasion.model];
    if (length <= Math.max(exchanges / exchangesPerToken, alwaysWhole(exchangesPerToken))) return;
    const least = roundUp(length / openBy(deadlineS));
    this.request.longest = Math.max(roundDown(exchanges / exchangesPerToken), least);
  }

  /** `taken` are the `creditsNeeded`. Without `inParts`, a long answer may be `TooLong`. */
  begin(taken: readonly Credit[], nowS: number, inParts: boolean): Request {
    this.#given = 0;
    if (!this.request) this.request = new Request(this.occasion, this.#bookOf(item(taken, 0)));
    else if (this.request.needsCredit) this.request.book = this.#bookOf(item(taken, 0));
    this.request.begin(nowS, inParts);
    return this.request;
  }

  /**
   * What has been added, which may be nothing yet. Throws once there will be no more.
   *
   * The last token waits for the padding. Otherwise what the reader does next would show a gateway,
   * which can hand over one token at a time, where the padding begins.
   */
  nextPiece(): string {
    const { length, maxTokens } = this.occasion.query;
    const { output = "", error } = this.request ?? {};
    this.isAnswered = output.length === length;
    const text = output.slice(this.#given, this.isAnswered ? maxTokens : maxTokens - 1);
    this.#given += text.length;
    if (error && !text) throw error;
    return text;
  }

  /** End this try. Returns its credit token, if that may be used for any other question. */
  stop(): Credit[] {
    const { request } = this;
    if (!request) return [];
    // If the reader left after the question did, the committee will finish and be paid.
    const isAbandoned = request.hasLeft && !request.error;
    request.stop("the answer was abandoned");
    this.#isGivenUp = isAbandoned || this.isAnswered;
    return request.book.isFree ? [request.book.credit] : [];
  }

  #bookOf(credit: Credit): Book {
    return new Book(credit, ownMark(credit, this.occasion.entropy(MARK_BYTES)));
  }
}

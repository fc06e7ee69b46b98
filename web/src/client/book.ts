/**
 * A credit token in its holder's hands: which ticket to sign, and whether it may have been charged.
 *
 * Gateways may lie about both, so nothing here depends on their word for longer than one poll.
 */

import { type Bytes, equalBytes } from "../base/bytes.ts";
import { Signer } from "../base/signing.ts";
import type { Acceptance } from "../protocol/polls.ts";
import {
  isSignedBy,
  type Members,
  type NotNow,
  openBy,
  opensAfterS,
  ownMark,
  signTicket,
  TICKETS,
  type Ticket,
} from "../protocol/tickets.ts";
import type { Credit } from "../protocol/tokens.ts";

/** It serves one question, and `mark` is drawn for that. `nowS` is any steady clock. */
export class Book {
  readonly credit: Credit;
  readonly holder: Signer;
  acceptance: Acceptance | null = null; // the latest, for other gateways to honour
  isCharged = false; // A gateway has said so.
  isVoid = false; // It can buy nothing for this question.
  isCalledExpired = false; // by a gateway, which alone proves nothing
  #next = 0; // by the last word of any gateway
  #firstSignedAtS: number | null = null;
  readonly #mark: Bytes;

  constructor(credit: Credit, mark: Bytes) {
    this.#mark = mark;
    this.credit = credit;
    this.holder = new Signer(credit.holderSecret);
  }

  /** Whether it can pay for another question. Whoever has one of its tickets can charge it. */
  get isFree(): boolean {
    return !(this.hasSigned || this.isVoid);
  }

  get hasSigned(): boolean {
    return this.#firstSignedAtS !== null;
  }

  /**
   * Never one that has yet to open, or a lying gateway could collect the whole book.
   * If the next is not open we offer the highest that is, since we may have been misinformed.
   */
  number(nowS: number): number {
    return Math.min(this.#next, openBy(this.#ageS(nowS)) - 1);
  }

  /**
   * For the next ticket, if the last gateway was truthful. It is only ever a hint.
   * We have signed none that has yet to open, so no lie makes it longer than the wait for those.
   */
  waitS(nowS: number): number {
    const number = Math.min(this.#next, openBy(this.#ageS(nowS)), TICKETS - 1);
    return Math.max(0, opensAfterS(number) - this.#ageS(nowS));
  }

  sign(length: number, members: Members, nowS: number): Ticket {
    this.#firstSignedAtS ??= nowS;
    const number = this.number(nowS);
    return signTicket(this.holder, { number, length, members, mark: this.#mark, receipt: null });
  }

  noteSaved(ticket: Ticket): void {
    this.isCharged = true;
    this.#next = ticket.number + 1;
  }

  /**
   * A ticket that our key signed for another question shows that the token is spent. A gateway could
   * have kept a copy's ticket unsaved. So it counts only until ours is saved, after which it would
   * have us pay twice.
   */
  noteNotNow({ number, first, mark }: NotNow): void {
    this.#next = number;
    if (first && !equalBytes(first.mark, this.#mark) && !this.isCharged) {
      this.isVoid = isSignedBy(first, this.holder.public);
    } else if (mark && !equalBytes(mark, this.#mark) && !this.isCharged) {
      this.isVoid = equalBytes(mark, ownMark(this.credit, mark));
    }
  }

  #ageS(nowS: number): number {
    return nowS - (this.#firstSignedAtS ?? nowS);
  }
}

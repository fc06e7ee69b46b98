/**
 * A credit token in its holder's hands: which ticket to sign, and whether it may have been charged.
 *
 * Gateways may lie about both, so nothing here depends on their word for longer than one poll.
 */

import { type Bytes, equalBytes } from "../base/bytes.ts";
import { Signer } from "../base/signing.ts";
import { LONGEST_ANSWER } from "../model/tokenizer.ts";
import type { Acceptance } from "../protocol/polls.ts";
import {
  isSignedBy,
  LAST_TURN,
  type Members,
  type NotNow,
  openBy,
  opensAfterS,
  ownMark,
  type Receipt,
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
  #turn = 0; // of the last ticket that it signed
  #last = 0; // that one's number
  readonly #taken = new Map<number | null, number>(); // output tokens, by their ticket's number
  #reading: number | null = null; // the ticket on which more may be taken

  constructor(credit: Credit, mark: Bytes) {
    this.#mark = mark;
    this.credit = credit;
    this.holder = new Signer(credit.holderSecret);
  }

  /** Whether it can pay for another question. Whoever has one of its tickets can charge it. */
  get isFree(): boolean {
    return !(this.hasSigned || this.isVoid);
  }

  /** Output of the last attempt that was accepted. After its receipt, more would go unpaid. */
  get mayTake(): boolean {
    return this.#reading !== null;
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
    const receipt = this.#receipt(number);
    return signTicket(this.holder, { number, length, members, mark: this.#mark, receipt });
  }

  #receipt(number: number): Receipt {
    if (this.#reading === number - 1) this.#reading = null;
    const taken = Math.min(this.#taken.get(number - 1) ?? 0, LONGEST_ANSWER);
    if (number !== this.#last) this.#turn = Math.min(this.#turn + 1, LAST_TURN);
    this.#last = number;
    return { turn: this.#turn, taken };
  }

  noteTaken(count: number): void {
    this.#taken.set(this.#reading, (this.#taken.get(this.#reading) ?? 0) + count);
  }

  noteSaved(ticket: Ticket): void {
    this.isCharged = true;
    this.#next = ticket.number + 1;
    this.#reading = ticket.number;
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

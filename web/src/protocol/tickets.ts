/**
 * What a credit token buys: a book of numbered tickets, each of which starts one attempt.
 * This is the holder's half of the rule. blindpair/protocol/tickets.py has the ledger's.
 */

import type { Bytes, Id } from "../base/bytes.ts";
import type { Of } from "../base/codec.ts";
import {
  bytes,
  bytes64,
  count,
  encode,
  id,
  message,
  oneOf,
  optional,
  tuple,
  within,
} from "../base/codec.ts";
import { isSigned, type Signer } from "../base/signing.ts";
import { LONGEST_ANSWER } from "../model/tokenizer.ts";

const OPENS_AFTER_S = [
  ...[0, 0, 0, 0, 16, 32, 64, 128, 256, 512],
  ...[11, 13, 15, 17, 19, 21].map((power) => 2 ** power),
];
export const TICKETS = OPENS_AFTER_S.length;

/** Hosts A and B, then dealers A and B. */
const Members = tuple(id, id, id, id);
export type Members = Of<typeof Members>;

export const MARK_BYTES = 8;
const Mark = bytes(MARK_BYTES, MARK_BYTES);

/**
 * `length` counts all the output tokens still to come, also those of later parts.
 * The holder draws `mark` once for its question, and a record takes no ticket with another.
 */
export const Ticket = message({
  number: within(0, TICKETS - 1),
  length: within(1, LONGEST_ANSWER),
  members: Members,
  mark: Mark,
  signature: bytes64,
});
export type Ticket = Of<typeof Ticket>;
const Signed = tuple(count, count, Members, Mark);

/** The ledger's refusal: ticket `number` is next, in `waitS`. `first` is the one that made the charge. */
export const NotNow = message({
  tag: oneOf("not-now"),
  number: count,
  waitS: count,
  first: optional(Ticket),
});
export type NotNow = Of<typeof NotNow>;

export function signTicket(
  holder: Signer,
  number: number,
  length: number,
  members: Members,
  mark: Bytes,
) {
  const signature = holder.sign("ticket", encode(Signed, [number, length, members, mark]));
  return { number, length, members, mark, signature };
}

export function isSignedBy(
  { number, length, members, mark, signature }: Ticket,
  holder: Id,
): boolean {
  return isSigned(holder, signature, "ticket", encode(Signed, [number, length, members, mark]));
}

export function opensAfterS(number: number): number {
  return OPENS_AFTER_S[number] ?? Infinity;
}

/** How many tickets have opened, so long after the charge. */
export function openBy(ageS: number): number {
  return OPENS_AFTER_S.filter((afterS) => afterS <= Math.max(0, ageS)).length;
}

/**
 * What a credit token buys: a book of numbered tickets, each of which starts one attempt.
 * This is the holder's half of the rule. blindpair/protocol/tickets.py has the ledger's.
 */

import type { Id } from "../base/bytes.ts";
import type { Of } from "../base/codec.ts";
import {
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
import { LONGEST_ANSWER } from "./lengths.ts";

const OPENS_AFTER_S = [
  ...[0, 0, 0, 0, 16, 32, 64, 128, 256, 512],
  ...[11, 13, 15, 17, 19, 21].map((power) => 2 ** power),
];
export const TICKETS = OPENS_AFTER_S.length;

/** Hosts A and B, then dealers A and B. */
const Members = tuple(id, id, id, id);
export type Members = Of<typeof Members>;

/** `length` counts all the output tokens still to come, also those of later parts. */
export const Ticket = message({
  number: within(0, TICKETS - 1),
  length: within(1, LONGEST_ANSWER),
  members: Members,
  signature: bytes64,
});
export type Ticket = Of<typeof Ticket>;
const Signed = tuple(count, count, Members);

/** The ledger's refusal: ticket `number` is next, in `waitS`. `first` is the one that made the charge. */
export const NotNow = message({
  tag: oneOf("not-now"),
  number: count,
  waitS: count,
  first: optional(Ticket),
});
export type NotNow = Of<typeof NotNow>;

export function signTicket(holder: Signer, number: number, length: number, members: Members) {
  const signature = holder.sign("ticket", encode(Signed, [number, length, members]));
  return { number, length, members, signature };
}

export function isSignedBy({ number, length, members, signature }: Ticket, holder: Id): boolean {
  return isSigned(holder, signature, "ticket", encode(Signed, [number, length, members]));
}

export function opensAfterS(number: number): number {
  return OPENS_AFTER_S[number] ?? Infinity;
}

/** How many tickets have opened, so long after the charge. */
export function openBy(ageS: number): number {
  return OPENS_AFTER_S.filter((afterS) => afterS <= Math.max(0, ageS)).length;
}

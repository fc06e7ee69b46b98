/**
 * What a credit token buys: a book of numbered tickets, each of which starts one attempt.
 * This is the holder's half of the rule. blindpair/protocol/tickets.py has the ledger's.
 */

import { type Bytes, concat, type Id } from "../base/bytes.ts";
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
import { digest } from "../base/hashing.ts";
import { isSigned, type Signer } from "../base/signing.ts";
import { LONGEST_ANSWER } from "../model/tokenizer.ts";
import type { Credit } from "./tokens.ts";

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

/** Half is drawn, and only the token's holder can make the other half. */
export function ownMark({ holderSecret }: Credit, drawn: Bytes): Bytes {
  const half = drawn.slice(0, MARK_BYTES / 2);
  return concat(half, digest("ticket mark", holderSecret, half)).slice(0, MARK_BYTES);
}

/** Only stored tickets of protocol 7 have one: what the holder took on the ticket before. */
export const Receipt = message({ turn: within(0, 255), taken: within(0, LONGEST_ANSWER) });
export type Receipt = Of<typeof Receipt>;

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
  receipt: optional(Receipt),
});
export type Ticket = Of<typeof Ticket>;

/** The ledger's refusal: ticket `number` is next, in `waitS`. `first` is the one that made the charge. */
export const NotNow = message({
  tag: oneOf("not-now"),
  number: count,
  waitS: count,
  first: optional(Ticket),
  mark: optional(Mark), // if no more is left of it
});
export type NotNow = Of<typeof NotNow>;

type Unsigned = Omit<Ticket, "signature">;

export function signTicket(holder: Signer, ticket: Unsigned): Ticket {
  return { ...ticket, signature: holder.sign("ticket", signedPart(ticket)) };
}

export function isSignedBy(ticket: Ticket, holder: Id): boolean {
  return isSigned(holder, ticket.signature, "ticket", signedPart(ticket));
}

function signedPart({ number, length, members, mark, receipt }: Unsigned): Bytes {
  const fields = [number, length, members, mark] as const;
  if (!receipt) return encode(tuple(count, count, Members, Mark), [...fields]);
  return encode(tuple(count, count, Members, Mark, Receipt), [...fields, receipt]);
}

export function opensAfterS(number: number): number {
  return OPENS_AFTER_S[number] ?? Infinity;
}

/** How many tickets have opened, so long after the charge. */
export function openBy(ageS: number): number {
  return OPENS_AFTER_S.filter((afterS) => afterS <= Math.max(0, ageS)).length;
}

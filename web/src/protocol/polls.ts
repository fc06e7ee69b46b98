/** Polls: all that a client and a gateway say to each other, padded to the configuration's sizes. */

import { type Bytes, fromHex, type Id } from "../base/bytes.ts";
import type { Of } from "../base/codec.ts";
import * as wire from "../base/codec.ts";
import { bytes, count, id, message, oneOf, optional, tuple } from "../base/codec.ts";
import { PeerFault } from "../base/errors.ts";
import { isSigned, type Signer } from "../base/signing.ts";
import { decodeResponse, encodePost } from "./bhttp.ts";
import { joined, PackedChanges } from "./changes.ts";
import { Committee } from "./committees.ts";
import { PROTOCOLS, type Rules } from "./config.ts";
import { REQUEST_OVERHEAD_BYTES } from "./ohttp.ts";
import { Manifest, Nonces, Question, TagOpening } from "./question.ts";
import { type Certificate, type Roster, Signatures } from "./roster.ts";
import { NotNow } from "./tickets.ts";
import { Token } from "./tokens.ts";

export const VERSION = Math.max(...PROTOCOLS);
export const NAME_BYTES = 8;
// The most that a poll takes beside its bytes of the sealed input, with its encapsulation.
export const AROUND_FRAGMENT_BYTES = 544; // the token too
export const AROUND_EARLY_FRAGMENT_BYTES = 888; // and also a fetch and an ask
export const AROUND_REST_BYTES = 1248;

const Name = bytes(NAME_BYTES, NAME_BYTES);
const Booking = bytes(8, 8);

/** Send this attempt's output from `index` on. Indices count from the attempt's start. */
export const Fetch = message({ manifest: id, index: count });
export type Fetch = Of<typeof Fetch>;

/** Beside a fetch and an ask: if you lack that attempt, adopt it from its committee. */
export const Claim = message({
  manifest: Manifest,
  inputHash: wire.bytes32, // of the sealed input, which the hosts hand over
  number: count, // of its ticket
  length: count, // likewise
  turn: count, // how often the client has changed gateway since it sealed the attempt
  signature: wire.bytes64,
});
export type Claim = Of<typeof Claim>;

/** A gateway's signed word that it has admitted a holder's question. Any other honours it. */
export const Acceptance = message({ gateway: id, signature: wire.bytes64 });
export type Acceptance = Of<typeof Acceptance>;

/** Book this committee's seats for an attempt. Beside a fetch, it names the fallback. */
export const Ask = message({
  tag: oneOf("ask"),
  epoch: count,
  rosterVersion: count,
  committee: Committee,
  answerLength: count, // of this attempt, which ends with its part of the answer
  leftS: count,
  number: count, // of the ticket that it would use
  inputLength: count, // the padded prompt and the answer so far, as its fragments show
  model: optional(id), // so that a gateway that lacks it can refuse in time
  acceptance: optional(Acceptance), // with which ticket 0 goes first, as a retry does
  token: optional(Token), // needless, if a fragment has brought it
});

/** Bytes of the sealed input that the client calls `name`. The first come with the token. */
export const Fragment = message({
  name: Name,
  offset: count,
  data: bytes(),
  token: optional(Token),
});
export type Fragment = Of<typeof Fragment>;

/** An attempt and a fetch of its output, less all that the gateway has or can work out. */
export const Rest = message({
  tag: oneOf("rest"),
  name: Name,
  offset: count, // `question` has its sealed input only from here on
  ticket: tuple(count, count, bytes(), wire.bytes64), // less its members
  question: Question,
  leftS: count,
  booking: Booking, // the offer's
  have: optional(count), // Until it is saved, fetch the holder's last attempt from here.
});

/** Our signed word that this sealed token, as it came from that host, has a bad tag. */
export const TagMismatch = message({
  tag: oneOf("mismatch"),
  manifest: id,
  side: count,
  index: count,
  sealed: bytes(),
  signature: wire.bytes64,
  opening: optional(TagOpening),
});
export type TagMismatch = Of<typeof TagMismatch>;

export const Poll = message({
  fetch: optional(Fetch),
  step: optional(wire.union({ ask: Ask, rest: Rest })),
  objection: optional(TagMismatch),
  fragment: optional(Fragment),
  claim: optional(Claim),
});
export type Poll = Of<typeof Poll>;

/** A poll, signed with the token's one-time key for one gateway alone. */
export const SignedPoll = message({ holder: id, poll: bytes(), signature: wire.bytes64 });
export type SignedPoll = Of<typeof SignedPoll>;

/** An attempt's sealed output from hosts A and B. Even an empty one means: saved. */
export const Stream = message({ manifest: id, index: count, sealed: tuple(bytes(), bytes()) });
export type Stream = Of<typeof Stream>;

/** The seats are booked. To a newcomer this is the acceptance, and no refusal follows it. */
export const Offer = message({
  tag: oneOf("offer"),
  nonces: Nonces,
  booking: Booking, // its name, which is good for one submission
  signature: optional(wire.bytes64), // of the `Acceptance`, if the ask was for ticket 0
});
export type Offer = Of<typeof Offer>;

/** A roster's certificate, less all that we have already, so that it fits in a reply. */
export const PackedRemovals = message({
  version: count,
  changes: PackedChanges,
  signatures: Signatures,
});

/** Why admission refuses a step. The tens say what the client does next. */
export const Reason = {
  // No committee would do better. A question that is still free is refused; any other asks again.
  BUSY: 10,
  TOO_LONG: 11,
  OLD_EPOCH: 12,
  MALFORMED: 13,
  TOKEN_FORGED: 14,
  TOKEN_EXPIRED: 15,
  // Step down the list of committees.
  UNAVAILABLE: 20,
  // Ask again, for the same committee.
  STALE: 30,
} as const;
export type Reason = (typeof Reason)[keyof typeof Reason];

/**
 * It ends only a question that has signed nothing. `fits` goes with `TOO_LONG`: the longest
 * attempt that would finish in time.
 */
export const Refusal = message({
  tag: oneOf("refusal"),
  reason: oneOf(...Object.values(Reason)),
  retryAfterS: count,
  fits: count,
  removals: optional(PackedRemovals),
  part: optional(count), // the longest part, if not `fits`; 0 if none can be
  promptFits: count, // if nothing fits: the longest prompt that would do
  mayPass: wire.flag, // It is due to the load, or to time lost.
});
export type Refusal = Of<typeof Refusal>;

/** `stream` answers the fetch, and `decision` the step. Without either, say the same again. */
export const Reply = message({
  stream: optional(Stream),
  decision: optional(wire.union({ offer: Offer, refusal: Refusal, "not-now": NotNow })),
  held: optional(count), // of the sealed input, after a fragment or a `Rest` that lacks some
});
export type Reply = Of<typeof Reply>;

/** `anonymitySet` is how many questions leave together, by the gateway's word. */
export interface Heard {
  readonly reply: Reply | null;
  readonly anonymitySet: number;
  readonly lacksLedger: boolean;
  /** It hears fewer than half of those that its roster has at work. */
  readonly lacksPairs: boolean;
  /** The newest that the gateway knows. The relay can neither change nor hide it. */
  readonly epoch: number;
  /** It has just turned newcomers away, for want of time of its own. */
  readonly isFull: boolean;
}

/** For a client whose roster is of that epoch. A gateway behind it has lost the registries. */
export function canServe(heard: Heard, epoch: number): boolean {
  return !(heard.lacksLedger || heard.lacksPairs || (0 < heard.epoch && heard.epoch < epoch));
}

export function isAcceptanceOf({ gateway, signature }: Acceptance, holder: Id): boolean {
  return isSigned(gateway, signature, "acceptance", fromHex(holder));
}

export function signPoll(holder: Signer, gateway: Id, poll: Poll): SignedPoll {
  const encoded = wire.encode(Poll, poll);
  const signature = holder.sign("poll", fromHex(gateway), encoded);
  return { holder: holder.public, poll: encoded, signature };
}

export function signAdoption(holder: Signer, gateway: Id, manifest: Id, turn: number): Bytes {
  return holder.sign("adoption", fromHex(gateway), fromHex(manifest), wire.encode(count, turn));
}

export function signMismatch(
  holder: Signer,
  manifest: Id,
  side: number,
  index: number,
  sealed: Bytes,
  opening: TagOpening,
): TagMismatch {
  const claim = wire.encode(tuple(id, count, count, bytes()), [manifest, side, index, sealed]);
  return {
    tag: "mismatch",
    manifest,
    side,
    index,
    sealed,
    signature: holder.sign("mismatch", claim),
    opening,
  };
}

/** For `roster.amend`, which checks the signatures. */
export function certificateOf(packed: Of<typeof PackedRemovals>, roster: Roster): Certificate {
  const known = roster.certificate.version;
  const changes = joined(known, packed.changes, roster.listing.machines.length);
  return {
    version: { ...known, number: packed.version, ...changes },
    signatures: packed.signatures,
  };
}

/** The plaintext of an Oblivious HTTP request. `null` is a poll that only idles. */
export function packPoll(rules: Rules, poll: SignedPoll | null): Bytes {
  const content = poll ? wire.encode(SignedPoll, poll) : new Uint8Array();
  return encodePost(
    `/poll/${rules.protocolVersion}`,
    content,
    rules.pollRequestBytes - REQUEST_OVERHEAD_BYTES,
  );
}

export function unpackReply(plaintext: Bytes): Heard {
  const { status, headers, content } = decodeResponse(plaintext);
  if (status !== 200) throw new PeerFault("the response is not a reply to a poll");
  const found = /^(\d{1,6})(;busy)?(;no-ledger)?(;no-pairs)?(?:;e(\d{1,10}))?(;full)?$/.exec(
    headers.get("status") ?? "",
  );
  const reply = content.length ? wire.decode(Reply, content) : null;
  const [anonymitySet, epoch] = [Number(found?.[1] ?? 0), Number(found?.[5] ?? 0)];
  const [lacksLedger, lacksPairs] = [Boolean(found?.[3]), Boolean(found?.[4])];
  return { reply, anonymitySet, lacksLedger, lacksPairs, epoch, isFull: Boolean(found?.[6]) };
}

/** The first moment after `nowS` on a clock that all share. */
export function nextMultiple(nowS: number, periodS: number): number {
  return (Math.floor(nowS / periodS) + 1) * periodS;
}

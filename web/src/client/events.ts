/** What an ask gives its caller besides the answer: news of its progress, or an error. */

import { BlindpairError, Refused } from "../base/errors.ts";
import { roundDown } from "../protocol/lengths.ts";
import { Reason, type Refusal } from "../protocol/polls.ts";

/** Once "accepted", the ask ends in an answer or in `Failed`. */
export type Event = "attempting" | "accepted" | "retrying" | "reconnecting";

/** The ask is over, without its whole answer. The text already given is right. */
export class Failed extends BlindpairError {}

/** The two committees of a second opinion gave different tokens. */
export class Disagreed extends Failed {}

/** The gateway says that the token is forged or spent. */
export class BadToken extends Failed {}

/** It was not accepted. Unlike a refusal it may have been charged, so ask the same again. */
export class Unconfirmed extends Failed {
  readonly retryAfterS: number;

  constructor(reason: string, retryAfterS: number) {
    super(`${reason}; ask the same again in ${Math.round(retryAfterS)} s`);
    this.retryAfterS = retryAfterS;
  }
}

export class TooLong extends Refused {
  constructor(fits: number, retryAfterS: number) {
    super(`only an answer of up to ${fits} tokens would finish in time`, retryAfterS);
  }
}

const LONGEST_HINT_S = 3600;
const COMPLAINTS: Partial<Record<Reason, string>> = {
  [Reason.BUSY]: "the network is busy",
  [Reason.OLD_EPOCH]: "the gateway has another roster",
  [Reason.UNAVAILABLE]: "none of this question's committees is free",
  [Reason.MALFORMED]: "the gateway could not read the request",
  [Reason.TOKEN_FORGED]: "the token is forged",
  [Reason.TOKEN_SPENT]: "the token has been spent",
};

/** What a refusal means to a request that no gateway has accepted. */
export function errorFor({ reason, retryAfterS, fits }: Refusal): BlindpairError {
  const hintS = Math.min(Math.max(retryAfterS, 1), LONGEST_HINT_S);
  if (reason === Reason.TOO_LONG) return new TooLong(roundDown(fits), hintS);
  const complaint = COMPLAINTS[reason] ?? "";
  if (reason < Reason.MALFORMED) return new Refused(complaint, hintS);
  return reason === Reason.MALFORMED ? new Failed(complaint) : new BadToken(complaint);
}

/** Which token keys count, by the word of a verified roster. */

import type { Id } from "../base/bytes.ts";
import { Refused } from "../base/errors.ts";
import type { Publication, Roster } from "./roster.ts";
import { TokenKey } from "./tokens.ts";

const LAST_DAY_S = 86_400;
const RETRY_S = 10; // After a restore, the issuers elect another key within seconds.

export class Keyring {
  readonly keys: readonly TokenKey[]; // oldest first
  /** The key to draw under. */
  readonly current: TokenKey;
  readonly #floor: number;

  constructor(publication: Publication) {
    this.keys = publication.tokenKeys.map((encoded) => new TokenKey(encoded));
    const current = this.keys.at(-1);
    if (!current) throw new Refused("the federation has published no token key", RETRY_S);
    this.current = current;
    this.#floor = publication.tokenKeyFloor;
  }

  epochOf(keyId: Id): number {
    return this.#floor + this.keys.findIndex((key) => key.id === keyId);
  }

  find(keyId: Id): TokenKey | undefined {
    return this.keys.find((key) => key.id === keyId);
  }
}

/**
 * The keys that a question may start under, oldest first. One in its last day is passed over, since
 * the question's later tickets would expire with it. The next rotation may retire every key but the
 * current one. A key that lives for less than the usual 30 days has a shorter last day.
 */
export function lastingKeys({ listing, config }: Roster): Id[] {
  const lifeS = config.rules.tokenKeyS;
  const leftS = listing.publication.tokenKeySinceS + lifeS - listing.startsAtS;
  const keys = new Keyring(listing.publication).keys.map(({ id }) => id);
  return leftS > Math.min(LAST_DAY_S, lifeS / 30) ? keys : keys.slice(-1);
}

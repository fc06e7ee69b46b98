/** Which token keys count, by the word of a verified roster. */

import type { Id } from "../base/bytes.ts";
import { Refused } from "../base/errors.ts";
import type { Publication } from "./roster.ts";
import { TokenKey } from "./tokens.ts";

const RETRY_S = 10; // After a restore, the issuers elect another key within seconds.

export class Keyring {
  readonly #keys: readonly TokenKey[];
  /** The key to draw under. */
  readonly current: TokenKey;

  constructor(publication: Publication) {
    this.#keys = publication.tokenKeys.map((encoded) => new TokenKey(encoded));
    const current = this.#keys.at(-1);
    if (!current) throw new Refused("the federation has published no token key", RETRY_S);
    this.current = current;
  }

  find(keyId: Id): TokenKey | undefined {
    return this.#keys.find((key) => key.id === keyId);
  }
}

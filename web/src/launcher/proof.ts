/**
 * Whether a page may be run. docs/protocol/federation.md has the rules.
 *
 * Saved copies of this code are never updated. So it reads only these few fields, and ignores any
 * others that a later release adds.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { type Bytes, type Id, toHex } from "../base/bytes.ts";
import { holds, isMet, latestRoot, type SignedRoot } from "../protocol/roots.ts";

interface Proof {
  roots: SignedRoot[];
  endorsements: { key: Id; page: Id; expires_at_s: number; signature: string }[];
}

/** An "expired" page was endorsed once: it is withdrawn, or this device's clock is ahead. */
export type Finding = "genuine" | "expired" | "changed";

/** An honest proof holds no more from one registry for one page. Each costs milliseconds. */
const ENDORSEMENTS_CHECKED_MAX = 32;

export function examine(genesis: Id, proof: Bytes, page: Bytes, nowS: number): Finding {
  try {
    return weigh(genesis, JSON.parse(new TextDecoder().decode(proof)), toHex(sha256(page)), nowS);
  } catch {
    return "changed"; // the mirror may have sent anything in place of a proof
  }
}

function weigh(genesis: Id, proof: Proof, page: Id, nowS: number): Finding {
  const { root, hash } = latestRoot(genesis, proof.roots);
  const expiries = (key: Id) =>
    proof.endorsements
      .filter((each) => each.key === key && each.page === page)
      .slice(0, ENDORSEMENTS_CHECKED_MAX)
      // Anything but a number could read as one time when it is signed, and another when compared.
      .filter((each) => Number.isSafeInteger(each.expires_at_s))
      .filter((each) =>
        holds(key, each.signature, "launcher endorsement", `${hash} ${page} ${each.expires_at_s}`),
      )
      .map((each) => each.expires_at_s);
  const isEndorsedAt = (atS: number) =>
    isMet(root.registries, (key) => expiries(key).some((expiresAtS) => atS < expiresAtS));
  if (nowS < (root.expires_at_s ?? Infinity) && isEndorsedAt(nowS)) return "genuine";
  return isEndorsedAt(0) ? "expired" : "changed";
}

/**
 * Whether a page may be run. docs/protocol/federation.md has the rules.
 *
 * Saved copies of this code are never updated. So it reads only these few fields, and ignores any
 * others that a later release adds.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { type Bytes, type Id, toHex } from "../base/bytes.ts";
import { hashOf, holds, isMet, latestRoot, type SignedRoot } from "../protocol/roots.ts";
import { rootOfPage } from "./signed-page.ts";

interface Proof {
  roots: SignedRoot[];
  endorsements: { key: Id; page: Id; expires_at_s: number; signature: string }[];
}

/** An "expired" page was endorsed once: it is withdrawn, or this device's clock is ahead. */
export type Finding = "genuine" | "expired" | "changed";

/** An honest proof holds no more from one registry for one page. Each costs milliseconds. */
const ENDORSEMENTS_CHECKED_MAX = 32;

/** `trusted` is the root under which this launcher was made. Nothing from before it counts. */
export function examine(trusted: Id, proof: Bytes, page: Bytes, nowS: number): Finding {
  try {
    return weigh(trusted, JSON.parse(new TextDecoder().decode(proof)), page, nowS);
  } catch {
    return "changed"; // the mirror may have sent anything in place of a proof
  }
}

function weigh(trusted: Id, proof: Proof, content: Bytes, nowS: number): Finding {
  const chain = proof.roots.slice(proof.roots.findIndex(({ text }) => hashOf(text) === trusted));
  const { root, hash } = latestRoot(trusted, chain);
  const page = toHex(sha256(content));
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
    isMet(root.endorsers ?? root.registries, (key) =>
      expiries(key).some((expiresAtS) => atS < expiresAtS),
    );
  if (!isEndorsedAt(0)) return "changed";
  if (!isEndorsedAt(nowS)) return "expired";
  // The registries only say that a page is current. What it is, the groups have said.
  const roots = new Map(chain.map(({ text }) => [hashOf(text), JSON.parse(text)]));
  const own = rootOfPage(new TextDecoder().decode(content), roots);
  if (!own) return "changed";
  return [own, root].every((each) => nowS < (each.expires_at_s ?? Infinity))
    ? "genuine"
    : "expired";
}

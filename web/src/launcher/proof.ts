/**
 * Whether a page may be run. docs/protocol/federation.md has the rules.
 *
 * Saved copies of this code are never updated. So it reads only these few fields, and ignores any
 * others that a later release adds.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { type Bytes, fromHex, type Id, toHex, utf8 } from "../base/bytes.ts";
import { isSigned } from "../base/signing.ts";

interface Quorum {
  keys: Id[];
  threshold: number;
}

interface Root {
  previous: Id | null;
  groups: Quorum;
  registries: Quorum;
  expires_at_s: number | null;
}

interface Proof {
  roots: { text: string; signatures: Record<Id, string> }[];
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

/** As in The Update Framework, each root needs a quorum of the groups before it and of its own. */
function latestRoot(genesis: Id, [first, ...amendments]: Proof["roots"]) {
  if (!first || hashOf(first.text) !== genesis) throw new Error("another federation's genesis");
  let latest = { root: JSON.parse(first.text) as Root, hash: genesis };
  for (const { text, signatures } of amendments) {
    const [root, hash] = [JSON.parse(text) as Root, hashOf(text)];
    const hasSigned = (key: Id) => holds(key, signatures[key], "launcher root", hash);
    const isAgreed = isMet(latest.root.groups, hasSigned) && isMet(root.groups, hasSigned);
    if (root.previous !== latest.hash || !isAgreed) throw new Error("a forged amendment");
    latest = { root, hash };
  }
  return latest;
}

function isMet({ keys, threshold }: Quorum, hasSigned: (key: Id) => boolean): boolean {
  let signed = 0;
  for (const key of new Set(keys)) if (hasSigned(key) && ++signed >= threshold) return true;
  return false;
}

/** A malformed signature only fails to count, so that one registry cannot spoil a proof. */
function holds(key: Id, signature: string | undefined, purpose: string, text: string): boolean {
  try {
    return isSigned(key, fromHex(signature ?? ""), purpose, utf8(text));
  } catch {
    return false;
  }
}

function hashOf(text: string): Id {
  return toHex(sha256(utf8(text)));
}

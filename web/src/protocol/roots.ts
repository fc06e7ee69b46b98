/**
 * The chain of roots, which the launcher and the page both follow.
 *
 * Saved launchers are never updated. So a root may gain fields, and must not otherwise change.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, type Id, toHex, utf8 } from "../base/bytes.ts";
import { isSigned } from "../base/signing.ts";

interface Quorum {
  keys: Id[];
  threshold: number;
}

export interface Root {
  previous: Id | null;
  config: Id;
  groups: Quorum;
  registries: Quorum;
  expires_at_s: number | null;
  protocol: number;
  /** The registries, where no launcher before 0.7.0 finds them. See ops/old_launchers.py. */
  endorsers?: Quorum;
}

export interface SignedRoot {
  text: string;
  signatures: Record<Id, string>;
}

/** As in The Update Framework, each root needs a quorum of the groups before it and of its own. */
export function latestRoot(trusted: Id, [first, ...amendments]: SignedRoot[]) {
  if (!first || hashOf(first.text) !== trusted) throw new Error("the chain begins elsewhere");
  let latest = { root: JSON.parse(first.text) as Root, hash: trusted };
  for (const { text, signatures } of amendments) {
    const [root, hash] = [JSON.parse(text) as Root, hashOf(text)];
    const hasSigned = (key: Id) => holds(key, signatures[key], "launcher root", hash);
    const isAgreed = isMet(latest.root.groups, hasSigned) && isMet(root.groups, hasSigned);
    if (root.previous !== latest.hash || !isAgreed) throw new Error("a forged amendment");
    latest = { root, hash };
  }
  return latest;
}

export function isMet({ keys, threshold }: Quorum, hasSigned: (key: Id) => boolean): boolean {
  let signed = 0;
  for (const key of new Set(keys)) if (hasSigned(key) && ++signed >= threshold) return true;
  return false;
}

/** A malformed signature only fails to count, so that one registry cannot spoil a proof. */
export function holds(
  key: Id,
  signature: string | undefined,
  purpose: string,
  text: string,
): boolean {
  try {
    return isSigned(key, fromHex(signature ?? ""), purpose, utf8(text));
  } catch {
    return false;
  }
}

export function hashOf(text: string): Id {
  return toHex(sha256(utf8(text)));
}

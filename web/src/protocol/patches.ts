/** A new epoch's listing, for a client that has the last one. A patch is trusted with nothing. */

import { type Bytes, toHex } from "../base/bytes.ts";
import { bytes, count, decode, list, tuple } from "../base/codec.ts";
import { PeerFault } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import { type Certificate, MAX_ROSTER_BYTES } from "./roster.ts";

/** It names no listing, so all clients ask alike and get the same bytes. */
export const PATCH_PATH = "/patch";

const MAX_STEPS = 2 ** 15; // Each costs us time and memory, even if empty.

// Each step has new bytes, and then the start and the length of what to copy from the old listing.
const Patch = list(tuple(bytes(), count, count), MAX_STEPS);

/** The listing of that certificate, whose signatures are still unchecked. Or `PeerFault`. */
export function patched(old: Bytes, patch: Bytes, certificate: Certificate): Bytes {
  const parts = decode(Patch, patch).flatMap(([fresh, start, length]) => [
    fresh,
    old.subarray(start, start + length),
  ]);
  const size = parts.reduce((sum, part) => sum + part.length, 0);
  if (size > MAX_ROSTER_BYTES) throw new PeerFault("the patch gives too much");
  const listing = new Uint8Array(size);
  let done = 0;
  for (const part of parts) {
    listing.set(part, done);
    done += part.length;
  }
  if (toHex(digest("listing", listing)) !== certificate.version.listingDigest) {
    throw new PeerFault("the patch does not give that listing");
  }
  return listing;
}

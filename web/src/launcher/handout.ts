/** What the group put into this way in, whether that is a saved file or a bookmark. */

import { type Id, toHex, utf8 } from "../base/bytes.ts";
import { digest } from "../base/hashing.ts";

/** A bookmark leaves these behind: see blindpair/ops/page.py. Short names keep its QR code small. */
declare global {
  var b: [root: Id, mirrors: string[], helpline: string] | undefined;
  var m: string; // the mirror that this launcher came from
}

interface Handout {
  readonly root: Id; // under which it was made
  readonly mirrors: readonly string[]; // in the order in which to try them
  readonly helpline: string;
}

export function readHandout(): Handout {
  if (globalThis.b) {
    const [root, mirrors, helpline] = globalThis.b;
    // That one has seen this address already.
    return { root, mirrors: [...new Set([globalThis.m, ...mirrors])], helpline };
  }
  const mirrors = inOrder(JSON.parse(written("mirrors")));
  return { root: written("root"), mirrors, helpline: written("helpline") };
}

function written(name: string): string {
  return document.querySelector<HTMLMetaElement>(`meta[name=${name}]`)?.content ?? "";
}

/**
 * By lot, but the same at every opening of this copy, since the lot is drawn from where it is saved.
 * With a new lot each time every mirror would come to see this address, even one that has left.
 */
function inOrder(mirrors: string[]): string[] {
  const lot = (mirror: string) => toHex(digest("mirror", utf8(location.pathname), utf8(mirror)));
  return mirrors.sort((one, other) => (lot(one) < lot(other) ? -1 : 1));
}

/** All that the versions of one epoch's roster differ in. It only ever grows. */

import { type Bytes, item } from "../base/bytes.ts";
import { bytes, count, list, message, type Of, oneOf, tuple } from "../base/codec.ts";
import { PeerFault } from "../base/errors.ts";

const MOST_LOW_BITS = 16;

/** In order of gravity. */
const REMOVALS = ["gone", "draining", "suspended", "evicted"] as const;
export const Removals = list(tuple(count, oneOf(...REMOVALS)));
type Removed = Of<typeof Removals>[number];

/** Those that may not serve together. */
export const Couples = list(tuple(count, count));

interface Changes {
  readonly removals: Of<typeof Removals>;
  readonly separated: Of<typeof Couples>;
}

/** For a poll's reply. `removals` has the positions for each kind. */
export const PackedChanges = message({
  removals: tuple(bytes(), bytes(), bytes(), bytes()),
  separated: Couples,
});
export type PackedChanges = Of<typeof PackedChanges>;

/** For a listing of so many machines. */
export function removalsIn(changes: PackedChanges, machines: number): Removed[] {
  return REMOVALS.flatMap((kind, rank) =>
    unpack(item(changes.removals, rank), machines).map((at): Removed => [at, kind]),
  );
}

/** In the order in which they are signed. Of two removals, the graver counts. */
export function joined(known: Changes, news: PackedChanges, machines: number): Changes {
  const both = [...known.removals, ...removalsIn(news, machines)];
  both.sort(([, one], [, other]) => REMOVALS.indexOf(one) - REMOVALS.indexOf(other));
  const couples = new Map([...known.separated, ...news.separated].map((each) => [`${each}`, each]));
  return {
    removals: [...new Map(both)].sort(([one], [other]) => one - other),
    separated: [...couples.values()].sort(([a, b], [c, d]) => a - c || b - d),
  };
}

/**
 * A Rice code of the gaps between them. The first byte is a count of low bits. Each gap is then its
 * high part as so many ones, a zero, and its low bits. Ones fill the last byte.
 */
function unpack(packed: Bytes, machines: number): number[] {
  const [lowBits = 0, ...rest] = packed;
  const bits = rest.map((byte) => byte.toString(2).padStart(8, "0")).join("");
  const positions: number[] = [];
  for (let at = 0, zero = bits.indexOf("0"); zero >= 0; zero = bits.indexOf("0", at)) {
    const high = zero - at;
    at = zero + 1 + lowBits;
    if (at > bits.length || lowBits > MOST_LOW_BITS) {
      throw new PeerFault("the roster's removals are malformed");
    }
    const gap = high * 2 ** lowBits + Number.parseInt(bits.slice(zero, at), 2);
    const position = (positions.at(-1) ?? -1) + 1 + gap;
    if (position >= machines) {
      throw new PeerFault("the roster removes a machine that it does not list");
    }
    positions.push(position);
  }
  return positions;
}

/** Who serves a question. The client draws its committees by lot, so nobody else has a say. */

import { type Bytes, type Id, item, numbersIn } from "../base/bytes.ts";
import { id, list, message, type Of, tuple } from "../base/codec.ts";
import { expand } from "../base/hashing.ts";
import type { Lottery, Machine, Roster } from "./roster.ts";

export const MAX_COMMITTEES = 3;
const VIEWS = 3; // host A's, host B's and the dealers', each with judges of its own
const FEWEST_JUDGES = 2 * VIEWS;
const LOTS_PER_SEAT = 32;

export const Committee = message({
  hosts: tuple(id, id),
  dealers: tuple(id, id),
  judges: list(id),
});
export type Committee = Of<typeof Committee>;

/** `members` are hosts A and B, and then their dealers. */
export interface Drawn {
  readonly committee: Committee;
  readonly members: readonly Machine[];
}

/**
 * Draw among the machines in service, by their weights.
 *
 * Machines in `tried` come last, so that in a small network one bad machine does not spoil every
 * attempt. Those of `excluded` operators do not come at all.
 */
export function drawCommittee(
  roster: Roster,
  seed: Bytes,
  tried: ReadonlySet<Id>,
  excluded: ReadonlySet<string>,
): Drawn | null {
  const stream = expand("committee", [roster.listing.randomness, seed], 4 * 3 * LOTS_PER_SEAT + 4);
  const numbers = numbersIn(stream, 4);
  const lotsFor = (seat: number) => numbers.slice(0, -1).filter((_, at) => at % 3 === seat);
  const working = new Set<readonly Machine[]>(roster.isThin ? [] : roster.workingPairs());

  function* seat(lottery: Lottery, lots: number[], taken: Machine[]): Generator<Machine[]> {
    for (const avoided of [tried, new Set<Id>()]) {
      for (const entry of lottery.winners(lots)) {
        const isFree = entry.every(
          (each) => !avoided.has(each.key) && !excluded.has(each.operator),
        );
        const members = [...taken, ...entry];
        if (isFree && (taken.length || working.has(entry)) && mayServe(roster, members)) {
          yield members;
        }
      }
    }
  }

  for (const hosts of seat(roster.pairLottery, lotsFor(0), [])) {
    for (const three of seat(roster.dealerLottery, lotsFor(1), hosts)) {
      for (const members of seat(roster.dealerLottery, lotsFor(2), three)) {
        const key = (at: number) => item(members, at).key;
        const judges = drawJudges(roster, members, item(numbers, numbers.length - 1));
        return {
          members,
          committee: { hosts: [key(0), key(1)], dealers: [key(2), key(3)], judges },
        };
      }
    }
  }
  return null;
}

/** Dealers are unrelated to everyone. The hosts were kept apart when they were paired. */
function mayServe(roster: Roster, members: readonly Machine[]): boolean {
  const owners = members.map((member) => roster.owner(member));
  const hasKin = owners.some((owner, at) => at >= 2 && owners.indexOf(owner) < at);
  const hasJudges = impartialJudges(roster, members).length >= FEWEST_JUDGES;
  return roster.allows(members) && !hasKin && hasJudges;
}

/** One listed judge of each owner that has no member in the committee. */
function impartialJudges(roster: Roster, members: readonly Machine[]): Id[] {
  const owners = members.map((member) => roster.owner(member));
  return [...roster.judgesByOwner].flatMap(([owner, { key }]) =>
    owners.includes(owner) ? [] : key,
  );
}

/** Absent judges are named last, so that losing some delays verdicts but not answers. */
function drawJudges(roster: Roster, members: readonly Machine[], lot: number): Id[] {
  const named: Id[] = [];
  for (let number = lot; named.length < VIEWS; ) {
    const left = impartialJudges(roster, members).filter((key) => !named.includes(key));
    const serving = left.filter((key) => roster.isServing(key));
    const pool = serving.length ? serving : left;
    named.push(item(pool, number % pool.length));
    number = Math.floor(number / pool.length);
  }
  return named;
}

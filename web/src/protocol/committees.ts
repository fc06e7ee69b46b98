/** Who serves a question. The client draws its committees by lot, so nobody else has a say. */

import { type Bytes, type Id, item, numbersIn } from "../base/bytes.ts";
import { id, list, message, type Of, tuple } from "../base/codec.ts";
import { expand } from "../base/hashing.ts";
import { groupOf } from "./config.ts";
import type { Lottery, Machine, Roster } from "./roster.ts";

export const MAX_COMMITTEES = 3;
const VIEWS = 3; // host A's, host B's and the dealers', each with judges of its own
const FEWEST_JUDGES = 2 * VIEWS;
const MEMBERS = 4; // of as many groups, since any two of them together can alter an answer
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
 * attempt.
 */
export function drawCommittee(roster: Roster, seed: Bytes, tried: ReadonlySet<Id>): Drawn | null {
  const stream = expand("committee", [roster.listing.randomness, seed], 4 * 3 * LOTS_PER_SEAT + 4);
  const numbers = numbersIn(stream, 4);
  const lotsFor = (seat: number) => numbers.slice(0, -1).filter((_, at) => at % 3 === seat);
  const working = new Set<readonly Machine[]>(roster.isThin ? [] : roster.workingPairs());
  const kinds = roster.dealersByKind();

  /**
   * Whether they may serve together, and there are dealers for the seats that are left.
   *
   * One dealer stands in for all of its group and class. That spares a search that must fail from
   * trying every couple of dealers.
   */
  function mayServe(members: readonly Machine[]): boolean {
    const isFree = (each: Machine) => roster.allows([...members, each]);

    function canFill(seats: readonly Machine[]): boolean {
      if (!areStrangers(roster, seats.map(groupOf)) || !roster.canFeed(seats, roster)) return false;
      const fills = (standIn?: Machine) => standIn && canFill([...seats, standIn]);
      return seats.length === MEMBERS || kinds.some((kind) => fills(kind.find(isFree)));
    }

    return roster.allows(members) && canFill(members);
  }

  function* seat(lottery: Lottery, lots: number[], taken: Machine[]): Generator<Machine[]> {
    for (const avoided of [tried, new Set<Id>()]) {
      for (const entry of lottery.winners(lots)) {
        const isFree = entry.every((each) => !avoided.has(each.key));
        const members = [...taken, ...entry];
        if (isFree && (taken.length || working.has(entry)) && mayServe(members)) {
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

function areStrangers(roster: Roster, groups: readonly string[]): boolean {
  const judges = impartialJudges(roster, groups);
  return new Set(groups).size === groups.length && judges.length >= FEWEST_JUDGES;
}

/** One listed judge of each group but the members' `groups`. */
function impartialJudges(roster: Roster, groups: readonly string[]): Id[] {
  return [...roster.judgesByGroup].flatMap(([group, { key }]) =>
    groups.includes(group) ? [] : key,
  );
}

/** Absent judges are named last, so that losing some delays verdicts but not answers. */
function drawJudges(roster: Roster, members: readonly Machine[], lot: number): Id[] {
  const named: Id[] = [];
  for (let number = lot; named.length < VIEWS; ) {
    const left = impartialJudges(roster, members.map(groupOf)).filter(
      (key) => !named.includes(key),
    );
    const serving = left.filter((key) => roster.isServing(key));
    const pool = serving.length ? serving : left;
    named.push(item(pool, number % pool.length));
    number = Math.floor(number / pool.length);
  }
  return named;
}

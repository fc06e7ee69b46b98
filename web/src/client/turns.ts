/**
 * Choosing among relays or issuers: first a group, and then one of its machines.
 *
 * A group may enrol machines that are dead, or that lie. They must not crowd out the other groups'.
 */

import type { Id } from "../base/bytes.ts";
import { groupOf } from "../protocol/config.ts";
import type { Machine, Roster } from "../protocol/roster.ts";
import { shuffled } from "./chance.ts";

/**
 * One of each group, then a second of each, and so on. Those in service come first, within a group
 * and within a round. The rest goes by chance.
 */
export function inTurns(roster: Roster, machines: readonly Machine[]): Machine[] {
  const isRemoved = ({ key }: Machine) => Number(!roster.isServing(key));
  const turns = new Map<string, number>();
  const ranks = new Map<Machine, number>();
  for (const machine of shuffled(machines, isRemoved)) {
    const turn = turns.get(groupOf(machine)) ?? 0;
    turns.set(groupOf(machine), turn + 1);
    ranks.set(machine, 2 * turn + isRemoved(machine));
  }
  return shuffled(machines, (machine) => ranks.get(machine) ?? 0);
}

/** A relay of a group that has not been tried, if there is one. Otherwise of any. */
export function leastTried(roster: Roster, relays: Machine[], tried: Set<Id>): Machine | undefined {
  const isTried = ({ key }: Machine) => tried.has(key);
  const groups = new Set(roster.listed("relay").filter(isTried).map(groupOf));
  const fresh = relays.filter((relay) => !groups.has(groupOf(relay)));
  if (fresh.length) return inTurns(roster, fresh)[0];
  const [group] = shuffled(new Set(relays.map(groupOf)));
  const own = relays.filter((relay) => groupOf(relay) === group);
  return shuffled(own, (relay) => Number(isTried(relay)))[0];
}

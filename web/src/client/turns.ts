/**
 * Choosing among relays or issuers: first a group, and then one of its machines.
 *
 * A group may enrol machines that are dead, or that lie. They must not crowd out the other groups'.
 */

import { groupOf, type Machine, type Roster } from "../protocol/roster.ts";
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

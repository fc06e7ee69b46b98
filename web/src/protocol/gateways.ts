/**
 * Which gateways take newcomers. It follows from the roster, so all clients agree.
 *
 * An asker hides among the questions of one gateway's tick, so a network uses as few as it needs.
 */

import type { Id } from "../base/bytes.ts";
import type { Machine, Roster } from "./roster.ts";

const SEATS_PER_GATEWAY = 1000;

/** 0 for each open gateway, and from 1 up for those that stand by. */
export function placesInLine(roster: Roster): Map<Id, number> {
  const open = Math.max(1, Math.ceil(roster.seats / SEATS_PER_GATEWAY));
  return new Map(inOrder(roster).map(({ key }, at) => [key, Math.max(0, at + 1 - open)]));
}

/** Those in service, as the charter lists their groups, which no gateway can choose. */
function inOrder(roster: Roster): Machine[] {
  const { groups } = roster.charter;
  const ranks = new Map(groups.map(({ name }, rank) => [name, rank]));
  const rank = ({ operator }: Machine) => ranks.get(operator.split("/")[0] ?? "") ?? groups.length;
  return roster.serving("gateway").sort((a, b) => rank(a) - rank(b) || (a.key < b.key ? -1 : 1));
}

/**
 * Which gateways take newcomers. It follows from the roster, so all clients agree.
 *
 * An asker hides among the questions of one gateway's batch, so a network uses as few as it needs.
 */

import type { Id } from "../base/bytes.ts";
import { groupOf } from "./config.ts";
import type { Machine, Roster } from "./roster.ts";

/** 0 for each open gateway, and from 1 up for those that stand by. */
export function placesInLine(roster: Roster): Map<Id, number> {
  const open = Math.max(1, Math.ceil(roster.seats / roster.config.rules.seatsPerGateway));
  return new Map(inOrder(roster).map(({ key }, at) => [key, Math.max(0, at + 1 - open)]));
}

/** Each group's first, as the configuration lists the groups; then each group's second, and so on. */
export function inOrder(roster: Roster): Machine[] {
  const { groups } = roster.config;
  const ranks = new Map(groups.map(({ name }, rank) => [name, rank]));
  const rank = (each: Machine) => ranks.get(groupOf(each)) ?? groups.length;
  const all = roster.serving("gateway");
  const turn = (of: Machine) =>
    all.filter((m) => groupOf(m) === groupOf(of) && m.key < of.key).length;
  return [...all].sort(
    (a, b) => turn(a) - turn(b) || rank(a) - rank(b) || (a.key < b.key ? -1 : 1),
  );
}

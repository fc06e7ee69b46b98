/** Whether two volunteers can link by themselves, when either may be behind a router. */

import type { Id } from "../base/bytes.ts";

/** All that decides how a machine links. */
export interface Spot {
  readonly reach: "open" | "punchable" | "closed";
  readonly sharedIp: string; // its router's, if other punchable volunteers are behind that too
}

export const OPEN: Spot = { reach: "open", sharedIp: "" };
export const CLOSED: Spot = { reach: "closed", sharedIp: "" };

/** From each one's outside address. */
export function punchableSpots(outside: readonly [Id, string][]): Map<Id, Spot> {
  const ipOf = (address: string) => address.slice(0, Math.max(0, address.lastIndexOf(":")));
  const [seen, shared] = [new Set<string>(), new Set<string>()];
  for (const ip of outside.map(([, address]) => ipOf(address))) {
    (seen.has(ip) ? shared : seen).add(ip);
  }
  const spotAt = (ip: string): Spot => ({ reach: "punchable", sharedIp: shared.has(ip) ? ip : "" });
  return new Map(outside.map(([key, address]) => [key, spotAt(ipOf(address))]));
}

export function needForwarder(one: Spot, other: Spot): boolean {
  const classes = [one.reach, other.reach];
  // Few routers send a packet for their own outside address back in.
  const shareARouter = one.sharedIp !== "" && one.sharedIp === other.sharedIp;
  return !classes.includes("open") && (classes.includes("closed") || shareARouter);
}

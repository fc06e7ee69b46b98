/**
 * The committees that one question may be shown to.
 *
 * A gateway only ever hears of three. The count belongs to the question: no refusal, credit token,
 * gateway, epoch or model starts it again. Only the registries can take a committee
 * off it, by removing one of its members from the signed roster.
 */

import { type Bytes, concat, item, littleEndian } from "../base/bytes.ts";
import { type Drawn, drawCommittee, MAX_COMMITTEES } from "../protocol/committees.ts";
import type { Roster } from "../protocol/roster.ts";

/**
 * How long a committee counts. Committees end with their epoch, so it cannot be for ever.
 * The page never asks again by itself for this long.
 */
export const MEMORY_S = 600;
const FAILED_REST_S = 15;

/** A committee that a gateway may have heard of. `place` counts these from 0. */
export interface Choice extends Drawn {
  readonly place: number;
  readonly roster: Roster; // of the epoch in which it was drawn
  readonly namedAtS: number;
}

/** `secret` never leaves the page, so a gateway cannot see what it would get by refusing. */
export class Shortlist {
  readonly #secret: Bytes;
  readonly #named: Choice[] = [];
  readonly #avoidedUntilS = new Map<Choice, number>();
  // Those whose place another has taken. Such a committee stays off, though its members return.
  #replaced = new Set<Choice>();
  // By members, since a small network can draw the same four for another place.
  readonly #forgers = new Set<string>();
  roster: Roster;

  constructor(roster: Roster, secret: Bytes) {
    this.#secret = secret;
    // A copy, since removals that a gateway gave to this question would mark the client's next.
    this.roster = roster.copy();
  }

  /** Take what is new in the client's own roster. Its pairs serve any recent model. */
  follow(roster: Roster): void {
    if (roster.epoch > this.roster.epoch) this.roster = roster.copy();
    else if (roster.epoch === this.roster.epoch) this.roster.amend(roster.certificate);
  }

  /** The first usable one from `place` on, going round. */
  choose(place: number, nowS: number): Choice | null {
    const counted = this.#counted(nowS);
    const usable = counted.filter(
      (choice) => !this.#hasForged(choice) && nowS >= (this.#avoidedUntilS.get(choice) ?? nowS),
    );
    let chosen = usable.find((choice) => choice.place >= place) ?? null;
    if (!chosen && counted.length < MAX_COMMITTEES) chosen = this.#draw(counted, nowS);
    return chosen ?? usable[0] ?? null;
  }

  /** Every attempt uses a ticket, so a committee that has just failed is given a rest. */
  noteFailure(choice: Choice, nowS: number): void {
    this.#avoidedUntilS.set(choice, nowS + FAILED_REST_S);
  }

  /** It is never used again. It goes on counting, or colluders could leave to make room. */
  noteForgery(choice: Choice): void {
    this.#forgers.add(nameOf(choice));
  }

  /** If forgers have left no committee, the time until a draw. Or 0. */
  waitForHonestS(nowS: number): number {
    const counted = this.#counted(nowS);
    const isOneLeft = counted.some((choice) => !this.#hasForged(choice));
    if (isOneLeft || counted.length < MAX_COMMITTEES) return 0;
    return item(counted, 0).namedAtS + MEMORY_S - nowS;
  }

  #counted(nowS: number): Choice[] {
    return this.#named.filter(
      (choice) =>
        nowS - choice.namedAtS < MEMORY_S && (this.#hasForged(choice) || this.#isWhole(choice)),
    );
  }

  #hasForged(choice: Choice): boolean {
    return this.#forgers.has(nameOf(choice));
  }

  #draw(counted: readonly Choice[], nowS: number): Choice | null {
    const place = this.#named.length;
    let tried = new Set(counted.flatMap(({ members }) => members.map(({ key }) => key)));
    const { roster } = this;
    if (roster.workingPairs().every((pair) => pair.some(({ key }) => tried.has(key)))) {
      // The network is so small that no pair is new. Take one that has at least not hosted.
      tried = new Set(counted.flatMap(({ committee }) => committee.hosts));
    }
    const seed = concat(this.#secret, littleEndian(place, 4));
    const drawn = drawCommittee(roster, seed, tried);
    if (!drawn) return null;
    const choice = { ...drawn, place, roster, namedAtS: nowS };
    this.#replaced = new Set(this.#named.filter((each) => !counted.includes(each)));
    this.#named.push(choice);
    return this.#hasForged(choice) ? null : choice;
  }

  #isWhole(choice: Choice): boolean {
    const { roster, members } = choice;
    const isAllowed = roster.allows(members) && this.roster.allows(members);
    return isAllowed && roster.canFeed(members, this.roster) && !this.#replaced.has(choice);
  }
}

function nameOf({ members }: Drawn): string {
  return members.map(({ key }) => key).join();
}

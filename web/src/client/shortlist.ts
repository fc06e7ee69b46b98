/**
 * The committees that one question may be shown to.
 *
 * A gateway only ever hears of three. The count belongs to the question: no refusal, credit token,
 * gateway, epoch, model or second opinion starts it again. Only the registries can take a committee
 * off it, by removing one of its members from the signed roster.
 */

import { type Bytes, concat, littleEndian } from "../base/bytes.ts";
import { type Drawn, drawCommittee, MAX_COMMITTEES } from "../protocol/committees.ts";
import type { Rules } from "../protocol/config.ts";
import type { Roster } from "../protocol/roster.ts";

/**
 * How long a committee counts. Committees end with their epoch, so it cannot be for ever.
 * The page never asks again by itself for this long.
 */
export const MEMORY_S = 600;

/** A committee that a gateway may have heard of. `place` counts these from 0. */
export interface Choice extends Drawn {
  readonly place: number;
  readonly roster: Roster; // of the epoch in which it was drawn
  readonly rules: Rules; // of the question's model, which need not be that epoch's
  readonly namedAtS: number;
}

export function avoids({ members }: Drawn, operators: ReadonlySet<string>): boolean {
  return members.every(({ operator }) => !operators.has(operator));
}

/** `secret` never leaves the page, so a gateway cannot see what it would get by refusing. */
export class Shortlist {
  readonly #secret: Bytes;
  readonly #named: Choice[] = [];
  roster: Roster;
  rules: Rules; // the latest that have the model which the question began with

  constructor(roster: Roster, secret: Bytes) {
    this.#secret = secret;
    // A copy, since removals that a gateway gave to this question would mark the client's next.
    this.roster = roster.copy();
    this.rules = roster.config.rules;
  }

  /** For another try: the same committees, with the model that is now in force. */
  under(roster: Roster): Shortlist {
    const { rules } = roster.config;
    if (rules.modelDigest === this.rules.modelDigest) return this;
    const next = new Shortlist(this.roster, this.#secret);
    next.follow(roster);
    next.rules = rules;
    next.#named.push(...this.#named.map((choice) => ({ ...choice, rules })));
    return next;
  }

  /** Take what is new in the client's own roster. Its pairs serve any recent model. */
  follow(roster: Roster): void {
    if (roster.epoch > this.roster.epoch) {
      const { rules } = roster.config;
      this.roster = roster.copy();
      if (rules.modelDigest === this.rules.modelDigest) this.rules = rules;
    } else if (roster.epoch === this.roster.epoch) this.roster.amend(roster.certificate);
  }

  /** The first from `place` on that has none of the `avoided` operators, going round. */
  choose(place: number, avoided: ReadonlySet<string>, nowS: number): Choice | null {
    const counted = this.#named.filter(
      (choice) => nowS - choice.namedAtS < MEMORY_S && this.#isWhole(choice),
    );
    const usable = counted.filter((choice) => avoids(choice, avoided));
    let chosen = usable.find((choice) => choice.place >= place) ?? null;
    if (!chosen && counted.length < MAX_COMMITTEES) chosen = this.#draw(counted, avoided, nowS);
    return chosen ?? usable[0] ?? null;
  }

  #draw(counted: readonly Choice[], avoided: ReadonlySet<string>, nowS: number): Choice | null {
    const place = this.#named.length;
    let tried = new Set(counted.flatMap(({ members }) => members.map(({ key }) => key)));
    const { roster, rules } = this;
    if (roster.workingPairs().every((pair) => pair.some(({ key }) => tried.has(key)))) {
      // The network is so small that no pair is new. Take one that has at least not hosted.
      tried = new Set(counted.flatMap(({ committee }) => committee.hosts));
    }
    const seed = concat(this.#secret, littleEndian(place, 4));
    const drawn = drawCommittee(roster, seed, tried, avoided);
    if (!drawn) return null;
    const choice = { ...drawn, place, roster, rules, namedAtS: nowS };
    this.#named.push(choice);
    return choice;
  }

  #isWhole({ roster, members }: Choice): boolean {
    return roster.allows(members) && this.roster.allows(members);
  }
}

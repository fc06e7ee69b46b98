/**
 * When a client polls, and by which relay and gateway. This is all that a relay sees of it.
 *
 * Nothing here knows what the polls hold, so a client that is asking moves just as an idle one does.
 * A client that misses its gateway keeps polling it, and sends idle probes to another by the same
 * relay. It moves only if the probes are answered while its own polls are not. A path that merely
 * loses polls would soon use up a token's claims, so each recent move makes the next need one
 * more answered probe.
 *
 * A session begins before its question is written, so it hides among all who are online. It starts
 * at the first gateway, whose anonymity set tells it once what kind of day this is. On a quiet day it stays,
 * and lingers for a random time, so that its end looks like a page being closed. On a busy one it
 * takes any open gateway. It also leaves a slow relay, which could be letting its polls into chosen
 * batches only.
 *
 * On a busy day, a new session passes over a gateway whose first word is that it is full. It tries the
 * open ones in an order of its own, and a standby only after them all. So a gateway can turn sessions
 * away, as it can by silence, but it cannot say where they go.
 */

import type { Id } from "../base/bytes.ts";
import { Refused } from "../base/errors.ts";
import { acceptanceS, type Rules } from "../protocol/config.ts";
import { inOrder, placesInLine } from "../protocol/gateways.ts";
import { alwaysWhole, USUAL_MAX_TOKENS } from "../protocol/lengths.ts";
import { nextMultiple } from "../protocol/polls.ts";
import { type Machine, type Roster, UNLIMITED } from "../protocol/roster.ts";
import { shuffled, uniform } from "./chance.ts";
import { MEMORY_S } from "./shortlist.ts";
import { leastTried } from "./turns.ts";

// Silence counts once it has lasted for so many polls, or so many probes. An error counts at once.
const PATIENCE = 2;
// In a batch. One gateway can carry many times more, and over 150 then share each boundary.
export const BUSY_DAY_BATCH = 16;
const LINGER_DEADLINES = 3;
const RETRY_S = 10;

export interface Route {
  readonly relay: Machine;
  readonly gateway: Machine;
}

/** `nowS` is Unix time, since all sessions must end on the same boundaries. */
export class Session {
  #rules: Rules;
  #lingerS = 0;
  #isQuietDay: boolean | undefined;
  readonly #full = new Set<Id>(); // while it looks for room
  #movedAtS: number[] = []; // within the last deadline
  readonly #slowRelays = new Set<Id>();
  // Since our gateway was last heard from:
  #unanswered = 0;
  readonly #tried = new Set<Id>();
  #probed: Machine[] = []; // the gateway behind each probe that was answered
  #hasFailed = false; // the latest poll met an error
  route: Route;
  nextAtS: number;
  endsAtS = 0;
  isPlaced = false; // Until it is, it may yet move, and so carries no request.

  constructor(roster: Roster, nowS: number) {
    this.#rules = roster.config.rules;
    const gateway = inOrder(roster)[0] ?? this.#pickGateway(roster);
    this.route = { relay: this.#pickRelay(roster), gateway };
    this.nextAtS = nowS;
    this.prolong(nowS);
  }

  get isOver(): boolean {
    return this.nextAtS >= this.endsAtS;
  }

  /** Go on until after the answer to a question asked now, however long that might take. */
  prolong(nowS: number): void {
    const latestS = nowS + longestTryS(this.#rules) + this.#rules.pollPeriodS;
    const boundaryS = nextMultiple(latestS, this.#rules.pollBoundaryS);
    this.endsAtS = Math.max(this.endsAtS, boundaryS + this.#lingerS);
  }

  /** Our gateway has spoken. Only its first word counts, and that revives nothing. */
  place(roster: Roster, anonymitySet: number, isFull = false): void {
    if (this.isPlaced || this.isOver) return;
    const [ours, isBusyDay] = [this.route.gateway, anonymitySet >= BUSY_DAY_BATCH];
    let following = ours;
    if (this.#isQuietDay === undefined) {
      this.#isQuietDay = !isBusyDay;
      if (isBusyDay) following = this.#pickGateway(roster);
      else this.#lingerS = uniform() * LINGER_DEADLINES * this.#rules.deadlineS;
      this.endsAtS += this.#lingerS;
    }
    // One that has just opened counts its past batches, which were empty.
    const { load } = roster.listing;
    const isLoaded = this.#rules.seatsPerGateway < load && load < UNLIMITED;
    if (following.key === ours.key && isFull && (isBusyDay || isLoaded || this.#full.size)) {
      this.#full.add(ours.key);
      const places = placesInLine(roster);
      const others = roster.serving("gateway").filter(({ key }) => !this.#full.has(key));
      following = shuffled(others, ({ key }) => places.get(key) ?? 0)[0] ?? ours;
      // If all are full, an open one is as good as any.
      if (!others.length) this.#settle({ ...this.route, gateway: this.#pickGateway(roster) });
    }
    if (following.key === ours.key) this.isPlaced = true;
    else this.#settle({ ...this.route, gateway: following });
  }

  /**
   * The routes of the poll that is due at `nextAtS`, and of a probe to go with it.
   * Polls that a pause made late are skipped.
   */
  depart(roster: Roster, nowS: number): [Route, Route | null] {
    this.#rules = roster.config.rules;
    const lateS = Math.max(0, nowS - this.nextAtS);
    const periodS = this.#rules.pollPeriodS;
    this.nextAtS += nextMultiple(lateS + periodS / 2, periodS);
    const { relay } = this.route;
    if (!roster.listed("relay").some(({ key }) => key === relay.key)) {
      // Its group may have been expelled.
      this.route = { ...this.route, relay: this.#pickRelay(roster, relay) };
    }
    const patience = this.#hasFailed ? 1 : PATIENCE;
    const spare = this.#probed.at(-1);
    this.#movedAtS = this.#movedAtS.filter((atS) => nowS - atS < this.#rules.deadlineS);
    if (spare && this.#probed.length >= patience + this.#movedAtS.length) {
      this.#movedAtS.push(nowS);
      this.#full.add(this.route.gateway.key); // or a full one would send us back to it
      this.#settle({ ...this.route, gateway: spare });
    }
    const probe = this.#unanswered >= patience ? this.#lookAround(roster) : null;
    this.#unanswered++;
    this.#hasFailed = false;
    this.route = asIn(roster, this.route);
    return [this.route, probe && asIn(roster, probe)];
  }

  /**
   * Idle polls to send half a period after the first error, so that the next poll can move.
   * Any sooner, and a gateway that stumbles for a moment would lose its clients.
   */
  recheck(roster: Roster): Route[] {
    if (!this.#hasFailed || this.#tried.size) return [];
    this.#hasFailed = false; // One relay's word is not enough.
    const probe = this.#lookAround(roster);
    return probe ? [asIn(roster, this.route), asIn(roster, probe)] : [];
  }

  /** A gateway replied, and by its status it can serve. */
  answered(route: Route): void {
    if (route.gateway.key === this.route.gateway.key) this.#settle(route);
    // If nothing is being tried, it is a late probe, and we have settled since.
    else if (this.#tried.size) this.#probed.push(route.gateway);
  }

  failed(route: Route): void {
    this.#hasFailed ||= this.#isOurs(route);
  }

  /** That poll never left, since its relay had asked us to slow down. */
  skipped({ gateway }: Route): void {
    if (gateway.key === this.route.gateway.key)
      this.#unanswered = Math.max(0, this.#unanswered - 1);
  }

  /** A poll took longer than the time between two, or was told to. Each relay is left only once for that. */
  slowed(roster: Roster, route: Route): void {
    if (!this.#isOurs(route)) return;
    this.#slowRelays.add(route.relay.key);
    const others = roster.serving("relay").filter(({ key }) => !this.#slowRelays.has(key));
    const relay = leastTried(roster, others, this.#slowRelays);
    if (relay) this.route = { ...route, relay };
  }

  #isOurs({ relay, gateway }: Route): boolean {
    return relay.key === this.route.relay.key && gateway.key === this.route.gateway.key;
  }

  #settle(route: Route): void {
    this.route = route;
    this.#unanswered = 0;
    this.#tried.clear();
    this.#probed = [];
  }

  /** Take another relay. Returns the route of a probe, if there is another gateway. */
  #lookAround(roster: Roster): Route | null {
    const ours = this.route.gateway;
    this.#tried.add(this.route.relay.key).add(ours.key);
    this.route = { relay: this.#pickRelay(roster, this.route.relay), gateway: ours };
    const other = this.#probed.at(-1) ?? this.#pickGateway(roster, ours);
    this.#tried.add(other.key);
    return other.key === ours.key ? null : { ...this.route, gateway: other };
  }

  #pickRelay(roster: Roster, present?: Machine): Machine {
    const others = roster.listed("relay").filter(({ key }) => key !== present?.key);
    const best = leastTried(roster, others, this.#tried) ?? present;
    if (!best) throw new Refused("no relay is online", RETRY_S);
    return best;
  }

  /**
   * The most promising that has not been tried, or else any, but `present` last of all.
   *
   * The clients of a lost open gateway go together to the one that will open in its place, so that
   * loads and batches keep their size. On a quiet day there is only company to think of. Other ties
   * go by chance.
   */
  #pickGateway(roster: Roster, present?: Machine): Machine {
    const others = roster.listed("gateway").filter(({ key }) => key !== present?.key);
    const untried = others.filter(({ key }) => !this.#tried.has(key));
    const places = placesInLine(roster);
    const rank = ({ key }: Machine) =>
      roster.isServing(key) ? (places.get(key) ?? 0) : Number.MAX_SAFE_INTEGER;
    const isForLoad = this.#isQuietDay === false;
    const isOpen = present && places.get(present.key) === 0;
    const standby = isForLoad && isOpen ? untried.find((each) => rank(each) === 1) : undefined;
    const best = standby ?? shuffled(untried, rank)[0] ?? shuffled(others)[0] ?? present;
    if (!best) throw new Refused("no gateway is online", RETRY_S);
    return best;
  }
}

/**
 * Of the longest answer that the page offers. If that could come in parts, every session allows for
 * them. One that was prolonged only for parts would show the relay who had such an answer.
 */
function longestTryS(rules: Rules): number {
  const mayBeSplit = alwaysWhole(rules.exchangesPerToken) < USUAL_MAX_TOKENS;
  return mayBeSplit ? MEMORY_S : acceptanceS(rules) + rules.deadlineS;
}

/** A gateway's key changes. A session that kept to the old one would be known by it. */
function asIn(roster: Roster, { relay, gateway }: Route): Route {
  return { relay: roster.entryFor(relay), gateway: roster.entryFor(gateway) };
}

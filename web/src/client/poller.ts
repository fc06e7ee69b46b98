/** The shell around a session: it sends the polls, with requests aboard or without. */

import { expected } from "../base/errors.ts";
import type { Rules } from "../protocol/config.ts";
import { RELAY_PREFIX, sealRequest } from "../protocol/ohttp.ts";
import { canServe, packPoll, type Reply, type SignedPoll, unpackReply } from "../protocol/polls.ts";
import { silence } from "./calls.ts";
import { questionNowS, sleep, steadyNowS, wallNowS } from "./clock.ts";
import type { Booking, Courier } from "./courier.ts";
import { Drift } from "./drift.ts";
import type { Mirror } from "./mirror.ts";
import type { Request } from "./request.ts";
import { type Route, Session } from "./session.ts";

// A request's poll is made this far ahead. If that is not enough, it goes a period later.
const PREPARE_PERIODS = 0.3;
const REPLY_TIMEOUT_POLLS = 5;
export const BREAK_S = 10; // with no reply, in an outage or a sleep

export interface Onlooker {
  onAnonymitySet(anonymitySet: number): void;
  /** The polls have begun, or are back after a break. A relay has seen when. */
  onBegun(): void;
}

interface Aboard {
  readonly request: Request;
  /** It is called before each poll too, and may stop the request. */
  readonly onChange: () => void;
}

type Sealed = Awaited<ReturnType<typeof sealPoll>>;

/**
 * One poll's time. The courier has an idle poll for it a period ahead, and sends that unless another
 * has taken its place. So a thread that is busy with a question makes no poll late.
 */
interface Slot {
  readonly atS: number;
  readonly booking: Booking;
  readonly reply: Promise<Reply | null>;
  sealed: Sealed;
  isTaken: boolean; // by a request
}

/** Requests take turns in its polls, so a relay cannot see a second question either. */
export class Poller {
  readonly #mirror: Mirror;
  readonly #courier: Courier;
  readonly #unixOffsetS = wallNowS() - steadyNowS();
  readonly #session: Session;
  readonly #onlooker: Onlooker;
  #aboard: Aboard[] = [];
  #isBoarding = false; // A request waits until our epoch is confirmed.
  #isLoading = false; // One poll is made at a time, so that they leave in order.
  #heard = { epoch: 0, atS: -Infinity }; // from our gateway

  constructor(mirror: Mirror, courier: Courier, onlooker: Onlooker) {
    this.#mirror = mirror;
    this.#courier = courier;
    this.#session = new Session(mirror.roster, this.#nowS() + this.#prepareS);
    this.#onlooker = onlooker;
    void this.#run();
  }

  get isOver(): boolean {
    return this.#session.isOver;
  }

  prolong(): void {
    this.#session.prolong(this.#nowS());
  }

  /** Send its polls until it is over. `request` keeps its time by `questionNowS`. */
  carry(request: Request, onChange: () => void): void {
    // It may be aboard from before it was resumed.
    const others = this.#aboard.filter((each) => each.request !== request);
    this.#aboard = [{ request, onChange }, ...others];
    this.#isBoarding = true;
    this.prolong();
  }

  get #prepareS(): number {
    return PREPARE_PERIODS * this.#mirror.config.rules.pollPeriodS;
  }

  #nowS(): number {
    return steadyNowS() + this.#unixOffsetS;
  }

  async #run(): Promise<void> {
    try {
      const drift = new Drift();
      let ahead: Slot | undefined;
      while (!this.#session.isOver) {
        const slot = ahead ?? (await this.#book(this.#session.route, this.#session.nextAtS));
        await sleep(slot.atS - this.#prepareS - this.#nowS());
        const [route, probe] = this.#session.depart(this.#mirror.roster, this.#nowS());
        if (probe) void this.#book(probe, slot.atS);
        const { pollPeriodS } = this.#mirror.config.rules;
        this.#session.nextAtS += drift.afterS(slot.atS, pollPeriodS);
        const halfwayS = slot.atS + pollPeriodS / 2;
        void slot.reply.then(() => this.#recheck(halfwayS));
        if (this.#session.isOver) break;
        ahead = await this.#book(route, this.#session.nextAtS);
        void this.#load(route, slot, ahead);
      }
    } finally {
      silence.ofGateways.end(); // No later poll would.
      for (const { request, onChange } of this.#aboard) {
        // A sleep can outlast the session. Only the request knows when its next ticket opens.
        request.checkTime(questionNowS());
        request.stop("the client hung up");
        onChange();
      }
    }
  }

  #recheck(atS: number): void {
    if (this.#nowS() >= atS - this.#prepareS / 2) return;
    for (const route of this.#session.recheck(this.#mirror.roster)) void this.#book(route, atS);
  }

  #nextAboard(): Aboard | undefined {
    for (const { request, onChange } of this.#aboard) {
      const checkTime = (nowS: number) => {
        request.checkTime(nowS);
        onChange();
      };
      checkTime(questionNowS());
      const atS = request.givesUpAtS;
      if (!request.isOver && atS < questionNowS() + this.#mirror.config.rules.pollPeriodS)
        void sleep(atS - questionNowS()).then(() => checkTime(atS));
    }
    const [next, ...others] = this.#aboard.filter(({ request }) => !request.isOver);
    this.#aboard = next ? [...others, next] : [];
    this.#isBoarding &&= !this.#isEpochConfirmed();
    const isHeld = this.#isBoarding || (this.#isInBreak && !next?.request.hasLeft);
    return this.#session.isPlaced && !isHeld ? next : undefined;
  }

  /** By the wall clock, since the steady one may not count a sleep. */
  get #isInBreak(): boolean {
    const gapS = Math.abs(wallNowS() - this.#heard.atS);
    return gapS > BREAK_S + this.#mirror.config.rules.pollPeriodS;
  }

  /**
   * A question names its epoch, so a relay could mark it by withholding the next roster.
   * If no second relay vouches for our epoch, the gateway must, in a recent reply.
   */
  #isEpochConfirmed(): boolean {
    const recentS = REPLY_TIMEOUT_POLLS * this.#mirror.config.rules.pollPeriodS;
    const isRecent = Math.abs(wallNowS() - this.#heard.atS) <= recentS;
    const isNewest = isRecent && this.#heard.epoch <= this.#mirror.roster.epoch;
    return isNewest || this.#mirror.isConfirmed;
  }

  /** Put a request's poll in `slot`, or else in the next. An idle one may need a new route. */
  async #load(route: Route, slot: Slot, next: Slot): Promise<void> {
    if (this.#isLoading || slot.isTaken) return;
    const aboard = this.#nextAboard();
    this.#isLoading = true;
    const sent = await aboard?.request.poll(route.gateway.key, this.#mirror.roster, questionNowS());
    aboard?.onChange();
    const taken = await this.#swapIn(route, sent?.poll ?? null, sent ? [slot, next] : [slot]);
    this.#isLoading = false;
    const reply = await taken?.reply;
    // It keeps its turn, or at an even pace one of two would get no poll that leaves.
    if (taken?.booking.tempo() === "skipped")
      this.#aboard.sort((a, b) => Number(b === aboard) - Number(a === aboard));
    if (!aboard || !sent || !taken || !reply) return;
    await this.#keepClearOfPolls(taken.atS);
    aboard.onChange(); // so that a question that was stopped meanwhile signs nothing
    aboard.request.hear(sent, reply, questionNowS());
    aboard.onChange();
  }

  /** Returns the first of `slots` that had not left yet. */
  async #swapIn(route: Route, poll: SignedPoll | null, slots: Slot[]): Promise<Slot | null> {
    const sealed = await sealPoll(this.#mirror.config.rules, route, poll);
    for (const slot of slots) {
      if (await slot.booking.swap(sealed.load))
        return Object.assign(slot, { sealed, isTaken: poll !== null });
    }
    return null;
  }

  /**
   * To read a reply, and to seal a question in return, can take a slow phone a third of a period.
   * A relay could hand the reply over just before our next poll is made, and see if that is late.
   */
  async #keepClearOfPolls(atS: number): Promise<void> {
    const periodS = this.#mirror.config.rules.pollPeriodS;
    const sinceLastS = (this.#nowS() - atS) % periodS;
    if (sinceLastS > periodS / 2) await sleep(periodS - sinceLastS);
  }

  async #book(route: Route, atS: number): Promise<Slot> {
    const sealed = await sealPoll(this.#mirror.config.rules, route, null);
    const booking = this.#courier.book(atS - this.#nowS(), sealed.load);
    const hear = () => this.#hear(slot);
    const slot: Slot = {
      atS,
      booking,
      sealed,
      isTaken: false,
      reply: booking.reply.then(hear, hear),
    };
    return slot;
  }

  /** The session hears only of what an idle poll would also have met. */
  async #hear({ atS, booking, sealed: { route, exchange } }: Slot): Promise<Reply | null> {
    if (booking.tempo() === "skipped") {
      this.#session.skipped(route);
      return null;
    }
    try {
      if (exchange instanceof Error) throw exchange;
      const heard = unpackReply(await exchange.openResponse(await booking.reply));
      const { reply, anonymitySet, epoch } = heard;
      if (canServe(heard, this.#mirror.roster.epoch)) this.#session.answered(route);
      if (route.gateway.key === this.#session.route.gateway.key) {
        if (this.#isInBreak) this.#onlooker.onBegun();
        this.#heard = { epoch, atS: wallNowS() };
        this.#session.place(this.#mirror.roster, anonymitySet, heard.isFull);
        this.#onlooker.onAnonymitySet(anonymitySet);
      }
      return reply;
    } catch (error) {
      expected(error);
      this.#session.failed(route);
      return null;
    } finally {
      const isSlow = this.#nowS() - atS > this.#mirror.config.rules.pollPeriodS;
      if (isSlow || booking.tempo() === "paced") this.#session.slowed(this.#mirror.roster, route);
    }
  }
}

async function sealPoll(rules: Rules, route: Route, poll: SignedPoll | null) {
  const exchange = await sealRequest(route.gateway.ohttpConfig, packPoll(rules, poll)).catch(
    expected,
  );
  // With a content type, the browser would send a preflight before each poll, or keep one for as
  // long as the relay chose, which could mark it.
  const call =
    exchange instanceof Error
      ? null
      : {
          body: exchange.request,
          timeoutS: REPLY_TIMEOUT_POLLS * rules.pollPeriodS,
          maxBytes: rules.pollResponseBytes,
        };
  return {
    route,
    exchange,
    load: { url: route.relay.url + RELAY_PREFIX + route.gateway.key, call },
  };
}

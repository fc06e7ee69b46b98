/** A member's visit: the client, with the patience that a person would otherwise need. */

import { expected, Refused, Unavailable } from "../base/errors.ts";
import { isCutOff } from "../client/calls.ts";
import { uniform } from "../client/chance.ts";
import { Client, type Listener, type Permit, type Prepared, type Wish } from "../client/client.ts";
import { sleep, steadyNowS, wallNowS } from "../client/clock.ts";
import type { Courier } from "../client/courier.ts";
import { BadToken, TooLong } from "../client/events.ts";
import type { Mirror } from "../client/mirror.ts";
import { BREAK_S } from "../client/poller.ts";
import type { Replayer } from "../client/replayer.ts";
import { BUSY_DAY_BATCH } from "../client/session.ts";
import { MEMORY_S } from "../client/shortlist.ts";
import type { Wallet } from "../client/wallet.ts";
import type { Rules } from "../protocol/config.ts";
import { type Reader, revealSlowly } from "./slow-reveal.ts";

export const WANTED_CROWD = 8;
const CROWD_PATIENCE_S = 300;
const RETRIES_MAX = 5;
const BUSY_PATIENCE_S = MEMORY_S / 2; // so that waiting never wins a gateway more committees
// An issuer sees a member sign in, and a relay sees the polls begin or come back. A question that
// follows closely is easily linked, and so is a short visit. So on a quiet day a time in this span
// is spent before the question leaves, if it came early, and otherwise on showing its answer.
// See journal/decisions/the-first-word.md.
const MINGLES_S = { least: 30, most: 150 };
const WRITING_S = 3; // Whoever goes on typing for so long has chosen the question's time herself.
// On a busy day an early question waits only so long, or longer if it had to wait for a server.
const BUSY_WAIT_MAX_S = { early: 20, heldUp: 60 };
const DRAW_GAPS_S = { least: 20, most: 120 }; // between two looks at whether the wallet is empty
const LOOK_EVERY_S = 0.2;

export class NoCrowd extends Refused {}

export interface Order extends Wish {
  /** By `wallNowS`, the last key of a question that was typed. For one that was pasted, 0. */
  readonly typedAtS: number;
  readonly takesTime: boolean;
  readonly waitsForCrowd: boolean;
}

/**
 * A cancelled question is not sent, but its wait runs on, so that the polls end when they would
 * have. One that has been accepted is answered, and paid for.
 */
export interface Watcher extends Reader {
  readonly cancelled: AbortSignal;
  /** The waits that the asker has chosen to skip, so far. */
  readonly haste: { readonly sendsNow: boolean; readonly showsAll: boolean };
  /** By `wallNowS`, when the asker was shown the end token. Until then, 0. */
  readonly endShownAtS: number;
  onPreparing(): void;
  onSending(): void;
  onWaitingAfterDraw(leftS: number): void;
  onWaitingForCrowd(): void;
  onBusy(leftS: number): void;
}

interface Sent {
  readonly watcher: Watcher;
  readonly prompt: string;
  overAtS: number; // by `wallNowS`, when the last of its padding came
}

type News = (listener: Listener) => void;

export class Visit {
  readonly #mirror: Mirror;
  readonly #client: Client;
  readonly #wallet: Wallet;
  readonly #replayer: Replayer;
  readonly #underWay = new Map<string, Promise<unknown>>(); // by prompt
  readonly #onDrawn: (trouble: unknown) => void;
  readonly #unread = new Map<string, News[]>(); // by `#nameOf`: stopped before their first words
  #last: Sent | null = null;
  #crowd = 0;
  #preparing = 0; // questions, which may be waiting for the model
  #seenAtS = 0; // by an issuer or a relay, to do what few others did just then
  #waitsUntilS = { quietDay: 0, busyDay: 0 };

  constructor(
    mirror: Mirror,
    wallet: Wallet,
    replayer: Replayer,
    courier: Courier,
    onCrowd: (crowd: number) => void,
    onDrawn: (trouble: unknown) => void,
  ) {
    this.#onDrawn = onDrawn;
    this.#mirror = mirror;
    this.#wallet = wallet;
    this.#replayer = replayer;
    this.#client = new Client(mirror, wallet, replayer, courier, {
      onAnonymitySet: (crowd) => {
        this.#crowd = crowd;
        onCrowd(crowd);
      },
      onBegun: () => this.#noteSeen(),
    });
  }

  /** Only a model that has learnt from text has pieces of words, or an end token. */
  get writesWords(): boolean {
    return this.rules.alphabet.spellings.some(({ length }) => length !== 1);
  }

  /** Without an end token, a model writes on for as long as it is let. */
  get endsItsAnswers(): boolean {
    return this.rules.alphabet.spellings.some(({ length }) => !length);
  }

  get rules(): Rules {
    return this.#mirror.config.rules;
  }

  /** Throws unless the member's code is known. */
  async open(): Promise<void> {
    const roster = await this.#mirror.requireFresh();
    this.#replayer.requireReplayable();
    await this.#wallet.tryCode(roster);
    this.#stayOnline();
    void this.#keepStocked();
    // A relay chooses when the model arrives, as an issuer does with a token.
    void this.#replayer.keepCurrent(() => this.#preparing && this.#noteSeen("heldUp"));
  }

  /** Likewise, in place of one that was revoked. */
  async useCode(code: string): Promise<void> {
    this.#wallet.useCode(code);
    await this.#wallet.tryCode(await this.#mirror.requireFresh());
    this.#noteSeen();
  }

  /** While the user types, the polls go on, so that asking changes nothing. */
  noticeTyping(): void {
    try {
      this.#stayOnline();
    } catch (error) {
      expected(error); // the ask will meet the same trouble, and report it
    }
  }

  /** Resolves once all that was ordered is given. */
  async ask(order: Order, watcher: Watcher): Promise<void> {
    const askedAtS = wallNowS();
    const waitS = () => (watcher.haste.sendsNow ? 0 : this.#waitS(order, askedAtS));
    let giveUpAtS = Infinity;
    for (let retries = 0; ; retries++) {
      watcher.onPreparing();
      // The same words may have been stopped on the screen, and still be with their committee.
      await this.#underWay.get(order.prompt);
      await this.#outwaitPadding(order, askedAtS, watcher);
      watcher.cancelled.throwIfAborted();
      const unread = this.#unread.get(this.#nameOf(order));
      if (unread) return this.#retell(order, unread, watcher);
      const prepared = await this.#prepareFor(order);
      await this.#drawFor(order);
      while (waitS() > 0) {
        watcher.onWaitingAfterDraw(Math.ceil(waitS()));
        await this.#idle();
      }
      if (order.waitsForCrowd) await this.#waitForCrowd(watcher, giveUpAtS);
      giveUpAtS = Math.min(giveUpAtS, steadyNowS() + BUSY_PATIENCE_S);
      watcher.cancelled.throwIfAborted();
      if (prepared.model.modelDigest !== this.rules.modelDigest) continue;
      let isHeldBack = false;
      const mayGo = (hasLeft: boolean) => {
        isHeldBack = watcher.cancelled.aborted || (!hasLeft && waitS() > 0);
        return !isHeldBack;
      };
      try {
        watcher.onSending();
        await this.#track(order.prompt, this.#send(order, prepared, watcher, mayGo));
        return;
      } catch (error) {
        if (isHeldBack) continue;
        if (error instanceof Refused && isCutOff()) throw new Unavailable("no relay answers");
        if (error instanceof TooLong) throw error; // The asker chooses what to do.
        if (error instanceof BadToken && retries < RETRIES_MAX) continue;
        const isWorthWaiting =
          error instanceof Refused && steadyNowS() + error.retryAfterS < giveUpAtS;
        if (!isWorthWaiting || retries >= RETRIES_MAX) throw error;
        await this.#countDown(error.retryAfterS, watcher);
      }
    }
  }

  #track(prompt: string, answering: Promise<void>): Promise<void> {
    const forget = () => this.#underWay.delete(prompt);
    this.#underWay.set(prompt, answering.then(forget, forget));
    return answering;
  }

  /**
   * A question or a draw beside the last answer's padding, or right behind it, would show that it
   * ended early, and who asked it. So she follows it as late as if the end had been shown only then.
   */
  async #outwaitPadding(order: Order, askedAtS: number, watcher: Watcher): Promise<void> {
    const last = this.#last;
    if (!last?.watcher.endShownAtS) return;
    await this.#underWay.get(last.prompt);
    const tookS = Math.min(askedAtS - last.watcher.endShownAtS, within(MINGLES_S));
    const leftS = () => last.overAtS + tookS - wallNowS();
    while (order.takesTime && !watcher.haste.sendsNow && leftS() > 0) {
      watcher.onWaitingAfterDraw(Math.ceil(leftS()));
      await this.#idle();
    }
  }

  /** All that decides an answer. */
  #nameOf(order: Order): string {
    const { prompt, seed, maxTokens, temperature } = this.#asAllowed(order);
    return [this.rules.modelDigest, seed, maxTokens, temperature, prompt].join();
  }

  #send(order: Order, prepared: Prepared, watcher: Watcher, mayGo: Permit): Promise<void> {
    const sent = { watcher, prompt: order.prompt, overAtS: 0 };
    const [name, told] = [this.#nameOf(order), [] as News[]];
    let isRead = false;
    this.#last = sent;
    return this.#show(order, watcher, async (listener) => {
      const tell = (news: News) => {
        told.push(news);
        news(listener);
      };
      const noting: Listener = {
        onEvent: (event) => tell((each) => each.onEvent(event)),
        onText(index, text, ...rest) {
          isRead ||= Boolean(text) && !watcher.cancelled.aborted;
          tell((each) => each.onText(index, text, ...rest));
        },
      };
      await this.#client.ask(prepared, noting, mayGo).finally(() => {
        sent.overAtS = wallNowS();
      });
      if (watcher.cancelled.aborted && !isRead) this.#unread.set(name, told);
    });
  }

  /** It was paid for, and went back to the form. */
  #retell(order: Order, told: readonly News[], watcher: Watcher): Promise<void> {
    this.#unread.delete(this.#nameOf(order));
    return this.#show(order, watcher, async (listener) => {
      for (const news of told) news(listener);
    });
  }

  #show(order: Order, watcher: Watcher, ask: (listener: Listener) => Promise<void>): Promise<void> {
    if (!this.#takesTime(order)) return ask(watcher);
    return revealSlowly(ask, watcher, {
      length: order.maxTokens,
      deadlineS: this.rules.deadlineS,
      // An answer in parts makes no short visit, and its asker was told how long it takes.
      owedS: order.mostParts > 1 ? 0 : Math.max(0, this.#waitsUntilS.quietDay - wallNowS()),
      isHurried: () => watcher.haste.showsAll || watcher.cancelled.aborted,
    });
  }

  /** The model may have changed since the form offered a temperature. */
  #asAllowed(wish: Wish): Wish {
    return this.rules.hasTemperature ? wish : { ...wish, temperature: 1 };
  }

  #takesTime(order: Order): boolean {
    return order.takesTime && this.#crowd < BUSY_DAY_BATCH;
  }

  #stayOnline(): void {
    if (!this.#client.isOnline) this.#noteSeen();
    this.#client.idle();
  }

  #noteSeen(kind: keyof typeof BUSY_WAIT_MAX_S = "early"): void {
    this.#seenAtS = wallNowS();
    const busyDay = this.#seenAtS + uniform() * BUSY_WAIT_MAX_S[kind];
    this.#waitsUntilS = {
      quietDay: this.#seenAtS + within(MINGLES_S),
      busyDay: Math.max(this.#waitsUntilS.busyDay, busyDay),
    };
  }

  /** Until the question may leave. */
  #waitS(order: Order, askedAtS: number): number {
    const isEarly =
      askedAtS < this.#seenAtS + MINGLES_S.least && order.typedAtS < this.#seenAtS + WRITING_S;
    if (!isEarly || !order.takesTime) return 0;
    return this.#waitsUntilS[this.#crowd < BUSY_DAY_BATCH ? "quietDay" : "busyDay"] - wallNowS();
  }

  /**
   * A draw names the member to an issuer, and her group to the ledger. So it goes by a clock that
   * starts as she signs in, and no key or button moves it.
   *
   * A wallet that was sold only one token is not filled ahead. Issuers could otherwise do that, and
   * learn from the next draw when that was spent.
   */
  async #keepStocked(): Promise<never> {
    for (let dueS = 0; ; await sleep(1)) {
      if (steadyNowS() < dueS) continue;
      dueS = steadyNowS() + within(DRAW_GAPS_S);
      if (this.#client.isOnline && !this.#wallet.isRationed) await this.#topUp(1).catch(expected);
    }
  }

  async #topUp(count: number): Promise<boolean> {
    try {
      const hasDrawn = await this.#wallet.topUp(await this.#mirror.requireFresh(), count);
      if (count) this.#onDrawn(null);
      return hasDrawn;
    } catch (error) {
      this.#onDrawn(error);
      throw error;
    }
  }

  async #prepareFor(order: Order): Promise<Prepared> {
    await this.#mirror.requireFresh();
    this.#stayOnline();
    this.#preparing++;
    return this.#client.prepare(this.#asAllowed(order)).finally(() => this.#preparing--);
  }

  /** As a rule its token is there already. */
  async #drawFor(order: Order): Promise<void> {
    const needed = this.#client.creditsNeeded(this.#asAllowed(order));
    if (await this.#topUp(needed)) this.#noteSeen("heldUp");
    this.#stayOnline();
  }

  async #waitForCrowd(watcher: Watcher, latestS: number): Promise<void> {
    const giveUpAtS = Math.min(latestS, steadyNowS() + CROWD_PATIENCE_S);
    while (this.#crowd < WANTED_CROWD) {
      if (steadyNowS() >= giveUpAtS) throw new NoCrowd("too few are asking", CROWD_PATIENCE_S);
      watcher.onWaitingForCrowd();
      await this.#idle();
    }
  }

  async #countDown(timeS: number, watcher: Watcher): Promise<void> {
    const endsAtS = steadyNowS() + timeS;
    while (steadyNowS() < endsAtS) {
      watcher.onBusy(Math.ceil(endsAtS - steadyNowS()));
      await this.#idle();
    }
  }

  async #idle(): Promise<void> {
    this.#client.idle();
    const sinceS = wallNowS();
    await sleep(LOOK_EVERY_S);
    // The device slept. The poller would hold the question back, but only once we had said "sending".
    if (wallNowS() - sinceS > BREAK_S) this.#noteSeen();
  }
}

function within({ least, most }: { least: number; most: number }): number {
  return least + uniform() * (most - least);
}

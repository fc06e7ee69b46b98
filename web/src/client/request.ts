/**
 * The client's core for one request: replies and the time go in; polls and the answer come out.
 *
 * The client owns the request: the prompt, the answer so far and the deadline. Whatever is lost, a
 * host or a gateway, it asks again for the rest. The gateway is trusted with nothing. Whatever it
 * says, `output` grows only by what both hosts of a shortlisted committee authenticated, and the
 * request ends before its deadline.
 *
 * Nothing here depends on where the padding begins, so no poll can show the answer's true length.
 */

import { type Bytes, equalBytes, type Id } from "../base/bytes.ts";
import { type BlindpairError, expected, Refused } from "../base/errors.ts";
import { Signer } from "../base/signing.ts";
import type { Query } from "../mpc/asker.ts";
import type { Offer, Poll, Refusal, Reply, SignedPoll, Stream } from "../protocol/polls.ts";
import { certificateOf, Reason, signPoll } from "../protocol/polls.ts";
import { SECRET_BYTES } from "../protocol/question.ts";
import type { Roster } from "../protocol/roster.ts";
import type { Credit } from "../protocol/tokens.ts";
import { Attempt } from "./attempt.ts";
import { type Event, errorFor, Failed } from "./events.ts";
import { avoids, type Choice, type Shortlist } from "./shortlist.ts";

const MARGIN_POLLS = 2; // the time is looked at only once a poll, and that poll may be late
const ADMISSION_POLLS = 25; // a request that no gateway has taken by then is refused
const RETRY_S = 10;

type State =
  | "unspent" // no gateway can have charged the credit token
  | "submitted" // one gateway has the token, and has yet to decide
  | "charged" // an attempt was accepted, or may have been
  | "finished"
  | "refused" // the token is unspent
  | "failed" // the token's balance can continue this answer
  | "spent"; // the answer is unfinished, and the token buys no more

type Change =
  | "sealed"
  | "submitRefused"
  | "newGateway" // or the same one, restarted
  | "accepted"
  | "answered"
  | "noRoom"
  | "badToken"
  | "stopped"
  | "resumed"
  | "newModel";

// A change that is not listed leaves the state as it is: a charged request is never refused.
const TRANSITIONS: Record<State, Partial<Record<Change, State>>> = {
  unspent: { sealed: "submitted", noRoom: "refused", badToken: "spent", stopped: "refused" },
  submitted: {
    submitRefused: "unspent",
    newGateway: "charged",
    accepted: "charged",
    stopped: "failed",
  },
  charged: { answered: "finished", badToken: "spent", stopped: "failed" },
  finished: { newModel: "failed" },
  refused: { resumed: "unspent" },
  failed: { resumed: "charged" },
  spent: { resumed: "unspent" },
};
const UNDER_WAY: readonly State[] = ["unspent", "submitted", "charged"];

/** The two requests of a second opinion share one of these: no operator in `claims` serves both. */
export interface Occasion {
  readonly query: Query;
  readonly shortlist: Shortlist;
  readonly entropy: (size: number) => Bytes;
  readonly claims: Map<string, Request>;
}

export class Request {
  #occasion: Occasion;
  #holder: Signer;
  output = ""; // with the padding
  readonly #events: Event[] = [];
  #gateway: Id = ""; // the one polled last
  #run: Bytes = new Uint8Array(); // of the gateway that decided last
  #attempts = 0;
  #isAdmitted = false; // the credit token, perhaps for an answer under another model
  #accepted: Attempt | null = null; // the latest, which is the one to fetch
  #submitted: Attempt | null = null; // awaits a gateway's decision
  #place = 0; // on the shortlist, of the committee to ask for next
  #asked: Choice | null = null;
  readonly #unavailable = new Set<number>(); // places on the shortlist
  #admitByS = 0;
  #finishByS = 0;
  turn = 0; // rises whenever earlier polls' decisions cease to matter
  state: State = "unspent";
  hasLeft = false; // for a committee, in this try
  credit: Credit;
  error: BlindpairError | null = null;

  constructor(occasion: Occasion, credit: Credit, nowS: number) {
    this.#occasion = occasion;
    this.credit = credit;
    this.#holder = new Signer(credit.holderSecret);
    this.#begin(nowS);
  }

  get isWhole(): boolean {
    return this.output.length === this.#occasion.query.length;
  }

  get isOver(): boolean {
    return !UNDER_WAY.includes(this.state);
  }

  get needsCredit(): boolean {
    return this.state === "refused" || this.state === "spent";
  }

  takeEvents(): Event[] {
    return this.#events.splice(0);
  }

  /** What to say now, if anything. Its reply belongs to `turn` as of the call. */
  async poll(gateway: Id, roster: Roster, nowS: number): Promise<SignedPoll | null> {
    this.checkTime(nowS);
    this.#occasion.shortlist.follow(roster);
    if (gateway !== this.#gateway && !this.isOver) this.#moveTo(gateway, nowS);
    if (this.isOver) return null;
    const poll = await (this.#submitted ? this.#submit(this.#submitted, nowS) : this.#ask(nowS));
    return poll && signPoll(this.#holder, gateway, poll);
  }

  /** Output is welcome however late it comes, since it proves itself. A decision is not. */
  hear(turn: number, { stream, decision, run }: Reply, nowS: number): void {
    if (stream && !this.isOver) this.#takeStream(stream);
    if (!decision || turn !== this.turn || this.isOver) return;
    this.turn++;
    if (!equalBytes(run, this.#run)) this.#change("newGateway");
    this.#run = run;
    if (decision.tag === "refusal") this.#takeRefusal(decision, nowS);
    else if (this.#asked && !this.#submitted) this.#seal(this.#asked, decision);
  }

  checkTime(nowS: number): void {
    const isIgnored = this.state === "unspent" && nowS >= this.#admitByS;
    if (isIgnored || nowS >= this.#finishByS) {
      this.stop(`the answer did not finish within ${this.#rules.deadlineS} s`);
    }
  }

  stop(reason: string): void {
    const lacksCommittee = this.#gateway && !this.#asked;
    const lack = lacksCommittee ? "too few volunteers are online" : "no gateway took the question";
    const error = this.state === "unspent" ? new Refused(lack, RETRY_S) : new Failed(reason);
    this.#change("stopped", error);
  }

  /** It cannot be sent. That is free only if no earlier try was charged. */
  turnAway(refusal: Refused): void {
    this.#change("stopped", this.state === "unspent" ? refusal : new Failed(refusal.reason));
  }

  /** Between two tries, drop the answer so far. The token and the count of attempts stay. */
  startAfresh(occasion: Occasion): void {
    this.#occasion = occasion;
    this.output = "";
    this.#place = 0;
    this.#accepted = this.#submitted = this.#asked = null;
    this.#change("newModel");
  }

  /** Ask for the rest, with a new deadline. `credit` is our own, unless `needsCredit`. */
  resume(credit: Credit, nowS: number): void {
    if (this.needsCredit) {
      this.#accepted = this.#submitted = null;
      this.#isAdmitted = false;
    }
    this.#change("resumed");
    this.credit = credit;
    this.#holder = new Signer(credit.holderSecret);
    this.#begin(nowS);
  }

  get #rules() {
    return this.#occasion.shortlist.rules;
  }

  #begin(nowS: number): void {
    const { pollPeriodS, deadlineS } = this.#rules;
    this.error = null;
    this.hasLeft = false;
    this.turn++;
    this.#admitByS = nowS + ADMISSION_POLLS * pollPeriodS;
    this.#finishByS = nowS + deadlineS - MARGIN_POLLS * pollPeriodS;
    this.#unavailable.clear();
  }

  #urgency(nowS: number) {
    return { leftS: Math.floor(this.#finishByS - nowS), isRetry: this.#isAdmitted };
  }

  async #submit(attempt: Attempt, nowS: number): Promise<Poll | null> {
    const fetch = attempt.fetch(this.output.length);
    const run = this.state === "submitted" ? this.#run : new Uint8Array();
    const { token } = this.credit;
    const submit = { token, number: this.#attempts, ...this.#urgency(nowS), run };
    // An offer may have come with the very output at fault.
    const objection = this.#accepted?.objection ?? null;
    const question = await attempt.question;
    if (question) return { fetch, step: { tag: "submit", question, ...submit }, objection };
    this.#withdraw();
    this.#place = attempt.choice.place + 1;
    return null;
  }

  /** Beside a fetch this names the fallback, so that an offer comes with the news of a loss. */
  #ask(nowS: number): Poll | null {
    const have = this.output.length;
    const choice = this.#choose(nowS);
    const step = choice && {
      tag: "ask" as const,
      epoch: choice.roster.epoch,
      rosterVersion: choice.roster.certificate.version.number,
      committee: choice.committee,
      answerLength: this.#occasion.query.length - have,
      ...this.#urgency(nowS),
    };
    const attempt = this.#accepted;
    if (attempt) {
      const fetch = attempt.isSpoilt ? null : attempt.fetch(have);
      return { fetch, step, objection: attempt.objection };
    }
    // A roster without a committee is replaced as soon as volunteers return, so idle until then.
    return step && { fetch: null, step, objection: null };
  }

  #choose(nowS: number): Choice | null {
    const choice = this.#occasion.shortlist.choose(this.#place, this.#avoided(), nowS);
    if (choice !== this.#asked) this.turn++;
    this.#asked = choice;
    return choice;
  }

  #avoided(): Set<string> {
    const others = [...this.#occasion.claims].filter(([, request]) => request !== this);
    return new Set(others.map(([operator]) => operator));
  }

  /** The committee is not to blame, so it stays. Its nonces are good at any gateway. */
  #moveTo(gateway: Id, nowS: number): void {
    const isFirst = !this.#gateway;
    this.#gateway = gateway;
    this.turn++;
    this.#change("newGateway");
    if (isFirst || this.isOver) return;
    this.#events.push("reconnecting");
    const latest = this.#submitted ?? this.#accepted;
    this.#submitted = null;
    if (!latest || latest.isSpoilt) return;
    this.#place = latest.choice.place;
    if (this.#choose(nowS) === latest.choice) this.#seal(latest.choice, latest.offer);
  }

  #seal(choice: Choice, offer: Offer): void {
    const { query, entropy, claims } = this.#occasion;
    if (!avoids(choice, this.#avoided())) return; // the other opinion was quicker
    const secrets = { master: entropy(SECRET_BYTES), inputKey: entropy(SECRET_BYTES) };
    this.#submitted = new Attempt(query, this.output, choice, offer, this.#holder, secrets);
    this.hasLeft = true;
    this.#events.push(this.#attempts++ ? "retrying" : "attempting");
    for (const { operator } of choice.members) claims.set(operator, this);
    this.#change("sealed");
  }

  #takeStream(stream: Stream): void {
    if (stream.manifest === this.#submitted?.manifest) this.#accept(this.#submitted);
    if (stream.manifest === this.#accepted?.manifest) {
      this.output += this.#accepted.read(stream, this.output.length);
    }
    if (this.isWhole) this.#change("answered");
  }

  #accept(attempt: Attempt): void {
    if (!this.#accepted) this.#events.push("accepted");
    this.#accepted = attempt;
    this.#isAdmitted = true;
    this.#submitted = null;
    this.#place = attempt.choice.place + 1;
    this.turn++;
    this.#change("accepted");
  }

  #withdraw(): void {
    this.#submitted = null;
    this.#change("submitRefused");
  }

  #takeRefusal(refusal: Refusal, nowS: number): void {
    const isTokenShown = this.#submitted !== null;
    const choice = this.#submitted?.choice ?? this.#asked;
    this.#withdraw();
    if (!choice || refusal.reason === Reason.STALE) return;
    const hasNewerEpoch = choice.roster.epoch < this.#occasion.shortlist.roster.epoch;
    const isOutdated = refusal.reason === Reason.OLD_EPOCH && hasNewerEpoch;
    if (refusal.reason >= Reason.MALFORMED && !isTokenShown) {
      this.#change("noRoom", new Refused("the gateway would not make an offer", RETRY_S));
    } else if (refusal.reason >= Reason.MALFORMED) {
      const isCharged = this.state === "charged";
      const error = isCharged ? new Failed("the credit token buys no more") : errorFor(refusal);
      this.#change("badToken", error);
    } else if (refusal.reason === Reason.UNAVAILABLE || isOutdated) {
      this.#stepDown(choice, refusal, nowS);
    } else this.#change("noRoom", errorFor(refusal));
  }

  #stepDown(choice: Choice, refusal: Refusal, nowS: number): void {
    try {
      if (refusal.removals) choice.roster.amend(certificateOf(refusal.removals, choice.roster));
    } catch (error) {
      expected(error); // then the step counts, like any other
    }
    // Without a hint the trouble may pass at once, so go round until the time for admission is up.
    if (refusal.retryAfterS) this.#unavailable.add(choice.place);
    else this.#unavailable.clear();
    this.#place = choice.place + 1;
    const following = this.#choose(nowS);
    if (following && this.#unavailable.has(following.place)) {
      this.#change("noRoom", errorFor(refusal));
    }
  }

  /** `error` is kept if this change ends the request without its answer. */
  #change(change: Change, error: BlindpairError | null = null): void {
    const before = this.state;
    this.state = TRANSITIONS[before][change] ?? before;
    if (this.state !== before && this.isOver && !this.isWhole) this.error = error;
  }
}

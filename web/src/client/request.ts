/**
 * The client's core for one request: replies and the time go in; polls and the answer come out.
 *
 * The client owns the request: the prompt, the answer so far and the deadline. Whatever is lost, a
 * host or a gateway, it asks again for the rest. The gateway is trusted with nothing. Whatever it
 * says, `output` grows only by what both hosts of a shortlisted committee authenticated, and the
 * request ends in time: it is accepted within `acceptanceS`, and then has its whole deadline.
 *
 * Nothing here depends on where the padding begins, so no poll can show the answer's true length.
 */

import { type Bytes, concat, equalBytes, type Id } from "../base/bytes.ts";
import { type BlindpairError, expected, Refused } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import { Signer } from "../base/signing.ts";
import type { Query } from "../mpc/asker.ts";
import { acceptanceS } from "../protocol/config.ts";
import type { Offer, Poll, Refusal, Reply, SignedPoll, Stream } from "../protocol/polls.ts";
import { certificateOf, companionPass, Reason, SERIES_BYTES, signPoll } from "../protocol/polls.ts";
import { SECRET_BYTES } from "../protocol/question.ts";
import type { Roster } from "../protocol/roster.ts";
import type { Credit } from "../protocol/tokens.ts";
import { Attempt } from "./attempt.ts";
import { type Event, errorFor, Failed, Unconfirmed } from "./events.ts";
import { avoids, type Choice, type Shortlist } from "./shortlist.ts";

const MARGIN_POLLS = 2; // the time is looked at only once a poll, and that poll may be late
const ADMISSION_POLLS = 25; // a request that no gateway has taken by then is refused
const DECISION_POLLS = 5; // for a submission to be decided
const RETRY_S = 10;
// Relays that collude can drive a client from gateway to gateway, and each move costs one of a
// token's eight attempts. After so many, a try stays with its gateway, and is idle at any other.
const MOST_MOVES = 5;

type State =
  | "unspent" // no gateway can have charged the credit token
  | "submitted" // one gateway has the token, and has yet to decide
  | "in_doubt" // it went to a gateway that was lost before we heard the decision
  | "charged" // an attempt was accepted
  | "finished"
  | "refused" // the token is unspent
  | "unconfirmed" // never accepted, but a lost gateway may have charged, or may yet
  | "failed" // the token's balance can continue this answer
  | "spent"; // the answer is unfinished, and the token buys no more

type Change =
  | "sealed"
  | "submitRefused"
  | "newGateway" // or the same one, restarted
  | "barred" // the ledger has no charge, and will take none for what was submitted
  | "accepted"
  | "answered"
  | "noRoom"
  | "badToken"
  | "stopped"
  | "resumed"
  | "newModel"
  | "wasWhole"; // under a model that has returned

// A change that is not listed leaves the state as it is: a charged request is never refused.
const TRANSITIONS: Record<State, Partial<Record<Change, State>>> = {
  unspent: { sealed: "submitted", noRoom: "refused", badToken: "spent", stopped: "refused" },
  submitted: {
    submitRefused: "unspent",
    newGateway: "in_doubt",
    accepted: "charged",
    stopped: "unconfirmed",
  },
  in_doubt: { barred: "unspent", accepted: "charged", badToken: "spent", stopped: "unconfirmed" },
  charged: { answered: "finished", badToken: "spent", stopped: "failed" },
  finished: { newModel: "failed" },
  refused: { resumed: "unspent" },
  unconfirmed: { resumed: "in_doubt" },
  failed: { resumed: "charged", wasWhole: "finished" },
  spent: { resumed: "unspent", wasWhole: "finished" },
};
const UNDER_WAY: readonly State[] = ["unspent", "submitted", "in_doubt", "charged"];
const PAID: readonly State[] = ["charged", "finished", "failed"];

export interface Occasion {
  readonly query: Query;
  readonly shortlist: Shortlist;
  readonly entropy: (size: number) => Bytes;
}

/** What a credit token has bought of one answer. */
interface Draft {
  readonly output: string;
  readonly operators: readonly string[];
  readonly accepted: Attempt | null;
}

/** An answer can go on only under the same model, at the same temperature. */
function answerName({ query, shortlist }: Occasion): string {
  return [shortlist.rules.modelDigest, query.temperature ?? 1].join();
}

/**
 * The two requests of a second opinion are each the `other` of the other. No operator serves both.
 * Neither leaves until both have an offer, neither gives up alone once one has left, and they count
 * as accepted when both are.
 */
export class Request {
  #occasion: Occasion;
  #holder: Signer;
  output = ""; // with the padding
  readonly #events: Event[] = [];
  #gateway: Id = ""; // the one polled last
  #run: Bytes = new Uint8Array(); // of the gateway that decided last
  #attempts = 0;
  #endorsement: Bytes = new Uint8Array(); // for the other opinion, if our gateway should be lost
  #moves = 0; // away from a gateway that had an attempt on this token
  #series: Bytes = new Uint8Array(); // of the submissions since the token was last known unspent
  other: Request | null = null;
  readonly #operators = new Set<string>(); // of every committee that it was sealed for
  #accepted: Attempt | null = null; // the latest, which is the one to fetch
  #submitted: Attempt | null = null; // awaits a gateway's decision
  readonly #setAside = new Map<string, Draft>(); // of earlier models, on this credit token
  #place = 0; // on the shortlist, of the committee to ask for next
  #asked: Choice | null = null;
  #offer: Offer | null = null; // for that committee, while the other opinion has none
  readonly #unavailable = new Set<number>(); // places on the shortlist
  #admitByS = 0;
  #acceptByS = 0;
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

  /** Whether no gateway can have charged its token. */
  get isFree(): boolean {
    return this.state === "unspent" || this.state === "refused";
  }

  takeEvents(): Event[] {
    return this.#events.splice(0);
  }

  /** What to say now, if anything. Its reply belongs to `turn` as of the call. */
  async poll(gateway: Id, roster: Roster, nowS: number): Promise<SignedPoll | null> {
    this.checkTime(nowS);
    this.#occasion.shortlist.follow(roster);
    if (gateway !== this.#gateway && !this.isOver) {
      if (this.hasLeft && this.#moves >= MOST_MOVES) return null;
      this.#moveTo(gateway, nowS);
    }
    if (this.isOver) return null;
    const poll = await (this.#submitted ? this.#submit(this.#submitted, nowS) : this.#ask(nowS));
    return poll && signPoll(this.#holder, gateway, poll);
  }

  /** Output is welcome however late it comes, since it proves itself. A decision is not. */
  hear(turn: number, { stream, decision, run, endorsement }: Reply, nowS: number): void {
    if (stream && !this.isOver) {
      if (endorsement.length) this.#endorsement = endorsement;
      this.#takeStream(stream, nowS);
    }
    if (!decision || turn !== this.turn || this.isOver) return;
    this.turn++;
    if (!equalBytes(run, this.#run)) this.#change("newGateway");
    this.#run = run;
    this.#offer = null;
    if (decision.tag === "refusal") this.#takeRefusal(decision, nowS);
    else if (this.#asked && !this.#submitted) this.#takeOffer(this.#asked, decision);
  }

  checkTime(nowS: number): void {
    if (this.state === "charged") {
      const isLate = nowS >= this.#finishByS;
      if (isLate) this.stop(`the answer did not finish within ${this.#rules.deadlineS} s`);
      return;
    }
    // Whoever may have paid waits for longer.
    if (nowS >= (this.isFree && !this.#isBound ? this.#admitByS : this.#acceptByS)) {
      this.stop("no gateway confirmed that it took the question");
    }
  }

  stop(reason: string): void {
    const lacksCommittee = this.#gateway && !this.#asked;
    const lack = lacksCommittee ? "too few volunteers are online" : "no gateway took the question";
    this.#change("stopped", this.isFree ? new Refused(lack, RETRY_S) : this.#failure(reason));
  }

  /** It cannot be sent. That is free only if no earlier try was charged. */
  turnAway(refusal: Refused): void {
    this.#change("stopped", this.isFree ? refusal : this.#failure(refusal.reason));
  }

  /**
   * Between two tries, turn to another model's answer. The token and the count of attempts stay.
   *
   * The answer so far is kept, since its model may return before the ledger has counted any attempt
   * under another. The token then pays only for the rest of it.
   */
  changeModel(occasion: Occasion): void {
    const ours = this.#setAside.get(answerName(occasion));
    this.#setAside.set(answerName(this.#occasion), {
      output: this.output,
      operators: [...this.#operators],
      accepted: this.#accepted,
    });
    this.#occasion = occasion;
    this.output = ours?.output ?? "";
    this.#place = 0;
    this.#operators.clear();
    for (const operator of ours?.operators ?? []) this.#operators.add(operator);
    this.#accepted = ours?.accepted ?? null;
    this.#submitted = this.#asked = null;
    this.#change("newModel");
    if (this.isWhole) this.#change("wasWhole");
  }

  /** Ask for the rest, with a new deadline. `credit` is our own, unless `needsCredit`. */
  resume(credit: Credit, nowS: number): void {
    if (this.needsCredit) {
      this.#accepted = this.#submitted = null;
      this.#moves = 0;
      this.#setAside.clear();
    }
    this.#change("resumed");
    this.credit = credit;
    this.#holder = new Signer(credit.holderSecret);
    this.#begin(nowS);
  }

  get #rules() {
    return this.#occasion.shortlist.rules;
  }

  get #spanS(): number {
    return this.#rules.deadlineS - MARGIN_POLLS * this.#rules.pollPeriodS;
  }

  /** Whether the other opinion may be charged, so that a refusal would not be free. */
  get #isBound(): boolean {
    return this.other?.isFree === false;
  }

  #begin(nowS: number): void {
    this.error = this.#offer = null;
    this.hasLeft = false;
    this.turn++;
    this.#admitByS = nowS + ADMISSION_POLLS * this.#rules.pollPeriodS;
    this.#acceptByS = nowS + acceptanceS(this.#rules);
    this.#finishByS = nowS + this.#spanS; // It is set again at acceptance.
    this.#unavailable.clear();
  }

  #urgency(nowS: number) {
    const isPaid = this.state === "charged";
    // A retry admits no token. If it was charged it has precedence, and if not it is barred.
    const isRetry = isPaid || this.state === "in_doubt";
    const firstHalf = this.other && PAID.includes(this.other.state) ? this.other : null;
    const beside =
      firstHalf && !isRetry
        ? concat(companionPass(firstHalf.credit.token), firstHalf.#endorsement)
        : new Uint8Array();
    const leftS = Math.floor(isPaid ? this.#finishByS - nowS : this.#spanS);
    return { leftS, isRetry, beside };
  }

  async #submit(attempt: Attempt, nowS: number): Promise<Poll | null> {
    const fetch = attempt.fetch(this.output.length);
    const run = this.state === "submitted" ? this.#run : new Uint8Array();
    const { token } = this.credit;
    const series = this.state === "charged" ? new Uint8Array() : this.#series;
    const submit = { token, number: this.#attempts, ...this.#urgency(nowS), run, series };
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
    if (choice !== this.#asked) {
      this.turn++;
      this.#offer = null;
    }
    this.#asked = choice;
    return choice;
  }

  #avoided(): Set<string> {
    const { other } = this;
    if (!other) return new Set();
    const promised = other.#asked && other.#offer ? other.#asked.members : [];
    return new Set([...other.#operators, ...promised.map(({ operator }) => operator)]);
  }

  /** The committee is not to blame, so it stays. Its nonces are good at any gateway. */
  #moveTo(gateway: Id, nowS: number): void {
    const isFirst = !this.#gateway;
    this.#gateway = gateway;
    this.turn++;
    this.#change("newGateway");
    this.#offer = null;
    if (isFirst || this.isOver) return;
    this.#events.push("reconnecting");
    const latest = this.#submitted ?? this.#accepted;
    if (latest) this.#moves++;
    this.#submitted = null;
    if (!latest || latest.isSpoilt) return;
    this.#place = latest.choice.place;
    if (this.#choose(nowS) === latest.choice) this.#seal(latest.choice, latest.offer);
  }

  #takeOffer(choice: Choice, offer: Offer): void {
    if (!avoids(choice, this.#avoided())) return; // the other opinion was quicker
    const { other } = this;
    if (other?.isFree && this.isFree) {
      if (!other.#asked || !other.#offer || other.isOver) {
        this.#offer = offer;
        return;
      }
      other.#seal(other.#asked, other.#offer);
    }
    this.#seal(choice, offer);
  }

  #seal(choice: Choice, offer: Offer): void {
    const { query, entropy } = this.#occasion;
    this.#offer = null;
    this.turn++;
    const secrets = { master: entropy(SECRET_BYTES), inputKey: entropy(SECRET_BYTES) };
    if (this.isFree) this.#series = digest("series", secrets.master).slice(0, SERIES_BYTES);
    this.#submitted = new Attempt(query, this.output, choice, offer, this.#holder, secrets);
    this.hasLeft = true;
    this.#events.push(this.#attempts++ ? "retrying" : "attempting");
    for (const { operator } of choice.members) this.#operators.add(operator);
    this.#change("sealed");
  }

  #takeStream(stream: Stream, nowS: number): void {
    if (stream.manifest === this.#submitted?.manifest) this.#accept(this.#submitted, nowS);
    if (stream.manifest === this.#accepted?.manifest) {
      this.output += this.#accepted.read(stream, this.output.length);
    }
    if (this.isWhole) this.#change("answered");
  }

  #accept(attempt: Attempt, nowS: number): void {
    const isNew = this.state !== "charged";
    const halves = isNew && this.other ? [this, this.other] : [this];
    if (isNew) for (const each of halves) each.#finishByS = nowS + this.#spanS;
    if (!this.#accepted && (!this.other || PAID.includes(this.other.state))) {
      for (const _ of halves) this.#events.push("accepted");
    }
    this.#accepted = attempt;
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
    if (refusal.reason === Reason.UNCHARGED && isTokenShown && this.state === "in_doubt") {
      this.#change("barred");
      // It is a newcomer again, for as long as a decision could still come in time.
      this.#admitByS = this.#acceptByS - DECISION_POLLS * this.#rules.pollPeriodS;
    }
    if (!choice || refusal.reason === Reason.STALE || refusal.reason === Reason.UNCHARGED) return;
    const hasNewerEpoch = choice.roster.epoch < this.#occasion.shortlist.roster.epoch;
    const isOutdated = refusal.reason === Reason.OLD_EPOCH && hasNewerEpoch;
    if (refusal.reason >= Reason.MALFORMED && !isTokenShown) {
      this.#findNoRoom(new Refused("the gateway would not make an offer", RETRY_S));
    } else if (refusal.reason === Reason.TOKEN_EXPIRED && this.isFree) {
      // One of us has yet to hear of a key. The wallet drops the token if our roster does.
      this.#findNoRoom(new Refused("the gateway has other token keys", RETRY_S));
    } else if (refusal.reason >= Reason.MALFORMED) {
      const spent = this.#failure("the credit token buys no more");
      this.#change("badToken", this.isFree ? errorFor(refusal) : spent);
    } else if (refusal.reason === Reason.UNAVAILABLE || isOutdated) {
      this.#stepDown(choice, refusal, nowS);
    } else this.#findNoRoom(errorFor(refusal));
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
    if (following && this.#unavailable.has(following.place)) this.#findNoRoom(errorFor(refusal));
  }

  #findNoRoom(error: BlindpairError): void {
    if (!this.#isBound) this.#change("noRoom", error);
  }

  #failure(reason: string): Failed {
    return this.state === "charged" ? new Failed(reason) : new Unconfirmed(reason, RETRY_S);
  }

  /** `error` is kept if this change ends the request without its answer. */
  #change(change: Change, error: BlindpairError | null = null): void {
    const before = this.state;
    this.state = TRANSITIONS[before][change] ?? before;
    if (this.state !== before && this.isOver && !this.isWhole) this.error = error;
  }
}

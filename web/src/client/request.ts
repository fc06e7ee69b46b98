/**
 * The client's core for one request: replies and the time go in; polls and the answer come out.
 *
 * The client owns the request: the prompt, the answer so far and the deadline. If it loses its
 * gateway, it has the next one adopt the attempt. If it loses the attempt, it asks for the rest with
 * its next ticket. The gateway is trusted with nothing.
 * Whatever it says, `output` grows only by what both hosts of a shortlisted committee authenticated
 * and the replay accepts, the request keeps its token, and each try ends in time.
 *
 * A gateway's signed offer is the acceptance. Nothing is signed before it, so a refusal is free
 * whatever the gateway does, and nothing after it is a refusal.
 *
 * An answer that could not finish within one deadline comes in parts, each accepted by itself.
 * Nothing here depends on where the padding begins, so no poll can show the answer's true length.
 */

import type { Bytes, Id } from "../base/bytes.ts";
import { encode, optional } from "../base/codec.ts";
import { type BlindpairError, expected, Refused } from "../base/errors.ts";
import { acceptanceS, type Rules } from "../protocol/config.ts";
import { Keyring } from "../protocol/keyring.ts";
import { alwaysWhole, countParts, firstPart, roundDown } from "../protocol/lengths.ts";
import type {
  Fragment,
  Offer,
  Poll,
  Refusal,
  Reply,
  SignedPoll,
  Stream,
} from "../protocol/polls.ts";
import {
  Acceptance,
  AROUND_EARLY_FRAGMENT_BYTES,
  AROUND_FRAGMENT_BYTES,
  AROUND_REST_BYTES,
  Claim,
  certificateOf,
  isAcceptanceOf,
  Reason,
  signPoll,
  TagMismatch,
} from "../protocol/polls.ts";
import type { Roster } from "../protocol/roster.ts";
import { type NotNow, openBy } from "../protocol/tickets.ts";
import { Attempt, type Occasion } from "./attempt.ts";
import type { Book } from "./book.ts";
import { Draft } from "./draft.ts";
import { BadToken, type Event, errorFor, Paused } from "./events.ts";
import { type Choice, MEMORY_S } from "./shortlist.ts";

const MARGIN_POLLS = 2; // one to fetch the last output, and one because a timer may be late
const ADMISSION_POLLS = 25; // a question that is still free by then is refused
const RETRY_S = 10;

type State =
  | "open" // Each poll names a committee, and fetches if there is an attempt.
  | "submitted" // Polls bring the rest of the sealed question, and its ticket.
  | "paused" // between two tries, and before the first
  | "done";

type Change =
  | "asked"
  | "offered"
  | "decided" // by a stream or a refusal, or by our leaving that gateway
  | "answered"
  | "stopped"; // by a deadline, by the reader, or by a refusal of a free question

const TRANSITIONS: Record<State, Partial<Record<Change, State>>> = {
  open: { offered: "submitted", answered: "done", stopped: "paused" },
  submitted: { decided: "open", stopped: "paused" },
  paused: { asked: "open" },
  done: {},
};

/** A poll. Its reply is read with this, and at most once. */
export interface Sent {
  readonly poll: SignedPoll;
  readonly turn: number;
  readonly draft: Draft | null;
}

interface Submission {
  readonly attempt: Attempt;
  readonly booking: Bytes;
  readonly draft: Draft;
}

export class Request {
  book: Book; // Between two tries it is replaced, if `needsCredit`.
  state: State = "paused";
  output = ""; // with the padding
  error: BlindpairError | null = null; // why the last try stopped
  hasLeft = false; // for a committee, in this try
  hasSetOff = false; // A committee has it, in this try.
  longest: number; // of a part
  readonly #occasion: Occasion;
  readonly #rules: Rules;
  readonly #events: Event[] = [];
  #gateway: Id = ""; // the one polled last
  #turn = 0; // rises whenever earlier polls' decisions cease to matter
  #place = 0; // on the shortlist, of the committee to ask for next
  #asked: Choice | null = null;
  #draft: Draft | null = null; // of the next attempt
  #submission: Submission | null = null;
  #attempt: Attempt | null = null; // the last that was saved, until its part ends
  #lastFailed: Attempt | null = null;
  #attempts = 0;
  #isCarried = false; // The last poll brought that attempt's stream, and no decision.
  // Of this try:
  #inParts = true;
  #beganAtS = 0;
  #readAtS = 0; // when output last came
  #endsAtS = 0;
  #asksFromS = -Infinity;
  #partsDone = 0;
  #acceptedStop: number | null = null; // of the part whose deadline is running
  readonly #unavailable = new Set<number>(); // places on the shortlist

  constructor(occasion: Occasion, book: Book) {
    this.book = book;
    this.longest = occasion.query.length;
    this.#occasion = occasion;
    this.#rules = occasion.shortlist.roster.config.rules;
  }

  get isOver(): boolean {
    return this.state === "paused" || this.state === "done";
  }

  /** Between two tries, a token that is still free is back in the wallet. */
  get needsCredit(): boolean {
    return this.state === "paused" && (this.book.isFree || this.book.isVoid);
  }

  takeEvents(): Event[] {
    return this.#events.splice(0);
  }

  // A try

  /** Ask for the rest of the answer. Without `inParts`, one that is too long is refused. */
  begin(nowS: number, inParts: boolean): void {
    this.error = null;
    this.hasLeft = this.hasSetOff = false;
    this.#inParts = inParts;
    this.#draft = null;
    this.#beganAtS = this.#readAtS = nowS;
    this.#asksFromS = -Infinity;
    this.#endsAtS = nowS + acceptanceS(this.#rules);
    // Parts keep their length, since admission takes a later ticket with no time to spare.
    if (this.book.isFree) this.longest = this.#length;
    this.#partsDone = 0;
    this.#acceptedStop = null;
    this.#unavailable.clear();
    this.#change("asked");
    // An answer that starts afresh may have shorter parts, to which its asker has yet to agree.
    const count = this.output ? 1 : countParts(this.#length, this.longest);
    if (count > 1) this.#events.push({ tag: "inParts", count, length: this.#partStop });
  }

  /** Call `checkTime` then. The next poll could be too late. */
  get givesUpAtS(): number {
    const { pollPeriodS } = this.#rules;
    if (this.book.isFree) return this.#beganAtS + ADMISSION_POLLS * pollPeriodS;
    // One more poll may fetch the last output. If none is coming, that is left for a late timer.
    const isComing = this.#acceptedStop && this.#readAtS > this.#endsAtS - 2 * pollPeriodS;
    const endsAtS = this.#endsAtS + (isComing ? pollPeriodS : 0);
    // A longer try would outlast its shortlist, and show the question to a fourth committee.
    return Math.min(endsAtS, this.#beganAtS + MEMORY_S - pollPeriodS);
  }

  checkTime(nowS: number): void {
    if (this.isOver || nowS < this.givesUpAtS) return;
    const { deadlineS } = this.#rules;
    let reason = "no gateway took the question";
    if (this.#acceptedStop) reason = `the answer did not finish within ${Math.round(deadlineS)} s`;
    else if (this.#gateway && !this.#asked) reason = "too few volunteers are online";
    this.stop(reason, Math.max(RETRY_S, this.book.waitS(nowS)));
  }

  stop(reason: string, retryAfterS = RETRY_S): void {
    const kind = this.book.isFree ? Refused : Paused;
    this.#change("stopped", new kind(reason, retryAfterS));
  }

  get #length(): number {
    return this.#occasion.query.length;
  }

  get #spanS(): number {
    return this.#rules.deadlineS - MARGIN_POLLS * this.#rules.pollPeriodS;
  }

  /** A try has one deadline, from when its first poll is due. A later part has its own. */
  #countedFromS(nowS: number): number {
    return this.#partsDone ? nowS : this.#beganAtS + this.#rules.pollPeriodS / 2;
  }

  /** Where the present part ends. */
  get #partStop(): number {
    const have = this.output.length;
    return this.#acceptedStop ?? have + firstPart(this.#length - have, this.longest);
  }

  // What it says

  /** What to say now, if anything. */
  async poll(gateway: Id, roster: Roster, nowS: number): Promise<Sent | null> {
    this.checkTime(nowS);
    this.#occasion.shortlist.follow(roster);
    // For a while after a key is retired, gateways still finish what it has paid for.
    const isHonoured = !(this.book.isFree || this.book.isCalledExpired);
    if (!this.isOver && !isHonoured && isRetired(this.book, roster)) {
      this.book.isVoid = true;
      this.#dropToken("the credit token has expired");
    }
    const waitS = this.#occasion.shortlist.waitForHonestS(nowS);
    if (waitS) this.stop("too many of this question's committees gave forged output", waitS);
    if (this.isOver) return null;
    if (gateway !== this.#gateway) this.#moveTo(gateway);
    if (nowS < this.#asksFromS) return null;
    const submission = this.#submission;
    const poll = submission ? await this.#submit(submission, nowS) : this.#ask(nowS);
    // While its envelopes were being sealed, the try may have stopped.
    if (!poll || submission !== this.#submission) return null;
    const signed = signPoll(this.book.holder, gateway, poll);
    return {
      poll: signed,
      turn: this.#turn,
      draft: submission?.draft ?? this.#draft,
    };
  }

  async #submit({ attempt, booking, draft }: Submission, nowS: number): Promise<Poll | null> {
    const question = await attempt.question;
    if (!question) {
      this.#noteFailure(attempt, nowS);
      this.#change("decided");
      return null;
    }
    const poll = { fetch: null, step: null, objection: null, fragment: null, claim: null };
    if (!draft.isReady(this.output.slice(0, attempt.start), attempt.stop, this.#roomInRest)) {
      const room = this.#rules.pollRequestBytes - AROUND_FRAGMENT_BYTES;
      return { ...poll, fragment: draft.fragmentOf(question.sealedInput, room) };
    }
    const { ticket } = attempt;
    const step = {
      tag: "rest",
      name: draft.name,
      offset: draft.held,
      ticket: [ticket.number, ticket.length, ticket.mark, ticket.signature],
      question: { ...question, sealedInput: question.sealedInput.slice(draft.held) },
      leftS: this.#leftS(nowS),
      booking,
      have: this.#attempt?.fetch(this.output.length).index ?? null,
    } as const;
    return { ...poll, step };
  }

  /** Beside a fetch this names the fallback, so that an offer comes with the news of a loss. */
  #ask(nowS: number): Poll | null {
    const [have, attempt] = [this.output.length, this.#attempt];
    const fetch = attempt && !attempt.isSpoilt ? attempt.fetch(have) : null;
    const isCarried = this.#isCarried;
    const claim = attempt && fetch && !isCarried ? attempt.claim(this.#gateway) : null;
    this.#isCarried = false;
    // A claim needs an ask too. If there is no fallback, that names the claim's own committee,
    // which tells nothing new, and no decision on it is taken up.
    const choice = this.#choose(nowS) ?? (claim && attempt ? attempt.choice : null);
    const number = this.book.number(nowS);
    const step = choice && {
      tag: "ask" as const,
      epoch: choice.roster.epoch,
      rosterVersion: choice.roster.certificate.version.number,
      committee: choice.committee,
      answerLength: this.#partStop - have,
      leftS: this.#leftS(nowS),
      number,
      inputLength: this.#keptDraft().inputLength(this.output),
      model: this.#occasion.model.modelDigest,
      acceptance: number ? null : this.book.acceptance,
      token: null,
    };
    const objection = attempt?.objection ?? null;
    const around = AROUND_EARLY_FRAGMENT_BYTES + encode(optional(TagMismatch), objection).length;
    const shown = encode(optional(Acceptance), step?.acceptance ?? null);
    const claimed = encode(optional(Claim), claim);
    const room = this.#rules.pollRequestBytes - around - shown.length - claimed.length;
    const fragment = step && this.#earlyFragment(room, fetch !== null, isCarried);
    return fetch || step || objection ? { fetch, step, objection, fragment, claim } : null;
  }

  /** So that after an offer one poll is enough, however long the prompt is. */
  #earlyFragment(room: number, isGrowing: boolean, isCarried: boolean): Fragment | null {
    const draft = this.#keptDraft();
    if (draft.isReady(this.output, this.#partStop, this.#roomInRest))
      return isCarried ? null : draft.reminder(room);
    return draft.earlyFragment(this.output, this.#partStop, room, isGrowing);
  }

  #keptDraft(): Draft {
    this.#draft = this.#usableDraft();
    return this.#draft;
  }

  #usableDraft(): Draft {
    if (this.#draft?.mayServe(this.output, this.#partStop)) return this.#draft;
    return new Draft(this.#occasion, this.book.credit.token);
  }

  get #roomInRest(): number {
    return this.#rules.pollRequestBytes - AROUND_REST_BYTES;
  }

  #leftS(nowS: number): number {
    const waitedS = Math.trunc(nowS - this.#countedFromS(nowS));
    return Math.floor(
      Math.max(0, this.#acceptedStop ? this.#endsAtS - nowS : this.#spanS - waitedS),
    );
  }

  #choose(nowS: number): Choice | null {
    const choice = this.#occasion.shortlist.choose(this.#place, nowS);
    if (choice !== this.#asked) this.#turn++;
    this.#asked = choice;
    return choice;
  }

  /**
   * The committee is not to blame, so the new gateway is asked for the same one first.
   * A submission may have been saved, and be running. So it is claimed as an attempt would be.
   */
  #moveTo(gateway: Id): void {
    if (this.#gateway) this.#events.push({ tag: "reconnecting" });
    this.#attempt = this.#submission?.attempt ?? this.#attempt;
    if (this.#attempt) {
      this.#attempt.moves++;
      if (this.#attempt !== this.#lastFailed) this.#place = this.#attempt.choice.place;
    }
    this.#isCarried = false;
    this.#gateway = gateway;
    this.#asksFromS = -Infinity;
    this.#draft = null;
    this.#change("decided");
  }

  // What it hears

  /** Output is welcome however late it comes, since it proves itself. A decision is not. */
  hear(sent: Sent, { stream, decision, held }: Reply, nowS: number): void {
    if (this.isOver || sent.poll.holder !== this.book.holder.public) return;
    // A gateway that has forgotten our fragments has restarted.
    if (held === 0 && this.#submission?.draft.held) this.#moveTo(this.#gateway);
    else if (sent.draft && held !== null) sent.draft.held = held;
    this.#isCarried ||= Boolean(stream && !decision && sent.turn === this.#turn);
    if (stream) this.#takeStream(stream, nowS);
    if (!decision || sent.turn !== this.#turn || this.isOver) return;
    // The gateway has the attempt, yet would have us move.
    if (stream && this.#attempt && !this.#submission) this.#noteFailure(this.#attempt, nowS);
    if (decision.tag === "offer" && !this.#submission) this.#takeOffer(decision, nowS);
    else if (decision.tag === "not-now" && this.#submission) this.#takeNotNow(decision);
    else if (decision.tag === "refusal" && this.#asked)
      this.#takeRefusal(this.#asked, decision, nowS);
  }

  #takeOffer(offer: Offer, nowS: number): void {
    const choice = this.#asked;
    if (!choice || choice !== this.#choose(nowS)) return;
    const { output, book } = this;
    const acceptance = offer.signature && { gateway: this.#gateway, signature: offer.signature };
    if (acceptance && isAcceptanceOf(acceptance, book.holder.public)) book.acceptance = acceptance;
    else if (!book.hasSigned) return;
    // A gateway holds a later part back, and the ledger a ticket that has yet to open.
    const isHeldBack = this.#partsDone || book.waitS(nowS);
    const draft = this.#usableDraft();
    this.#draft = null; // Its secrets serve this manifest and no other.
    const { hosts, dealers } = choice.committee;
    const ticket = book.sign(this.#length - output.length, [...hosts, ...dealers], nowS);
    const attempt = new Attempt(
      this.#occasion,
      output,
      this.#partStop,
      choice,
      offer,
      book.holder,
      draft.secrets,
      ticket,
    );
    this.#change("offered");
    this.#submission = { attempt, booking: offer.booking, draft };
    this.#place = choice.place;
    this.hasLeft = true;
    this.#events.push({ tag: "attempting", number: ++this.#attempts });
    if (!isHeldBack) this.#acceptPart(attempt, nowS);
  }

  #takeStream(stream: Stream, nowS: number): void {
    if (stream.manifest === this.#submission?.attempt.manifest) {
      this.#attempt = this.#submission.attempt;
    }
    const attempt = this.#attempt;
    if (stream.manifest !== attempt?.manifest || attempt.isSpoilt) return;
    if (!attempt.isSaved) {
      attempt.isSaved = this.hasSetOff = true;
      this.#place = attempt.choice.place + 1;
      if (!this.book.isCharged) this.#events.push({ tag: "charged" });
      this.book.noteSaved(attempt.ticket);
      this.#acceptPart(attempt, nowS);
      this.#change("decided");
    }
    const text = attempt.read(stream, this.output.length);
    this.hasSetOff ||= Boolean(text);
    if (text && !this.#acceptedStop) {
      this.#acceptPart(attempt, nowS); // It is left from an earlier try.
      this.#change("decided"); // Any other submission may be for another length.
    }
    this.output += text;
    if (text) this.#readAtS = nowS;
    if (attempt.isSpoilt) {
      this.#noteFailure(attempt, nowS);
      this.#change("decided"); // so that the objection leaves before another attempt
    }
    if (attempt.isForged) {
      this.#events.push({ tag: "stopped", index: this.output.length });
      this.#occasion.shortlist.noteForgery(attempt.choice);
    }
    if (this.output.length === attempt.stop) this.#endPart(attempt, nowS);
  }

  #acceptPart({ stop }: Attempt, nowS: number): void {
    if (this.#acceptedStop) return;
    this.#acceptedStop = stop;
    this.#endsAtS = this.#countedFromS(nowS) + this.#spanS;
    this.#events.push({ tag: "accepted", start: this.output.length, stop });
    if (this.#attempt?.stop !== stop) this.#attempt = null;
  }

  #noteFailure(attempt: Attempt, nowS: number): void {
    if (attempt !== this.#lastFailed) this.#occasion.shortlist.noteFailure(attempt.choice, nowS);
    this.#lastFailed = attempt;
  }

  /** The next part goes to the same committee if it can, so that no more see the question. */
  #endPart({ stop, choice }: Attempt, nowS: number): void {
    this.#events.push({ tag: "partEnded", stop });
    this.#attempt = this.#acceptedStop = null;
    this.#place = choice.place;
    this.#partsDone++;
    this.#endsAtS = nowS + this.#spanS;
    this.#change("decided");
    if (stop === this.#length) this.#change("answered");
  }

  #takeNotNow(notNow: NotNow): void {
    this.book.noteNotNow(notNow);
    this.#change("decided");
    if (this.book.isVoid) this.#dropToken("the credit token was spent on another question");
  }

  #dropToken(reason: string): void {
    this.#attempt = null;
    this.#change("stopped", new BadToken(reason));
  }

  #takeRefusal(choice: Choice, refusal: Refusal, nowS: number): void {
    this.#change("decided");
    this.book.isCalledExpired ||= refusal.reason === Reason.TOKEN_EXPIRED;
    const hasNewerEpoch = choice.roster.epoch < this.#occasion.shortlist.roster.epoch;
    const isOutdated = refusal.reason === Reason.OLD_EPOCH && hasNewerEpoch;
    if (refusal.reason === Reason.UNAVAILABLE || isOutdated) this.#stepDown(choice, refusal, nowS);
    else if (refusal.reason === Reason.TOO_LONG) this.#shortenPart(choice, refusal, nowS);
    else if (this.#mayOutwait(refusal, nowS))
      this.#asksFromS = nowS + refusal.retryAfterS - this.#rules.pollPeriodS;
    else if (refusal.reason !== Reason.STALE) this.#findNoRoom(errorFor(refusal));
  }

  /** A burst is soon over. But all who asked again at every poll would prolong it. */
  #mayOutwait({ reason, mayPass, retryAfterS }: Refusal, nowS: number): boolean {
    const hasTime = nowS + retryAfterS + this.#rules.pollPeriodS < this.givesUpAtS;
    return reason === Reason.BUSY && mayPass && this.book.isFree && hasTime;
  }

  #stepDown(choice: Choice, refusal: Refusal, nowS: number): void {
    try {
      if (refusal.removals) choice.roster.amend(certificateOf(refusal.removals, choice.roster));
    } catch (error) {
      expected(error); // then the step counts, like any other
    }
    // Without a hint the trouble may pass at once, so go round until the time is up.
    if (refusal.retryAfterS) this.#unavailable.add(choice.place);
    else this.#unavailable.clear();
    this.#place = choice.place + 1;
    const following = this.#choose(nowS);
    if (following && this.#unavailable.has(following.place)) this.#findNoRoom(errorFor(refusal));
  }

  /** Each part takes a ticket, so there are no more than a token has open in one deadline. */
  #shortenPart(choice: Choice, refusal: Refusal, nowS: number): void {
    const [have, longest] = [this.output.length, roundDown(refusal.part ?? refusal.fits)];
    const isLong = this.#length > alwaysWhole(this.#rules.exchangesPerToken);
    const maySplit = isLong && !this.#acceptedStop && longest && longest < this.#partStop - have;
    let parts = maySplit ? this.#partsDone + countParts(this.#length - have, longest) : 0;
    if (parts > openBy(this.#rules.deadlineS)) parts = 0;
    if (parts && this.#inParts) {
      this.longest = longest;
      this.#events.push({ tag: "inParts", count: parts, length: this.#partStop - have });
    } else if (parts) this.#findNoRoom(errorFor(refusal, parts));
    // It is too long for this committee, but the next may be faster.
    else this.#stepDown(choice, refusal, nowS);
  }

  /** A question that has been accepted goes on asking, until its time is up. */
  #findNoRoom(refusal: Refused): void {
    if (this.book.isFree) this.#change("stopped", refusal);
  }

  /** A change that the table does not list leaves the state as it is. */
  #change(change: Change, error: BlindpairError | null = null): void {
    if (change === "stopped" && !this.isOver) this.error = error;
    this.state = TRANSITIONS[this.state][change] ?? this.state;
    this.#submission = null;
    this.#turn++;
  }
}

/** A roster with no token keys at all is one whose issuers have yet to report. */
function isRetired({ credit }: Book, { listing: { publication } }: Roster): boolean {
  return publication.tokenKeys.length > 0 && !new Keyring(publication).find(credit.token.keyId);
}

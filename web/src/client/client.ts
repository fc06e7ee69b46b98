/** Asking Blindpair a question. */

import { randomBytes } from "../base/bytes.ts";
import { BadInput, Refused } from "../base/errors.ts";
import { promptRoom, Speller, tokenize } from "../model/tokenizer.ts";
import type { Query } from "../mpc/asker.ts";
import type { Rules } from "../protocol/config.ts";
import { roundUp } from "../protocol/lengths.ts";
import { SECRET_BYTES } from "../protocol/question.ts";
import type { Roster } from "../protocol/roster.ts";
import { countSleep, questionNowS, steadyNowS } from "./clock.ts";
import type { Courier } from "./courier.ts";
import { type Event, TooLong } from "./events.ts";
import type { Mirror } from "./mirror.ts";
import { type Onlooker, Poller } from "./poller.ts";
import { Question } from "./question.ts";
import type { Replay } from "./replay.ts";
import type { Replayer } from "./replayer.ts";
import type { Request } from "./request.ts";
import { Shortlist } from "./shortlist.ts";
import type { Wallet } from "./wallet.ts";

export interface Wish extends Omit<Query, "length"> {
  /** The asker chose no seed, so any answer to these words will do, and takes an unfinished one's credit. */
  readonly isSeedDrawn: boolean;
  /** That the asker has agreed to, each with a deadline of its own. More are refused as `TooLong`. */
  readonly mostParts: number;
}

/** A wish, with all that it needs from the model that was in force. */
export interface Prepared {
  readonly wish: Wish;
  readonly query: Query;
  readonly model: Rules;
  readonly replay: Replay;
}

export interface Listener {
  onEvent(event: Event): void;
  /**
   * The part of the answer that starts at `index`, once so many `tokens` have come. Each try starts
   * from 0. After an end token the parts are empty, but they go on to the length that was asked for.
   */
  onText(index: number, text: string, tokens: number, hasEnded: boolean): void;
}

/** Asked before each poll, until the question is accepted. If it says no, the try is stopped. */
export type Permit = (hasLeft: boolean) => boolean;

/** One person's connection, for one question at a time. */
export class Client {
  readonly #mirror: Mirror;
  readonly #wallet: Wallet;
  readonly #replayer: Replayer;
  readonly #courier: Courier;
  readonly #onlooker: Onlooker;
  readonly #unanswered = new Set<Question>();
  readonly #shortlists = new Map<string, Shortlist>(); // by prompt
  #poller: Poller | null = null;

  constructor(
    mirror: Mirror,
    wallet: Wallet,
    replayer: Replayer,
    courier: Courier,
    onlooker: Onlooker,
  ) {
    this.#mirror = mirror;
    this.#wallet = wallet;
    this.#replayer = replayer;
    this.#courier = courier;
    this.#onlooker = onlooker;
  }

  get isOnline(): boolean {
    return this.#poller?.isOver === false;
  }

  /** Poll as if a question were asked now. Called while the user types, it hides when. */
  idle(): void {
    this.#livePoller().prolong();
  }

  /** How many tokens `ask` would take from the wallet. */
  creditsNeeded(wish: Wish): number {
    return this.#earlier(wish, this.#mirror.config.rules)?.creditsNeeded ?? 1;
  }

  /** Replays the answer, which can take seconds. Nothing is sent. Throws `BadInput`. */
  async prepare(wish: Wish): Promise<Prepared> {
    const { prompt, seed, maxTokens, temperature = 1 } = wish;
    tokenize(prompt, maxTokens, this.#mirror.config.rules.longestPrompt); // before any wait
    await this.#replayer.ready();
    const { rules } = this.#mirror.config;
    tokenize(prompt, maxTokens, rules.longestPrompt); // The model may have changed meanwhile.
    if (temperature !== 1 && !rules.hasTemperature) {
      throw new BadInput("this model samples only at a temperature of 1");
    }
    const query = { prompt, seed, maxTokens, temperature, length: roundUp(maxTokens) };
    const replay = await this.#replayer.replay(rules.modelDigest, query);
    return { wish, query, model: rules, replay };
  }

  /**
   * Resolves once the whole answer has been given. Throws `Refused` or `Failed`.
   *
   * The same words, asked again after a refusal or a failure, go to the same committees. If nothing
   * else has changed either, the answer goes on from where it stopped, on the same credit token.
   * After a change of model it starts afresh on that token, at any temperature that the model allows.
   */
  async ask(prepared: Prepared, listener: Listener, mayGo: Permit = () => true): Promise<void> {
    const { wish } = prepared;
    const calledAtS = steadyNowS();
    const roster = await this.#mirror.requireFresh();
    countSleep();
    const askedAtS = questionNowS() - (steadyNowS() - calledAtS);
    const question = this.#questionFor(prepared, roster);
    const own = question.request ? [question.request.book.credit] : [];
    const mayBeCharged = !question.creditsNeeded; // so it is too late to refuse
    const taken = await this.#wallet.take(roster, question.creditsNeeded, own);
    const request = question.begin(taken, askedAtS, wish.mostParts > 1 || mayBeCharged);
    try {
      await this.#follow(question, request, wish, listener, mayGo);
      this.#shortlists.delete(wish.prompt);
    } finally {
      this.#wallet.giveBack(question.stop());
      if (question.canContinue) this.#unanswered.add(question);
      else this.#unanswered.delete(question);
    }
  }

  #questionFor({ wish, query, model, replay }: Prepared, roster: Roster): Question {
    const earlier = this.#earlier(wish, model);
    const shortlist =
      this.#shortlists.get(earlier?.occasion.query.prompt ?? wish.prompt) ??
      new Shortlist(roster, randomBytes(SECRET_BYTES));
    this.#shortlists.set(wish.prompt, shortlist);
    shortlist.follow(roster);
    const occasion = { query, model, replay, shortlist, entropy: randomBytes };
    const question = earlier ?? new Question(occasion);
    if (!isSameAnswer(question, wish, model)) question.startAfresh(occasion);
    return question;
  }

  /** The unanswered question whose credit token this wish goes on with. */
  #earlier(wish: Wish, rules: Rules): Question | undefined {
    const alike = [...this.#unanswered].filter(
      ({ occasion }) =>
        occasion.query.prompt === wish.prompt || isCutToFit(occasion.query, wish, rules),
    );
    const mayFollow = ({ occasion: { query, model } }: Question) =>
      wish.isSeedDrawn ||
      // The asker was offered a shorter answer for the same credit.
      (query.seed === wish.seed && wish.maxTokens < query.maxTokens) ||
      // Under another model, the temperature may have had to change.
      (model.modelDigest !== rules.modelDigest &&
        query.seed === wish.seed &&
        (query.maxTokens === wish.maxTokens || isCutToFit(query, wish, rules)));
    return alike.find((each) => isSameAnswer(each, wish, rules)) ?? alike.find(mayFollow);
  }

  /** The listener is called from here, so that its errors stop no poll. */
  async #follow(
    question: Question,
    request: Request,
    { mostParts }: Wish,
    listener: Listener,
    mayGo: Permit,
  ): Promise<void> {
    let wake = () => {};
    const onChange = () => {
      const isWaiting = !request.isOver && !request.hasSetOff;
      if (isWaiting && !mayGo(request.hasLeft)) request.stop("the question was held back");
      wake();
    };
    try {
      this.#livePoller().carry(request, onChange);
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      request.stop(error.reason, error.retryAfterS);
    }
    const speller = new Speller(question.occasion.model.alphabet);
    let partsDone = 0;
    const tell = (event: Event) => {
      listener.onEvent(event);
      if (event.tag === "partEnded") partsDone++;
      if (event.tag !== "inParts" || event.count <= mostParts) return;
      // No ticket has been signed for the shorter part, and the question keeps what it has.
      request.stop("the asker has not agreed to so many parts");
      throw new TooLong(request.output ? 0 : event.length, 1, event.count - partsDone);
    };
    for (let given = 0, shown = 0; !question.isAnswered; ) {
      const tokens = question.nextPiece();
      const text = speller.spell(tokens, question.isAnswered);
      given += tokens.length;
      const events = request.takeEvents();
      // A reply may hold both a lost committee's last output and the next offer, which is later news.
      const earlier = events.splice(0, events.findIndex(({ tag }) => tag === "accepted") + 1);
      for (const event of earlier) tell(event);
      if (tokens) listener.onText(shown, text, given, speller.hasEnded);
      shown += text.length;
      for (const event of events) tell(event);
      if (tokens) continue;
      await new Promise<void>((resolve) => {
        wake = resolve;
      });
    }
  }

  #livePoller(): Poller {
    if (!this.#poller || this.#poller.isOver)
      this.#poller = new Poller(this.#mirror, this.#courier, this.#onlooker);
    return this.#poller;
  }
}

/** Words that a new model cannot hold go on with a shorter answer, or without their start or end. */
function isCutToFit({ prompt, maxTokens }: Query, wish: Wish, rules: Rules): boolean {
  const [whole, part] = [prompt.trim(), wish.prompt.trim()];
  const isCut = part !== "" && (whole.startsWith(part) || whole.endsWith(part));
  return (
    isCut && new TextEncoder().encode(prompt).length > promptRoom(maxTokens, rules.longestPrompt)
  );
}

function temperatureOf({ temperature = 1 }: Wish | Query): number {
  return temperature;
}

/** For a question of the same words. */
function isSameAnswer({ occasion: { query, model } }: Question, wish: Wish, rules: Rules): boolean {
  const isSameDraw = query.seed === wish.seed && temperatureOf(query) === temperatureOf(wish);
  return (
    isSameDraw && query.maxTokens === wish.maxTokens && model.modelDigest === rules.modelDigest
  );
}

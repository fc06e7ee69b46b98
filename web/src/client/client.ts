/** Asking Blindpair a question. */

import { randomBytes } from "../base/bytes.ts";
import { BadInput, Refused } from "../base/errors.ts";
import type { Query } from "../mpc/asker.ts";
import { Speller, tokenize } from "../mpc/tokenizer.ts";
import { roundUp } from "../protocol/lengths.ts";
import { SECRET_BYTES } from "../protocol/question.ts";
import { steadyNowS } from "./clock.ts";
import type { Event } from "./events.ts";
import type { Mirror } from "./mirror.ts";
import { Poller } from "./poller.ts";
import { Question } from "./question.ts";
import { Shortlist } from "./shortlist.ts";
import type { Wallet } from "./wallet.ts";

export interface Wish extends Omit<Query, "length"> {
  /** Takes two tokens. */
  readonly secondOpinion: boolean;
}

export interface Listener {
  onEvent(event: Event): void;
  /**
   * The part of the answer that starts at `index`, once so many `tokens` have come. Each try starts
   * from 0. After an end token the parts are empty, but they go on to the length that was asked for.
   */
  onText(index: number, text: string, tokens: number): void;
}

/** One person's connection, for one question at a time. */
export class Client {
  readonly #mirror: Mirror;
  readonly #wallet: Wallet;
  readonly #onAnonymitySet: (anonymitySet: number) => void;
  readonly #unanswered = new Map<Question, Wish>();
  readonly #shortlists = new Map<string, Shortlist>(); // by prompt
  #poller: Poller | null = null;

  constructor(mirror: Mirror, wallet: Wallet, onAnonymitySet: (anonymitySet: number) => void) {
    this.#mirror = mirror;
    this.#wallet = wallet;
    this.#onAnonymitySet = onAnonymitySet;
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
    const { modelDigest } = this.#mirror.config.rules;
    return this.#earlier(wish, modelDigest)?.creditsNeeded ?? opinionsOf(wish);
  }

  /**
   * Resolves once the whole answer has been given. Throws `BadInput`, `Refused` or `Failed`.
   *
   * The same words, asked again after a refusal or a failure, go to the same committees. If nothing
   * else has changed either, the answer goes on from where it stopped, on the same credit token.
   * After a change of model it starts afresh on that token, at any temperature that the model allows.
   */
  async ask(wish: Wish, listener: Listener): Promise<void> {
    tokenize(wish.prompt, wish.maxTokens); // bad input needs no network
    const askedAtS = steadyNowS();
    const roster = await this.#mirror.requireFresh();
    if (temperatureOf(wish) !== 1 && !roster.config.rules.hasTemperature) {
      throw new BadInput("this model samples only at a temperature of 1");
    }
    const shortlist =
      this.#shortlists.get(wish.prompt)?.under(roster) ??
      new Shortlist(roster, randomBytes(SECRET_BYTES));
    this.#shortlists.set(wish.prompt, shortlist);
    const question = this.#questionFor(wish, shortlist);
    question.begin(await this.#wallet.take(roster, question.creditsNeeded), askedAtS);
    try {
      await this.#follow(question, listener);
      this.#shortlists.delete(wish.prompt);
    } finally {
      this.#wallet.giveBack(question.stop());
      if (question.canContinue) this.#unanswered.set(question, wish);
      else this.#unanswered.delete(question);
    }
  }

  #questionFor(wish: Wish, shortlist: Shortlist): Question {
    const query = { ...wish, length: roundUp(wish.maxTokens) };
    const { modelDigest } = shortlist.rules;
    const question = this.#earlier(wish, modelDigest);
    if (!question) return new Question(query, opinionsOf(wish), shortlist, randomBytes);
    if (question.rules.modelDigest !== modelDigest) question.changeModel(shortlist, query);
    this.#unanswered.set(question, wish);
    return question;
  }

  /** Under another model the answer starts afresh, and the temperature may have had to change. */
  #earlier(wish: Wish, modelDigest: string): Question | undefined {
    const alike = [...this.#unanswered].filter(([, each]) => nameOf(each) === nameOf(wish));
    const same = alike.find(([, each]) => temperatureOf(each) === temperatureOf(wish));
    return (same ?? alike.find(([{ rules }]) => rules.modelDigest !== modelDigest))?.[0];
  }

  /** The listener is called from here, so that its errors stop no poll. */
  async #follow(question: Question, listener: Listener): Promise<void> {
    let wake = () => {};
    try {
      for (const request of question.requests) this.#livePoller().carry(request, () => wake());
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      for (const request of question.requests) request.turnAway(error);
    }
    const speller = new Speller(question.rules.alphabet);
    for (let given = 0, shown = 0; !question.isAnswered; ) {
      const tokens = question.nextPiece();
      const text = speller.spell(tokens, question.isAnswered);
      given += tokens.length;
      // A reply may hold both a lost committee's last output and the next offer, which is later news.
      if (tokens) listener.onText(shown, text, given);
      shown += text.length;
      for (const event of question.requests.flatMap((request) => request.takeEvents())) {
        if (event !== "accepted" || !given) listener.onEvent(event);
      }
      if (tokens) continue;
      await new Promise<void>((resolve) => {
        wake = resolve;
      });
    }
  }

  #livePoller(): Poller {
    if (!this.#poller || this.#poller.isOver)
      this.#poller = new Poller(this.#mirror, this.#onAnonymitySet);
    return this.#poller;
  }
}

function opinionsOf(wish: Wish): number {
  return wish.secondOpinion ? 2 : 1;
}

function temperatureOf(wish: Wish): number {
  return wish.temperature ?? 1;
}

/** With another seed or length it is another answer, on a credit token of its own. */
function nameOf(wish: Wish): string {
  return [wish.seed, wish.maxTokens, opinionsOf(wish), wish.prompt].join();
}

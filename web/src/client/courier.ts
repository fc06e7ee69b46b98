/**
 * Makes a call at a set time, from a thread of its own.
 *
 * The page's own thread is busier while a question is typed, sent or answered. If the polls left
 * from there, on a slow phone they would be later at just those times, and a relay would see it.
 */

import type { Bytes } from "../base/bytes.ts";
import { Unavailable } from "../base/errors.ts";
import { silence } from "./calls.ts";
import type { Errand, Load, Tempo } from "./courier-worker.ts";

export interface Booking {
  /** Throws `Unavailable` for whatever is not a whole, timely 200. */
  readonly reply: Promise<Bytes>;
  /** It is known once `reply` has settled. */
  readonly tempo: () => Tempo;
  /** Have this go in its place. Says whether that was in time. Only one may be under way. */
  swap(instead: Load): Promise<boolean>;
}

interface Outcome {
  readonly reply: Bytes | null;
  readonly tempo: Tempo;
}

export class Courier {
  readonly #worker: Worker;
  readonly #waiting = new Map<number, (outcome: Outcome) => void>();
  readonly #swapping = new Map<number, (isSwapped: boolean) => void>();
  #errands = 0;

  /** `worker` runs courier-worker.ts. */
  constructor(worker: Worker) {
    this.#worker = worker;
    worker.onmessage = ({ data }) => {
      if ("isSwapped" in data) this.#swapping.get(data.number)?.(data.isSwapped);
      else this.#waiting.get(data.number)?.(data);
    };
  }

  book(inS: number, load: Load): Booking {
    const number = this.#errands++;
    silence.ofGateways.begin();
    let tempo: Tempo = "usual";
    const reply = this.#send({ number, inS, ...load }, this.#waiting).then((outcome) => {
      tempo = outcome.tempo;
      if (!outcome.reply) throw new Unavailable("the call failed");
      for (const each of Object.values(silence)) each.end();
      return outcome.reply;
    });
    const swap = (instead: Load) => this.#send({ number, instead }, this.#swapping);
    return { reply, tempo: () => tempo, swap };
  }

  async #send<T>(errand: Errand, hearers: Map<number, (outcome: T) => void>): Promise<T> {
    this.#worker.postMessage(errand);
    const outcome = await new Promise<T>((hear) => hearers.set(errand.number, hear));
    hearers.delete(errand.number);
    return outcome;
  }
}

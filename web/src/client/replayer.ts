/**
 * The shell around the replay: it fetches the model, and runs it in a thread of its own.
 *
 * A relay must not learn from either that a question is coming. So the model is fetched by the clock
 * alone, from the start of a visit, and the thread that sends the polls never computes with it.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { type Bytes, type Id, toHex } from "../base/bytes.ts";
import { expected, ModelFault, Unavailable } from "../base/errors.ts";
import type { Query } from "../mpc/asker.ts";
import { MODEL_PREFIX, MOST_REPLAYED_BYTES } from "../protocol/config.ts";
import { call } from "./calls.ts";
import { shuffled } from "./chance.ts";
import { sleep, steadyNowS } from "./clock.ts";
import type { Mirror } from "./mirror.ts";
import { Replay } from "./replay.ts";
import type { Task } from "./replay-worker.ts";

const LIMITS = { timeoutS: 90, maxBytes: MOST_REPLAYED_BYTES }; // over a slow phone's link
const LOOK_EVERY_S = 0.2;
const RETRY_S = 5;

export class NoModel extends Unavailable {}

/** Release 0.5.0 let groups sign for a model that devices cannot replay. */
export class ModelTooLarge extends ModelFault {}

/** Only the installed client has the file of an imported checkpoint. */
export class ImportedModel extends ModelFault {}

export class Replayer {
  readonly #mirror: Mirror;
  readonly #worker: Worker;
  readonly #waiting: ((due: Bytes | null) => void)[] = []; // for the worker, in order
  #held: Id = ""; // the model that the worker has
  #failedAtS = -Infinity; // when every relay had last been tried in vain
  #isBroken = false;

  /** `worker` runs replay-worker.ts. */
  constructor(mirror: Mirror, worker: Worker) {
    this.#mirror = mirror;
    this.#worker = worker;
    worker.onmessage = ({ data }) => this.#waiting.shift()?.(data);
    worker.onerror = () => {
      this.#isBroken = true;
      for (const settle of this.#waiting.splice(0)) settle(null);
    };
  }

  /** Fetches the model in force, and each that follows it. It never returns. */
  async keepCurrent(onFetched: () => void): Promise<never> {
    for (;;) {
      if (!this.#isCurrent && (await this.#fetch())) onFetched();
      await sleep(this.#isCurrent ? LOOK_EVERY_S : RETRY_S);
    }
  }

  requireReplayable(): void {
    if (this.#mirror.config.rules.imported) throw new ImportedModel("the page lacks the model");
    if (!this.#mirror.config.rules.isReplayed) throw new ModelTooLarge("the model is too large");
  }

  /** Resolves once a question could be replayed. It starts no download. */
  async ready(): Promise<void> {
    const sinceS = steadyNowS();
    while (!this.#isCurrent) {
      if (this.#failedAtS > sinceS) throw new NoModel("no relay has the model");
      await sleep(LOOK_EVERY_S);
    }
    this.requireReplayable();
  }

  async replay(model: Id, query: Query): Promise<Replay> {
    await this.ready();
    if (model !== this.#held) throw new Unavailable("the model has just been changed");
    const due = await new Promise<Bytes | null>((settle) => {
      if (this.#isBroken) return settle(null);
      this.#waiting.push(settle);
      this.#post({ query });
    });
    if (!due) throw new ModelFault("this browser cannot run the model");
    return new Replay(due);
  }

  get #isCurrent(): boolean {
    const { isReplayed, imported, modelDigest } = this.#mirror.config.rules;
    return !isReplayed || imported !== null || modelDigest === this.#held;
  }

  /** Says whether some relay had it. */
  async #fetch(): Promise<boolean> {
    const { groups, rules } = this.#mirror.config;
    for (const url of shuffled(groups.flatMap(({ relayUrl }) => relayUrl || []))) {
      const file = await call(url + MODEL_PREFIX + rules.modelDigest, LIMITS).catch(expected);
      if (file instanceof Error || toHex(sha256(file)) !== rules.modelDigest) continue;
      this.#post({ file });
      this.#held = rules.modelDigest;
      return true;
    }
    this.#failedAtS = steadyNowS();
    return false;
  }

  #post(task: Task): void {
    this.#worker.postMessage(task);
  }
}

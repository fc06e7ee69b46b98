/** The roster, as the relays mirror it. */

import { decode } from "../base/codec.ts";
import { expected, Outdated, Unavailable } from "../base/errors.ts";
import type { Config } from "../protocol/config.ts";
import {
  CERTIFICATE_PATH,
  Certificate,
  MAX_ROSTER_BYTES,
  MIRROR_PATH,
  openRoster,
  type Roster,
} from "../protocol/roster.ts";
import { call } from "./calls.ts";
import { shuffled } from "./chance.ts";
import { wallNowS } from "./clock.ts";

// A past epoch gets no more removals, so until we hear of the next we may draw dead machines. That
// is likeliest in a small network, whose roster is also cheap. So the period follows its size.
const LEAST_PERIOD_S = 3;
const MOST_PERIOD_S = 15;
const MACHINES_PER_S = 100;
const FETCH_TIMEOUT_S = 15; // a large roster, over a phone's link
const MIRRORS_TRIED_MAX = 5;
const LIMITS = { timeoutS: FETCH_TIMEOUT_S, maxBytes: MAX_ROSTER_BYTES };

/** `urls` are needed only for the first roster, which names the relays itself. */
export class Mirror {
  readonly #urls: readonly string[];
  /** The latest that we know of. No roster of an earlier one is taken. */
  config: Config;
  #outdated: Outdated | null = null;
  #roster: Roster | null = null;
  #download: Promise<void> | null = null;

  constructor(config: Config, urls: readonly string[]) {
    this.config = config;
    this.#urls = urls;
  }

  get roster(): Roster {
    if (!this.#roster)
      throw this.#outdated ?? new Unavailable("no relay has a signed, current roster");
    return this.#roster;
  }

  /** The newest that is to be had. Those who call at once share one download. */
  async refresh(): Promise<Roster> {
    this.#download ??= this.#fetchFromAny().finally(() => {
      this.#download = null;
    });
    await this.#download;
    return this.roster;
  }

  /** A device that has slept may wake with a roster that has expired. */
  async requireFresh(): Promise<Roster> {
    if (this.#outdated) throw this.#outdated;
    if (!this.#roster || wallNowS() >= this.#roster.listing.expiresAtS) {
      (await this.refresh()).checkFresh(wallNowS());
    }
    return this.roster;
  }

  /** By the clock alone: a download at the time of a question would give that time away. */
  #keepFresh({ listing }: Roster): void {
    const periodS = Math.max(listing.machines.length / MACHINES_PER_S, LEAST_PERIOD_S);
    setInterval(() => this.refresh(), Math.min(periodS, MOST_PERIOD_S) * 1000);
  }

  /**
   * A client that starts afresh hears two relays. One alone could give it the previous epoch, whose
   * number would then mark its question.
   */
  async #fetchFromAny(): Promise<void> {
    let wanted = this.#roster && wallNowS() < this.#roster.listing.expiresAtS ? 1 : 2;
    const tried = new Set<string>();
    while (wanted && tried.size < MIRRORS_TRIED_MAX) {
      const relays = this.#roster?.serving("relay") ?? [];
      const urls = new Set([...this.#urls, ...relays.map(({ url }) => url)]);
      const url = shuffled(urls).find((each) => !tried.has(each));
      if (!url) return;
      tried.add(url);
      try {
        if (!(await this.#amendFrom(url))) {
          this.#adopt(openRoster(this.config, await call(url + MIRROR_PATH, LIMITS), wallNowS()));
        }
        wanted--;
      } catch (error) {
        if (expected(error) instanceof Outdated) this.#outdated = error as Outdated;
      }
    }
  }

  /** Whether the mirror's epoch is ours. Then its certificate is all that we lack. */
  async #amendFrom(url: string): Promise<boolean> {
    if (!this.#roster) return false;
    const certificate = decode(Certificate, await call(url + CERTIFICATE_PATH, LIMITS));
    if (certificate.version.epoch !== this.#roster.epoch) return false;
    this.#roster.checkFresh(wallNowS());
    this.#roster.amend(certificate);
    return true;
  }

  #adopt(roster: Roster): void {
    if (!this.#roster) this.#keepFresh(roster);
    if (!this.#roster || roster.epoch > this.#roster.epoch) this.#roster = roster;
    else if (roster.epoch === this.#roster.epoch) this.#roster.amend(roster.certificate);
    else throw new Unavailable("the mirror is behind");
    this.config = this.#roster.config;
  }
}

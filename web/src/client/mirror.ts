/** The roster, as the relays mirror it. */

import { decode } from "../base/codec.ts";
import { expected, Outdated, PeerFault, Unavailable } from "../base/errors.ts";
import type { Config } from "../protocol/config.ts";
import { PATCH_PATH, patched } from "../protocol/patches.ts";
import {
  CERTIFICATE_PATH,
  Certificate,
  MAX_ROSTER_BYTES,
  MIRROR_PATH,
  openRoster,
  Roster,
} from "../protocol/roster.ts";
import { call, Rejected } from "./calls.ts";
import { shuffled } from "./chance.ts";
import { sleep, wallNowS } from "./clock.ts";

// A past epoch gets no more removals, so until we hear of the next we may draw dead machines. That
// is likeliest in a small network, whose roster is also cheap. So the period follows its size.
const LEAST_PERIOD_S = 3;
const MOST_PERIOD_S = 15;
const MACHINES_PER_S = 100;
const FETCH_TIMEOUT_S = 15; // a large roster, over a phone's link
// A relay that stalls its download holds up the other for so long. A large roster takes about as
// long at half a megabit a second.
const HEAD_START_S = 4;
const RELAYS_HEARD = 2;
const RELAYS_TRIED_MAX = 5;
const LATENESS_S = 1; // of a timer
const LIMITS = { timeoutS: FETCH_TIMEOUT_S, maxBytes: MAX_ROSTER_BYTES };

/** It calls only the relays that `config` names, since a group could enrol any number of others. */
export class Mirror {
  /** The latest that we know of. No roster of an earlier one is taken. */
  config: Config;
  #outdated: Outdated | null = null;
  #roster: Roster | null = null;
  #listing: Promise<number> | null = null; // its download, while one is under way
  // Both by group:
  readonly #downloads = new Map<string, Promise<boolean>>();
  readonly #served = new Map<string, { epoch: number | null; atS: number }>();

  constructor(config: Config) {
    this.config = config;
  }

  get roster(): Roster {
    if (!this.#roster)
      throw this.#outdated ?? new Unavailable("no relay has a signed, current roster");
    return this.#roster;
  }

  /**
   * Whether two groups' relays have just served our epoch. One alone could hold us in a past epoch,
   * whose number would then mark our question.
   */
  get isConfirmed(): boolean {
    const recentS = periodS(this.roster) + LATENESS_S;
    const agree = [...this.#served.values()].filter(
      ({ epoch, atS }) => epoch === this.roster.epoch && Math.abs(wallNowS() - atS) <= recentS,
    );
    return agree.length >= RELAYS_HEARD;
  }

  /** The newest that two groups' relays have. A reply may bring an amendment, which names others. */
  async refresh(): Promise<Roster> {
    const tried = new Set<string>();
    for (let wanted = RELAYS_HEARD; wanted && tried.size < RELAYS_TRIED_MAX; ) {
      const untried = this.config.groups.filter((each) => each.relayUrl && !tried.has(each.name));
      if (!untried.length) break;
      const groups = shuffled(untried).slice(0, wanted);
      for (const { name } of groups) tried.add(name);
      const heard = await Promise.all(groups.map((each) => this.#hear(each.name, each.relayUrl)));
      wanted -= heard.filter(Boolean).length;
    }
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
  async #keepFresh(roster: Roster): Promise<never> {
    for (;;) {
      await sleep(periodS(roster));
      void this.refresh();
    }
  }

  /** Those who call a relay at once share one download, and a slow relay holds up no other. */
  #hear(group: string, url: string): Promise<boolean> {
    const atS = wallNowS();
    const download =
      this.#downloads.get(group) ??
      this.#fetchFrom(url)
        .then((epoch) => {
          this.#served.set(group, { epoch, atS });
          return epoch !== null;
        })
        .finally(() => this.#downloads.delete(group));
    this.#downloads.set(group, download);
    return download;
  }

  /** The epoch that the relay serves, unless it fails or is behind. */
  async #fetchFrom(url: string): Promise<number | null> {
    try {
      let later = await this.#amendFrom(url);
      if ((later || !this.#roster) && this.#listing) {
        // Another relay's download is under way, and may well bring this one's listing.
        const patience = new Promise((resolve) => setTimeout(resolve, HEAD_START_S * 1000));
        await Promise.race([this.#listing.catch(() => null), patience]);
        later = await this.#amendFrom(url);
      }
      if (!later && this.#roster) return this.#roster.epoch;
      this.#listing = this.#downloadFrom(url, later);
      return await this.#listing;
    } catch (error) {
      if (expected(error) instanceof Outdated) this.#outdated = error as Outdated;
      return null;
    }
  }

  async #downloadFrom(url: string, later: Certificate | null): Promise<number> {
    try {
      const roster =
        (await this.#patchedFrom(url, later)) ??
        openRoster(this.config, await call(url + MIRROR_PATH, LIMITS), wallNowS());
      this.#adopt(roster);
      return roster.epoch;
    } finally {
      this.#listing = null;
    }
  }

  /** A relay's patch fits only the listing before its own. We do not say which we hold. */
  async #patchedFrom(url: string, certificate: Certificate | null): Promise<Roster | null> {
    const old = this.#roster;
    if (!certificate || !old) return null;
    try {
      const patch = await call(url + PATCH_PATH, LIMITS);
      const listing = patched(old.encodedListing, patch, certificate);
      const roster = new Roster(old.config, { listing, certificate, chain: null });
      roster.checkFresh(wallNowS());
      return roster;
    } catch (error) {
      if (error instanceof Rejected || error instanceof PeerFault) return null;
      throw error;
    }
  }

  /**
   * If the mirror's listing is ours, its certificate is all that we lack. Or else this gives that of
   * a later listing.
   */
  async #amendFrom(url: string): Promise<Certificate | null> {
    if (!this.#roster) return null;
    const certificate = decode(Certificate, await call(url + CERTIFICATE_PATH, LIMITS));
    const [theirs, ours] = [certificate.version, this.#roster.certificate.version];
    if (theirs.epoch > ours.epoch) return certificate;
    if (theirs.epoch !== ours.epoch || theirs.listingDigest !== ours.listingDigest) {
      throw new Unavailable("the mirror is behind, or has another listing");
    }
    this.#roster.checkFresh(wallNowS());
    this.#roster.amend(certificate);
    return null;
  }

  #adopt(roster: Roster): void {
    if (!this.#roster) void this.#keepFresh(roster);
    if (!this.#roster || roster.epoch > this.#roster.epoch) this.#roster = roster;
    else if (roster.epoch === this.#roster.epoch) this.#roster.amend(roster.certificate);
    else throw new Unavailable("the mirror is behind");
    this.config = this.#roster.config;
  }
}

function periodS({ listing }: Roster): number {
  const bySizeS = listing.machines.length / MACHINES_PER_S;
  return Math.min(Math.max(bySizeS, LEAST_PERIOD_S), MOST_PERIOD_S);
}

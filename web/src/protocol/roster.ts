/** The roster: every machine and every key, as a majority of registries signed them. */

import { type Bytes, type Id, item, type Pair, toHex } from "../base/bytes.ts";
import type { Of } from "../base/codec.ts";
import * as wire from "../base/codec.ts";
import { bytes, bytes32, bytes64, count, id, list, message, tuple } from "../base/codec.ts";
import { PeerFault, Unavailable } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import { isSigned } from "../base/signing.ts";
import { Couples, Removals } from "./changes.ts";
import {
  Address,
  Chain,
  type Config,
  EPOCHS_PER_CONFIG,
  groupOf,
  hasRepeats,
  isOnIdentitySide,
  Name,
  openChain,
  Role,
  type Rules,
} from "./config.ts";
import { CLOSED, needForwarder, OPEN, punchableSpots, type Spot } from "./routes.ts";

export const MAX_ROSTER_BYTES = 4 * 2 ** 20;
export const MIRROR_PATH = "/roster";
export const CERTIFICATE_PATH = "/certificate";

export const Machine = message({
  key: id,
  sealingKey: bytes32,
  operator: Name,
  role: Role,
  address: Address,
  region: Name,
  capacity: count,
  url: Address,
  ohttpConfig: bytes(0, 256),
});
export type Machine = Of<typeof Machine>;

export const Publication = message({
  tokenKeys: list(bytes()),
  pageHash: bytes(),
  tokenKeyFloor: count,
  tokenKeySinceS: count,
  retiredKeys: list(tuple(count, bytes())),
});
export type Publication = Of<typeof Publication>;

export const Listing = message({
  epoch: count,
  startsAtS: count,
  expiresAtS: count,
  randomness: bytes32,
  publication: Publication,
  machines: list(Machine),
  pairs: list(tuple(count, count)),
  dealers: list(count),
  groupCap: count,
  outside: list(tuple(count, Address)), // each punchable volunteer's, veiled
  forwarders: list(tuple(count, list(count))), // a host's, and then its spares
  load: count, // in seats, for gateways to open by; if unstated, all that there are
  lentGb: count,
});
export type Listing = Of<typeof Listing>;

export const Signatures = list(tuple(count, bytes64));

export const RosterVersion = message({
  epoch: count,
  number: count,
  listingDigest: id,
  removals: Removals,
  separated: Couples,
});

export const Certificate = message({ version: RosterVersion, signatures: Signatures });
export type Certificate = Of<typeof Certificate>;

export const SignedRoster = message({
  listing: bytes(),
  certificate: Certificate,
  chain: wire.optional(Chain),
});

const MOST_MEDIANS = 4;
export const UNLIMITED = 2 ** 32 - 1;
const READY_PAIRS = 125; // or a quarter of all, if that is less

function lowerMedian(values: readonly number[]): number {
  return [...values].sort((a, b) => a - b)[(values.length - 1) >> 1] ?? 0;
}

/** Seats are a pair's own word, and one boastful pair must not open every gateway. */
function believed(seatsByPair: number[]): number {
  const most = MOST_MEDIANS * lowerMedian(seatsByPair);
  return seatsByPair.reduce((sum, seats) => sum + Math.min(seats, most), 0);
}

/** Pairs, or single dealers, weighted by the smallest capacity of each, up to the median. */
export class Lottery {
  readonly #entries: readonly (readonly Machine[])[];
  readonly #bounds: number[] = [];

  constructor(entries: readonly (readonly Machine[])[]) {
    const claims = entries.map((entry) => Math.max(1, Math.min(...entry.map((m) => m.capacity))));
    const median = lowerMedian(claims);
    for (const claim of claims)
      this.#bounds.push((this.#bounds.at(-1) ?? 0) + Math.min(claim, median));
    this.#entries = entries;
  }

  /** The entry that each lot picks, and then all in turn, in case none of those will do. */
  *winners(lots: readonly number[]): Generator<readonly Machine[]> {
    const total = this.#bounds.at(-1);
    if (!total) return;
    const picks = lots.map((lot) => this.#bounds.findIndex((bound) => bound > lot % total));
    const last = item(picks, picks.length - 1);
    const inTurn = [...this.#entries.slice(last), ...this.#entries.slice(0, last)];
    // None comes twice. A search for three seats that must fail would take the cube of the lots.
    yield* new Set([...picks.map((at) => item(this.#entries, at)), ...inTurn]);
  }
}

/** A verified roster. Making one throws `PeerFault` unless it is signed and well formed. */
export class Roster {
  readonly config: Config;
  readonly listing: Listing;
  readonly encodedListing: Bytes;
  readonly pairs: readonly Pair<Machine>[];
  readonly isThin: boolean;
  readonly pairLottery: Lottery;
  readonly dealerLottery: Lottery;
  readonly judgesByGroup: ReadonlyMap<string, Machine>;
  // `copy` could not reach fields that are private at run time.
  private readonly dealers: readonly Machine[];
  private readonly listingDigest: Id;
  private readonly byKey: ReadonlyMap<Id, Machine>;
  private readonly punchable: ReadonlyMap<Id, Spot>;
  private readonly forwarders: ReadonlyMap<Id, readonly Machine[]>; // by host
  private latest: Certificate;
  private removed: ReadonlySet<Id> = new Set();
  private separated: ReadonlySet<string> = new Set(); // each couple's two keys, end to end, both ways

  constructor(known: Config, signed: Of<typeof SignedRoster>) {
    const config = signed.chain ? openChain(known, signed.chain) : known;
    checkCertificate(config, signed.certificate);
    const listing = wire.decode(Listing, signed.listing);
    checkListing(config, listing);
    const place = listing.epoch - config.previous.length * EPOCHS_PER_CONFIG;
    if (place <= 0 || place >= EPOCHS_PER_CONFIG) {
      throw new PeerFault("the roster's epoch belongs to another configuration");
    }
    const at = (position: number) => item(listing.machines, position);
    this.config = config;
    this.listing = listing;
    this.encodedListing = signed.listing;
    this.pairs = listing.pairs.map(([a, b]) => [at(a), at(b)]);
    const dealers = listing.dealers.map(at);
    this.dealers = dealers;
    this.punchable = punchableSpots(listing.outside.map(([it, address]) => [at(it).key, address]));
    this.forwarders = new Map(listing.forwarders.map(([host, its]) => [at(host).key, its.map(at)]));
    if (this.pairs.some(([a, b]) => needForwarder(this.spot(a), this.spot(b)))) {
      throw new PeerFault("the roster pairs two hosts that cannot reach each other");
    }
    // A closed host does not count as one, since it has a seat only beside an open one.
    const hosts = this.pairs.flat().filter((host) => this.spot(host) !== CLOSED);
    this.isThin = isThin(config.rules, hosts, [...this.pairs.flat(), ...dealers]);
    this.pairLottery = new Lottery(this.pairs);
    this.dealerLottery = new Lottery(dealers.map((dealer) => [dealer]));
    this.judgesByGroup = new Map(this.listed("judge").map((judge) => [groupOf(judge), judge]));
    this.listingDigest = toHex(digest("listing", signed.listing));
    this.byKey = new Map(listing.machines.map((machine) => [machine.key, machine]));
    this.latest = signed.certificate;
    this.adopt(signed.certificate);
  }

  get epoch(): number {
    return this.listing.epoch;
  }

  /** Those by which gateways open, with some for a sudden crowd however low the load is. */
  get seats(): number {
    const { load } = this.listing;
    const working = this.pairs.slice(0, this.config.rules.maxPairs);
    const claims = working.map(([a, b]) => Math.min(a.capacity, b.capacity));
    if (load === UNLIMITED) return believed(claims);
    const ready = Math.min(Math.floor(working.length / 4), READY_PAIRS);
    return Math.max(load, believed(claims.slice(0, ready)));
  }

  get certificate(): Certificate {
    return this.latest;
  }

  /** It shares all that never changes, so that to begin a question takes no time from a poll. */
  copy(): Roster {
    return Object.assign(Object.create(Roster.prototype), this);
  }

  /** Move to a later version of this epoch. An earlier one changes nothing. */
  amend(certificate: Certificate): void {
    if (certificate.version.number <= this.latest.version.number) return;
    checkCertificate(this.config, certificate);
    this.adopt(certificate);
  }

  /** Our entry for a machine of an earlier roster, or that one's if we have none. */
  entryFor(machine: Machine): Machine {
    return this.listed(machine.role).find(({ key }) => key === machine.key) ?? machine;
  }

  /** Fixed for the epoch: it includes those removed. */
  listed(role: Role): Machine[] {
    return this.listing.machines.filter((machine) => machine.role === role);
  }

  serving(role: Role): Machine[] {
    return this.listed(role).filter((machine) => this.isServing(machine.key));
  }

  isServing(key: Id): boolean {
    return this.byKey.has(key) && !this.removed.has(key);
  }

  /** Whether all of them are in service, and no two of them have been separated. */
  allows(members: readonly Machine[]): boolean {
    return members.every(
      ({ key }) =>
        this.isServing(key) && members.every((other) => !this.separated.has(key + other.key)),
    );
  }

  /**
   * Whether each dealer among the `members`, who follow the two hosts, can reach its host.
   * A forwarder sees when each message passes, and can cut the stream. So it must be a stranger.
   */
  canFeed(members: readonly Machine[], newest: Roster): boolean {
    const isOpen = ({ key }: Machine) => newest.isServing(key) && newest.byKey.get(key)?.address;
    return members.slice(2).every((dealer, side) => {
      const host = item(members, side);
      if (!needForwarder(this.spot(dealer), this.spot(host))) return true;
      const forwarder = this.forwarders.get(host.key)?.find(isOpen);
      return forwarder && !members.map(groupOf).includes(groupOf(forwarder));
    });
  }

  /** Those in service, by group and class. */
  dealersByKind(): Machine[][] {
    const kinds = new Map<string, Machine[]>();
    for (const dealer of this.dealers.filter(({ key }) => this.isServing(key))) {
      const { reach, sharedIp } = this.spot(dealer);
      const kind = `${groupOf(dealer)} ${reach} ${sharedIp}`;
      const alike = kinds.get(kind) ?? [];
      alike.push(dealer);
      kinds.set(kind, alike);
    }
    return [...kinds.values()];
  }

  workingPairs(): Pair<Machine>[] {
    return this.pairs.filter((pair) => this.allows(pair)).slice(0, this.config.rules.maxPairs);
  }

  checkFresh(nowS: number): void {
    if (nowS >= Math.min(this.listing.expiresAtS, this.config.expiresAtS))
      throw new Unavailable("the roster has expired; check this machine's clock");
  }

  private spot({ key, address }: Machine): Spot {
    return address ? OPEN : (this.punchable.get(key) ?? CLOSED);
  }

  private adopt(certificate: Certificate): void {
    const version = certificate.version;
    const machines = this.listing.machines;
    if (version.epoch !== this.epoch || version.listingDigest !== this.listingDigest) {
      throw new PeerFault("the signatures are for another listing");
    }
    const keyAt = (position: number) => {
      const machine = machines[position];
      if (!machine) throw new PeerFault("the roster removes a machine that it does not list");
      return machine.key;
    };
    const removed = new Set(version.removals.map(([position]) => keyAt(position)));
    const separated = new Set(
      version.separated.flatMap(([a, b]) => [keyAt(a) + keyAt(b), keyAt(b) + keyAt(a)]),
    );
    if (!includes(removed, this.removed) || !includes(separated, this.separated)) {
      throw new PeerFault("a later version may only remove machines");
    }
    this.latest = certificate;
    this.removed = removed;
    this.separated = separated;
  }
}

function includes(whole: ReadonlySet<string>, part: ReadonlySet<string>): boolean {
  return [...part].every((each) => whole.has(each));
}

export function openRoster(config: Config, data: Bytes, nowS: number): Roster {
  const roster = new Roster(config, wire.decode(SignedRoster, data));
  roster.checkFresh(nowS);
  return roster;
}

function checkCertificate(config: Config, certificate: Certificate): void {
  // As a map, so that a registry counts once and is verified once.
  const signatures = new Map(certificate.signatures);
  const version = wire.encode(RosterVersion, certificate.version);
  const signers = config.registries.filter((registry, position) => {
    const signature = signatures.get(position);
    return signature && isSigned(registry.key, signature, "roster", config.digest, version);
  });
  if (2 * signers.length <= config.registries.length) {
    throw new PeerFault("the roster lacks the signatures of a majority of registries");
  }
}

function checkListing(config: Config, listing: Listing): void {
  const { machines, pairs, dealers, outside, forwarders } = listing;
  const hosts = pairs.flat();
  if (hasRepeats(machines.map(({ key }) => key))) {
    throw new PeerFault("the roster lists a key twice");
  }
  checkSides(config, machines);
  checkVolunteers(machines, hosts);
  checkVolunteers(machines, dealers);
  if (pairs.some(([a, b]) => groupOf(item(machines, a)) === groupOf(item(machines, b)))) {
    throw new PeerFault("the roster pairs two machines of one group");
  }
  const first = ([position]: readonly [number, unknown]) => position;
  const named = [...new Set(forwarders.flatMap(([, its]) => its))];
  for (const each of [outside.map(first), forwarders.map(first), named]) {
    checkVolunteers(machines, each);
  }
  if (!named.every((position) => item(machines, position).address)) {
    throw new PeerFault("the roster has a forwarder that cannot be reached");
  }
}

/** Whoever can keep honest machines from the registries would be left with its friends. */
function isThin(rules: Rules, hosts: readonly Machine[], workers: readonly Machine[]): boolean {
  return !(
    hasSoMany(workers, ({ operator }) => operator, rules.minOperators) &&
    hasSoMany(workers, groupOf, rules.minGroups) &&
    // Hosts have half of the seats. They are also the easiest machines to flood.
    hasSoMany(hosts, groupOf, rules.minGroups / 2)
  );
}

function hasSoMany(machines: readonly Machine[], name: (it: Machine) => string, least: number) {
  const names = new Set<string>();
  return least <= 0 || machines.some((each) => names.add(name(each)).size >= least);
}

/** The configuration counts too: a group keeps its side while its server is off the roster. */
function checkSides(config: Config, machines: readonly Machine[]): void {
  const given = config.groups.flatMap(({ name, roles }) =>
    roles.map((role) => ({ operator: name, role })),
  );
  const parties = [...given, ...machines];
  const identity = new Set(parties.filter(({ role }) => isOnIdentitySide(role)).map(groupOf));
  const content = parties.filter(({ role }) => !isOnIdentitySide(role));
  if (
    [...config.registries, ...config.replicas, ...content].some((each) =>
      identity.has(groupOf(each)),
    )
  ) {
    throw new PeerFault("the roster puts one group on both sides");
  }
}

function checkVolunteers(machines: readonly Machine[], positions: readonly number[]): void {
  if (hasRepeats(positions)) throw new PeerFault("the roster gives a machine two places");
  if (positions.some((position) => machines[position]?.role !== "volunteer")) {
    throw new PeerFault("the roster gives work to what is not a volunteer");
  }
}

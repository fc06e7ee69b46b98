/** The configuration: what a federation's groups have agreed, and the root of all trust in it. */

import { type Bytes, type Id, item, toHex } from "../base/bytes.ts";
import {
  bytes,
  count,
  decode,
  flag,
  growing,
  id,
  list,
  message,
  type Of,
  oneOf,
  optional,
  real,
  text,
  tuple,
  within,
} from "../base/codec.ts";
import { Outdated, PeerFault } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import { Alphabet, CONTEXT_TOKENS, MOST_PROMPT_BYTES } from "../model/tokenizer.ts";
import { hashOf, holds, latestRoot, type Root, type SignedRoot } from "./roots.ts";

export const PROTOCOLS: readonly number[] = [9];
export const MODEL_PREFIX = "/model/"; // at a relay, before the model's SHA-256
export const MOST_REPLAYED_BYTES = 4 * 2 ** 20;
/** Each configuration has epoch numbers of its own, so a later epoch is never under an earlier one. */
export const EPOCHS_PER_CONFIG = 2 ** 20;

export const Name = text(/^[a-z0-9][a-z0-9./_-]{0,63}$/);
export const Address = text(/^.{0,200}$/su);

export const Role = oneOf("volunteer", "gateway", "judge", "relay", "issuer", "mirror", "cover");
export type Role = Of<typeof Role>;

export const Rules = growing(
  {
    modelName: text(),
    modelDigest: id,
    pollPeriodS: real,
    pollRequestBytes: count,
    pollResponseBytes: count,
    pollBoundaryS: real,
    batchS: real,
    coverFloor: real,
    deadlineS: real,
    epochS: real,
    rosterGraceS: real,
    heartbeatS: real,
    silenceS: real,
    suspensionS: real,
    maxPairs: count,
    operatorShare: real,
    regionFloor: count,
    protocolVersion: count,
    engineVersion: count,
    minOperators: count,
    minGroups: count,
    plainHttp: flag,
    aimS: real,
    seatsPerGateway: count,
    alphabet: Alphabet,
    hasTemperature: flag,
    exchangesPerToken: count,
    tokenKeyS: real,
    tokenKeyFloor: count,
    tokenKeyAfterS: count,
    isReplayed: flag,
    isPilot: flag,
    reachTokens: count,
    longestPrompt: optional(within(1, MOST_PROMPT_BYTES)),
    imported: optional(message({ textDigest: id, context: count, memoryMb: count })),
    slowShare: real,
  },
  {
    isReplayed: true,
    isPilot: false,
    reachTokens: CONTEXT_TOKENS,
    longestPrompt: null,
    imported: null,
    slowShare: 0.02,
  },
);
export type Rules = Of<typeof Rules>;

/** Each URL is empty unless the group has that role. */
export const Group = growing({
  name: Name,
  key: id,
  roles: list(Role),
  relayUrl: Address,
  mirrorUrl: Address,
});
export const Registry = growing({ key: id, address: Address, operator: Name });
export const Replica = growing(
  {
    operator: Name,
    client: Address,
    supervisor: Address,
    peers: tuple(Address, Address),
    key: bytes(),
  },
  { key: new Uint8Array() },
);
export const Config = growing(
  {
    name: text(),
    registries: list(Registry),
    groups: list(Group),
    rules: Rules,
    replicas: list(Replica),
    page: bytes(),
    pardons: list(id),
    previous: list(id),
    expiresAtS: count,
    release: Name,
    formerGroups: list(Group),
    retiresLaunchers: flag,
  },
  { retiresLaunchers: false },
);

/** A configuration, and as JSON the signed roots that lead to it from the genesis. */
export const Chain = message({ config: bytes(), roots: bytes() });

/** `digest` is part of every roster's signature. `root` is the hash that an amendment must name. */
export type Config = Of<typeof Config> & { readonly digest: Bytes; readonly root: Id };

/** Both arguments must be trusted already: they are part of the page, or have been verified. */
export function openConfig(encoded: Bytes, root: Id): Config {
  return { ...decode(Config, encoded), digest: digest("config", encoded), root };
}

/** The chain's configuration, if that is `known` or follows from it by signed amendments. */
export function openChain(known: Config, chain: Of<typeof Chain>): Config {
  const { root, hash, hashes } = follow(known, chain.roots);
  if (root.config !== toHex(digest("config", chain.config))) {
    throw new PeerFault("the groups signed another configuration");
  }
  if (!PROTOCOLS.includes(root.protocol)) throw new Outdated("this page is too old");
  const config = openConfig(chain.config, hash);
  if (!isSound(config)) throw new PeerFault("the groups signed a configuration that is unsound");
  if ([...config.previous, hashOf(rootOf(config))].join() !== hashes.join()) {
    throw new PeerFault("the configuration does not agree with its root");
  }
  return config;
}

/** The text of its root, as Python's `root_of` writes it. */
function rootOf(config: Config): string {
  const quorum = (members: readonly { key: Id }[], beyondHalf: number) => ({
    keys: members.map(({ key }) => key),
    threshold: Math.floor((members.length + beyondHalf) / 2),
  });
  const registries = quorum(config.registries, 2);
  return JSON.stringify({
    previous: config.previous.at(-1) ?? null,
    config: toHex(config.digest),
    groups: quorum(config.groups, 3),
    registries: config.retiresLaunchers ? { keys: [], threshold: 1 } : registries,
    expires_at_s: config.expiresAtS,
    protocol: config.rules.protocolVersion,
    release: config.release,
    endorsers: config.retiresLaunchers ? registries : undefined,
  });
}

/** What Python's `Config` demands, so that no amendment counts for one client and not the other. */
function isSound({ registries, groups, formerGroups }: Config): boolean {
  const distinct = [
    registries.map(({ key }) => key),
    registries.map(groupOf),
    groups.map(({ name }) => name),
    groups.map(({ key }) => key),
    groups.flatMap(({ relayUrl }) => relayUrl || []),
  ];
  const every = [...groups, ...formerGroups];
  const identity = every.filter(({ roles }) => roles.some(isOnIdentitySide));
  const others = every.filter((group) => !identity.includes(group));
  return (
    !distinct.some(hasRepeats) &&
    every.every(hasSoundUrls) &&
    !others.some((one) => identity.some(({ name, key }) => name === one.name || key === one.key)) &&
    !groups.some(({ name }) => name.includes("/")) &&
    !groups.some(({ roles }) => roles.includes("issuer") && roles.includes("mirror"))
  );
}

function hasSoundUrls({ roles, relayUrl, mirrorUrl }: Of<typeof Group>): boolean {
  const isSoundFor = (role: Role, url: string) => !url || (roles.includes(role) && isUrl(url));
  return isSoundFor("relay", relayUrl) && isSoundFor("mirror", mirrorUrl);
}

function isUrl(url: string): boolean {
  const match = /^https?:\/\/(?:[\w.-]+|\[[0-9a-fA-F:.]+\])(?::(\d{1,5}))?(?:\/[\w.~-]+)*$/.exec(
    url,
  );
  const port = Number(match?.[1] ?? 1);
  return match !== null && port > 0 && port < 2 ** 16;
}

export function hasRepeats(values: readonly unknown[]): boolean {
  return new Set(values).size !== values.length;
}

/** The one that invited its operator, and could have made that name up. */
export function groupOf({ operator }: { readonly operator: string }): string {
  const end = operator.indexOf("/");
  return end < 0 ? operator : operator.slice(0, end);
}

let lastSoundChain = ""; // Every roster carries it, and its signatures are slow to check.

function follow(known: Config, encoded: Bytes) {
  try {
    const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(encoded);
    const roots: SignedRoot[] = JSON.parse(text);
    const hashes = roots.map((each) => hashOf(each.text));
    if (text !== lastSoundChain) {
      if (text !== JSON.stringify(roots.map(unpadded))) throw new Error("it is padded");
      latestRoot(item(hashes, 0), roots);
      lastSoundChain = text;
    }
    if (hashes[known.previous.length] !== known.root) throw new Error("it begins elsewhere");
    return { ...latestRoot(item(hashes, hashes.length - 1), roots.slice(-1)), hashes };
  } catch {
    throw new PeerFault("the configuration does not follow from the one that we know");
  }
}

/** With only the signatures that count: those of its own groups, and of the root's before it. */
function unpadded({ text, signatures }: SignedRoot, at: number, all: SignedRoot[]): SignedRoot {
  const signers = at ? all.slice(at - 1, at + 1) : [];
  const keys = signers.flatMap((each) => (JSON.parse(each.text) as Root).groups.keys);
  const genuine = Object.entries(signatures).filter(
    ([key, hex]) =>
      keys.includes(key) &&
      hex === hex.toLowerCase() &&
      holds(key, hex, "launcher root", hashOf(text)),
  );
  return { text, signatures: Object.fromEntries(genuine) };
}

export function isOnIdentitySide(role: Role): boolean {
  return role === "relay" || role === "issuer" || role === "mirror" || role === "cover";
}

const ACCEPTANCE_POLLS = 45;

/** How long an ask may wait to be accepted. Its deadline starts only then. */
export function acceptanceS(rules: Rules): number {
  return ACCEPTANCE_POLLS * rules.pollPeriodS;
}

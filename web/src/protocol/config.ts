/** The configuration: what a federation's groups have agreed, and the root of all trust in it. */

import { type Bytes, type Id, item, toHex } from "../base/bytes.ts";
import {
  bytes,
  count,
  decode,
  flag,
  id,
  list,
  message,
  type Of,
  oneOf,
  real,
  text,
  tuple,
} from "../base/codec.ts";
import { Outdated, PeerFault } from "../base/errors.ts";
import { digest } from "../base/hashing.ts";
import { Alphabet } from "../mpc/tokenizer.ts";
import { latestRoot, type SignedRoot } from "./roots.ts";

export const PROTOCOLS: readonly number[] = [4];
/** Each configuration has epoch numbers of its own, so a later epoch is never under an earlier one. */
export const EPOCHS_PER_CONFIG = 2 ** 20;

export const Name = text(/^[a-z0-9][a-z0-9./_-]{0,63}$/);
export const Address = text(/^.{0,200}$/su);

export const Role = oneOf("volunteer", "gateway", "judge", "relay", "issuer", "mirror", "cover");
export type Role = Of<typeof Role>;

export const Rules = message({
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
});
export type Rules = Of<typeof Rules>;

/** Each URL is empty unless the group has that role. */
export const Group = message({
  name: Name,
  key: id,
  roles: list(Role),
  relayUrl: Address,
  mirrorUrl: Address,
});
export const Registry = message({ key: id, address: Address, operator: Name });
export const Replica = message({
  operator: Name,
  client: Address,
  supervisor: Address,
  peers: tuple(Address, Address),
});
export const Config = message({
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
});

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
  const { root, hash } = follow(known, chain.roots);
  if (root.config !== toHex(digest("config", chain.config))) {
    throw new PeerFault("the groups signed another configuration");
  }
  if (!PROTOCOLS.includes(root.protocol)) throw new Outdated("this page is too old");
  const config = openConfig(chain.config, hash);
  if (!isSound(config)) throw new PeerFault("the groups signed a configuration that is unsound");
  return config;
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
  return item(operator.split("/"), 0);
}

function follow(known: Config, encoded: Bytes) {
  try {
    const roots: SignedRoot[] = JSON.parse(new TextDecoder().decode(encoded));
    return latestRoot(known.root, roots.slice(known.previous.length));
  } catch {
    throw new PeerFault("the configuration does not follow from the one that we know");
  }
}

export function isOnIdentitySide(role: Role): boolean {
  return role === "relay" || role === "issuer" || role === "mirror" || role === "cover";
}

const ACCEPTANCE_POLLS = 45;

/** How long an ask may wait to be accepted. Its deadline starts only then. */
export function acceptanceS(rules: Rules): number {
  return ACCEPTANCE_POLLS * rules.pollPeriodS;
}

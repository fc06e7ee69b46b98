/** The configuration: what a federation fixes at founding, and the root of all trust in it. */

import type { Bytes } from "../base/bytes.ts";
import {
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
} from "../base/codec.ts";
import { digest } from "../base/hashing.ts";
import { Alphabet } from "../mpc/tokenizer.ts";

export const Name = text(/^[a-z0-9][a-z0-9./_-]{0,63}$/);
export const Address = text(/^.{0,200}$/su);

export const Role = oneOf("volunteer", "gateway", "judge", "relay", "issuer", "mirror");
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
  engineVersion: count,
  minOperators: count,
  plainHttp: flag,
  aimS: real,
  seatsPerGateway: count,
  alphabet: Alphabet,
  hasTemperature: flag,
  exchangesPerToken: count,
  tokenKeyS: real,
  tokenKeyFloor: count,
});
export type Rules = Of<typeof Rules>;

export const Group = message({ name: Name, key: id, roles: list(Role) });
export const Registry = message({ key: id, address: Address, operator: Name });
export const Config = message({
  name: text(),
  registries: list(Registry),
  groups: list(Group),
  rules: Rules,
});

/** `digest` names the federation in every signature, so that none counts in another. */
export type Config = Of<typeof Config> & { readonly digest: Bytes };

/** `encoded` is part of the page, and so as trusted as the code. */
export function openConfig(encoded: Bytes): Config {
  return { ...decode(Config, encoded), digest: digest("charter", encoded) };
}

export function isOnIdentitySide(role: Role): boolean {
  return role === "relay" || role === "issuer" || role === "mirror";
}

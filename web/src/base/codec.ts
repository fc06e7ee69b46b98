/** Messages on the wire: MessagePack arrays, checked against their declared shapes. */

import * as msgpack from "@msgpack/msgpack";
import { type Bytes, fromHex, type Id, item, toHex } from "./bytes.ts";
import { Outdated, PeerFault } from "./errors.ts";

// Twice what the largest roster needs.
const VALUES_MAX = 2 ** 20;
const DEPTH_MAX = 16;

export interface Codec<T> {
  /** Throws unless `raw` has the declared shape. */
  read(raw: unknown): T;
  write(value: T): unknown;
}

export type Of<C> = C extends Codec<infer T> ? T : never;
type Shape = Record<string, Codec<unknown>>;
type Values<S> = { readonly [Name in keyof S]: Of<S[Name]> };
type Message<T> = Codec<T> & { readonly fields: readonly string[] };

export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Bytes {
  return msgpack.encode(codec.write(value));
}

export function decode<T>(codec: Codec<T>, data: Bytes): T {
  try {
    checkExtent(data);
    return codec.read(msgpack.decode(data));
  } catch (error) {
    throw error instanceof Outdated ? error : new PeerFault("malformed message");
  }
}

/**
 * Walks the message without building it. The library sets memory aside for whatever length an array
 * claims, so a few bytes could otherwise crash the page. Maps and extensions have no place here.
 */
function checkExtent(data: Bytes): void {
  let at = 0;
  let values = 0;
  const take = (size: number) => {
    let number = 0;
    for (const end = at + size; at < end; at++) number = 256 * number + item(data, at);
    return number;
  };
  const skip = (size: number) => {
    at += size;
  };
  const walk = (length: number, depth: number): void => {
    values += length;
    check(values <= VALUES_MAX && depth <= DEPTH_MAX);
    for (let left = length; left; left--) {
      const type = take(1);
      if (0x90 <= type && type <= 0x9f) walk(type - 0x90, depth + 1);
      else if (0xdc <= type && type <= 0xdd) walk(take(2 << (type - 0xdc)), depth + 1);
      else if (0xa0 <= type && type <= 0xbf)
        skip(type - 0xa0); // short text
      else if (0xd9 <= type && type <= 0xdb)
        skip(take(1 << (type - 0xd9))); // text
      else if (0xc4 <= type && type <= 0xc6)
        skip(take(1 << (type - 0xc4))); // bytes
      else if (0xca <= type && type <= 0xd3)
        skip(1 << (type % 4)); // a number
      else check(type <= 0x7f || type >= 0xe0 || (0xc0 <= type && type <= 0xc3));
    }
  };
  walk(1, 0);
}

function check(holds: unknown): asserts holds {
  if (!holds) throw new TypeError("wrong shape");
}

function plain<T>(fits: (raw: unknown) => boolean): Codec<T> {
  const read = (raw: unknown) => {
    check(fits(raw));
    return raw as T;
  };
  return { read, write: (value) => value };
}

export const flag = plain<boolean>((raw) => typeof raw === "boolean");
export const real = plain<number>(Number.isFinite);
export const count = plain<number>((raw) => typeof raw === "number" && raw >>> 0 === raw);

export function within(least: number, most: number): Codec<number> {
  return plain((raw) => least <= count.read(raw) && count.read(raw) <= most);
}

export function text(pattern = /^/): Codec<string> {
  return plain((raw) => typeof raw === "string" && pattern.test(raw));
}

export function bytes(least = 0, most = Infinity): Codec<Bytes> {
  return plain((raw) => raw instanceof Uint8Array && least <= raw.length && raw.length <= most);
}

export const bytes32 = bytes(32, 32);
export const bytes64 = bytes(64, 64);
export const id: Codec<Id> = { read: (raw) => toHex(bytes32.read(raw)), write: fromHex };

export function oneOf<const T>(...choices: readonly T[]): Codec<T> {
  return plain((raw) => choices.includes(raw as T));
}

export function optional<T>(codec: Codec<T>): Codec<T | null> {
  return {
    read: (raw) => (raw === null ? null : codec.read(raw)),
    write: (value) => (value === null ? null : codec.write(value)),
  };
}

export function list<T>(codec: Codec<T>, most = Infinity): Codec<readonly T[]> {
  return {
    read(raw) {
      check(Array.isArray(raw) && raw.length <= most);
      return raw.map((each) => codec.read(each));
    },
    write: (values) => values.map((each) => codec.write(each)),
  };
}

export function tuple<const C extends readonly Codec<unknown>[]>(...codecs: C): Codec<Values<C>> {
  return {
    read(raw) {
      check(Array.isArray(raw) && raw.length === codecs.length);
      return codecs.map((codec, at) => codec.read(raw[at])) as Values<C>;
    },
    write: (values) => codecs.map((codec, at) => codec.write(values[at])),
  };
}

/** Every field is present, in the order of `shape`. */
export function message<S extends Shape>(shape: S): Message<Values<S>> {
  const [fields, row] = [Object.keys(shape), tuple(...Object.values(shape))];
  return {
    fields,
    read(raw) {
      const [values, named] = [row.read(raw), {} as Record<string, unknown>];
      for (let at = 0; at < fields.length; at++) named[item(fields, at)] = values[at];
      return named as Values<S>;
    },
    write: (value) => row.write(fields.map((field) => value[field])),
  };
}

/**
 * A stored message that later releases may lengthen. Its last fields may be missing, and then have
 * their `defaults`. A field that we do not know could be a rule that we would break.
 */
export function growing<S extends Shape>(
  shape: S,
  defaults: Partial<Values<S>> = {},
): Message<Values<S>> {
  const whole = message(shape);
  const read = (raw: unknown) => {
    check(Array.isArray(raw));
    if (raw.length > whole.fields.length) throw new Outdated("this page is too old");
    return whole.read([...raw, ...whole.fields.slice(raw.length).map((name) => defaults[name])]);
  };
  return { ...whole, read };
}

/** Of messages whose first field is `tag`, each under that tag. */
export function union<S extends Shape>(members: S): Codec<Of<S[keyof S]>> {
  const member = (tag: unknown) => {
    check(typeof tag === "string" && Object.hasOwn(members, tag));
    return members[tag] as Codec<Of<S[keyof S]>>;
  };
  return {
    read: (raw) => member(Array.isArray(raw) && raw[0]).read(raw),
    write: (value) => member((value as { tag: string }).tag).write(value),
  };
}

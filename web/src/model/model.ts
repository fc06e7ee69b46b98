/**
 * An integer transformer's tables, read from its file. blindpair/model/model.py explains them.
 *
 * The file is one whose hash the groups have signed, and which every volunteer has checked in full.
 * A table that broke those checks could only make this device reject output, and never show any.
 */

import { type Bytes, item } from "../base/bytes.ts";
import { ModelFault } from "../base/errors.ts";
import type { Alphabet } from "./tokenizer.ts";

/** Row after row. The comment beside each names its axes. */
export type Table = Int32Array;

/** An integer whose `low` bits are rounded away, and whose next `top` bits index a table. */
export interface Wire {
  readonly low: number;
  readonly top: number;
}

export type Model = ReturnType<typeof modelIn>;
export type Layer = ReturnType<typeof layerIn>;
export type Tree = ReturnType<typeof treeIn>;
export type LaterLayer = ReturnType<typeof laterLayerIn>;

/** `file` is in the safetensors format. All that is not a table is JSON, in the tensor `header`. */
export function parseModel(file: Bytes): Model {
  try {
    return modelIn(new Parts(file));
  } catch {
    throw new ModelFault("the model's file cannot be read");
  }
}

function modelIn(parts: Parts) {
  const later = [];
  for (let n = 1; parts.has(`${n}.stride`); n++) later.push(laterLayerIn(parts, n));
  const [tokens, spellings] = parts.value<[string, string[]]>("alphabet");
  const alphabet: Alphabet = { tokens: fromBase64(tokens), spellings: spellings.map(fromBase64) };
  return {
    alphabet,
    width: parts.value<number>("width"),
    heads: parts.value<number>("heads"),
    first: {
      ...layerIn(parts, 0),
      weight: parts.table("0.weight"), // heads, token, token
      decay: parts.table("0.decay"), // heads, window
      value: parts.table("0.value"), // token, heads, width
      base: parts.table("0.base"), // token, width
      isLagged: parts.has("0.is_lagged") && parts.value<boolean>("0.is_lagged"),
    },
    later,
    logit: parts.wire("logit"),
    final: parts.table("final"), // the last stream's top
    unembedding: parts.table("unembedding"), // width, and the alphabet or the forks
    sampler: parts.has("tree.word_bits")
      ? treeIn(parts)
      : { exponential: parts.table("exponential") }, // the logit's top
    pivot: parts.value<number | null>("pivot"),
    longestPrompt: parts.has("longest_prompt")
      ? parts.value<number | null>("longest_prompt")
      : null,
  };
}

function treeIn(parts: Parts) {
  return {
    bias: parts.table("tree.bias"), // forks
    wordBits: parts.value<number[]>("tree.word_bits"), // tables
    entries: parts.table("tree.entries"), // the tables, end to end
    mixing: parts.table("tree.mixing"), // levels, tables, 4
  };
}

function layerIn(parts: Parts, n: number) {
  return {
    stride: parts.value<number>(`${n}.stride`),
    window: parts.value<number>(`${n}.window`),
    stream: parts.wire(`${n}.stream`),
    sums: parts.wire(`${n}.sums`),
    total: parts.value<number>(`${n}.total`),
    gain: parts.table(`${n}.gain`), // window
  };
}

function laterLayerIn(parts: Parts, n: number) {
  return {
    ...layerIn(parts, n),
    source: parts.wire(`${n}.source`),
    score: parts.wire(`${n}.score`),
    hidden: parts.wire(`${n}.hidden`),
    query: parts.table(`${n}.query`), // the source's top
    tokenQuery: parts.has(`${n}.token_query`) ? parts.table(`${n}.token_query`) : null, // token, width
    // A layer without these is linear in its query.
    terms: parts.has(`${n}.normed`)
      ? {
          normed: parts.table(`${n}.normed`), // the source's top
          residual: parts.table(`${n}.residual`), // the source's top
          ownKey: parts.table(`${n}.own_key`), // width, heads * width
        }
      : null,
    keyMatrix: parts.table(`${n}.key_matrix`), // width, heads * width
    valueMatrix: parts.table(`${n}.value_matrix`), // width, heads * width
    upMatrix: parts.table(`${n}.up_matrix`), // width, neurons
    bias: parts.table(`${n}.bias`), // heads, window
    weight: parts.table(`${n}.weight`), // the score's top
    gelu: parts.table(`${n}.gelu`), // the hidden wire's top
    down: parts.table(`${n}.down`), // neurons, width
  };
}

const LENGTH_BYTES = 8; // of the number that says how long the file's index is
// Every entry fits in 32 bits, however it is stored.
const READERS: Record<string, [size: number, read: (view: DataView, at: number) => number]> = {
  I8: [1, (view, at) => view.getInt8(at)],
  I16: [2, (view, at) => view.getInt16(at, true)],
  I32: [4, (view, at) => view.getInt32(at, true)],
  I64: [8, (view, at) => view.getInt32(at, true)],
};

/** A file's parts, by name. To ask for one that it lacks is an error. */
class Parts {
  readonly #index: Record<string, { dtype: string; data_offsets: [number, number] }>;
  readonly #data: Bytes;
  readonly #header: Record<string, unknown>;

  constructor(file: Bytes) {
    const end = LENGTH_BYTES + Number(viewOf(file).getBigUint64(0, true));
    this.#index = fromJson(file.subarray(LENGTH_BYTES, end));
    this.#data = file.subarray(end);
    this.#header = fromJson(this.#bytes("header"));
  }

  has(name: string): boolean {
    return name in this.#header || name in this.#index;
  }

  value<T>(name: string): T {
    return found(this.#header, name) as T;
  }

  wire(name: string): Wire {
    const { digits, top } = this.value<{ digits: number[]; top: number }>(name);
    return { low: digits.reduce((sum, bits) => sum + bits), top };
  }

  table(name: string): Table {
    const [size, read] = found(READERS, found(this.#index, name).dtype);
    const view = viewOf(this.#bytes(name));
    return new Int32Array(view.byteLength / size).map((_, at) => read(view, size * at));
  }

  #bytes(name: string): Bytes {
    const offsets = found(this.#index, name).data_offsets;
    if (item(offsets, 1) > this.#data.length) throw new RangeError("the file is cut short");
    return this.#data.subarray(...offsets);
  }
}

function found<T>(parts: Record<string, T>, name: string): T {
  const part = parts[name];
  if (part === undefined) throw new RangeError(`there is no ${name}`);
  return part;
}

function viewOf(data: Bytes): DataView {
  return new DataView(data.buffer, data.byteOffset, data.length);
}

function fromJson(data: Bytes) {
  return JSON.parse(new TextDecoder().decode(data));
}

function fromBase64(text: string): Bytes {
  return Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));
}

/**
 * The plaintext reference: what every answer must equal. It follows blindpair/model/reference.py.
 *
 * Python computes modulo 2^64, and this modulo 2^32. They agree, because sums and products carry
 * only upwards, and no wire reads past bit 24. Each step that divides says why it is exact.
 */

import { type Bytes, concat, item, littleEndian, split } from "../base/bytes.ts";
import { expand } from "../base/hashing.ts";
import type { Layer, Model, Table, Tree, Wire } from "./model.ts";
import { INPUT_TOKENS } from "./tokenizer.ts";

export const DRAW_BYTES = 3;
export const KEY_BYTES = 32;
const PIECE_BITS = 7;
const PIECE_VALUES = 2 ** PIECE_BITS;
const COOLING_STEPS = 8;
const TERM_BITS = 24;

/** The numbers that sample an answer's tokens. */
export interface Draws {
  readonly key: Bytes; // which they all share
  readonly pieces: Bytes; // three for each token
}

/** The pieces' top bits spell the temperature: the nearest of the eight from 1 down to 8/15. */
export function draws(seed: bigint, count: number, temperature = 1): Draws {
  const stream = expand("sampling", [littleEndian(seed, 8)], DRAW_BYTES * count);
  const nearest = Math.min(Math.max(temperature, 8 / 15), 1);
  const cooling = Math.round(COOLING_STEPS / nearest) - COOLING_STEPS;
  const topBit = (at: number) => (cooling >> (at % DRAW_BYTES)) & 1;
  return {
    key: expand("sampling key", [littleEndian(seed, 8)], KEY_BYTES),
    pieces: stream.map((byte, at) => (byte % PIECE_VALUES) + topBit(at) * PIECE_VALUES),
  };
}

/** A token for each draw. As on shares, an end token does not stop it. */
export function continuation(model: Model, prompt: Bytes, { key, pieces }: Draws): Bytes {
  const tokens = concat(prompt, new Uint8Array(pieces.length / DRAW_BYTES));
  const [transformer, { sampler }] = [new Transformer(model, tokens), model];
  for (const [index, draw] of split(pieces, DRAW_BYTES).entries()) {
    const position = prompt.length + index;
    const stream = transformer.output(position - 1);
    const logits = cooled(model, logitsOf(model, stream), draw);
    const mixed = Int32Array.of(
      ...draw,
      stream.reduce((all, each) => (all + each) | 0),
    );
    const place =
      "exponential" in sampler
        ? invert(model.logit, sampler.exponential, logits, draw)
        : descend(logits, (level) => variate(sampler, level, mixed, key));
    tokens[position] = item(model.alphabet.tokens, place);
  }
  return tokens.slice(prompt.length);
}

/** One for each token of the alphabet, or for each fork. */
function logitsOf({ first, later, final, unembedding, sampler }: Model, stream: Table): Table {
  const logits = times(lookUp(final, topsOf((later.at(-1) ?? first).stream, stream)), unembedding);
  return "bias" in sampler ? sum(logits, sampler.bias) : logits;
}

function cooled({ pivot }: Model, logits: Table, draw: Bytes): Table {
  if (pivot === null) return logits;
  const cooling = draw.reduce((sum, byte, place) => sum + ((byte >> PIECE_BITS) << place), 0);
  // What has wrapped is a multiple of 2^32, and so still lies past bit 24 after this division.
  return logits.map((logit) => logit + Math.floor((cooling * (logit - pivot)) / COOLING_STEPS));
}

/** From the root of blindpair/model/tree.py to a token's place. A fork's logit never wraps. */
function descend(logits: Table, variateAt: (level: number) => number): number {
  let [first, size, fork] = [0, logits.length + 1, 0];
  for (let level = 0; size > 1; level++) {
    const left = Math.max(((size + 1) >> 2) * 2, 1);
    const isRight = entry(logits, fork) + variateAt(level) >= 0;
    [first, size, fork] = isRight
      ? [first + left, size - left, fork + left]
      : [first, left, fork + 1];
  }
  return first;
}

/** A sum of small tables' entries. Each is found by a byte of the key, plus a mix. */
function variate(tree: Tree, level: number, mixed: Table, key: Bytes): number {
  let [total, start] = [0, 0];
  for (const [table, bits] of tree.wordBits.entries()) {
    const word = level * tree.wordBits.length + table;
    const index =
      (item(key, word) + dot(mixed, tree.mixing, mixed.length * word)) & (2 ** bits - 1);
    total += entry(tree.entries, start + index);
    start += 2 ** bits;
  }
  return total;
}

/** Inverse CDF over powers of two. One dither, added to every logit, makes the rounding fair. */
function invert(wire: Wire, exponential: Table, logits: Table, draw: Bytes): number {
  const piece = (at: number) => item(draw, at) % PIECE_VALUES;
  const dither = (piece(2) << wire.low) >> PIECE_BITS;
  let total = 0;
  const running = Array.from(logits, (logit) => {
    total += entry(exponential, topOf(wire, logit + dither));
    return total;
  });
  // The margin keeps `total` under 2^29, so a double holds this product.
  const fraction = piece(0) * PIECE_VALUES + piece(1);
  const threshold = Math.floor((fraction * total) / PIECE_VALUES ** 2);
  return running.slice(0, -1).filter((sum) => sum <= threshold).length;
}

/** What a later layer keeps of one position. */
interface Slot {
  readonly query: Table; // width
  readonly residual: Table; // width
  readonly key: Table; // heads, width
  readonly value: Table; // heads, width
  readonly hidden: () => Table; // neurons
}

/** Computes a position's key and value when attention first sees it, and remembers them. */
class Transformer {
  readonly #model: Model;
  readonly #tokens: Bytes;
  readonly #slots: Slot[][]; // by later layer, and position

  constructor(model: Model, tokens: Bytes) {
    this.#model = model;
    this.#tokens = tokens;
    this.#slots = model.later.map(() => []);
  }

  /** (width): the last stream, from which the token after `position` is drawn. */
  output(position: number): Table {
    return this.#stream(this.#model.later.length, position);
  }

  /** (width): the output of the first layer and `depth` more. */
  #stream(depth: number, position: number): Table {
    return depth ? this.#laterLayer(depth - 1, position) : this.#firstLayer(position);
  }

  /** A lagged layer adds the attention of the position before, and position 0 gets none. */
  #firstLayer(position: number): Table {
    const { first: layer, width } = this.#model;
    const stream = row(layer.base, item(this.#tokens, position), width);
    const attending = position - Number(layer.isLagged);
    return attending >= 0 ? sum(stream, this.#firstAttention(attending)) : stream;
  }

  #firstAttention(position: number): Table {
    const { first: layer, heads, width } = this.#model;
    const token = item(this.#tokens, position);
    const seen = positionsSeen(layer, position).map((each) => item(this.#tokens, each));
    const weightOf = (head: number, slot: number) =>
      Math.imul(
        entry(layer.weight, (head * INPUT_TOKENS + token) * INPUT_TOKENS + item(seen, slot)),
        entry(layer.decay, head * layer.window + slot),
      );
    const values = seen.map((each) => row(layer.value, each, heads * width));
    return this.#average(layer, weightOf, values);
  }

  #laterLayer(n: number, position: number): Table {
    const { later, width } = this.#model;
    const layer = item(later, n);
    const seen = positionsSeen(layer, position).map((each) => this.#slot(n, each));
    const { query, residual, hidden } = item(seen, 0);

    const keys = seen.map(({ key }) => key);
    if (layer.terms) keys[0] = times(query, layer.terms.ownKey);
    const weightOf = (head: number, slot: number) => {
      const bias = entry(layer.bias, head * layer.window + slot);
      const score = dot(query, item(keys, slot), head * width) + bias;
      return entry(layer.weight, topOf(layer.score, score));
    };
    const values = seen.map(({ value }) => value);
    const attended = this.#average(layer, weightOf, values);

    const mlp = times(lookUp(layer.gelu, topsOf(layer.hidden, hidden())), layer.down); // width
    return sum(sum(residual, attended), mlp);
  }

  #slot(n: number, position: number): Slot {
    const [layer, slots] = [item(this.#model.later, n), item(this.#slots, n)];
    if (slots[position]) return slots[position];
    const stream = this.#stream(n, position);
    const { terms: tables, tokenQuery } = layer;
    const [token, { first, width }] = [item(this.#tokens, position), this.#model];
    // A layer that takes the token apart rounds only the first attention.
    const base = row(first.base, token, width);
    const top = topsOf(
      layer.source,
      tokenQuery ? stream.map((x, at) => x - entry(base, at)) : stream,
    );
    const rounded = lookUp(layer.query, top);
    const query = tokenQuery ? sum(rounded, row(tokenQuery, token, width)) : rounded;
    const project = (matrix: Table) =>
      tables ? terms(lookUp(tables.normed, top), matrix) : times(query, matrix);
    slots[position] = {
      query,
      residual: tables ? lookUp(tables.residual, top) : stream,
      key: project(layer.keyMatrix),
      value: project(layer.valueMatrix),
      hidden: () => project(layer.upMatrix),
    };
    return slots[position];
  }

  /** (width): each head's weighted mean of `values` (heads, width), summed over heads. */
  #average(layer: Layer, weightOf: (head: number, slot: number) => number, values: Table[]): Table {
    const { heads, width } = this.#model;
    const mean = new Int32Array(width);
    for (let head = 0; head < heads; head++) {
      const weights = Int32Array.from(values, (_, slot) => weightOf(head, slot));
      const scale = reciprocal(layer, weights);
      for (const [slot, value] of values.entries()) {
        addTimes(mean, Math.imul(scale, entry(weights, slot)), value, head * width);
      }
    }
    return mean;
  }
}

/** This position, the one `stride` before, and so on. */
function positionsSeen({ stride, window }: Layer, position: number): number[] {
  const length = Math.min(window, Math.floor(position / stride) + 1);
  return Array.from({ length }, (_, slot) => position - slot * stride);
}

/** The layer's `total` over the sum of `weights`, taken at the middle of that sum's step. */
function reciprocal({ sums, total, gain }: Layer, weights: Table): number {
  const factor = entry(gain, weights.length - 1);
  const top = topOf(
    sums,
    Math.imul(
      factor,
      weights.reduce((all, each) => (all + each) | 0),
    ),
  );
  const doubled = BigInt((2 * top + 1) * 2 ** sums.low - 1);
  // The numerator may have 57 bits. Both are positive, so to truncate is to round down.
  return Number(
    BigInt.asIntN(32, (4n * BigInt(total) * BigInt(factor) + doubled) / (2n * doubled)),
  );
}

/**
 * A linear map of `normed`, in which each product is rounded by itself.
 *
 * A product may have 62 bits, so the normed entry is cut in two, whose products a double holds.
 */
function terms(normed: Table, matrix: Table): Table {
  const outputs = new Int32Array(matrix.length / normed.length);
  const half = 2 ** (TERM_BITS / 2);
  for (const [coordinate, input] of normed.entries()) {
    const [high, low] = [Math.floor(input / half), input & (half - 1)];
    const start = coordinate * outputs.length;
    for (let at = 0; at < outputs.length; at++) {
      const factor = entry(matrix, start + at);
      const carried = Math.floor((low * factor + 2 ** (TERM_BITS - 1)) / half);
      outputs[at] = entry(outputs, at) + Math.floor((high * factor + carried) / half);
    }
  }
  return outputs;
}

/** As `item`, which is many times slower, since the engine sees it used on every kind of array. */
function entry(table: Table, index: number): number {
  return table[index] as number;
}

/** Rounds down, and wraps: a negative number indexes a table from its end. */
function topOf({ low, top }: Wire, x: number): number {
  return (x >> low) & ((1 << top) - 1);
}

function topsOf(wire: Wire, xs: Table): Table {
  return xs.map((x) => topOf(wire, x));
}

function lookUp(table: Table, indices: Table): Table {
  return indices.map((index) => entry(table, index));
}

function row(table: Table, index: number, length: number): Table {
  return table.subarray(index * length, (index + 1) * length);
}

function sum(a: Table, b: Table): Table {
  return a.map((each, at) => each + entry(b, at));
}

/** A vector times a matrix. */
function times(vector: Table, matrix: Table): Table {
  const product = new Int32Array(matrix.length / vector.length);
  for (const [at, factor] of vector.entries())
    addTimes(product, factor, matrix, at * product.length);
  return product;
}

/** Adds `factor` times the entries of `table` from `start` on. */
function addTimes(sums: Table, factor: number, table: Table, start: number): void {
  for (let at = 0; at < sums.length; at++) {
    sums[at] = entry(sums, at) + Math.imul(factor, entry(table, start + at));
  }
}

/** With the entries of `table` from `start` on. */
function dot(vector: Table, table: Table, start: number): number {
  let total = 0;
  for (let at = 0; at < vector.length; at++) {
    total = (total + Math.imul(entry(vector, at), entry(table, start + at))) | 0;
  }
  return total;
}

/**
 * Between text and tokens. A token is one byte, and the model's alphabet says what it spells.
 * Inside the client, an answer is a string with one character for each token, until it is spelt.
 */

import { type Bytes, concat, item, toHex, utf8 } from "../base/bytes.ts";
import { bytes, list, message, type Of } from "../base/codec.ts";
import { BadInput } from "../base/errors.ts";

/** A prompt and its answer share these, unless the model names a longest prompt of its own. */
export const CONTEXT_TOKENS = 1024;
export const LONGEST_ANSWER = CONTEXT_TOKENS - 1;
export const MOST_PROMPT_BYTES = 6144;
const PAD_MULTIPLE = 64;
/** Few people send so much. With finer steps, each of them would be alone in their length. */
const LONG_PROMPT_LENGTHS = [2048, 4096, MOST_PROMPT_BYTES];
const PAD = 0xff; // never part of UTF-8, so no prompt can imitate it
export const INPUT_TOKENS = 256;
const MOST_SPELLING_BYTES = 16;
const TYPOGRAPHIC = "\u2018\u2019\u201c\u201d\u2010\u2011\u2013\u2014\u00a0\u202f";
const PLAIN = `''""----  `;

/** The tokens that the model can sample, and what each spells. An end token spells nothing. */
export const Alphabet = message({
  tokens: bytes(),
  spellings: list(bytes(0, MOST_SPELLING_BYTES)),
});
export type Alphabet = Of<typeof Alphabet>;

/** The most bytes that a prompt may have beside such an answer, given the model's own limit. */
export function promptRoom(maxTokens: number, longestPrompt: number | null): number {
  return longestPrompt ?? CONTEXT_TOKENS - maxTokens;
}

export function paddedLength(promptBytes: number): number {
  if (promptBytes <= CONTEXT_TOKENS) return Math.ceil(promptBytes / PAD_MULTIPLE) * PAD_MULTIPLE;
  return Math.min(...LONG_PROMPT_LENGTHS.filter((length) => length >= promptBytes));
}

/** The prompt's bytes, padded on the left so that no machine learns its exact length. */
export function tokenize(
  prompt: string,
  maxTokens: number,
  longestPrompt: number | null = null,
): Bytes {
  const text = utf8(prompt);
  if (/\p{Surrogate}/u.test(prompt)) throw new BadInput("the prompt is not valid Unicode text");
  if (!text.length) throw new BadInput("the prompt is empty");
  if (maxTokens < 1) throw new BadInput("an answer needs at least one token");
  if (maxTokens > LONGEST_ANSWER) {
    throw new BadInput(`an answer's tokens may not pass ${LONGEST_ANSWER}`);
  }
  const excess = text.length - promptRoom(maxTokens, longestPrompt);
  if (excess > 0) {
    const limit = longestPrompt
      ? `with this model it may not pass ${longestPrompt}`
      : `prompt bytes and answer tokens together may not pass ${CONTEXT_TOKENS}`;
    throw new BadInput(`the prompt has ${text.length} bytes, and ${limit}: cut at least ${excess}`);
  }
  return padTo(paddedLength(text.length), text);
}

/** What each token spells, by token. One that the alphabet does not list stands for its own byte. */
function spellingsOf({ tokens, spellings }: Alphabet): Bytes[] {
  return Array.from(
    { length: INPUT_TOKENS },
    (_, token) => spellings[tokens.indexOf(token)] ?? Uint8Array.of(token),
  );
}

/** Takes the longest spelling each time. A byte that nothing spells is a piece with no `token`. */
export function inPieces(alphabet: Alphabet, text: Bytes) {
  const tokenOf = new Map(spellingsOf(alphabet).map((spelt, token) => [toHex(spelt), token]));
  const longest = Math.max(1, ...alphabet.spellings.map(({ length }) => length));
  const pieces: { start: number; token: number | undefined }[] = [];
  for (let start = 0; start < text.length; ) {
    let size = Math.min(longest, text.length - start);
    const token = () => tokenOf.get(toHex(text.subarray(start, start + size)));
    while (size > 1 && token() === undefined) size--;
    pieces.push({ start, token: token() });
    start += size;
  }
  return pieces;
}

/** With a plain sign for each typographic one that the alphabet cannot spell. Phones type those. */
export function plain(alphabet: Alphabet, prompt: string): string {
  const isSpelt = (sign: string) =>
    inPieces(alphabet, utf8(sign)).every(({ token }) => token !== undefined);
  return [...TYPOGRAPHIC].reduce(
    (text, sign, at) =>
      text.includes(sign) && !isSpelt(sign) ? text.replaceAll(sign, PLAIN.charAt(at)) : text,
    prompt,
  );
}

/**
 * A byte that no token spells becomes padding. The result is as long as `padded`, so that nobody
 * learns how well the words pack.
 */
export function inTokens(alphabet: Alphabet, padded: Bytes): Bytes {
  const typed = padded.subarray(padded.lastIndexOf(PAD) + 1);
  const text = utf8(plain(alphabet, new TextDecoder("utf-8", { ignoreBOM: true }).decode(typed)));
  const pieces = inPieces(alphabet, padTo(padded.length, text));
  return padTo(
    padded.length,
    Uint8Array.from(pieces, ({ token }) => token ?? PAD),
  );
}

function padTo(length: number, text: Bytes): Bytes {
  return concat(new Uint8Array(length - text.length).fill(PAD), text);
}

/** Turns an answer's tokens into text as they come. It shows nothing after an end token. */
export class Speller {
  readonly #spellings: Bytes[];
  readonly #decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  hasEnded = false;

  constructor(alphabet: Alphabet) {
    this.#spellings = spellingsOf(alphabet);
  }

  /** A character that is split across tokens waits for its last byte. */
  spell(tokens: string, isLast: boolean): string {
    const spelt: Bytes[] = [];
    for (const token of tokens) {
      const spelling = item(this.#spellings, token.charCodeAt(0));
      this.hasEnded ||= !spelling.length;
      if (!this.hasEnded) spelt.push(spelling);
    }
    return this.#decoder.decode(concat(...spelt), { stream: !isLast && !this.hasEnded });
  }
}

/** Fitting what was typed into the model's context, which counts bytes where a person sees letters. */

import { item, utf8 } from "../base/bytes.ts";

/** Firefox before 125 cannot find letters, so there an accent may count as one. */
export function letters(text: string): string[] {
  if (!Intl.Segmenter) return [...text];
  return Array.from(new Intl.Segmenter().segment(text), ({ segment }) => segment);
}

/** How many of the first `parts` fit in `roomBytes`. */
function fitting(parts: readonly string[], roomBytes: number): number {
  let usedBytes = 0;
  for (const [at, part] of parts.entries()) {
    usedBytes += utf8(part).length;
    if (usedBytes > roomBytes) return at;
  }
  return parts.length;
}

/** How many letters in a row must go, wherever in the text they are cut, to save so many bytes. */
export function lettersToCut(text: string, excessBytes: number): number {
  const sizes = letters(text).map((letter) => utf8(letter).length);
  let [longestTooSmall, start, runBytes] = [0, 0, 0];
  for (const [at, size] of sizes.entries()) {
    for (runBytes += size; runBytes >= excessBytes && start <= at; )
      runBytes -= item(sizes, start++);
    longestTooSmall = Math.max(longestTooSmall, at + 1 - start);
  }
  return longestTooSmall + 1;
}

/** How many more letters like these would fit. If negative, how many must go. */
export function lettersLeft(text: string, roomBytes: number): number {
  const [typed, usedBytes] = [letters(text), utf8(text).length];
  if (usedBytes > roomBytes) return -lettersToCut(text, usedBytes - roomBytes);
  const bytesPerLetter = typed.length ? usedBytes / typed.length : 1;
  return Math.floor((roomBytes - usedBytes) / bytesPerLetter);
}

export const TURN_END = "\nassistant: ";

/** One turn of a chat, in the form that `blindpair serve` gives it. */
export function turn(question: string): string {
  return `user: ${question}${TURN_END}`;
}

/** The end of `text`, in whole letters. */
export function lastPart(text: string, roomBytes: number): string {
  const all = letters(text.slice(-2 * roomBytes - 1)); // A pasted book would be slow to split.
  return all.slice(all.length - fitting([...all].reverse(), roomBytes)).join("");
}

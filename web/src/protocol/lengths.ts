/** The lengths of answer that a committee is ever asked for. An odd one would mark whoever favours it. */

import { CONTEXT_TOKENS } from "../model/tokenizer.ts";

export const USUAL_MAX_TOKENS = 300;
const TINY_EXCHANGES_PER_TOKEN = 9;
const STEP = 50;
const STEPS = Array.from({ length: CONTEXT_TOKENS / STEP }, (_, index) => (index + 1) * STEP);
export const LONGEST_ANSWER = CONTEXT_TOKENS - 1;
const ANSWER_LENGTHS = [16, 32, ...STEPS, LONGEST_ANSWER];

export function roundUp(tokens: number): number {
  return Math.min(...ANSWER_LENGTHS.filter((length) => length >= tokens));
}

export function roundDown(tokens: number): number {
  return Math.max(0, ...ANSWER_LENGTHS.filter((length) => length <= tokens));
}

/** An answer of up to this length is never split: `tiny`'s usual one, or one as quick. */
export function alwaysWhole(exchangesPerToken: number): number {
  return roundDown((USUAL_MAX_TOKENS * TINY_EXCHANGES_PER_TOKEN) / exchangesPerToken);
}

export function countParts(tokens: number, longest: number): number {
  return Math.ceil(tokens / longest);
}

/** Parts are about equal, so that each has time for a retry. `longest` is a round length. */
export function firstPart(tokens: number, longest: number): number {
  return Math.min(tokens, roundUp(Math.ceil(tokens / countParts(tokens, longest))));
}

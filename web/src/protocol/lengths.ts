/** The lengths of answer that a committee is ever asked for. An odd one would mark whoever favours it. */

import { LONGEST_ANSWER } from "../model/tokenizer.ts";

export const USUAL_MAX_TOKENS = 300;
const WHOLE_EXCHANGES = 2700; // at a round trip of 50 ms they take 68 s, which meets the deadline
const STEP = 50;
const STEPS = Array.from({ length: LONGEST_ANSWER / STEP }, (_, index) => (index + 1) * STEP);
const ANSWER_LENGTHS = [16, 32, ...STEPS, LONGEST_ANSWER];

export function roundUp(tokens: number): number {
  return Math.min(...ANSWER_LENGTHS.filter((length) => length >= tokens));
}

export function roundDown(tokens: number): number {
  return Math.max(0, ...ANSWER_LENGTHS.filter((length) => length <= tokens));
}

/** An answer of up to this length is never split: the usual one, or less on a deep model. */
export function alwaysWhole(exchangesPerToken: number): number {
  const fitting = roundDown(Math.min(USUAL_MAX_TOKENS, WHOLE_EXCHANGES / exchangesPerToken));
  return Math.max(fitting, roundUp(1));
}

export function countParts(tokens: number, longest: number): number {
  return Math.ceil(tokens / longest);
}

/** Parts are about equal, so that each has time for a retry. `longest` is a round length. */
export function firstPart(tokens: number, longest: number): number {
  return Math.min(tokens, roundUp(Math.ceil(tokens / countParts(tokens, longest))));
}

/** Whatever the model cannot take in has no bearing on its answer, which the asker cannot guess. */

import { utf8 } from "../base/bytes.ts";
import { unseen } from "../model/sight.ts";
import { inPieces, plain, promptRoom } from "../model/tokenizer.ts";
import type { Rules } from "../protocol/config.ts";
import { lastPart, letters, TURN_END } from "./wording.ts";
import { say } from "./words.ts";

type Notes = Record<"outOfSight" | "unspelt", HTMLElement>;

/** The end of the prompt, which is all that the model reads. */
export function inSight({ alphabet, reachTokens }: Rules, prompt: string): string {
  return lastPart(prompt, utf8(prompt).length - unseen(alphabet, reachTokens, prompt).firstBytes);
}

/** How many more letters like these the model would read. If negative, it misses some already. */
export function lettersLeftInSight(rules: Rules, question: string, after: string): number {
  const tokensIn = (text: string) =>
    inPieces(rules.alphabet, utf8(plain(rules.alphabet, text))).length;
  const end = lastPart(question, promptRoom(1, rules.longestPrompt)); // It may be a book.
  const lettersPerToken = end ? letters(end).length / tokensIn(end) : 1;
  return Math.floor((rules.reachTokens - tokensIn(end + after)) * lettersPerToken);
}

/** As a person counts them: one emoji can be made of several characters. */
function unspeltLetters({ alphabet, reachTokens }: Rules, text: string): number {
  const count = (part: string) => unseen(alphabet, reachTokens, part).characters;
  const joined = letters(text).filter((letter) => [...letter].length > 1);
  return joined.reduce((sum, letter) => sum - Math.max(0, count(letter) - 1), count(text));
}

/** Of the `question` as it was typed. The `prompt` may hold earlier turns too, or only its end. */
export function tellOfUnseen(notes: Notes, rules: Rules, question: string, prompt: string): void {
  const after = question.endsWith(prompt) ? "" : TURN_END;
  const seen = inSight(rules, prompt).slice(0, -after.length || undefined);
  const unspelt = unspeltLetters(rules, question.slice(-seen.length));
  say(notes.outOfSight, "outOfSight", letters(seen).length);
  say(notes.unspelt, "unspelt", unspelt);
  notes.outOfSight.hidden = seen.length >= question.length;
  notes.unspelt.hidden = !unspelt;
}

/** Whatever the model cannot take in has no bearing on its answer, which the asker cannot guess. */

import { utf8 } from "../base/bytes.ts";
import { unseen } from "../model/sight.ts";
import type { Rules } from "../protocol/config.ts";
import { lastPart, letters, TURN_END } from "./wording.ts";
import { say } from "./words.ts";

type Notes = Record<"outOfSight" | "unspelt", HTMLElement>;

/** The end of the prompt, which is all that the model reads. */
export function inSight({ alphabet, reachTokens }: Rules, prompt: string): string {
  return lastPart(prompt, utf8(prompt).length - unseen(alphabet, reachTokens, prompt).firstBytes);
}

/** Of the `question` as it was typed. The `prompt` may hold earlier turns too, or only its end. */
export function tellOfUnseen(notes: Notes, rules: Rules, question: string, prompt: string): void {
  const after = question.endsWith(prompt) ? "" : TURN_END;
  const seen = inSight(rules, prompt).slice(0, -after.length || undefined);
  const { characters } = unseen(rules.alphabet, rules.reachTokens, question.slice(-seen.length));
  say(notes.outOfSight, "outOfSight", letters(seen).length);
  say(notes.unspelt, "unspelt", characters);
  notes.outOfSight.hidden = seen.length >= question.length;
  notes.unspelt.hidden = !characters;
}

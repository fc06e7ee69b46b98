/** Whatever the model cannot take in has no bearing on its answer, which the asker cannot guess. */

import { utf8 } from "../base/bytes.ts";
import { unseen } from "../model/sight.ts";
import type { Rules } from "../protocol/config.ts";
import { lastPart, letters } from "./wording.ts";
import { say } from "./words.ts";

type Notes = Record<"outOfSight" | "unspelt", HTMLElement>;

export function tellOfUnseen(notes: Notes, { alphabet, reachTokens }: Rules, prompt: string): void {
  const { firstBytes, characters } = unseen(alphabet, reachTokens, prompt);
  const seen = lastPart(prompt, utf8(prompt).length - firstBytes);
  say(notes.outOfSight, "outOfSight", letters(seen).length);
  say(notes.unspelt, "unspelt", characters);
  notes.outOfSight.hidden = !firstBytes;
  notes.unspelt.hidden = !characters;
}

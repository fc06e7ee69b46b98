/** How much of a prompt a model can take in. An asker must be told of what it cannot. */

import { item, utf8 } from "../base/bytes.ts";
import { type Alphabet, inPieces, plain } from "./tokenizer.ts";

/** The parts of a prompt that could be anything else, and the answer would be the same. */
export interface Unseen {
  readonly firstBytes: number; // They lie too far back.
  readonly characters: number; // No token spells them, so each is read as a blank.
}

/** A character counts as unspelt if any of its bytes is, wherever in the prompt it lies. */
export function unseen(alphabet: Alphabet, reachTokens: number, prompt: string): Unseen {
  const [typed, read] = [[...prompt], [...plain(alphabet, prompt)]]; // They are equally long.
  const pieces = inPieces(alphabet, utf8(read.join("")));
  const characterAt = read.flatMap((character, at) => Array.from(utf8(character), () => at));
  const unspelt = pieces.filter(({ token }) => token === undefined);
  const start = pieces.at(-reachTokens)?.start ?? 0;
  const bytesBefore = (text: string[]) => utf8(text.slice(0, characterAt[start]).join("")).length;
  return {
    firstBytes: start + bytesBefore(typed) - bytesBefore(read),
    characters: new Set(unspelt.map(({ start }) => item(characterAt, start))).size,
  };
}

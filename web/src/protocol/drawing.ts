/** What a member's code shows an issuer, and how it signs a draw. See protocol/drawing.py. */

import { fromHex, littleEndian, toHex, utf8 } from "../base/bytes.ts";
import { digest } from "../base/hashing.ts";
import { Signer } from "../base/signing.ts";
import type { Draw } from "./tokens.ts";

const HALF_LETTERS = 20;
// Any other is taken for long, so that a slip in typing does not show the group's half.
const SHORT = /^(.{0,20}|[0-9A-F]{64})$/;
const AMONG_WORDS = /(?:^| )([\da-z]{4}(?:- *[\da-z]{4}){9}|[\da-z]{40})(?![^ ])/gi;
const LABEL = /^.*:(?=.*[\da-z])/is;
// One word, a few groups of letters, or as many letters as a code has, however they are spaced.
const ALONE =
  /^([\da-z]{1,200}|[\da-z]{1,8}(-[\da-z]{1,8}){1,9}|(?=.*\d)([\da-z]{4}( +|$)){1,10}|([\da-z][ -]*){20}|([\da-z][ -]*){40})$/i;

/** The code in a text that a person typed or pasted, unless it has none, or several. */
export function plainCode(pasted: string): string | null {
  const text = pasted.normalize("NFKC");
  const found = [...words(text).matchAll(AMONG_WORDS)].map(([each]) => each.replaceAll(" ", ""));
  if (new Set(found.map(lettersOf)).size > 1) return null;
  if (found[0]) return found[0];
  const alone = words(text.replace(LABEL, "")).replace(/^[ -]+|[ -]+$/g, "");
  return ALONE.test(alone) ? alone.replaceAll(" ", "") : null;
}

/** Any dash becomes a hyphen, and any other sign a space. Unseen marks are dropped. */
function words(text: string): string {
  return text
    .replace(/[\p{Cf}\p{Mn}]/gu, "")
    .replace(/[^\p{L}\p{N}]/gu, (sign) => (/\p{Pd}/u.test(sign) ? "-" : " "));
}

function lettersOf(code: string): string {
  return code.toUpperCase().replace(/[- ]/g, "").replace(/O/g, "0").replace(/[IL]/g, "1");
}

export function authorization(code: string, keyEpoch: number, draw: Draw): string {
  const letters = lettersOf(code);
  if (SHORT.test(letters)) return `Bearer ${code}`;
  const signer = new Signer(digest("drawing key", utf8(letters.slice(-HALF_LETTERS))));
  const id = digest("draw id", fromHex(draw.keyId), ...draw.blanks.map(({ blinded }) => blinded));
  const terms = [keyEpoch, draw.blanks.length].map((each) => littleEndian(each, 8));
  const signature = signer.sign("draw", ...terms, id);
  return `Bearer _${toHex(digest("shown code", utf8(letters)))}.${toHex(signature)}`;
}

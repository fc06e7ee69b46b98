/** What a member's code shows an issuer, and how it signs a draw. See protocol/drawing.py. */

import { fromHex, littleEndian, toHex, utf8 } from "../base/bytes.ts";
import { digest } from "../base/hashing.ts";
import { Signer } from "../base/signing.ts";
import type { Draw } from "./tokens.ts";

const HALF_LETTERS = 20;
// Any other is taken for long, so that a slip in typing does not show the group's half.
const SHORT = /^(.{0,20}|[0-9A-F]{64})$/;

export function authorization(code: string, keyEpoch: number, draw: Draw): string {
  const letters = code.toUpperCase().replace(/[- ]/g, "").replace(/O/g, "0").replace(/[IL]/g, "1");
  if (SHORT.test(letters)) return `Bearer ${code}`;
  const signer = new Signer(digest("drawing key", utf8(letters.slice(-HALF_LETTERS))));
  const id = digest("draw id", fromHex(draw.keyId), ...draw.blanks.map(({ blinded }) => blinded));
  const terms = [keyEpoch, draw.blanks.length].map((each) => littleEndian(each, 8));
  const signature = signer.sign("draw", ...terms, id);
  return `Bearer _${toHex(digest("shown code", utf8(letters)))}.${toHex(signature)}`;
}

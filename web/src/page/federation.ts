/** What founding wrote into this copy of the page. */

import { fromHex } from "../base/bytes.ts";
import { bytes, decode, list, message, text } from "../base/codec.ts";

export const Federation = message({ config: bytes(), mirrors: list(text()) });

export function readFederation() {
  const meta = document.querySelector<HTMLMetaElement>("meta[name=federation]");
  return decode(Federation, fromHex(meta?.content ?? ""));
}

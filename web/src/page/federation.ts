/** What the mirror wrote into this copy of the page. */

import { fromHex } from "../base/bytes.ts";
import { bytes, decode, id, message } from "../base/codec.ts";

export const Federation = message({ config: bytes(), root: id });

export function readFederation() {
  const meta = document.querySelector<HTMLMetaElement>("meta[name=federation]");
  return decode(Federation, fromHex(meta?.content ?? ""));
}

/**
 * Where a wallet keeps its tokens: in memory alone. Chromium and WebKit share storage among all local
 * files, so any other could read the code, or plant tokens that a gateway would recognise.
 */

import type { Credit, Draw } from "../protocol/tokens.ts";

export interface Contents {
  readonly code: string;
  readonly credits: readonly Credit[];
  /** It may have been paid for. */
  readonly pending: Draw | null;
}

export class Purse {
  #contents: Contents;

  constructor(code: string) {
    this.#contents = { code, credits: [], pending: null };
  }

  read(): Contents {
    return this.#contents;
  }

  write(contents: Contents): void {
    this.#contents = contents;
  }
}

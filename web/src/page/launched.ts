/**
 * Whether the saved launcher has just called a mirror that is no longer the federation's.
 *
 * A launcher cannot know that before it calls, and may keep nothing for the next time. So the page
 * tells its reader to replace the file. It shares the launcher's window, in which the browser lists
 * the calls that were made, so this works under a launcher of any age.
 */

import type { Config } from "../protocol/config.ts";

const PROOF_PATH = "/proof.json";

export function hasCalledFormerMirror({ groups }: Config): boolean {
  const mirrors = groups.flatMap(({ mirrorUrl }) => mirrorUrl || []);
  const current = mirrors.map((url) => new URL(url + PROOF_PATH).href);
  const called = performance.getEntriesByType("resource").map(({ name }) => name);
  return called.some((url) => url.endsWith(PROOF_PATH) && !current.includes(url));
}

/**
 * Whether the launcher or the bookmark has just called a mirror that is no longer the federation's.
 *
 * A launcher cannot know that before it calls, and may keep nothing for the next time. So the page
 * tells its reader to replace it. It shares the launcher's window, in which the browser lists
 * the calls that were made, so this works under a launcher of any age.
 */

import type { Config } from "../protocol/config.ts";

// For the page, or for a launcher. No call of the page's own ends so.
const CALL_TO_A_MIRROR = /^(.*?\/)(l\/[0-9a-f]{6})?$/;

/** The browser may list a call only after the page has begun to run, so this tells when it does. */
export function watchForFormerMirror({ groups }: Config, onCalled: () => void): void {
  const mirrors = groups.flatMap(({ mirrorUrl }) => mirrorUrl || []);
  const current = mirrors.map((url) => new URL(`${url}/`).href);
  const isFormer = ({ name }: PerformanceEntry) => {
    const mirror = CALL_TO_A_MIRROR.exec(name)?.[1];
    return mirror !== undefined && !current.includes(mirror);
  };
  const observer = new PerformanceObserver(
    (calls) => calls.getEntries().some(isFormer) && onCalled(),
  );
  observer.observe({ type: "resource", buffered: true });
}

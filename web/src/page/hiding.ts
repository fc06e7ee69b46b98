/**
 * A blank screen: on Hide or Escape, when the asker switches away, and when nobody has touched the
 * page for a while. Nothing here reaches the client, so the polls and the answer go on unchanged.
 */

import { blank, page } from "./elements.ts";
import { settle } from "./settling.ts";

const IDLE_MS = 120_000;
const LOOK_EVERY_MS = 250;
const SIGNS_OF_LIFE = ["keydown", "input", "pointerdown", "pointermove", "wheel"];

let before: { focus: Element | null; top: number } | null = null;
let idleTimer: ReturnType<typeof setTimeout> | undefined;
let inUseAt = new Date();

export function armHiding(): void {
  page.hide.addEventListener("click", hide);
  blank.show.addEventListener("click", reveal);
  addEventListener("keydown", ({ key }) => key === "Escape" && hide());
  // A phone takes its picture for the list of open apps before it says that the page is hidden.
  addEventListener("blur", hide);
  document.addEventListener("visibilitychange", () => document.hidden && hide());
  for (const sign of SIGNS_OF_LIFE) addEventListener(sign, stayInView, { passive: true });
  setInterval(hideIfSlept, LOOK_EVERY_MS);
  stayInView();
}

/** Somebody is there, or is watching an answer come. It shows nothing that is hidden. */
export function stayInView(): void {
  hideIfSlept(); // Whoever wakes the device is a sign of life too.
  inUseAt = new Date();
  clearTimeout(idleTimer);
  idleTimer = setTimeout(hide, IDLE_MS);
}

/** A timer stands still while the device sleeps, and the date does not. */
function hideIfSlept(): void {
  const now = new Date();
  if (!before && now.getTime() - inUseAt.getTime() >= IDLE_MS) hide();
}

function hide(): void {
  before ??= { focus: document.activeElement, top: scrollY };
  page.whole.hidden = true;
  blank.screen.hidden = false;
  // Not on Show, or the next space that was being typed would press it.
  blank.screen.focus();
}

function reveal(): void {
  blank.screen.hidden = true;
  page.whole.hidden = false;
  if (before?.focus instanceof HTMLElement) before.focus.focus({ preventScroll: true });
  scrollTo(0, before?.top ?? 0);
  settle();
  stayInView(); // while it still counts as hidden, or a long absence would hide it again
  before = null;
}

/** Leaving in a hurry, after GOV.UK's "Exit this page": a button, or Shift three times. */

const PRESSES = 3;
const PRESSES_WITHIN_MS = 5000;

const leaving = new AbortController();
/** The page runs on until the next one has come, and no question may leave it meanwhile. */
export const exited = leaving.signal;

export function armExit(...buttons: HTMLElement[]): void {
  for (const button of buttons) button.addEventListener("click", exit);
  onShiftPresses(exit);
  // The Back button must not bring a conversation back from the browser's memory.
  addEventListener("pagehide", blank);
  addEventListener("pageshow", (event) => event.persisted && location.reload());
}

/** Blank first, since the next page may be slow to come. Replacing leaves no Back entry. */
function exit(): void {
  blank();
  location.replace(`https://${document.documentElement.lang}.wikipedia.org/`);
}

function blank(): void {
  leaving.abort();
  for (const form of document.forms) form.reset();
  document.body.replaceChildren();
}

/** Only Shift on its own counts, so that typing capitals and selecting text never do. */
function onShiftPresses(act: () => void): void {
  let [pressesMs, isAlone] = [[] as number[], false];
  const startAgain = () => {
    [pressesMs, isAlone] = [[], false];
  };
  for (const other of ["pointerdown", "pointerup"]) addEventListener(other, startAgain);
  addEventListener("keydown", ({ key, repeat }) => {
    if (key !== "Shift") startAgain();
    else if (!repeat) isAlone = true;
  });
  addEventListener("keyup", ({ key, timeStamp }) => {
    if (key !== "Shift" || !isAlone) return;
    pressesMs = [...pressesMs.filter((atMs) => timeStamp - atMs < PRESSES_WITHIN_MS), timeStamp];
    if (pressesMs.length >= PRESSES) act();
  });
}

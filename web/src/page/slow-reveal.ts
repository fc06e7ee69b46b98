/**
 * Many people close the page soon after their answer ends, and the relay sees when. A committee
 * knows when it finished. So on a quiet day the answer is shown more slowly than it came. It ends
 * at a random time between its real end and the deadline, and later by any time that is owed.
 * Its first words are never delayed.
 */

import { uniform } from "../client/chance.ts";
import type { Listener } from "../client/client.ts";
import { sleep, steadyNowS } from "../client/clock.ts";
import type { Event } from "../client/events.ts";

const MARGIN_S = 5; // so that the last letter is on show before the deadline, if nothing is owed
const OPENING_SHARE = 0.1; // of an answer, which is shown as it comes
const LOOK_EVERY_S = 0.2;

export interface Reader extends Listener {
  /** The whole answer has come. It is called again and again, until all of it is shown. */
  onShowingSlowly?(leftS: number): void;
}

export interface Pace {
  /** Of the answer, in tokens. */
  readonly length: number;
  readonly deadlineS: number;
  /** How much longer the question would have had to wait, to be hidden by waiting. */
  readonly owedS: number;
  /** From then on, nothing is held back. */
  isHurried(): boolean;
}

/** `ask` gives its listener the answer. Resolves once all of it is shown. */
export async function revealSlowly(
  ask: (listener: Listener) => Promise<void>,
  listener: Reader,
  { length, deadlineS, owedS, isHurried }: Pace,
): Promise<void> {
  const share = uniform();
  let part = { atS: steadyNowS(), start: 0, stop: length }; // whose deadline is running
  let shown = Promise.resolve();
  let given = 0; // tokens
  let endsAtS = 0;
  let hasFailed = false;
  let hasAllCome = false;
  const dueAtS = (tokens: number) => {
    const ofPart = pastOpening((tokens - part.start) / (part.stop - part.start));
    const spareS = Math.max(0, part.atS + (deadlineS - MARGIN_S) * ofPart - steadyNowS());
    return steadyNowS() + share * spareS + owedS * pastOpening(tokens / length);
  };
  const showInTurn = (index: number, text: string, tokens: number, hasEnded: boolean) => {
    const dueS = dueAtS(tokens);
    endsAtS = Math.max(endsAtS, dueS);
    shown = shown.then(async () => {
      while (!hasFailed && !isHurried() && steadyNowS() < dueS) {
        if (hasAllCome) listener.onShowingSlowly?.(Math.ceil(endsAtS - steadyNowS()));
        await sleep(Math.min(LOOK_EVERY_S, dueS - steadyNowS()));
      }
      listener.onText(index, text, Math.floor(tokens), hasEnded);
    });
  };
  /** Letter by letter, since one poll can bring what takes a minute to show. */
  const onText = (index: number, text: string, tokens: number, hasEnded: boolean) => {
    const letters = text ? [...text] : [""];
    let at = index;
    for (const [number, letter] of letters.entries()) {
      const ofPiece = (number + 1) / letters.length;
      showInTurn(at, letter, given + (tokens - given) * ofPiece, hasEnded && ofPiece === 1);
      at += letter.length;
    }
    given = tokens;
  };
  const onEvent = (event: Event) => {
    const isPart = event.tag === "accepted" && Math.min(event.stop, part.stop) < length;
    if (isPart) part = { ...event, atS: steadyNowS() };
    listener.onEvent(event);
  };
  try {
    await ask({ onEvent, onText });
    hasAllCome = true;
  } catch (error) {
    hasFailed = true;
    throw error;
  } finally {
    await shown;
  }
}

/** From 0, all through the opening, to 1 at the end. */
function pastOpening(shareOfAnswer: number): number {
  return Math.max(0, (shareOfAnswer - OPENING_SHARE) / (1 - OPENING_SHARE));
}

/**
 * Polls that kept to one fraction of the second would tie all of a session's questions together.
 *
 * So all sessions draw a new pace at the same moments, by which they gain or lose up to half a
 * period before the next.
 */

import { uniform } from "./chance.ts";

export const STRETCH_POLLS = 20;

/** Nothing that the polls hold has any say in it. */
export class Drift {
  #stretch = NaN;
  #periods = 0; // gained or lost in that stretch

  /** What to add to the period that follows the poll at that Unix time. */
  afterS(atS: number, periodS: number): number {
    const stretch = Math.floor(atS / (STRETCH_POLLS * periodS));
    if (stretch !== this.#stretch) [this.#stretch, this.#periods] = [stretch, uniform() - 0.5];
    return (this.#periods * periodS) / STRETCH_POLLS;
  }
}

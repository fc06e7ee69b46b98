/** The thread from which polls leave. It does nothing else, and cannot read them. */

import { expected } from "../base/errors.ts";
import { type Call, call } from "./calls.ts";
import { sleep, steadyNowS } from "./clock.ts";

export interface Load {
  readonly url: string;
  readonly call: Call | null; // If none could be made, it fails when its time comes.
}

export type Errand = { readonly number: number } & (
  | (Load & { readonly inS: number })
  | { readonly instead: Load }
);

/** How a call went, besides its reply. A skipped one stayed here, as its relay had asked. */
export type Tempo = "usual" | "paced" | "skipped";

const LONGEST_PACE_S = 6;
const LEEWAY_S = 0.25;

// By relay. If the page's own thread kept these, a relay could see by its obedience when it is busy.
const restingUntilS = new Map<string, number>();
const waiting = new Map<number, Load>();

addEventListener("message", async ({ data }: MessageEvent<Errand>) => {
  const { number } = data;
  if ("instead" in data) {
    if (waiting.has(number)) waiting.set(number, data.instead);
    return postMessage({ number, isSwapped: waiting.has(number) });
  }
  waiting.set(number, data);
  await sleep(data.inS);
  const load = waiting.get(number) ?? data;
  waiting.delete(number);
  const [relay, atS] = [load.url.replace(/[^/]*$/, ""), steadyNowS()];
  let tempo: Tempo = atS < (restingUntilS.get(relay) ?? 0) ? "skipped" : "usual";
  const slowDown = (paceS: number) => {
    if (paceS <= 1) return;
    tempo = "paced";
    restingUntilS.set(relay, atS + Math.min(paceS, LONGEST_PACE_S) - LEEWAY_S);
  };
  const going = tempo === "skipped" ? null : load.call;
  const reply = going && (await call(load.url, going, slowDown).catch(expected));
  postMessage({ number, reply: reply instanceof Error ? null : reply, tempo });
});

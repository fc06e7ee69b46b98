/** The thread from which polls leave. It does nothing else, and cannot read them. */

import { expected } from "../base/errors.ts";
import { type Call, call } from "./calls.ts";
import { sleep } from "./clock.ts";

export interface Errand {
  readonly number: number;
  readonly inS: number;
  readonly url: string;
  readonly call: Call;
}

addEventListener("message", async ({ data }: MessageEvent<Errand>) => {
  await sleep(data.inS);
  const reply = await call(data.url, data.call).catch(expected);
  postMessage({ number: data.number, reply: reply instanceof Error ? null : reply });
});

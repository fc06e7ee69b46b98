/** Calling servers that we do not trust: no cookie, no referrer, no redirect and no cache. */

import { type Bytes, concat } from "../base/bytes.ts";
import { BadInput, BlindpairError, Refused, Unavailable } from "../base/errors.ts";
import { steadyNowS } from "./clock.ts";

const RETRY_AFTER_MAX_S = 3600;
const CUT_OFF_AFTER_S = 6;

class Silence {
  #sinceS = Infinity; // the first call since the last answer

  get isLong(): boolean {
    return steadyNowS() - this.#sinceS > CUT_OFF_AFTER_S;
  }

  begin(): void {
    this.#sinceS = Math.min(this.#sinceS, steadyNowS());
  }

  end(): void {
    this.#sinceS = Infinity;
  }
}

/** They are kept apart, since a relay goes on serving the roster when no gateway answers. */
export const silence = { ofServers: new Silence(), ofGateways: new Silence() };

/** Whether every call, or every poll, has gone unanswered for a while. A failure is no answer. */
export function isCutOff(): boolean {
  return silence.ofServers.isLong || silence.ofGateways.isLong;
}

/** The server says that the request itself is wrong. It may be lying. */
export class Rejected extends BadInput {
  readonly status: number;

  constructor(status: number) {
    super(`the server declined (HTTP ${status})`);
    this.status = status;
  }
}

/** With a `body`, it is a POST. */
export interface Call {
  readonly timeoutS: number;
  /** For a long download: it is given up sooner, once nothing has come for so long. */
  readonly quietS?: number;
  readonly maxBytes: number;
  readonly headers?: Record<string, string>;
  readonly body?: Bytes;
}

/**
 * Throws `Rejected`, `Refused`, or `Unavailable` for whatever else is not a whole, timely 200.
 * `onHint` hears of any wait that the server asks for, even as it serves.
 */
export async function call(
  url: string,
  { timeoutS, quietS, maxBytes, headers = {}, body }: Call,
  onHint?: (waitS: number) => void,
): Promise<Bytes> {
  silence.ofServers.begin();
  const { signal, onBytes } = patience(timeoutS, quietS);
  try {
    const response = await fetch(url, {
      ...(body && { method: "POST", body: body.slice() }),
      headers,
      cache: "no-store",
      credentials: "omit",
      redirect: "error",
      referrerPolicy: "no-referrer",
      signal,
    });
    if (response.status < 500) silence.ofServers.end();
    const hint = /^\d{1,9}$/.exec(response.headers.get("Retry-After") ?? "");
    const waitS = hint && Math.min(Number(hint[0]), RETRY_AFTER_MAX_S);
    if (waitS) onHint?.(waitS);
    if (response.status !== 200) throw failure(response.status, waitS);
    return await read(response, maxBytes, onBytes);
  } catch (error) {
    throw error instanceof BlindpairError
      ? error
      : new Unavailable("the server could not be reached");
  }
}

function patience(timeoutS: number, quietS?: number) {
  if (!quietS) return { signal: AbortSignal.timeout(timeoutS * 1000), onBytes: () => {} };
  const stop = new AbortController();
  const stopIn = (timeS: number) => setTimeout(() => stop.abort(), timeS * 1000);
  stopIn(timeoutS);
  let quiet = stopIn(quietS);
  const onBytes = () => {
    clearTimeout(quiet);
    quiet = stopIn(quietS);
  };
  return { signal: stop.signal, onBytes };
}

async function read(response: Response, maxBytes: number, onBytes: () => void): Promise<Bytes> {
  const [reader, chunks] = [response.body?.getReader(), [] as Bytes[]];
  for (let size = 0; size <= maxBytes; ) {
    onBytes();
    const chunk = (await reader?.read())?.value;
    if (!chunk) return concat(...chunks);
    chunks.push(chunk);
    size += chunk.length;
  }
  await reader?.cancel();
  throw new Unavailable("the server's reply is too large");
}

function failure(status: number, waitS: number | null): BlindpairError {
  if (waitS !== null) return new Refused("the server is busy", waitS);
  return 400 <= status && status < 500 ? new Rejected(status) : new Unavailable(`HTTP ${status}`);
}

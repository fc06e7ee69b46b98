/** Errors, typed by whose fault they are. Anything but a `BlindpairError` is our own bug. */

export class BlindpairError extends Error {}

/** The person who called us asked for something invalid. */
export class BadInput extends BlindpairError {}

/** A peer did not answer in time. Silence proves nothing about fault. */
export class Unavailable extends BlindpairError {}

/** Another machine sent what no honest one would. */
export class PeerFault extends BlindpairError {}

/** The model's file is not one that can be run. */
export class ModelFault extends BlindpairError {}

/** The federation has moved to a protocol that this page does not speak. */
export class Outdated extends BlindpairError {}

/** Not now, and free of charge. */
export class Refused extends BlindpairError {
  readonly reason: string;
  readonly retryAfterS: number;

  constructor(reason: string, retryAfterS: number) {
    super(`${reason}; try again in ${retryAfterS} s`);
    this.reason = reason;
    this.retryAfterS = retryAfterS;
  }
}

/** For a `catch` that must not swallow a bug. */
export function expected(error: unknown): BlindpairError {
  if (error instanceof BlindpairError) return error;
  throw error;
}

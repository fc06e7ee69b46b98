import { BlindpairError, ModelFault, Outdated, Refused, Unavailable } from "../base/errors.ts";
import { ImportedModel, ModelTooLarge, NoModel } from "../client/replayer.ts";
import { CreditInDoubt, OutOfCredit, UnknownCode } from "../client/wallet.ts";
import { NoCrowd } from "./visit.ts";
import type { Phrase } from "./words.ts";

const TROUBLES = [
  [UnknownCode, "unknownCode"],
  [OutOfCredit, "noCredit"],
  [CreditInDoubt, "creditInDoubt"],
  [NoCrowd, "noCrowd"],
  [Refused, "stillBusy"],
  [NoModel, "noModel"],
  [Unavailable, "unreachable"],
  [Outdated, "outdated"],
  [ImportedModel, "importedModel"],
  [ModelTooLarge, "modelTooLarge"],
  [ModelFault, "unsupported"],
] as const;

/** An error in plain words. Our own bug is a failure to the user, and is reported as well. */
export function troubleOf(error: unknown): Phrase {
  if (!(error instanceof BlindpairError)) reportError(error);
  return TROUBLES.find(([kind]) => error instanceof kind)?.[1] ?? "failed";
}

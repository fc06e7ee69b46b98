/**
 * The sealed input of the next attempt, which goes to the gateway before there is an offer.
 *
 * Its secrets may serve one manifest, ever: a group that hosted in one committee and dealt in another
 * would have both, and read the question. They may also cover only one input, since both the masks and
 * the cipher are one-time pads. So a draft goes on only while the input begins with all that has left.
 * That holds for the draws' key, the prompt and the answer so far, which come first and only grow.
 */

import type { Bytes } from "../base/bytes.ts";
import { digest } from "../base/hashing.ts";
import { KEY_BYTES } from "../model/reference.ts";
import { Asker } from "../mpc/asker.ts";
import { type Fragment, NAME_BYTES } from "../protocol/polls.ts";
import { SECRET_BYTES, type Secrets, sealedInputBytes, sealInput } from "../protocol/question.ts";
import type { Occasion } from "./attempt.ts";

/** It is for one gateway. The attempt is at the tokens that follow `given`, up to `stop`. */
export class Draft {
  readonly secrets: Secrets;
  readonly name: Bytes;
  held = 0; // how much of it the gateway says that it has
  readonly #occasion: Occasion;
  readonly #token: Fragment["token"];
  readonly #promptBytes: number;
  // The input, masked and sealed, as far as it has left:
  #sent: Bytes = new Uint8Array();
  #sealed: Bytes = new Uint8Array();

  constructor(occasion: Occasion, token: Fragment["token"]) {
    const { entropy } = occasion;
    this.#occasion = occasion;
    this.#token = token;
    this.secrets = { master: entropy(SECRET_BYTES), inputKey: entropy(SECRET_BYTES) };
    this.name = digest("draft", this.secrets.inputKey).slice(0, NAME_BYTES);
    this.#promptBytes = this.#asker("", 1).job.inputLength;
  }

  inputLength(given: string): number {
    return this.#promptBytes + given.length;
  }

  mayServe(given: string, stop: number): boolean {
    if (this.#sent.length <= KEY_BYTES + this.#promptBytes) return true;
    const masked = this.#asker(given, stop).maskedInput;
    return this.#sent.every((byte, at) => byte === masked[at]);
  }

  /** Whether the gateway has our token, and lacks no more than `room` bytes. */
  isReady(given: string, stop: number, room: number): boolean {
    const job = {
      inputLength: this.inputLength(given),
      answerLength: stop - given.length,
    };
    return this.held > 0 && sealedInputBytes(job) - this.held <= room;
  }

  /**
   * While `given` is growing the draws stay back, since it will take their place.
   * The cipher's tag always does, for it covers the whole input.
   */
  earlyFragment(given: string, stop: number, room: number, isGrowing: boolean): Fragment | null {
    const masked = this.#asker(given, stop).maskedInput;
    const settled = isGrowing ? KEY_BYTES + this.inputLength(given) : masked.length;
    const end = Math.min(this.held + room, settled);
    if (end <= this.held) return null;
    this.#sent = masked.slice(0, Math.max(end, this.#sent.length));
    this.#sealed = sealInput(this.secrets.inputKey, masked).slice(0, this.#sent.length);
    return this.fragmentOf(this.#sealed.slice(0, end), room);
  }

  /** The first again. A gateway that has restarted then lacks little, and says how much. */
  reminder(room: number): Fragment {
    return { name: this.name, offset: 0, data: this.#sealed.slice(0, room), token: this.#token };
  }

  fragmentOf(sealedInput: Bytes, room: number): Fragment {
    const { name, held } = this;
    const data = sealedInput.slice(held, held + room);
    return { name, offset: held, data, token: held ? null : this.#token };
  }

  #asker(given: string, stop: number): Asker {
    const { model, query } = this.#occasion;
    return new Asker(model.alphabet, query, given, stop, this.secrets.master);
  }
}

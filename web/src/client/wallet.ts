/**
 * A member's tokens. The page keeps nothing, and loses its unspent ones, so it draws only two at a time.
 *
 * A draw is saved before it is sent, and deleted in the same write that saves its token. So a
 * draw whose reply was lost is sent again, to any issuer, and the ledger charges for it only once.
 * One that may never succeed, for want of its key or of credit, is *set aside*: it is still tried,
 * but holds up no other.
 * A token whose key the roster lacks is passed over and kept, since a later roster may list it.
 */

import { BadInput, BlindpairError, expected, Refused, Unavailable } from "../base/errors.ts";
import { authorization, plainCode } from "../protocol/drawing.ts";
import { Keyring, lastingKeys } from "../protocol/keyring.ts";
import type { Roster } from "../protocol/roster.ts";
import type { Credit, Draw, TokenKey } from "../protocol/tokens.ts";
import { BATCH_PREFIX, BATCH_REQUEST_TYPE, MODULUS_BYTES } from "../protocol/tokens.ts";
import { call, Rejected } from "./calls.ts";
import type { Purse } from "./purse.ts";
import { inTurns } from "./turns.ts";

const BATCH = 2; // for a question and its follow-up
const ISSUER_TIMEOUT_S = 8;
const ISSUERS_TRIED_MAX = 5;
const DRAW_WITHIN_S = 20; // for a question that waits, and must still be refused or sent in time

/** The member's group cannot pay for another token. */
export class OutOfCredit extends BlindpairError {}

/** One issuer says that the group cannot pay, and another has not. */
export class CreditInDoubt extends Unavailable {}

export class UnknownCode extends BadInput {}

export class Wallet {
  readonly #purse: Purse;
  readonly #setAside = new Set<Draw>();
  #drawing: Promise<void> | null = null;
  /** The last draw was of one token, since a group that has little left is sold no more at once. */
  isRationed = false;

  constructor(purse: Purse) {
    this.#purse = purse;
    this.useCode(purse.read().code);
  }

  /** For draws from now on. The tokens that it holds stay good. */
  useCode(pasted: string): void {
    const code = plainCode(pasted);
    if (!code) throw new UnknownCode("that is not a member's code; paste only the code");
    this.#purse.write({ ...this.#purse.read(), code });
  }

  /** Throws unless an issuer knows the code. It asks for no tokens, so it costs nothing. */
  async tryCode(roster: Roster): Promise<void> {
    const key = new Keyring(roster.listing.publication).current;
    await fromAnyIssuer(roster, (url) =>
      this.#post(url, roster, key, { keyId: key.id, blanks: [] }).catch((error) => {
        // An issuer looks at the code first, and only then objects to the empty request.
        if (!(error instanceof Rejected && error.status === 422)) throw error;
      }),
    );
  }

  /** Draws until it holds `count` tokens, and says whether it had to. */
  async topUp(roster: Roster, count: number): Promise<boolean> {
    const isShort = () => this.#usable(roster).length < count;
    const wasShort = isShort();
    while (isShort()) await inTime(this.#draw(roster));
    return wasShort;
  }

  /**
   * The oldest tokens, which nobody else gets. Any that are a question's `own` come first, since a
   * lying gateway may have charged what it said that it refused.
   */
  async take(roster: Roster, count: number, own: readonly Credit[] = []): Promise<Credit[]> {
    await this.topUp(roster, count);
    const rank = (credit: Credit) => Number(!own.includes(credit));
    const taken = this.#usable(roster)
      .sort((a, b) => rank(a) - rank(b))
      .slice(0, count);
    const contents = this.#purse.read();
    this.#purse.write({
      ...contents,
      credits: contents.credits.filter((each) => !taken.includes(each)),
    });
    return taken;
  }

  /** Return tokens that no gateway can have charged. They are the next to be taken. */
  giveBack(credits: readonly Credit[]): void {
    const contents = this.#purse.read();
    this.#purse.write({ ...contents, credits: [...credits, ...contents.credits] });
  }

  /** In the order in which they expire. */
  #usable(roster: Roster): Credit[] {
    const { credits } = this.#purse.read();
    return lastingKeys(roster).flatMap((key) => credits.filter(({ token }) => token.keyId === key));
  }

  /** Those who call at once share one draw. */
  #draw(roster: Roster): Promise<void> {
    this.#drawing ??= this.#drawSome(roster).finally(() => {
      this.#drawing = null;
    });
    return this.#drawing;
  }

  async #drawSome(roster: Roster): Promise<void> {
    const ring = new Keyring(roster.listing.publication);
    if (await this.#completeSetAside(roster, ring)) return;
    // Or batches would pile up unpaid, and all be bought when the group is next granted credit.
    const isInDoubt = [...this.#setAside].some(({ keyId }) => keyId === ring.current.id);
    await this.#drawBatch(roster, ring.current, isInDoubt ? 1 : BATCH);
  }

  /** A group that cannot pay for several tokens is asked for one, on any issuer's word. */
  async #drawBatch(roster: Roster, key: TokenKey, count: number): Promise<void> {
    const { pending } = this.#purse.read();
    const draw = pending ?? key.newDraw(count);
    this.#purse.write({ ...this.#purse.read(), pending: draw });
    try {
      this.#settle(await this.#buy(roster, key, draw));
      this.isRationed = draw.blanks.length < BATCH;
    } catch (error) {
      const [isSingle, isRefused] = [draw.blanks.length === 1, error instanceof OutOfCredit];
      if (!isRefused && (isSingle || !(error instanceof CreditInDoubt))) throw error;
      // At a cap, issuers also refuse a draw that an earlier try has paid for.
      if (pending || !isRefused) this.#setAside.add(draw);
      this.#settle([]);
      if (isSingle) throw error;
      await this.#drawBatch(roster, key, 1);
    }
  }

  /** Says whether one has given its token. */
  async #completeSetAside(roster: Roster, ring: Keyring): Promise<boolean> {
    const { pending } = this.#purse.read();
    if (pending && pending.keyId !== ring.current.id) {
      this.#setAside.add(pending);
      this.#settle([]);
    }
    for (const draw of this.#setAside) {
      const key = lastingKeys(roster).includes(draw.keyId) && ring.find(draw.keyId);
      const drawn = key && (await this.#buy(roster, key, draw).catch(expected));
      if (!Array.isArray(drawn)) continue;
      this.#setAside.delete(draw);
      const contents = this.#purse.read();
      this.#purse.write({ ...contents, credits: [...contents.credits, ...drawn] });
      return true;
    }
    return false;
  }

  #settle(drawn: readonly Credit[]): void {
    const contents = this.#purse.read();
    this.#purse.write({ ...contents, credits: [...contents.credits, ...drawn], pending: null });
  }

  #buy(roster: Roster, key: TokenKey, draw: Draw): Promise<Credit[]> {
    return fromAnyIssuer(roster, async (url) =>
      key.finalize(draw, await this.#post(url, roster, key, draw)),
    );
  }

  #post(url: string, roster: Roster, key: TokenKey, draw: Draw) {
    const keyEpoch = new Keyring(roster.listing.publication).epochOf(key.id);
    return call(url + BATCH_PREFIX + key.id, {
      headers: {
        "Content-Type": BATCH_REQUEST_TYPE,
        Authorization: authorization(this.#purse.read().code, keyEpoch, draw),
      },
      body: key.requests(draw),
      timeoutS: ISSUER_TIMEOUT_S,
      maxBytes: draw.blanks.length * MODULUS_BYTES,
    });
  }
}

async function fromAnyIssuer<T>(roster: Roster, ask: (url: string) => Promise<T>): Promise<T> {
  const failures: BlindpairError[] = [];
  for (const { url } of inTurns(roster, roster.listed("issuer"))) {
    try {
      return await ask(url);
    } catch (error) {
      failures.push(expected(error));
    }
    // Each sells only its part of a cap, so the next may have some left.
    if (failures.length - countOf(402, failures) === ISSUERS_TRIED_MAX) break;
  }
  throw mostTelling(failures);
}

function countOf(status: number, failures: readonly BlindpairError[]): number {
  return failures.filter((each) => each instanceof Rejected && each.status === status).length;
}

/** A draw that takes longer goes on, for the next try. */
function inTime(drawing: Promise<void>): Promise<void> {
  return new Promise((resolve, reject) => {
    const refuse = () => reject(new Refused("no issuer gave us tokens in time", ISSUER_TIMEOUT_S));
    const timer = setTimeout(refuse, DRAW_WITHIN_S * 1000);
    drawing.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

function mostTelling(failures: readonly BlindpairError[]): BlindpairError {
  const count = (status: number) => countOf(status, failures);
  const refusal = failures.find((each) => each instanceof Refused);
  if (count(402)) {
    // One may lie, while another was paid and its reply was lost.
    if (count(402) === failures.length) return new OutOfCredit("your group has no credit left");
    return new CreditInDoubt("the issuers do not agree that your group has credit");
  }
  if (refusal) return refusal;
  if (count(401)) return new UnknownCode("the member's code is not known");
  return new Unavailable("no issuer gave us tokens");
}

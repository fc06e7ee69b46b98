import assert from "node:assert/strict";
import { mock } from "node:test";
import { fromHex } from "../src/base/bytes.ts";
import { expected } from "../src/base/errors.ts";
import { openConfig } from "../src/protocol/config.ts";
import { openRoster } from "../src/protocol/roster.ts";
import vectors from "./vectors.json" with { type: "json" };

export const config = openConfig(fromHex(vectors.config), vectors.root);

export function rosterOf(hex = vectors.roster) {
  return openRoster(config, fromHex(hex), vectors.nowS);
}

/** As the vectors name it. */
export function failure(error: Error | null): string | null {
  return error && `${error.constructor.name}: ${error.message}`;
}

/** `act` gives the vector's result, or fails as the vector says. */
export async function agrees(vector: object, act: () => unknown): Promise<void> {
  const { name, result, failure: wanted } = vector as Record<string, unknown>;
  const outcome = await Promise.resolve()
    .then(act)
    .then(
      (result) => ({ name, result }),
      (error) => ({ name, failure: failure(expected(error)) }),
    );
  assert.deepEqual(outcome, wanted ? { name, failure: wanted } : { name, result });
}

/** Makes every HPKE sender's key the one that the vectors were made with. */
export function fixEphemeralKeys(): void {
  const seed = fromHex(vectors.ephemeralSeed);
  const real = crypto.getRandomValues.bind(crypto);
  mock.method(crypto, "getRandomValues", (array: Uint8Array<ArrayBuffer>) =>
    array.length === seed.length ? Object.assign(array, seed) : real(array),
  );
}

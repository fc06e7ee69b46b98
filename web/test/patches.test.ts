/** A relay's patch costs the page little, whatever it holds. */

import assert from "node:assert/strict";
import { test } from "node:test";
import * as msgpack from "@msgpack/msgpack";
import { toHex } from "../src/base/bytes.ts";
import { PeerFault } from "../src/base/errors.ts";
import { digest } from "../src/base/hashing.ts";
import { patched } from "../src/protocol/patches.ts";
import type { Certificate } from "../src/protocol/roster.ts";

test("a patch of very many steps is refused, though it is true", () => {
  const old = new Uint8Array([1, 2, 3]);
  const version = { listingDigest: toHex(digest("listing", old)) };
  const apply = (length: number) => {
    const steps = Array.from({ length }, (_, at) => [new Uint8Array(), at, 1]);
    return patched(old, msgpack.encode(steps), { version } as Certificate);
  };
  assert.deepEqual(apply(2 ** 15), old);
  assert.throws(() => apply(2 ** 15 + 1), PeerFault);
});

/** Whatever a server sends, a decoder either reads it or blames the server. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Bytes, concat, fromHex, item, littleEndian, numbersIn } from "../src/base/bytes.ts";
import { decode } from "../src/base/codec.ts";
import { expected } from "../src/base/errors.ts";
import { expand } from "../src/base/hashing.ts";
import { sealRequest } from "../src/protocol/ohttp.ts";
import { unpackReply } from "../src/protocol/polls.ts";
import { Listing, openRoster, SignedRoster } from "../src/protocol/roster.ts";
import { TokenKey } from "../src/protocol/tokens.ts";
import { config } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

/** A few bytes are replaced by a few others. */
function mutant(data: Bytes, round: number): Bytes {
  const noise = expand("fuzz", [littleEndian(round, 4)], 12);
  const [at, cut, added] = [0, 1, 2].map((index) => item(numbersIn(noise, 2), index)) as [
    number,
    number,
    number,
  ];
  const start = at % (data.length + 1);
  return concat(
    data.subarray(0, start),
    noise.subarray(6, 6 + (added % 6)),
    data.subarray(start + (cut % 6)),
  );
}

function fuzz(name: string, rounds: number, data: Bytes, read: (data: Bytes) => unknown): void {
  test(name, async () => {
    await read(data);
    let rejected = 0;
    for (let round = 0; round < rounds; round++) {
      try {
        await read(mutant(data, round));
      } catch (error) {
        expected(error);
        rejected++;
      }
    }
    assert(rejected > rounds / 2);
  });
}

const roster = fromHex(vectors.roster);
const { config: keyConfig, plaintext } = vectors.exchange;

fuzz("replies", 5000, fromHex(item(vectors.replies, 1).data).subarray(0, 140), unpackReply);
fuzz("listings", 2000, decode(SignedRoster, roster).listing, (data) => decode(Listing, data));
fuzz("rosters", 500, roster, (data) => openRoster(config, data, vectors.nowS));
fuzz("token keys", 2000, fromHex(item(vectors.tokenKeys, 0).key), (data) => new TokenKey(data));
fuzz("gateway keys", 300, fromHex(keyConfig), (data) => sealRequest(data, fromHex(plaintext)));

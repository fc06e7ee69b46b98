/** The protocol, against the vectors that the Python client made. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { concat, fromHex, item, toHex } from "../src/base/bytes.ts";
import { decode, encode } from "../src/base/codec.ts";
import { expected } from "../src/base/errors.ts";
import { expand } from "../src/base/hashing.ts";
import { isSigned } from "../src/base/signing.ts";
import { replay } from "../src/client/replay.ts";
import { parseModel } from "../src/model/model.ts";
import { unseen } from "../src/model/sight.ts";
import { Alphabet, Speller, tokenize } from "../src/model/tokenizer.ts";
import { Asker } from "../src/mpc/asker.ts";
import { Job } from "../src/mpc/job.ts";
import { Federation } from "../src/page/federation.ts";
import { PackedChanges, removalsIn } from "../src/protocol/changes.ts";
import { Committee, drawCommittee } from "../src/protocol/committees.ts";
import * as configs from "../src/protocol/config.ts";
import { alwaysWhole, roundDown, roundUp } from "../src/protocol/lengths.ts";
import { sealRequest } from "../src/protocol/ohttp.ts";
import * as polls from "../src/protocol/polls.ts";
import * as questions from "../src/protocol/question.ts";
import * as rosters from "../src/protocol/roster.ts";
import * as tickets from "../src/protocol/tickets.ts";
import { Credit, Token, TokenKey } from "../src/protocol/tokens.ts";
import { agrees, config, fixEphemeralKeys, rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

fixEphemeralKeys();

function each<T extends object>(name: string, cases: readonly T[], act: (vector: T) => unknown) {
  test(name, async () => {
    assert(cases.length);
    for (const vector of cases) await agrees(vector, () => act(vector));
  });
}

test("every message has Python's fields, in its order", () => {
  const ours: Record<string, unknown> = {
    ...polls,
    ...configs,
    ...questions,
    ...rosters,
    ...tickets,
    Alphabet,
    Committee,
    Federation,
    Job,
    PackedChanges,
    Token,
  };
  const snake = (field: string) => field.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
  for (const [name, theirs] of Object.entries(vectors.fields)) {
    const { fields } = ours[name] as { fields: string[] };
    assert.deepEqual(
      { [name]: fields.filter((field) => field !== "tag").map(snake) },
      { [name]: theirs },
    );
  }
  assert.deepEqual([polls.VERSION, polls.Reason], [vectors.version, vectors.reasons]);
});

each("hashes", vectors.hashes, ({ parts, size }) =>
  toHex(expand("vector", parts.map(fromHex), size)),
);

each("signatures", vectors.signatures, ({ key, signature }) =>
  isSigned(key, fromHex(signature), "vector"),
);

each("prompts", vectors.prompts, ({ prompt, maxTokens, longestPrompt }) =>
  toHex(tokenize(prompt, maxTokens, longestPrompt)),
);

const alphabet = decode(Alphabet, fromHex(vectors.alphabet));

each("masked inputs", vectors.maskedInputs, ({ prompt, given, temperature }) => {
  const query = { prompt, seed: 1n, maxTokens: 8, length: 8, temperature };
  return toHex(new Asker(alphabet, query, given, 8, new Uint8Array(32)).maskedInput);
});

function shipped(name: string) {
  return parseModel(
    readFileSync(new URL(`../../blindpair/model/${name}.safetensors`, import.meta.url)),
  );
}

each("the shipped models' answers", vectors.continuations, ({ name, seed, ...query }) =>
  toHex(replay(shipped(name), { ...query, seed: BigInt(seed) })),
);

each("what a model cannot take in", vectors.sights, ({ model, reach, prompt }) =>
  Object.values(unseen(model ? shipped(model).alphabet : alphabet, reach, prompt)),
);

each("answers that are never split", vectors.alwaysWhole, ({ exchanges }) =>
  alwaysWhole(exchanges),
);

test("tickets open at Python's times, and a model may be as large", () => {
  const opening = Array.from({ length: tickets.TICKETS }, (_, at) => tickets.opensAfterS(at));
  assert.deepEqual(opening, vectors.ticketsOpenAfterS);
  assert.equal(configs.MOST_REPLAYED_BYTES, vectors.mostReplayedBytes);
});

each("spellings", vectors.spellings, ({ pieces }) => {
  const speller = new Speller(alphabet);
  return pieces.map((tokens, at) => speller.spell(tokens, at === pieces.length - 1));
});

each("lengths", vectors.lengths, ({ tokens }) => [roundDown(tokens), roundUp(tokens)]);

each("rosters", vectors.rosters, ({ data }) => rosterOf(data).epoch);

each("chains of amendments", vectors.chains, ({ data }) => {
  try {
    return rosterOf(data).config.previous.length + 1;
  } catch (error) {
    return expected(error).constructor.name;
  }
});

each("amendments", vectors.amendments, ({ certificates }) => {
  const { listing } = decode(rosters.SignedRoster, fromHex(vectors.roster));
  const versions = certificates.map((hex) => {
    const certificate = decode(rosters.Certificate, fromHex(hex));
    return new rosters.Roster(config, { listing, certificate, chain: null });
  });
  item(versions, 0).amend(item(versions, 1).certificate);
  return item(versions, 0).serving("volunteer").length;
});

each("removals", vectors.removals, ({ data }) =>
  removalsIn(decode(PackedChanges, fromHex(data)), 10_000).sort(([a], [b]) => a - b),
);

each("the seats by which gateways open", vectors.seats, ({ roster }) => rosterOf(roster).seats);

each("committees", vectors.committees, ({ seed, roster: hex }) => {
  const roster = rosterOf(hex);
  const position = (key: string) => roster.listing.machines.findIndex((each) => each.key === key);
  const tried: rosters.Machine[] = [];
  return [0, 1, 2, 3].map((number) => {
    const lot = concat(fromHex(seed), Uint8Array.of(number));
    const drawn = drawCommittee(roster, lot, new Set(tried.map(({ key }) => key)));
    if (!drawn) return null;
    tried.push(...drawn.members);
    const { hosts, dealers, judges } = drawn.committee;
    return [...hosts, ...dealers, ...judges].map(position);
  });
});

each("token keys", vectors.tokenKeys, ({ key }) => new TokenKey(fromHex(key)).id);

each("draws", vectors.draw.responses, async ({ data }) => {
  const { holderSecret, blinded, inverse, requests } = vectors.draw;
  const key = new TokenKey(fromHex(item(vectors.tokenKeys, 0).key));
  const blank = {
    holderSecret: fromHex(holderSecret),
    blinded: fromHex(blinded),
    inverse: fromHex(inverse),
  };
  const draw = { keyId: key.id, blanks: [blank] };
  assert.equal(toHex(key.requests(draw)), requests);
  return toHex(encode(Credit, item(key.finalize(draw, fromHex(data)), 0)));
});

each("oblivious exchanges", vectors.exchange.responses, async ({ data }) => {
  const { config, plaintext, request } = vectors.exchange;
  const exchange = await sealRequest(fromHex(config), fromHex(plaintext));
  assert.equal(toHex(exchange.request), request);
  return toHex(await exchange.openResponse(fromHex(data)));
});

each("replies", vectors.replies, ({ data }) => {
  const { reply, ...header } = polls.unpackReply(fromHex(data));
  return { reply: reply && toHex(encode(polls.Reply, reply)), ...header };
});

/** The core, step by step: every poll must be the Python client's, to the byte. */

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { test } from "node:test";
import { type Bytes, fromHex, item } from "../src/base/bytes.ts";
import { decode } from "../src/base/codec.ts";
import { expected } from "../src/base/errors.ts";
import { Question } from "../src/client/question.ts";
import { Shortlist } from "../src/client/shortlist.ts";
import { roundUp } from "../src/protocol/lengths.ts";
import { packPoll, Reply } from "../src/protocol/polls.ts";
import type { Roster } from "../src/protocol/roster.ts";
import { Credit } from "../src/protocol/tokens.ts";
import { config, failure, fixEphemeralKeys, rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

type Step = (typeof vectors.conversations)[number]["steps"][number];
type Entropy = (size: number) => Bytes;

fixEphemeralKeys();

/** Returns the question of the new try. */
function begin(last: Question | null, shortlist: Shortlist, entropy: Entropy, step: Step) {
  const { nowS, begins } = step;
  assert.ok(begins);
  assert.equal(last?.stop().length ?? 0, begins.returned);
  if (begins.continues) assert.ok(last?.canContinue);
  const length = roundUp(vectors.query.maxTokens);
  const query = { ...vectors.query, seed: BigInt(begins.seed), length };
  const question =
    begins.continues && last ? last : new Question(query, begins.opinions, shortlist, entropy);
  if (begins.isAfresh) question.changeModel(shortlist);
  assert.equal(question.creditsNeeded, begins.credits.length);
  const taken = begins.credits.map((hex) => decode(Credit, fromHex(hex)));
  question.begin(taken, nowS);
  return question;
}

async function poll(question: Question, roster: Roster, { nowS, polls }: Step): Promise<void> {
  if (!polls) return;
  const request = item(question.requests, polls.opinion);
  const plaintext = packPoll(config.rules, await request.poll(polls.gateway, roster, nowS));
  if (polls.reply) {
    request.hear(polls.isStale ? 0 : request.turn, decode(Reply, fromHex(polls.reply)), nowS);
  }
  const outcome = {
    pollSha256: hash("sha256", plaintext),
    state: request.state,
    events: request.takeEvents(),
    read: read(question),
  };
  assert.deepEqual({ nowS, ...outcome }, { nowS, ...polls.outcome });
}

function read(question: Question): string | null {
  try {
    return question.isAnswered ? "" : question.nextPiece();
  } catch (error) {
    return failure(expected(error));
  }
}

for (const { name, entropy, steps } of vectors.conversations) {
  test(name, async () => {
    const left = [...fromHex(entropy)];
    let roster = rosterOf();
    const draw: Entropy = (size) => Uint8Array.from(left.splice(0, size));
    const shortlist = new Shortlist(roster, draw(32));
    let question: Question | null = null;
    for (const step of steps) {
      if ("follows" in step) roster = rosterOf(step.follows);
      if (step.begins) question = begin(question, shortlist, draw, step);
      if (question) await poll(question, roster, step);
    }
  });
}

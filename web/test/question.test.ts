/** The core, step by step: every poll must be the Python client's, to the byte. */

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { test } from "node:test";
import { fromHex, item } from "../src/base/bytes.ts";
import { decode } from "../src/base/codec.ts";
import { expected } from "../src/base/errors.ts";
import { Question } from "../src/client/question.ts";
import { roundUp } from "../src/protocol/lengths.ts";
import { packPoll, Reply } from "../src/protocol/polls.ts";
import type { Roster } from "../src/protocol/roster.ts";
import { Credit } from "../src/protocol/tokens.ts";
import { config, failure, fixEphemeralKeys, rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

type Step = (typeof vectors.conversations)[number]["steps"][number];

fixEphemeralKeys();

function begin(question: Question, { nowS, begins }: Step): void {
  if (!begins) return;
  const length = roundUp(vectors.query.maxTokens);
  assert.equal(question.stop().length, begins.returned);
  question.prepare({ ...vectors.query, seed: BigInt(begins.seed), length }, begins.opinions);
  assert.equal(question.creditsNeeded, begins.credits.length);
  const taken = begins.credits.map((hex) => decode(Credit, fromHex(hex)));
  question.begin(taken, nowS);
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
    const question = new Question(roster, (size) => Uint8Array.from(left.splice(0, size)));
    for (const step of steps) {
      if ("follows" in step) roster = rosterOf(step.follows);
      begin(question, step);
      await poll(question, roster, step);
    }
  });
}

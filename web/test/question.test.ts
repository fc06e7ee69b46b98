/** The core, step by step: every poll must be the Python client's, to the byte. */

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromHex, utf8 } from "../src/base/bytes.ts";
import { decode } from "../src/base/codec.ts";
import { expected } from "../src/base/errors.ts";
import type { Occasion } from "../src/client/attempt.ts";
import { Question } from "../src/client/question.ts";
import { Replay } from "../src/client/replay.ts";
import type { Request, Sent } from "../src/client/request.ts";
import { Shortlist } from "../src/client/shortlist.ts";
import { roundUp } from "../src/protocol/lengths.ts";
import { packPoll, Reply } from "../src/protocol/polls.ts";
import { Credit } from "../src/protocol/tokens.ts";
import { config, failure, fixEphemeralKeys, rosterOf } from "./support.ts";
import vectors from "./vectors.json" with { type: "json" };

type Conversation = (typeof vectors.conversations)[number];
type Step = Conversation["steps"][number];

// tests/web/test_build.py makes more of them, by lot, than are worth committing.
const { CONVERSATIONS } = process.env;
const conversations: Conversation[] = CONVERSATIONS
  ? JSON.parse(readFileSync(CONVERSATIONS, "utf8"))
  : vectors.conversations;

fixEphemeralKeys();

/** Returns the question of the new try. */
function begin(last: Question | null, rest: Pick<Occasion, "shortlist" | "entropy">, step: Step) {
  const { nowS, begins } = step;
  assert.ok(begins);
  assert.equal(last?.stop().length ?? 0, begins.returned);
  if (begins.continues) assert.ok(last?.canContinue);
  const { maxTokens, due } = begins;
  const query = {
    prompt: vectors.prompt,
    seed: BigInt(begins.seed),
    maxTokens,
    length: roundUp(maxTokens),
  };
  const occasion = {
    ...rest,
    query,
    model: config.rules,
    replay: new Replay(utf8(due)),
  };
  const question = begins.continues && last ? last : new Question(occasion);
  if (begins.isAfresh) question.startAfresh(occasion);
  assert.equal(question.creditsNeeded, begins.credits.length);
  const taken = begins.credits.map((hex) => decode(Credit, fromHex(hex)));
  question.begin(taken, nowS, begins.inParts);
  return question;
}

function read(question: Question): string | null {
  try {
    return question.isAnswered ? "" : question.nextPiece();
  } catch (error) {
    return failure(expected(error));
  }
}

for (const { name, entropy: drawn, steps } of conversations) {
  test(name, async () => {
    const left = [...fromHex(drawn)];
    const entropy = (size: number) => Uint8Array.from(left.splice(0, size));
    let roster = rosterOf();
    const shortlist = new Shortlist(roster, entropy(32));
    const sent = new Map<number | null, Sent | null>(); // by step
    let question: Question | null = null;
    let latestS = Infinity; // while no output has come, so that a timer may be a poll late
    for (const [place, step] of steps.entries()) {
      const { nowS, polls } = step;
      if ("follows" in step) roster = rosterOf(step.follows);
      if (step.begins) question = begin(question, { shortlist, entropy }, step);
      if (step.begins) latestS = nowS + config.rules.deadlineS - config.rules.pollPeriodS;
      if (!question?.request || !polls) continue;
      const request: Request = question.request;
      sent.set(place, await request.poll(polls.gateway, roster, nowS));
      const answered = sent.get(polls.answers);
      const had = request.output;
      if (answered && polls.reply)
        request.hear(answered, decode(Reply, fromHex(polls.reply)), nowS);
      if (request.output !== had) latestS = Infinity;
      assert.ok(request.givesUpAtS <= latestS);
      const outcome: object = {
        pollSha256: hash("sha256", packPoll(config.rules, sent.get(place)?.poll ?? null)),
        state: request.state,
        events: request.takeEvents(),
        read: read(question),
      };
      assert.deepEqual({ nowS, ...outcome }, { nowS, ...polls.outcome });
    }
  });
}

/** The second screen, where the question is written. */

import { type Bytes, randomBytes, toHex, utf8 } from "../base/bytes.ts";
import { CONTEXT_TOKENS } from "../mpc/tokenizer.ts";
import { converse } from "./conversation.ts";
import { compose, erased, show } from "./elements.ts";
import { type Order, type Visit, WANTED_CROWD } from "./visit.ts";
import { lastPart, lettersLeft, turn } from "./wording.ts";
import { type Phrase, say } from "./words.ts";

const PLAIN_TEMPERATURE = 2 / 3;

let earlier = ""; // the chat that the question in the form follows up
// By prompt, so that asking the same again continues the same answer, until the form is cleared.
const drawnSeeds = new Map<string, Bytes>();

export function invite(visit: Visit): void {
  say(compose.crowdHint, "crowdHint", WANTED_CROWD);
  compose.plainChoice.hidden = !visit.hasTemperature;
  compose.form.addEventListener("input", () => {
    visit.noticeTyping();
    review();
  });
  compose.form.addEventListener("submit", (event) => {
    event.preventDefault();
    const problem = problemWithForm();
    complain(problem);
    if (problem) pointAt(problem);
    else void converse(visit, orderInForm(), onward);
  });
  compose.startAfresh.addEventListener("click", () => {
    earlier = "";
    review();
    compose.question.focus();
  });
  review();
  show(compose, compose.question);
}

function onward(answer: string | null): void {
  earlier = answer === null ? "" : `${earlier}${turn(compose.question.value)}${answer}\n`;
  compose.question = erased(compose.question);
  drawnSeeds.clear();
  review();
}

function review(): void {
  const left = lettersLeftInForm();
  const isShortened = promptInForm() !== earlier + turn(compose.question.value);
  say(compose.left, left < 0 ? null : "lettersLeft", left);
  say(compose.followsText, isShortened ? "followsPart" : "follows");
  compose.follows.hidden = !earlier;
  complain(left < 0 ? "longQuestion" : null);
}

function roomBytes(): number {
  return CONTEXT_TOKENS - Number(compose.length.value);
}

function lettersLeftInForm(): number {
  return lettersLeft(compose.question.value, roomBytes() - (earlier ? turn("").length : 0));
}

function promptInForm(): string {
  if (!earlier) return compose.question.value;
  const latest = turn(compose.question.value);
  return lastPart(earlier, roomBytes() - utf8(latest).length) + latest;
}

function orderInForm(): Order {
  const prompt = promptInForm();
  const drawnSeed = drawnSeeds.get(prompt) ?? randomBytes(8);
  drawnSeeds.set(prompt, drawnSeed);
  return {
    prompt,
    seed: BigInt(compose.seed.value || `0x${toHex(drawnSeed)}`),
    maxTokens: Number(compose.length.value),
    temperature: compose.plain.checked ? PLAIN_TEMPERATURE : 1,
    secondOpinion: compose.secondOpinion.checked,
    takesTime: compose.takeTime.checked,
    waitsForCrowd: compose.waitForCrowd.checked,
  };
}

function problemWithForm(): Phrase | null {
  if (!compose.question.value.trim()) return "noQuestion";
  if (lettersLeftInForm() < 0) return "longQuestion";
  return /^\d*$/.test(compose.seed.value) ? null : "badSeed";
}

function complain(problem: Phrase | null): void {
  // In tens, so that a screen reader does not speak at every key.
  say(compose.problem, problem, Math.ceil(-lettersLeftInForm() / 10) * 10);
  compose.question.setAttribute("aria-invalid", String(problem !== null && problem !== "badSeed"));
}

function pointAt(problem: Phrase): void {
  compose.options.open ||= problem === "badSeed";
  (problem === "badSeed" ? compose.seed : compose.question).focus();
}

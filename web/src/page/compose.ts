/** The second screen, where the question is written. */

import { type Bytes, randomBytes, toHex, utf8 } from "../base/bytes.ts";
import { sleep, wallNowS } from "../client/clock.ts";
import { promptRoom } from "../model/tokenizer.ts";
import { converse } from "./conversation.ts";
import { compose, erased, show } from "./elements.ts";
import { addToTranscript, clearTranscript, type Turn } from "./transcript.ts";
import { inSight, lettersLeftInSight, tellOfUnseen } from "./unseen.ts";
import { type Order, type Visit, WANTED_CROWD } from "./visit.ts";
import { lastPart, lettersLeft, TURN_END, turn } from "./wording.ts";
import { type Phrase, say } from "./words.ts";

const PLAIN_TEMPERATURE = 2 / 3;
const LOOK_EVERY_S = 0.5;
const MOST_AT_ONE_KEY = 20; // letters: a phone's keyboard can put in a whole word

let earlier = ""; // the chat that the question in the form follows up
let hasLeftOut = false; // some turns that are still on the screen
// By prompt, so that asking the same again continues the same answer, until the form is cleared.
// After that the same words get a new answer, though still on any credit that they left unfinished.
const drawnSeeds = new Map<string, Bytes>();
const UNWRITTEN = { length: 0, pasted: 0, typedAtS: 0 };
let writing = UNWRITTEN; // how the question in the form came there

export function invite(visit: Visit): void {
  say(compose.crowdHint, "crowdHint", WANTED_CROWD);
  void reviewUnderEachModel(visit);
  compose.form.addEventListener("input", (event) => {
    if (event.target === compose.question) noteWriting(event as InputEvent);
    visit.noticeTyping();
    review(visit);
  });
  compose.form.addEventListener("submit", (event) => {
    event.preventDefault();
    const problem = problemWithForm(visit);
    complain(visit, problem);
    if (problem) pointAt(problem);
    else void converse(visit, orderInForm(visit), (last) => onward(visit, last));
  });
  compose.startAfresh.addEventListener("click", () => {
    earlier = "";
    hasLeftOut = true;
    review(visit);
    compose.question.focus();
  });
  compose.clearAll.addEventListener("click", () => {
    onward(visit, null);
    show(compose, compose.question);
  });
  show(compose, compose.question);
}

function noteWriting({ inputType = "" }: InputEvent): void {
  const { length } = compose.question.value;
  const added = length - writing.length;
  const isPaste = added > MOST_AT_ONE_KEY || /Paste|Drop/.test(inputType);
  const pasted = Math.min(
    length,
    isPaste ? writing.pasted + (added > 0 ? added : length) : writing.pasted,
  );
  writing = { length, pasted, typedAtS: 2 * pasted < length ? wallNowS() : 0 };
}

/** An amendment can change the model while a question is being written. */
async function reviewUnderEachModel(visit: Visit): Promise<never> {
  for (let model = ""; ; await sleep(LOOK_EVERY_S)) {
    if (model !== visit.rules.modelDigest) review(visit);
    model = visit.rules.modelDigest;
  }
}

function onward(visit: Visit, last: Turn | null): void {
  earlier = last ? `${earlier}${turn(last.question)}${last.answer}\n` : "";
  hasLeftOut &&= last !== null;
  if (last) addToTranscript(last);
  else clearTranscript();
  compose.question = erased(compose.question);
  if (!last) compose.seed = erased(compose.seed);
  writing = UNWRITTEN;
  drawnSeeds.clear();
  review(visit);
}

function review(visit: Visit): void {
  const prompt = promptInForm(visit);
  const left = Math.min(
    lettersLeftInForm(visit),
    lettersLeftInSight(visit.rules, compose.question.value, earlier ? TURN_END : ""),
  );
  const isTooLong = mustBeCut(visit);
  say(compose.left, left < 0 ? null : "lettersLeft", left);
  say(compose.followsText, earlier ? whatFollows(inSight(visit.rules, prompt)) : null);
  compose.follows.hidden = !earlier;
  complain(visit, isTooLong ? "longQuestion" : null);
  compose.plainChoice.hidden = !visit.rules.hasTemperature;
  tellOfUnseen(compose, visit.rules, isTooLong ? "" : compose.question.value, prompt);
}

/** By how much of the chat the model will read. */
function whatFollows(seen: string): Phrase {
  const ofEarlier = seen.length - turn(compose.question.value).length;
  if (ofEarlier >= earlier.length && !hasLeftOut) return "follows";
  return ofEarlier > "\n".length ? "followsPart" : "followsNone";
}

function roomBytes(visit: Visit): number {
  return promptRoom(Number(compose.length.value), visit.rules.longestPrompt);
}

function roomForQuestion(visit: Visit): number {
  return roomBytes(visit) - (earlier ? turn("").length : 0);
}

function lettersLeftInForm(visit: Visit): number {
  return lettersLeft(compose.question.value, roomForQuestion(visit));
}

/** If the model would not read even all that fits, the rest is left off and nothing is lost. */
function mustBeCut(visit: Visit): boolean {
  if (utf8(compose.question.value).length <= roomForQuestion(visit)) return false;
  const prompt = promptInForm(visit);
  return inSight(visit.rules, prompt) === prompt;
}

function promptInForm(visit: Visit): string {
  const whole = earlier ? earlier + turn(compose.question.value) : compose.question.value;
  return lastPart(whole, roomBytes(visit));
}

function orderInForm(visit: Visit): Order {
  const prompt = promptInForm(visit);
  const drawnSeed = drawnSeeds.get(prompt) ?? randomBytes(8);
  drawnSeeds.set(prompt, drawnSeed);
  return {
    prompt,
    seed: BigInt(compose.seed.value || `0x${toHex(drawnSeed)}`),
    maxTokens: Number(compose.length.value),
    temperature: compose.plain.checked ? PLAIN_TEMPERATURE : 1,
    isSeedDrawn: !compose.seed.value,
    mostParts: 1,
    typedAtS: writing.typedAtS,
    takesTime: compose.takeTime.checked,
    waitsForCrowd: compose.waitForCrowd.checked,
  };
}

function problemWithForm(visit: Visit): Phrase | null {
  if (!compose.question.value.trim()) return "noQuestion";
  if (/\p{Surrogate}/u.test(compose.question.value)) return "brokenSign";
  if (mustBeCut(visit)) return "longQuestion";
  return /^\d*$/.test(compose.seed.value) ? null : "badSeed";
}

/** Beside the field that it is about. */
function complain(visit: Visit, problem: Phrase | null): void {
  const [ofQuestion, ofSeed] = problem === "badSeed" ? [null, problem] : [problem, null];
  // In tens, so that a screen reader does not speak at every key.
  say(compose.problem, ofQuestion, Math.ceil(-lettersLeftInForm(visit) / 10) * 10);
  say(compose.seedProblem, ofSeed);
  compose.question.setAttribute("aria-invalid", String(ofQuestion !== null));
  compose.seed.setAttribute("aria-invalid", String(ofSeed !== null));
}

function pointAt(problem: Phrase): void {
  const isOfSeed = problem === "badSeed";
  compose.options.open ||= isOfSeed;
  (isOfSeed ? compose.seed : compose.question).focus();
  (isOfSeed ? compose.seedProblem : compose.problem).scrollIntoView({ block: "center" });
}

/**
 * The third screen: one question on its way, and its answer.
 *
 * Leaving this screen takes back a question that has not been accepted. After that it only stops us
 * from listening, so that a gateway cannot tell. Either way the visit polls on, so a relay cannot.
 */

import { utf8 } from "../base/bytes.ts";
import { isCutOff } from "../client/calls.ts";
import { sleep, steadyNowS, wallNowS } from "../client/clock.ts";
import { Paused, TooLong } from "../client/events.ts";
import { UnknownCode } from "../client/wallet.ts";
import { promptRoom } from "../model/tokenizer.ts";
import { compose, conversation, page, show, transcript } from "./elements.ts";
import { exited } from "./exit.ts";
import { stayInView } from "./hiding.ts";
import { settle } from "./settling.ts";
import type { Turn } from "./transcript.ts";
import { troubleOf } from "./troubles.ts";
import { Typewriter } from "./typewriter.ts";
import { tellOfUnseen } from "./unseen.ts";
import type { Order, Visit, Watcher } from "./visit.ts";
import { greet } from "./welcome.ts";
import { lastPart, lettersToCut } from "./wording.ts";
import { type Phrase, say } from "./words.ts";

const BUTTONS = [
  "hurry",
  "goOn",
  "newCode",
  "inParts",
  "shorter",
  "retry",
  "followUp",
  "back",
  "clear",
] as const;
type Button = (typeof BUTTONS)[number];
const BUTTONS_BY_MOOD = {
  working: ["back", "clear"],
  waiting: ["back", "clear"],
  choosing: ["inParts", "shorter", "back", "clear"],
  done: ["followUp", "clear"],
  failed: ["retry", "back", "clear"],
} satisfies Record<string, Button[]>;
type Mood = keyof typeof BUTTONS_BY_MOOD;
const ONE_MORE_BUTTON: Partial<Record<Phrase, Button>> = {
  waitingAfterDraw: "hurry",
  waitingToGoOn: "hurry",
  showingSlowly: "hurry",
  endedSlowly: "hurry",
  cut: "goOn",
  revoked: "newCode",
};
/** All of the answer is on show, though its padding may still be coming. */
const WHOLE: readonly Phrase[] = ["ended", "endedSlowly"];
/** Another try would end alike. */
const LASTING: readonly Phrase[] = ["outgrown", "outdated", "importedModel"];
/** Above the start of its answer, a question cannot be said not to have left. */
const IN_MID_ANSWER: Partial<Record<Phrase, Phrase>> = {
  waitingAfterDraw: "waitingToGoOn",
  waitingForCrowd: "waitingForCrowdToGoOn",
  noCrowd: "noCrowdToGoOn",
  offerParts: "offerRestInParts",
};

const LONGEST_HINT_IN_SECONDS = 90;
const LOOK_EVERY_S = 0.5;

/** What is known of an answer. It outlasts a try, since the next one goes on from there. */
interface Progress {
  readonly prompt: string; // of the first order
  /** The whole of earlier orders, which their length cut. This one goes on from their end. */
  readonly before: string;
  parts: number;
  hasEnded: boolean;
}

const typewriter = new Typewriter(conversation.answer);
let hasAnswerToKeep = false; // Editing the question would lose it, so following up is offered.

/** `onward` is told of the turn that the next question follows up, or of none. */
export async function converse(
  visit: Visit,
  order: Order,
  onward: (last: Turn | null) => void,
  progress: Progress = { prompt: order.prompt, before: "", parts: 0, hasEnded: false },
): Promise<void> {
  const stop = new AbortController();
  const question = compose.question.value;
  const haste = { sendsNow: false, showsAll: false };
  const isCut = () => visit.endsItsAnswers && !progress.hasEnded;
  exited.addEventListener("abort", () => stop.abort(), { signal: stop.signal });
  const leave = () => {
    stop.abort();
    goBack();
  };
  const leaveFor = (last: Turn | null) => {
    onward(last);
    leave();
  };
  conversation.asked.textContent = question;
  hasAnswerToKeep = progress.before !== "";
  // The model may change between the form and the question's leaving, or between two tries.
  const showModel = () => {
    conversation.answer.classList.toggle("words", visit.writesWords);
    tellOfUnseen(conversation, visit.rules, question, progress.prompt);
  };
  showModel();
  conversation.progress.max = order.maxTokens;
  conversation.progress.removeAttribute("value");
  tellOfParts(progress);
  const again = (changes: Partial<Order>, known: Partial<Progress> = {}) => {
    stop.abort();
    void converse(visit, { ...order, ...changes }, onward, { ...progress, ...known });
  };
  conversation.hurry.onclick = () => {
    haste[isIn("waiting") ? "sendsNow" : "showsAll"] = true;
  };
  conversation.goOn.onclick = () => {
    const rest = restOf(order, typewriter.text.slice(progress.before.length), visit);
    again(rest, { before: typewriter.text, parts: 0 });
  };
  conversation.newCode.onclick = () =>
    greet(
      (code) => visit.useCode(code).then(() => void (stop.signal.aborted || again({}))),
      () => show(conversation, conversation.title),
    );
  // What goes on from an answer is not hers to shorten, if a new model has less room.
  conversation.retry.onclick = () =>
    again(progress.before ? { prompt: lastPart(order.prompt, roomFor(order, visit)) } : {});
  const keep = () => {
    const isWhole = isIn("done") ? !isCut() : progress.hasEnded;
    const warnings: Phrase[] = isWhole ? [] : ["unfinished"];
    if (!conversation.forgery.hidden) warnings.push("forgery");
    leaveFor({ question, answer: typewriter.text, isInWords: visit.writesWords, warnings });
  };
  conversation.followUp.onclick = keep;
  conversation.back.onclick = () => (isIn("working") && typewriter.text ? keep() : leave());
  conversation.clear.onclick = () => leaveFor(null);
  show(conversation, conversation.title);
  settle();
  tell("working", "preparing");
  void tellOfCutOffs(stop.signal);
  const watching = watcher(stop.signal, haste, progress, showModel);
  try {
    await visit.ask(order, watching).catch((error) => {
      // After an end token only padding was still to come, so nothing is missing.
      if (!progress.hasEnded) throw error;
    });
    stop.signal.throwIfAborted();
    typewriter.write(progress.before + watching.given);
    await typewriter.finish();
    stop.signal.throwIfAborted();
    conversation.partial.hidden = true;
    tell("done", isCut() ? "cut" : "done");
  } catch (error) {
    if (stop.signal.aborted) return;
    say(conversation.partial, "unfinished");
    conversation.partial.hidden = !typewriter.text;
    if (error instanceof TooLong) {
      conversation.inParts.onclick = () => again({ mostParts: error.parts });
      conversation.shorter.onclick = () => again({ maxTokens: error.fits }, { parts: 0 });
      const hasSlowed = order.mostParts > 1 || typewriter.text !== progress.before;
      offerChoice(error, order, visit.rules.deadlineS, hasSlowed);
    } else if (error instanceof Paused) void tellOfPause(error, stop.signal);
    else if (!progress.before && utf8(order.prompt).length > roomFor(order, visit))
      tell("failed", "outgrown");
    else tell("failed", error instanceof UnknownCode ? "revoked" : troubleOf(error));
  }
}

/** A new question, whose prompt ends with the answer so far. */
function restOf(order: Order, answer: string, visit: Visit) {
  const prompt = lastPart(order.prompt + answer, roomFor(order, visit));
  return { prompt, seed: order.seed + 1n, mostParts: 1 };
}

/** For a prompt, in bytes. */
function roomFor({ maxTokens }: Order, { rules }: Visit): number {
  return promptRoom(maxTokens, rules.longestPrompt);
}

function isIn(mood: Mood): boolean {
  return conversation.status.dataset.mood === mood;
}

/** Only the asker may settle for a long wait, or for a shorter answer. Neither costs more. */
function offerChoice(
  { parts, fits, promptFits }: TooLong,
  { prompt, maxTokens }: Order,
  deadlineS: number,
  hasSlowed: boolean,
): void {
  const offer = hasSlowed ? "offerMoreParts" : "offerParts";
  if (parts) tell("choosing", offer, parts, Math.ceil((parts * deadlineS) / 60));
  else if (promptFits)
    tell("failed", "longQuestion", lettersToCut(prompt, utf8(prompt).length - promptFits));
  else tell("failed", "longAnswer");
  say(conversation.shorter, "shorter", Math.round((100 * fits) / maxTokens));
  conversation.shorter.hidden = !fits || fits >= maxTokens;
  // She may have read on, and the buttons would then be in view without what they cost.
  conversation.status.scrollIntoView({ block: "nearest" });
}

async function tellOfPause({ retryAfterS }: Paused, left: AbortSignal): Promise<void> {
  for (const endsAtS = steadyNowS() + retryAfterS; !left.aborted; await sleep(LOOK_EVERY_S)) {
    const leftS = Math.ceil(Math.min(retryAfterS, endsAtS - steadyNowS()));
    if (leftS <= 0) return tell("failed", "pauseIsOver");
    if (leftS <= LONGEST_HINT_IN_SECONDS) tell("failed", "paused", leftS);
    else tell("failed", "pausedLong", Math.ceil(leftS / 60));
  }
}

/** When no gateway answers, the request has no news to give. */
async function tellOfCutOffs(left: AbortSignal): Promise<void> {
  for (; !left.aborted; await sleep(LOOK_EVERY_S)) {
    const isHopeful = /^(accepted|answering)$/.test(conversation.statusText.dataset.text ?? "");
    if (isHopeful && isCutOff()) tell("working", "reconnecting");
  }
}

function tellOfParts({ parts, hasEnded }: Progress): void {
  say(conversation.partial, parts ? "comesInParts" : "unfinished", parts);
  conversation.partial.hidden = !(parts || typewriter.text) || hasEnded;
}

/** Its `given` is the answer so far, in the latest try. */
function watcher(
  cancelled: AbortSignal,
  haste: Watcher["haste"],
  progress: Progress,
  showModel: () => void,
): Watcher & { given: string; endShownAtS: number } {
  // Once the answer has ended, no trouble with its padding is news to the asker.
  const report: typeof tell = (...news) => {
    if (cancelled.aborted) return;
    if (progress.hasEnded && news[1] !== "endedSlowly") tell("working", "ended");
    else tell(...news);
  };
  let hasAllCome = false;
  let isAnswering = false;
  let isAccepted = false;
  let isBetweenParts = false;
  return {
    cancelled,
    haste,
    given: "",
    endShownAtS: 0,
    onPreparing: () => report("working", "preparing"),
    onSending() {
      if (cancelled.aborted) return;
      showModel();
      tell("working", "sending");
    },
    onWaitingAfterDraw: (leftS) => report("waiting", "waitingAfterDraw", leftS),
    onShowingSlowly(leftS) {
      hasAllCome = true;
      conversation.partial.hidden ||= !cancelled.aborted;
      report("working", progress.hasEnded ? "endedSlowly" : "showingSlowly", leftS);
    },
    onWaitingForCrowd: () => report("waiting", "waitingForCrowd"),
    onBusy: (leftS) => report("waiting", "busy", leftS),
    onEvent(event) {
      if (cancelled.aborted) return;
      switch (event.tag) {
        case "inParts":
          progress.parts = event.count;
          tellOfParts(progress);
          break;
        case "attempting":
          if (isBetweenParts) report("working", "nextPart");
          else if (!isAccepted) report("working", "sending");
          // A new gateway takes a new attempt, and that is no further trouble.
          else if (conversation.statusText.dataset.text !== "reconnecting")
            report("working", "retrying");
          break;
        case "accepted":
          isAccepted = true;
          isBetweenParts = false;
          if (!isAnswering) tell("working", "accepted");
          break;
        case "partEnded":
          isBetweenParts = progress.parts > 0; // or it is the whole answer
          break;
        case "stopped":
          conversation.forgery.hidden = false;
          break;
        case "reconnecting":
          report("working", "reconnecting");
      }
    },
    onText(index, text, tokens, hasEnded) {
      if (cancelled.aborted) return;
      isAnswering = true;
      progress.hasEnded = hasEnded;
      if (hasEnded) this.endShownAtS ||= wallNowS();
      if (!hasAllCome) report("working", "answering");
      conversation.partial.hidden ||= hasEnded;
      this.given = this.given.slice(0, index) + text;
      // Each try starts from the beginning, and what an earlier one showed need not vanish.
      const whole = progress.before + this.given;
      if (hasEnded || !typewriter.text.startsWith(whole)) typewriter.write(whole);
      conversation.progress.value = tokens;
    },
  };
}

function goBack(): void {
  typewriter.write("");
  conversation.asked.textContent = "";
  for (const name of ["forgery", "outOfSight", "unspelt"] as const)
    conversation[name].hidden = true;
  for (const name of BUTTONS) conversation[name].onclick = null;
  say(page.announcement, null);
  show(compose, compose.question);
  settle();
}

function tell(mood: Mood, news: Phrase, ...numbers: number[]): void {
  const status = (typewriter.text && IN_MID_ANSWER[news]) || news;
  const isFinished = mood === "done" || WHOLE.includes(status);
  // A countdown is announced once, and not at every second.
  if (page.announcement.dataset.text !== status) say(page.announcement, status, ...numbers);
  say(conversation.statusText, status, ...numbers);
  say(conversation.back, mood === "working" ? "stopOnly" : "edit");
  const clearsThis = isFinished ? "another" : "stop";
  say(conversation.clear, transcript.hidden ? clearsThis : "clearAll");
  const mayHurry = ONE_MORE_BUTTON[status] === "hurry";
  say(conversation.hurry, mood === "waiting" ? "sendNow" : "skipWait");
  say(conversation.risk, mood === "waiting" ? "sendNowRisk" : "skipWaitRisk");
  conversation.risk.hidden = !mayHurry;
  conversation.status.dataset.mood = mood;
  conversation.status.classList.toggle("finished", isFinished);
  // Not in the longer waits, for a crowd or for room, from which the asker may walk away.
  if (mood === "working" || mood === "done" || mayHurry) stayInView();
  conversation.progress.hidden = mood !== "working" && mood !== "waiting";
  const wanted = buttonsFor(isFinished ? "done" : mood, status);
  for (const name of BUTTONS) {
    const isWanted = wanted.includes(name);
    // A button that vanishes would take the keyboard's place in the page with it.
    if (!isWanted && document.activeElement === conversation[name]) conversation.title.focus();
    if (conversation[name].hidden === isWanted) settle();
    conversation[name].hidden = !isWanted;
  }
}

function buttonsFor(mood: Mood, status: Phrase): Button[] {
  const wanted = new Set<Button | undefined>([...BUTTONS_BY_MOOD[mood], ONE_MORE_BUTTON[status]]);
  if (LASTING.includes(status)) wanted.delete("retry");
  if (status === "showingSlowly") wanted.delete("back"); // It would drop the rest, which has come.
  if (hasAnswerToKeep && mood !== "working" && wanted.delete("back")) wanted.add("followUp");
  return BUTTONS.filter((name) => wanted.has(name));
}

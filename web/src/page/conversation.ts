/**
 * The third screen: one question on its way, and its answer.
 *
 * Leaving this screen takes back a question that has not been accepted. After that it only stops us
 * from listening, so that a gateway cannot tell. Either way the visit polls on, so a relay cannot.
 */

import { isCutOff } from "../client/calls.ts";
import { sleep, steadyNowS } from "../client/clock.ts";
import { Paused, TooLong } from "../client/events.ts";
import { compose, conversation, page, show } from "./elements.ts";
import { exited } from "./exit.ts";
import { stayInView } from "./hiding.ts";
import { settle } from "./settling.ts";
import { troubleOf } from "./troubles.ts";
import { Typewriter } from "./typewriter.ts";
import { tellOfUnseen } from "./unseen.ts";
import type { Order, Visit, Watcher } from "./visit.ts";
import { type Phrase, say } from "./words.ts";

const BUTTONS = ["inParts", "shorter", "retry", "followUp", "back", "clear"] as const;
type Button = (typeof BUTTONS)[number];
const BUTTONS_BY_MOOD = {
  working: ["clear"],
  waiting: ["back", "clear"],
  choosing: ["inParts", "shorter", "back", "clear"],
  done: ["followUp", "clear"],
  failed: ["retry", "back", "clear"],
} satisfies Record<string, Button[]>;
type Mood = keyof typeof BUTTONS_BY_MOOD;

const LONGEST_HINT_IN_SECONDS = 90;
const LOOK_EVERY_S = 0.5;

/** What is known of an answer. It outlasts a try, since the next one goes on from there. */
interface Progress {
  parts: number;
  hasEnded: boolean;
}

const typewriter = new Typewriter(conversation.answer);

/** `onward` is told of the answer that the next question follows up, or of none. */
export async function converse(
  visit: Visit,
  order: Order,
  onward: (answer: string | null) => void,
  progress: Progress = { parts: 0, hasEnded: false },
): Promise<void> {
  const stop = new AbortController();
  exited.addEventListener("abort", () => stop.abort(), { signal: stop.signal });
  const leave = () => {
    stop.abort();
    goBack();
  };
  const leaveFor = (answer: string | null) => {
    onward(answer);
    leave();
  };
  conversation.asked.textContent = compose.question.value;
  // The model may change between the form and the question's leaving, or between two tries.
  const showModel = () => {
    conversation.answer.classList.toggle("words", visit.writesWords);
    tellOfUnseen(conversation, visit.rules, order.prompt);
  };
  showModel();
  conversation.progress.max = order.maxTokens;
  conversation.progress.removeAttribute("value");
  tellOfParts(progress);
  const again = (changes: Partial<Order>) => {
    stop.abort();
    void converse(visit, { ...order, ...changes }, onward, progress);
  };
  conversation.retry.onclick = () => again({});
  conversation.inParts.onclick = () => again({ inParts: true });
  conversation.followUp.onclick = () => leaveFor(conversation.answer.textContent);
  conversation.back.onclick = leave;
  conversation.clear.onclick = () => leaveFor(null);
  show(conversation, conversation.title);
  settle();
  tell("working", "preparing");
  void tellOfCutOffs(stop.signal);
  try {
    await visit.ask(order, watcher(stop.signal, progress, showModel));
    stop.signal.throwIfAborted();
    await typewriter.finish();
    stop.signal.throwIfAborted();
    conversation.partial.hidden = true;
    tell("done", "done");
  } catch (error) {
    if (stop.signal.aborted) return;
    say(conversation.partial, "unfinished");
    conversation.partial.hidden = typewriter.isEmpty || progress.hasEnded;
    if (error instanceof TooLong) {
      conversation.shorter.onclick = () => again({ maxTokens: error.fits });
      offerChoice(error, order, visit.rules.deadlineS);
    } else if (error instanceof Paused) void tellOfPause(error, stop.signal);
    else tell("failed", troubleOf(error));
  }
}

/** The credit is unspent. Only the asker may settle for a long wait, or for a shorter answer. */
function offerChoice(
  { parts, fits, promptFits }: TooLong,
  { prompt, maxTokens }: Order,
  deadlineS: number,
): void {
  if (parts) tell("choosing", "offerParts", parts, Math.ceil((parts * deadlineS) / 60));
  else if (promptFits)
    tell(
      "failed",
      "longQuestion",
      Math.max(1, new TextEncoder().encode(prompt).length - promptFits),
    );
  else tell("failed", "longAnswer");
  say(conversation.shorter, "shorter", Math.round((100 * fits) / maxTokens));
  conversation.shorter.hidden = !fits || fits >= maxTokens;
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

function tellOfParts({ parts }: Progress): void {
  say(conversation.partial, "comesInParts", parts);
  conversation.partial.hidden = !parts;
}

function watcher(cancelled: AbortSignal, progress: Progress, showModel: () => void): Watcher {
  const report: typeof tell = (...news) => {
    if (!cancelled.aborted) tell(...news);
  };
  let isAnswering = false;
  let isAccepted = false;
  let isBetweenParts = false;
  return {
    cancelled,
    onPreparing: () => report("working", "preparing"),
    onSending() {
      if (cancelled.aborted) return;
      showModel();
      tell("working", "sending");
    },
    onWaitingAfterDraw: () => report("waiting", "waitingAfterDraw"),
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
          if (isBetweenParts) tell("working", "nextPart");
          else if (!isAccepted) tell("working", "sending");
          // A new gateway takes a new attempt, through no fault of any volunteer.
          else if (conversation.statusText.dataset.text !== "reconnecting")
            tell("working", "retrying");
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
          tell("working", "reconnecting");
      }
    },
    onText(index, text, tokens, hasEnded) {
      if (cancelled.aborted) return;
      isAnswering = true;
      progress.hasEnded = hasEnded;
      tell("working", "answering");
      typewriter.write(index, text);
      conversation.progress.value = tokens;
    },
  };
}

function goBack(): void {
  typewriter.clear();
  conversation.asked.textContent = "";
  for (const name of ["forgery", "outOfSight", "unspelt"] as const)
    conversation[name].hidden = true;
  for (const name of BUTTONS) conversation[name].onclick = null;
  say(page.announcement, null);
  show(compose, compose.question);
  settle();
}

function tell(mood: Mood, status: Phrase, ...numbers: number[]): void {
  // A countdown is announced once, and not at every second.
  if (page.announcement.dataset.text !== status) say(page.announcement, status, ...numbers);
  say(conversation.statusText, status, ...numbers);
  say(conversation.clear, mood === "done" ? "another" : "stop");
  conversation.status.dataset.mood = mood;
  // Not in the longer waits, for a crowd or for room, from which the asker may walk away.
  if (mood === "working" || mood === "done" || status === "waitingAfterDraw") stayInView();
  conversation.progress.hidden = mood !== "working" && mood !== "waiting";
  for (const name of BUTTONS) {
    const isWanted = BUTTONS_BY_MOOD[mood].some((each) => each === name);
    // A button that vanishes would take the keyboard's place in the page with it.
    if (!isWanted && document.activeElement === conversation[name]) conversation.title.focus();
    if (conversation[name].hidden === isWanted) settle();
    conversation[name].hidden = !isWanted;
  }
}

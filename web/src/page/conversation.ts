/**
 * The third screen: one question on its way, and its answer.
 *
 * Leaving this screen only stops us from listening. The visit polls on as it would have, so neither
 * a relay nor a gateway can tell.
 */

import { compose, conversation, page, show } from "./elements.ts";
import { troubleOf } from "./troubles.ts";
import { Typewriter } from "./typewriter.ts";
import type { Order, Visit, Watcher } from "./visit.ts";
import { type Phrase, say } from "./words.ts";

const BUTTONS = ["retry", "followUp", "back", "clear"] as const;
const BUTTONS_BY_MOOD = {
  working: ["clear"],
  waiting: ["back", "clear"],
  done: ["followUp", "clear"],
  failed: ["retry", "back"],
};
type Mood = keyof typeof BUTTONS_BY_MOOD;

const typewriter = new Typewriter(conversation.answer);

/** `onward` is told of the answer that the next question follows up, or of none. */
export async function converse(
  visit: Visit,
  order: Order,
  onward: (answer: string | null) => void,
): Promise<void> {
  const stop = new AbortController();
  const leave = () => {
    stop.abort();
    goBack();
  };
  const leaveFor = (answer: string | null) => {
    onward(answer);
    leave();
  };
  conversation.asked.textContent = compose.question.value;
  conversation.answer.classList.toggle("words", visit.writesWords);
  conversation.progress.max = order.maxTokens;
  conversation.progress.removeAttribute("value");
  conversation.retry.onclick = () => converse(visit, order, onward);
  conversation.followUp.onclick = () => leaveFor(conversation.answer.textContent);
  conversation.back.onclick = leave;
  conversation.clear.onclick = () => leaveFor(null);
  show(conversation, conversation.title);
  tell("working", "preparing");
  try {
    await visit.ask(order, watcher(stop.signal));
    stop.signal.throwIfAborted();
    await typewriter.finish();
    stop.signal.throwIfAborted();
    tell("done", "done");
  } catch (error) {
    if (stop.signal.aborted) return;
    const trouble = troubleOf(error);
    if (trouble === "disagreed") typewriter.clear();
    tell("failed", trouble === "failed" && order.secondOpinion ? "noSecondOpinion" : trouble);
  }
}

function watcher(cancelled: AbortSignal): Watcher {
  const report: typeof tell = (...news) => {
    if (!cancelled.aborted) tell(...news);
  };
  return {
    cancelled,
    onPreparing: () => report("working", "preparing"),
    onSending: () => report("working", "sending"),
    onWaitingAfterDraw: () => report("waiting", "waitingAfterDraw"),
    onWaitingForCrowd: () => report("waiting", "waitingForCrowd"),
    onBusy: (leftS) => report("waiting", "busy", leftS),
    onEvent(event) {
      // A new gateway brings a new committee, through no fault of any volunteer.
      if (event === "retrying" && conversation.statusText.dataset.text === "reconnecting") return;
      report("working", event === "attempting" ? "sending" : event);
    },
    onText(index, text, tokens) {
      if (cancelled.aborted) return;
      tell("working", "answering");
      typewriter.write(index, text);
      conversation.progress.value = tokens;
    },
  };
}

function goBack(): void {
  typewriter.clear();
  conversation.asked.textContent = "";
  for (const name of BUTTONS) conversation[name].onclick = null;
  say(page.announcement, null);
  show(compose, compose.question);
}

function tell(mood: Mood, status: Phrase, number = 0): void {
  // A countdown is announced once, and not at every second.
  if (page.announcement.dataset.text !== status) say(page.announcement, status, number);
  say(conversation.statusText, status, number);
  say(conversation.clear, mood === "done" ? "another" : "stop");
  conversation.status.dataset.mood = mood;
  conversation.progress.hidden = mood === "done" || mood === "failed";
  for (const name of BUTTONS) {
    const isWanted = BUTTONS_BY_MOOD[mood].includes(name);
    // A button that vanishes would take the keyboard's place in the page with it.
    if (!isWanted && document.activeElement === conversation[name]) conversation.title.focus();
    conversation[name].hidden = !isWanted;
  }
}

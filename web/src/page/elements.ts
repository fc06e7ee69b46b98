/** The parts of index.html that change. */

function find<T extends HTMLElement>(id: string, kind: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof kind)) throw new TypeError(`the page lacks #${id}`);
  return element;
}

const part = (id: string) => find(id, HTMLElement);
const input = (id: string) => find(id, HTMLInputElement);

export const page = {
  whole: part("page"),
  language: find("language", HTMLSelectElement),
  exit: part("exit"),
  hide: part("hide"),
  helplineText: part("helpline-text"),
  helpline: find("helpline", HTMLAnchorElement),
  connection: part("connection"),
  announcement: part("announcement"),
  crowd: part("crowd"),
  oldFile: part("old-file"),
  atWebsite: part("at-website"),
};

export const blank = { screen: part("blank"), show: part("show"), exit: part("leave") };

export const transcript = part("transcript");

export const welcome = {
  screen: part("welcome"),
  title: part("welcome-title"),
  lead: part("welcome-lead"),
  form: part("code-form"),
  code: input("code"),
  problem: part("code-problem"),
  enter: part("enter"),
  back: part("code-back"),
};

export const compose = {
  screen: part("compose"),
  clearAll: part("clear-all"),
  pilot: part("pilot"),
  credit: part("credit"),
  form: part("question-form"),
  question: find("question", HTMLTextAreaElement),
  problem: part("question-problem"),
  left: part("letters-left"),
  outOfSight: part("out-of-sight"),
  unspelt: part("unspelt"),
  follows: part("follows"),
  followsText: part("follows-text"),
  startAfresh: part("start-afresh"),
  options: find("options", HTMLDetailsElement),
  takeTime: input("take-time"),
  // Unticked in index.html. It hides the question in a larger batch; the gain was not measured.
  // Off, a question does not wait for others, who may never come. Turn it on when hiding matters
  // more than time. No journal entry treats it; see docs/guides/asking.md.
  waitForCrowd: input("wait-for-crowd"),
  crowdHint: part("crowd-hint"),
  plainChoice: part("plain-choice"),
  // Unticked in index.html. A temperature of 2/3 makes the answer more predictable; the gain was
  // not measured. No reason is recorded for the default of 1. Tick it if the model's answers are
  // too random. See journal/decisions/an-end-that-nobody-sees.md.
  plain: input("plain"),
  length: find("length", HTMLSelectElement),
  // Empty in index.html. A seed makes an answer repeatable; there is no gain to measure. It is off
  // because a dealer can rehearse a guessed prompt with a guessable seed. Give one for tests, and
  // not for a real question. No journal entry treats it; see docs/SECURITY.md.
  seed: input("seed"),
  seedProblem: part("seed-problem"),
};

export const conversation = {
  screen: part("conversation"),
  title: part("answer-title"),
  asked: part("asked"),
  status: part("status"),
  statusText: part("status-text"),
  answer: part("answer"),
  partial: part("partial"),
  forgery: part("forgery"),
  outOfSight: part("asked-out-of-sight"),
  unspelt: part("asked-unspelt"),
  risk: part("risk"),
  hurry: part("hurry"),
  goOn: part("go-on"),
  newCode: part("new-code"),
  inParts: part("in-parts"),
  shorter: part("shorter"),
  retry: part("retry"),
  followUp: part("follow-up"),
  back: part("back"),
  clear: part("clear"),
  progress: find("progress", HTMLProgressElement),
};

/** An empty field in the place of `field`. Were it only emptied, Undo could bring its text back. */
export function erased<T extends HTMLInputElement | HTMLTextAreaElement>(field: T): T {
  field.value = "";
  const fresh = field.cloneNode() as T;
  field.replaceWith(fresh);
  return fresh;
}

export function show(shown: { screen: HTMLElement }, focus?: HTMLElement): void {
  for (const each of [welcome, compose, conversation]) each.screen.hidden = each !== shown;
  scrollTo(0, 0);
  if (!transcript.hidden) shown.screen.scrollIntoView();
  focus?.focus({ preventScroll: true });
}

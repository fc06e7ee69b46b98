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
  atWebsite: part("at-website"),
};

export const blank = { screen: part("blank"), show: part("show"), exit: part("leave") };

export const welcome = {
  screen: part("welcome"),
  form: part("code-form"),
  code: input("code"),
  problem: part("code-problem"),
  enter: part("enter"),
};

export const compose = {
  screen: part("compose"),
  form: part("question-form"),
  question: find("question", HTMLTextAreaElement),
  problem: part("question-problem"),
  left: part("letters-left"),
  follows: part("follows"),
  followsText: part("follows-text"),
  startAfresh: part("start-afresh"),
  options: find("options", HTMLDetailsElement),
  takeTime: input("take-time"),
  waitForCrowd: input("wait-for-crowd"),
  crowdHint: part("crowd-hint"),
  secondOpinion: input("second-opinion"),
  plainChoice: part("plain-choice"),
  plain: input("plain"),
  length: find("length", HTMLSelectElement),
  seed: input("seed"),
};

export const conversation = {
  screen: part("conversation"),
  title: part("answer-title"),
  asked: part("asked"),
  status: part("status"),
  statusText: part("status-text"),
  answer: part("answer"),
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
  focus?.focus({ preventScroll: true });
}

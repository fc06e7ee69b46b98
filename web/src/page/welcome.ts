/** The first screen, which takes the group's code. */

import { Purse } from "../client/purse.ts";
import { erased, page, show, welcome } from "./elements.ts";
import { troubleOf } from "./troubles.ts";
import { type Phrase, say } from "./words.ts";

let purse: Purse | null = null;

/** `open` throws unless the purse's member can ask. */
export function greet(open: (purse: Purse) => Promise<void>): void {
  welcome.form.addEventListener("submit", (event) => {
    event.preventDefault();
    void enter(open);
  });
  show(welcome);
}

async function enter(open: (purse: Purse) => Promise<void>): Promise<void> {
  const code = welcome.code.value.trim();
  if (welcome.enter.dataset.text === "checking") return;
  if (!code) return complain("noCode");
  if (!isSecureContext || !AbortSignal.timeout) return complain("unsupported");
  // A second try with the same code keeps its purse, which may hold a draw that was paid for.
  if (purse?.read().code !== code) purse = new Purse(code);
  complain(null);
  showChecking(true);
  await open(purse).then(admit, (error) => complain(troubleOf(error)));
  showChecking(false);
}

function admit(): void {
  welcome.code = erased(welcome.code);
}

function showChecking(isChecking: boolean): void {
  say(welcome.enter, isChecking ? "checking" : "enter");
  say(page.announcement, isChecking ? "checking" : null);
}

function complain(problem: Phrase | null): void {
  say(welcome.problem, problem);
  welcome.code.setAttribute(
    "aria-invalid",
    String(problem === "noCode" || problem === "unknownCode"),
  );
}

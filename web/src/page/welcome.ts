/** The first screen, which takes the group's code. */

import { Purse } from "../client/purse.ts";
import { plainCode } from "../client/wallet.ts";
import { erased, page, show, welcome } from "./elements.ts";
import { troubleOf } from "./troubles.ts";
import { type Phrase, say } from "./words.ts";

/** `open` throws unless the purse's code is known. */
export function greet(open: (purse: Purse) => Promise<void>): void {
  welcome.form.addEventListener("submit", (event) => {
    event.preventDefault();
    void enter(open);
  });
  show(welcome);
}

async function enter(open: (purse: Purse) => Promise<void>): Promise<void> {
  const code = plainCode(welcome.code.value);
  if (welcome.enter.dataset.text === "checking") return;
  if (!code) return complain("noCode");
  if (!AbortSignal.timeout) return complain("unsupported");
  complain(null);
  showChecking(true);
  await open(new Purse(code)).then(admit, (error) => complain(troubleOf(error)));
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

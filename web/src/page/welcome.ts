/** The first screen, which takes the group's code. */

import { plainCode } from "../protocol/drawing.ts";
import { erased, page, show, welcome } from "./elements.ts";
import { troubleOf } from "./troubles.ts";
import { type Phrase, say } from "./words.ts";

type Door = (code: string) => Promise<void>;

/** `open` throws unless the code is known. `goBack` is for one who has been in already. */
export function greet(open: Door, goBack: (() => void) | null = null): void {
  welcome.form.onsubmit = (event) => {
    event.preventDefault();
    void enter(open);
  };
  welcome.back.onclick = goBack;
  welcome.back.hidden = !goBack;
  show(welcome, goBack ? welcome.code : undefined);
}

async function enter(open: Door): Promise<void> {
  const code = plainCode(welcome.code.value);
  if (welcome.enter.dataset.text === "checking") return;
  if (!code) return complain(welcome.code.value.trim() ? "onlyCode" : "noCode");
  if (!AbortSignal.timeout) return complain("unsupported");
  complain(null);
  showChecking(true);
  await open(code).then(admit, (error) => complain(troubleOf(error)));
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
    String(problem === "noCode" || problem === "onlyCode" || problem === "unknownCode"),
  );
}

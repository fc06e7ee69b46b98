/** The launcher: fetches the page from any mirror, and runs it only if the groups signed for it. */

import type { Bytes } from "../base/bytes.ts";
import { call } from "../client/calls.ts";
import { wallNowS } from "../client/clock.ts";
import { isAtWebsite } from "../page/address.ts";
import { armExit } from "../page/exit.ts";
import { showHelpline } from "../page/helpline.ts";
import { followLanguage } from "../page/language.ts";
import { readHandout } from "./handout.ts";
import { examine, type Finding } from "./proof.ts";

const PROOF_LIMITS = { timeoutS: 10, maxBytes: 8 * 2 ** 20 };
const PAGE_LIMITS = { timeoutS: 60, quietS: 10, maxBytes: 8 * 2 ** 20 }; // over a slow phone's link

type Trouble = Exclude<Finding, "genuine"> | "unreachable";

const find = <T extends HTMLElement>(selector: string) => document.querySelector(selector) as T;
const { root: trustedRoot, mirrors: knownMirrors, helpline } = readHandout();

/** One mirror at a time, so that usually only one learns that this address came. */
async function launch(mirrors: readonly string[]): Promise<void> {
  if (isAtWebsite()) return show("website");
  if (!AbortSignal.timeout) return show("old");
  show("opening");
  const troubles = new Set<Trouble>();
  for (const mirror of mirrors) {
    const result = await fetchPage(mirror);
    if (typeof result !== "string") return run(result);
    troubles.add(result);
  }
  show((["changed", "expired"] as const).find((each) => troubles.has(each)) ?? "unreachable");
}

async function fetchPage(mirror: string): Promise<Bytes | Trouble> {
  try {
    // In this order, so that the proof reaches the page's root even if an amendment comes between.
    const page = await call(`${mirror}/`, PAGE_LIMITS);
    const proof = await call(`${mirror}/proof.json`, PROOF_LIMITS);
    const finding = examine(trustedRoot, proof, page, wallNowS());
    return finding === "genuine" ? page : finding;
  } catch {
    return "unreachable";
  }
}

/** The page takes over this document, and keeps its address. So a reload checks it afresh. */
function run(page: Bytes): void {
  if (!document.body.childElementCount) return; // the reader has left
  document.open();
  document.write(new TextDecoder().decode(page));
  document.close();
}

function show(state: Trouble | "opening" | "website" | "old"): void {
  if (!document.body.childElementCount) return;
  document.body.dataset.state = state;
  for (const part of document.querySelectorAll<HTMLElement>("[data-states]")) {
    part.hidden = !part.dataset.states?.split(" ").includes(state);
  }
}

/** Any address is safe to try. It is the way in after all the founding mirrors have gone. */
function retry(event: Event): void {
  event.preventDefault();
  const typed = find<HTMLInputElement>("#address").value.trim().replace(/\/+$/, "");
  const given = /^https?:\/\//i.test(typed) ? typed : `https://${typed}`;
  void launch(typed ? [given, ...knownMirrors] : knownMirrors);
}

globalThis.groupHelpline = helpline;
find(".helpline").hidden = !showHelpline(find("#helpline"), helpline);
followLanguage(find("#language"));
armExit(find("#exit"));
find("form").addEventListener("submit", retry);
void launch(knownMirrors);

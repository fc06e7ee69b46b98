import { isCutOff } from "../client/calls.ts";
import { sleepBy } from "../client/clock.ts";
import { Courier } from "../client/courier.ts";
import { Mirror } from "../client/mirror.ts";
import { Purse } from "../client/purse.ts";
import { Replayer } from "../client/replayer.ts";
import { CreditInDoubt, OutOfCredit, Wallet } from "../client/wallet.ts";
import { openConfig } from "../protocol/config.ts";
import { isAtWebsite } from "./address.ts";
import { invite } from "./compose.ts";
import { blank, compose, page, welcome } from "./elements.ts";
import { armExit } from "./exit.ts";
import { readFederation } from "./federation.ts";
import { showHelpline } from "./helpline.ts";
import { armHiding } from "./hiding.ts";
import { watchForFormerMirror } from "./launched.ts";
import { armSettling } from "./settling.ts";
import { troubleOf } from "./troubles.ts";
import { Visit } from "./visit.ts";
import { greet } from "./welcome.ts";
import { offerLanguages, say } from "./words.ts";
import { startWorker } from "./workers.ts";

const LEAST_CROWD = 2;
const LOOK_EVERY_MS = 500;

sleepBy(startWorker("timer"));
const federation = readFederation();
const config = openConfig(federation.config, federation.root);
const mirror = new Mirror(config);
const replayer = new Replayer(mirror, startWorker("replay"));
const courier = new Courier(startWorker("courier"));

async function open(code: string): Promise<void> {
  const wallet = new Wallet(new Purse(code));
  const visit = new Visit(mirror, wallet, replayer, courier, showCrowd, showCredit);
  await visit.open();
  invite(visit);
}

function showCrowd(crowd: number): void {
  say(page.crowd, crowd < LEAST_CROWD ? "alone" : "crowd", crowd);
  page.crowd.classList.toggle("caution", crowd < LEAST_CROWD);
}

/** The first draw is at sign-in, so she hears of an empty account before she writes. */
function showCredit(trouble: unknown): void {
  const isOfCredit = trouble instanceof OutOfCredit || trouble instanceof CreditInDoubt;
  say(compose.credit, isOfCredit ? troubleOf(trouble) : null);
}

/** A browser's own word only chooses the message: it says "offline" of a working local network. */
function showConnection(): void {
  const isUntold = isCutOff() && !welcome.problem.textContent;
  const trouble = navigator.onLine ? "cutOff" : "offline";
  say(page.connection, isUntold ? trouble : null);
}

/** What the page may promise depends on the rules, which an amendment can change at any time. */
function showRules(): void {
  const { isPilot } = mirror.config.rules;
  say(welcome.title, isPilot ? "pilotTitle" : "welcomeTitle");
  say(welcome.lead, isPilot ? "pilotLead" : "welcomeLead");
  compose.pilot.hidden = !isPilot;
}

armExit(page.exit, blank.exit);
armHiding();
armSettling();
setInterval(showConnection, LOOK_EVERY_MS);
setInterval(showRules, LOOK_EVERY_MS);
showRules();
watchForFormerMirror(config, () => {
  page.oldFile.hidden = false;
});
const helpline = globalThis.groupHelpline ?? "";
say(page.helplineText, showHelpline(page.helpline, helpline) ? "helpline" : "noHelpline");
offerLanguages(page.language);
page.whole.hidden = false;
if (isAtWebsite()) page.atWebsite.hidden = false;
else greet(open);

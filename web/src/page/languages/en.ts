/** English, and so the list of what every language must say. `{n}` and `{m}` stand for numbers. */

export const en = {
  name: "English",
  direction: "ltr",
  language: "Language",
  exit: "Quick exit",
  hide: "Hide",
  show: "Show",
  leave: "Close",
  helpline: "Your group’s helpline:",
  noHelpline: "In danger? Call your emergency number.",
  offline: "This device is offline. Check your Wi-Fi or mobile data.",
  cutOff: "The network isn’t answering. Your connection may be down or blocked.",
  historyWarning: "Your browser’s history can show this visit. A private window keeps none.",

  welcomeTitle: "Ask in private.",
  welcomeLead:
    "Your question is scrambled before it leaves this device. No one else sees both who you are and what you ask.",
  pilotTitle: "This is only a pilot.",
  pilotLead:
    "Too few groups take part to keep your question private. Don’t ask anything that could put you at risk.",
  pilotWarning: "This is a pilot, and is not private.",
  oldFile:
    "Your bookmark or file is out of date. It shows your internet address to a server that is no longer ours, though never your question. Ask your group for a new one, and delete this one.",
  websiteTitle: "This doesn’t work from a website.",
  websiteLead:
    "Open the bookmark or file that your group gave you. Never type your code or your question into a website.",
  codeLabel: "Your group’s code",
  codeHint: "Your support group gives you this. It has 20 or 40 letters and numbers.",
  enter: "Continue",
  goBack: "Back",
  checking: "Checking your code…",

  composeTitle: "What’s your question?",
  lettersLeft: "Room for about {n} more letters.",
  outOfSight: "Only the last {n} letters or so will count. The rest will be ignored.",
  unspelt: "Letters or signs that can’t be read, and will count as blanks: {n}.",
  follows: "Your earlier questions and answers go with this one.",
  followsPart: "Only the end of your earlier questions and answers will be read with this one.",
  followsNone: "This question is too long for your earlier ones to be read with it.",
  startAfresh: "Leave them out",
  clearAll: "Clear the conversation",
  options: "More options",
  timeLabel: "Take longer, to hide me better",
  timeHint:
    "A question that you paste as soon as you arrive may wait up to 150 seconds. So may one for which a new credit must be fetched. When few people are asking, the answer is also shown slowly. Untick it, and neither happens.",
  crowdLabel: "Wait for a crowd",
  crowdHint: "Hold my question until it can go in a crowd of {n} or more.",
  plainLabel: "Prefer common words",
  lengthLabel: "Length of answer",
  lengthShort: "Short",
  lengthUsual: "Usual",
  seedLabel: "Repeat number",
  seedHint: "Optional. The same question and number always get the same answer.",
  ask: "Ask",

  answerTitle: "Your answer",
  youAsked: "You asked:",
  inParts: "Get it in parts",
  shorter: "Shorter ({n}% as long)",
  sendNow: "Send now",
  skipWait: "Don’t wait",
  goOn: "Go on (one more credit)",
  newCode: "Enter a new code",
  retry: "Try again",
  stop: "Stop and clear",
  stopOnly: "Stop",
  followUp: "Follow up",
  edit: "Edit question",
  another: "Clear",

  preparing: "Getting ready…",
  sending: "Scrambling and sending your question…",
  accepted: "Accepted. Your question is setting off with the next crowd…",
  answering: "Answering…",
  retrying: "The answer was interrupted. Carrying on from where it stopped…",
  reconnecting: "The connection was lost. Trying another way…",
  busy: "The network is busy. Trying again in {n}\u00a0s.",
  waitingAfterDraw:
    "Your question leaves in {n}\u00a0s. The wait makes it hard to tell that it is yours.",
  waitingToGoOn:
    "The answer goes on in {n}\u00a0s. The wait makes it hard to tell that it is yours.",
  sendNowRisk:
    "If you send it now, someone who spies on the network and also manages to read your question could more easily tell that it is yours.",
  showingSlowly: "The whole answer has come. Showing it slowly hides you better: {n}\u00a0s more.",
  ended:
    "Finished. That is the whole answer. Keep this page open for a moment, to hide how long it is.",
  endedSlowly: "Finished. That is the whole answer. Staying for {n}\u00a0s more hides you better.",
  skipWaitRisk:
    "If you skip this and close the page at once, it is easier to tell which question was yours.",
  waitingForCrowd: "Waiting for more people to ask. Your question has not been sent.",
  waitingForCrowdToGoOn: "Waiting for more people to ask, before the answer goes on.",
  offerParts:
    "The network is slow just now. The whole answer would come in {n} parts, and could take {m} minutes. It costs the same.",
  offerRestInParts:
    "The network is slow just now. The rest would come in {n} parts, and could take {m} minutes. It costs the same: one more credit.",
  offerMoreParts:
    "The network has slowed down. What is left of the answer would come in {n} parts, and could take {m} minutes. It costs the same.",
  comesInParts: "This answer comes in {n} parts. It is not finished yet.",
  nextPart: "Asking for the next part…",
  unfinished: "This is only the start of the answer.",
  forgery:
    "This device caught volunteers changing the answer, and showed none of their changes. They may have read your question. Please tell your group.",
  done: "Finished. This device checked every letter.",
  cut: "The answer reached its length limit before its end. Going on costs one more credit. This device checked every letter.",

  noCode: "Enter your group’s code.",
  onlyCode: "Paste only your code, with no other words.",
  unknownCode: "We don’t know that code. Check it, or ask your group for a new one.",
  revoked: "Your code no longer works. Ask your group for a new one. Your question is still here.",
  noQuestion: "Type your question first.",
  longQuestion: "Your question is too long. Shorten it by about {n} letters.",
  outgrown: "The network has a new model, which has less room. Edit your question, and ask again.",
  brokenSign: "A sign in your question is broken, perhaps half of an emoji. Please delete it.",
  badSeed: "The repeat number may have only digits.",
  noCredit:
    "Your group has run out of credit, or your code has reached its monthly limit. Please let them know, so they can add more.",
  creditInDoubt: "Your group may have run out of credit. Try again, and tell them if this goes on.",
  stillBusy: "The network is too busy just now. Try again later from this page, at no extra cost.",
  longAnswer:
    "The network is too slow just now for an answer of this length. Trying again from this page costs nothing extra.",
  noCrowd: "Too few people are asking just now, so your question was not sent.",
  noCrowdToGoOn: "Too few people are asking just now, so the answer has not gone on.",
  unreachable:
    "We can’t reach the network. Check your connection and your device’s date. If both are fine, tell your group: a server may be down, or its certificate may have expired.",
  noModel:
    "This device couldn’t download what it needs to check the answer, so your question was not sent. Try again, and tell your group if this goes on.",
  failed: "Sorry, the answer could not be finished. Try again to carry on from where it stopped.",
  paused:
    "The answer is paused. Keep this page open, and try again in {n}\u00a0s. It will carry on at no extra cost.",
  pausedLong:
    "The answer is paused. Keep this page open, and try again in {n} minutes. It will carry on at no extra cost.",
  pauseIsOver: "The answer is paused. Try again now, and it will carry on at no extra cost.",
  outdated: "This page is out of date. Please open it again.",
  importedModel:
    "This network runs a model that is too large for this page, so you can’t ask here. Nothing was sent or charged. Ask your group about the Blindpair program for computers.",
  modelTooLarge:
    "This device couldn’t check this network’s answers, so it sends no question. Please tell your group that the model is too large.",
  unsupported: "This browser can’t protect your question here. Use an up-to-date browser.",

  crowd: "Questions now set off in crowds of about {n}, decoys included. That helps to hide yours.",
  crowdUnknown: "Checking how many people are asking…",
  alone:
    "Few people are asking. To hide better, stay a few minutes after your answer, if it’s safe.",
  noticeTitle: "Answers are not advice.",
  notice:
    "This is a demonstration. It only writes nonsense, even when the words look real. For real help, talk to your group.",

  seesTitle: "Who can see what",
  whoYouAre: "Who you are",
  whatYouAsk: "What you ask",
  sees: "Can see",
  hidden: "Hidden",
  device: "This device",
  deviceDoes: "Does the scrambling",
  issuer: "The ticket desk",
  issuerDoes: "Checks your code",
  relay: "The relay",
  relayDoes: "Hides your address",
  gateway: "The gateway",
  gatewayDoes: "Sees only the length",
  volunteer: "Each volunteer",
  volunteerDoes: "Gets scrambled pieces",

  limitsTitle: "What this can’t protect you from",
  limitCollusion:
    "Four volunteers, chosen by lot, work on your question. If two of them secretly worked together, they could read it. The groups that settle disputes could read it too, if they plotted. To learn that it was yours, they would also need the relay’s help.",
  forgeryIsCaught:
    "They could not change the answer. This device checks every letter before it shows it, which it can do only because the model is small.",
  limitWatcher:
    "Anyone who watches your Wi-Fi can tell that you use Blindpair, though not what you ask. Spy software, a browser add-on or a keyboard app on this device could see everything. If you suspect that, use another device.",
  safetyTitle: "Leaving safely",
  exitHint:
    "Press Quick exit, or the Shift key three times. The page goes blank, forgets everything, and opens Wikipedia.",
  hideHint:
    "Hide, or the Esc key, blanks the page until you press Show. It also goes blank if you switch away, or don’t touch it for two minutes while no answer is coming. Anyone can press Show.",
  stayHint:
    "If it is safe to, keep this page open and in view for three minutes after you ask. That hides when your answer ended.",
  copyTitle: "Trusting this page",
  copyHint:
    "The bookmark or file from your group checks this page every time, before you type anything. Always start from there. A website that looks like this page is a fake, and could read what you type.",
  keepsNothing:
    "This page keeps nothing on your device. It takes your group’s credits two at a time, starting when you enter the code. Those that you don’t use go back to the groups later.",
};

export type Phrase = keyof typeof en;
export type Phrases = Record<Phrase, string>;

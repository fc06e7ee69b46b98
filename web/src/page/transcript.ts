/** The earlier turns of a conversation, which stay above the latest until they are cleared. */

import { compose, transcript } from "./elements.ts";
import { type Phrase, say } from "./words.ts";

export interface Turn {
  readonly question: string;
  readonly answer: string;
  readonly isInWords: boolean;
  /** What was said of the answer, and is still worth knowing. */
  readonly warnings: readonly Phrase[];
}

export function addToTranscript({ question, answer, isInWords, warnings }: Turn): void {
  transcript.append(
    remark("unseen", "youAsked"),
    Object.assign(paragraph("asked", question), { tabIndex: 0 }), // A long one scrolls.
    remark("unseen", "answerTitle"),
    paragraph(isInWords ? "answer words" : "answer", answer),
    ...warnings.map((warning) => remark("note caution", warning)),
  );
  transcript.hidden = compose.clearAll.hidden = false;
}

export function clearTranscript(): void {
  transcript.replaceChildren();
  transcript.hidden = compose.clearAll.hidden = true;
}

function paragraph(className: string, textContent: string): HTMLElement {
  return Object.assign(document.createElement("p"), { className, textContent, dir: "auto" });
}

function remark(className: string, phrase: Phrase): HTMLElement {
  const element = paragraph(className, "");
  say(element, phrase);
  return element;
}

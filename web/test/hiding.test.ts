/** The blank screen, on a device that sleeps: its date moves on, and its timers stand still. */

import assert from "node:assert/strict";
import { mock, test } from "node:test";

type Handler = (event: object) => void;

class Part {
  hidden = false;
  readonly handlers = new Map<string, Handler>();
  addEventListener = (name: string, handler: Handler) => this.handlers.set(name, handler);
  focus(): void {}
  send(name: string): void {
    this.handlers.get(name)?.({});
  }
}

const windowPart = new Part();
const kinds = ["", "Anchor", "Details", "Input", "Progress", "Select", "TextArea"];
Object.assign(globalThis, Object.fromEntries(kinds.map((kind) => [`HTML${kind}Element`, Part])), {
  addEventListener: windowPart.addEventListener,
  document: { ...new Part(), getElementById: () => new Part(), querySelectorAll: () => [] },
  scrollTo: () => {},
  scrollY: 0,
});

let dateMs = 0;
mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
mock.method(
  globalThis,
  "Date",
  class {
    readonly #ms = dateMs;
    getTime = () => this.#ms;
  },
);
const { blank, page } = await import("../src/page/elements.ts");
const { armHiding, stayInView } = await import("../src/page/hiding.ts");
armHiding();

const wakings = {
  "a moment": () => mock.timers.tick(250),
  "a move of the mouse": () => windowPart.send("pointermove"),
  "more of an answer": stayInView,
};

for (const [waking, wake] of Object.entries(wakings))
  test(`after a sleep of two minutes and ${waking}, the screen is blank until Show`, () => {
    const hiddenAfter = (sleepMs: number) => {
      (blank.show as unknown as Part).send("click");
      dateMs += sleepMs;
      wake();
      return page.whole.hidden;
    };
    assert.deepEqual([119_000, 121_000, 0].map(hiddenAfter), [false, true, false]);
  });

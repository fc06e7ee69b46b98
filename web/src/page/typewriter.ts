/** The answer arrives once a poll. This spreads each piece over the time until the next. */

import { sleep } from "../client/clock.ts";

const SPREAD_MS = 1100;

export class Typewriter {
  readonly #element: HTMLElement;
  #text = "";
  #from = { length: 0, atMs: 0 };
  #frame = 0;

  constructor(element: HTMLElement) {
    this.#element = element;
  }

  get text(): string {
    return this.#text;
  }

  /** What is already on show is not typed out again. */
  write(text: string): void {
    if (text === this.#text) return;
    this.#text = text;
    const length = Math.min(this.#element.textContent.length, this.#text.length);
    this.#from = { length, atMs: performance.now() };
    this.#draw();
  }

  /** Resolves once all that was written is on show. */
  async finish(): Promise<void> {
    const leftMs = isCalm() ? 0 : this.#from.atMs + SPREAD_MS - performance.now();
    await sleep(leftMs / 1000);
    cancelAnimationFrame(this.#frame);
    this.#element.textContent = this.#text;
  }

  #draw(): void {
    const { length, atMs } = this.#from;
    const share = isCalm() ? 1 : Math.min(1, (performance.now() - atMs) / SPREAD_MS);
    const shown = Math.ceil(length + share * (this.#text.length - length));
    this.#element.textContent = this.#text.slice(0, shown);
    cancelAnimationFrame(this.#frame);
    if (shown < this.#text.length) this.#frame = requestAnimationFrame(() => this.#draw());
  }
}

function isCalm(): boolean {
  return matchMedia("(prefers-reduced-motion: reduce)").matches;
}

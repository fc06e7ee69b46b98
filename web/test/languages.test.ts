import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { en } from "../src/page/languages/en.ts";

const PAGE = new URL("../src/page/", import.meta.url);

test("the page uses only phrases that exist", () => {
  const used = [
    ...readFileSync(new URL("index.html", PAGE), "utf8").matchAll(/data-text="(.*?)"/g),
  ];
  assert(used.length);
  for (const [, name = ""] of used) assert(name in en, name);
});

test("every language keeps the numbers in its phrases", async () => {
  const withNumbers = (phrases: object) =>
    Object.entries(phrases).flatMap(([name, words]) =>
      ["{n}", "{m}"].flatMap((blank) => (words.includes(blank) ? name + blank : [])),
    );
  for (const file of readdirSync(new URL("languages", PAGE))) {
    const module = await import(new URL(`languages/${file}`, PAGE).href);
    assert.deepEqual(withNumbers(module[file.replace(".ts", "")]), withNumbers(en));
  }
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { lastPart, lettersLeft } from "../src/page/wording.ts";

const LETTERS = { latin: "a", arabic: "م", chinese: "家", hindi: "कि", family: "👩‍👧" };

for (const [name, letter] of Object.entries(LETTERS)) {
  const size = Buffer.byteLength(letter);

  test(`a length is counted in the asker's letters: ${name}`, () => {
    assert.equal(lettersLeft(letter.repeat(30), 100 * size), 70);
    assert.equal(lettersLeft(letter.repeat(100), 100 * size), 0);
    assert.equal(lettersLeft(letter.repeat(130), 100 * size), -30);
  });

  test(`a chat loses whole letters, from the front: ${name}`, () => {
    assert.equal(lastPart(`${letter.repeat(9)}?`, 4 * size), `${letter.repeat(3)}?`);
    assert.equal(lastPart(letter, 0), "");
  });
}

test("the number of letters to cut is enough wherever they are cut, and no more than that", () => {
  const text = [..."Mi casero dice que se va. ¿Qué pasará mañana? ¡Él echó a mi niño!"];
  const fits = (count: number, roomBytes: number) =>
    Array.from({ length: text.length - count + 1 }, (_, at) => [
      ...text.slice(0, at),
      ...text.slice(at + count),
    ]).every((rest) => Buffer.byteLength(rest.join("")) <= roomBytes);
  for (let roomBytes = 1; roomBytes < Buffer.byteLength(text.join("")); roomBytes++) {
    const count = -lettersLeft(text.join(""), roomBytes);
    assert(fits(count, roomBytes) && !fits(count - 1, roomBytes), `${roomBytes}`);
  }
});

# The third question

**Status: holds.**

**The problem.** The page holds two credit tokens at most, so that a visit wastes little (D5). It draws two more by a clock that looks every 20 to 120 s. A third question that comes before that look must draw for itself, and then waits 30 to 150 s ([V-clients-6](../bugs/bug-v-clients-6-the-third-typed-question-waits.md)). The promise is that a typed question leaves at once.

## Three things that cannot all hold

They are: two tokens at most; no wait for any typed question; and an issuer that learns no more than now.

Let three questions leave at times a, b and c. The third token cannot be drawn before a, since the page holds two until then. It must be drawn by c. So if nothing waits, the member's second draw lies between a and c.
Today that draw can be up to 120 s after b, and if it comes later than Ask the question leaves at a random time after it. For someone who asks three questions in 40 s, every rule without a wait puts her draw within those 40 s.
An issuer sees whose each draw is. Colluders who have read the third question know a, b and c, since it carries the other two. They can then rule out everybody who did not draw in that span.

A draw that only looks like one does not help, since the issuer charges for the true one.

## What each rule gives

[A small model](the-third-question/rules.py) has visits begin at 0.3 a second. A turn is the time to read an answer and type the next question. The colluders see only draws, and not the relay, and the habits are assumed. So compare the rows, and not these figures with [the larger study's](the-first-word.md). Each is of 4,000 visits, and good to about 2 points.

| The third token is drawn | Turns of 20 s: named | waits | Turns of 60 s: named | waits | One question only: named |
|---|---|---|---|---|---|
| **By the clock, or else at Ask and then a wait (kept)** | 55% | 79% | 29% | 25% | 11% |
| At the first key, with no wait | 64% | 0 | 34% | 0 | 11% |
| At Ask, with no wait | 71% | 0 | 36% | 0 | 11% |
| By a clock of 2 to 12 s | 60% | 0 | 59% | 0 | 12% |
| One more by the clock, once one is spent | 49% | 70% | 16% | 1% | 15% |

We expected the first key to cost nothing, since a first question also follows its draw by the time of its typing. But the draw then dates the second question more closely too.

The last rule is the nearest miss. It nearly ends the wait at an ordinary pace, and hides long conversations better. But it follows every first question with a draw, and most visits ask once. Those are named a third more often, and each leaves two tokens unspent, and not one. Fast askers still wait.

Not modelled: four tokens at sign-in, which breaks D5 and only moves the wait to the fifth question.

**What would end it** is a way to hand unspent tokens back as the page closes, so that it could hold many. Quick exit and a closed tab give no time for that.

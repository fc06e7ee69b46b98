# The page replays each token, and its polls do not show it

**Status: holds.**

## The problem

Two colluders in a committee could alter an answer, and the page then said that two machines had vouched for every letter. So the page must run the reference itself.
That takes a phone seconds, and a relay that saw one late poll would know who was asking.

## The reference in TypeScript

Python computes in 64 bits, and JavaScript has no fast type for that. But no wire reads past bit 24, and sums and products carry only upwards. So the page computes modulo 2^32, and only the divisions need care.

| Step | Bits | How |
|---|---|---|
| A term: a product, rounded by 24 bits | 62 | one factor is cut in two, so that doubles hold both products |
| The reciprocal of a head's weights | 57 | `BigInt`, once for each head and position |
| Temperature | 32 | the division by 8 is exact, and what has wrapped stays past bit 24 |

It equals Python on the three shipped models, and on 82 others, of which 30 have tables that fill 32 bits (`tests/web/test_reference.py`).
In Node, on one core, 600 + 300 tokens took 0.1 s with `tiny`, 0.3 s with `dictionary` and 3.6 s with `small`, whose attention sees every position. Python took 1.9 s for `small`.
Reading tables through the checked helper that the rest of the client uses took `dictionary` to 0.8 s. The page grew by about 12 KB, compressed.

The page offers no second opinion for a model that it replays. That would catch nothing more, and would show the question to a second committee.

## Where it runs

A saved launcher has no content security policy of its own, so the page's may allow a worker. Its script is a string in the page, which the launcher has checked.
That works from a local file in Chromium, Firefox and WebKit, under a launcher of 0.4.0 too. So there is no fallback: a browser without workers asks nothing.

## What a relay saw

We slowed Chromium six times, and timed the polls as they reached the relay: 12 idle ones, and then about 20 through an answer of `dictionary`. The replay took 1.9 to 2.7 s.
In a second run the relay held each reply for 0.8 s, so that the page had to seal its question just as the next poll was due. The figures are the furthest that a poll strayed from the rhythm, on 7 cores that ran nothing else.

| Design | Idle | Asking | Asking, with replies held |
|---|---|---|---|
| The replay in a worker | 18 ms | 62 ms | 189 ms |
| And no reply is read in the half period before a poll | 10 ms | 52 ms | 79 ms |
| **And the polls leave from a second worker,** made 0.3 s ahead | 4 ms | 3 and 16 ms | 3 and 6 ms |

The first two rows are one run each, and the last is two.
We had guessed that the replay was the whole problem. But drawing the answer letter by letter made every other poll 20 to 50 ms late, and 0.4.0 drew it in the same way. Our first test missed that, since it ran without animations.

With 2,500 volunteers, to begin a question also copied the roster by decoding it again: 36 ms, or most of a poll's lead on a slow phone. A copy now shares what never changes. Drawing a committee takes 9 to 15 ms.

## What it costs, and what remains

- A reply that takes over half a period is read one poll later. On such a link an offer, and so an answer's start, can be a second later.
- If the page's own thread stalls for over 0.3 s as a poll is made, that poll is late. On cores that ran ten times more than they could, one poll was late by 253 ms, as its question set off.
- Chromium slows only the page's own thread. The test has the replay's worker do its work six times, and does not slow the other, whose work is the same for every poll. No phone was tried, and Firefox and WebKit were not timed.
- A relay chooses when the model arrives. So a question waits for up to 20 s after that, by lot, as it does after a draw.

The test is `tests/web/test_replay.py::test_on_a_slow_phone_a_relay_cannot_tell_asking_from_idling`. With `-rP --log-level=INFO` it prints each poll's lateness.

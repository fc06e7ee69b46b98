# One check for a lot of tokens

**Status: holds in part.** See [half the work for an answer](half-the-work.md).

## The problem

Every output token had a MAC check, a statement and a signature of its own. That is some forty calls of NumPy, BLAKE3 and Ed25519, spread over four exchanges.
Each came just after a wait for the partner, when the caches are cold. A spike showed that a host could save a fifth by checking nine tokens at once.

## What was built

The PCG's outputs were already made for a *lot* of rows at a time. A lot is now one step, whose rows run in turn. [The engine's page](../../docs/protocol/engine.md#steps-and-frames) has the rules and the argument.
The work on each word is the same as before, since the 41 subsets still cover every opening. What goes is the fixed cost of eight checks in nine.

Four real volunteers ran a process each, over TLS, behind a delay line of 20 ms for the round trip. Two only hosted and two only dealt. Each answer was 600 + 300 tokens of 0.4.0's `tiny`, with nine exchanges a token,
and a batch's requests came spread over 1.7 s. Both versions ran at the same time, three times, on seven cores of a shared machine, with the same C. Every answer equalled the reference.

| Core-milliseconds an answer | Batch 1 | 4 | 16 |
|---|---|---|---|
| A host, with a check for each token | 1,791, 1,996, 1,932 | 748, 805, 807 | 436, 487, 477 |
| **With a check for each lot** | 1,454, 1,694, 1,694 | 643, 717, 700 | 386, 420, 421 |
| Saved | 15% | 13% | 12% |
| A dealer, before | 279, 300, 284 | 196, 213, 211 | 161, 182, 180 |
| After | 272, 297, 277 | 184, 204, 194 | 155, 163, 170 |

An answer's time fell by 0.2 to 0.8 s. Its bytes fell from 22.41 MB to 21.82, with [bare frames](a-short-path-for-exchanges.md).

## Options

| Option | Verdict |
|---|---|
| A pass runs a whole lot, and requests join between lots | All of a batch's checks would fall together. In one run of each, a batch that began at once cost a host 530 ms against 578 at batch 4, and 348 against 366 at 16. But each of a prompt's steps would wait for a whole lot, which by count is over 2 s an answer |
| **A pass runs one row of each request, wherever it is in its lot** | Chosen. The kernel is given each request's own row, so a batch still takes one call for each exchange |
| Hold each lot's check back until every ninth pass | It would gain the same 5 to 8% at most. Tokens would wait for up to 17 others, and a failover would redo as many. Not built |
| Longer lots | Only a ninth of the fixed cost is left to save. The silence that a gateway must allow, and a request's memory, grow with the lot. So nine is also a limit, whatever the model |

## What it costs elsewhere

- Tokens reach the gateway nine at a time. At a round trip of 250 ms a lot takes 8 s, which was the gateway's whole patience. So that must grow with a pair's pace.
  A host now counts each turn as progress, for its dealer as for its partner.
- A failover redoes four more tokens on average, and eight at most. By count that is 0.3 and 0.6 s at 20 ms.
- A liar is found up to eight tokens later.
- `small` and `dictionary` gain nothing: one of their rows fills a chunk, so their lots have one token.

## What we had wrong

- **The gain.** The spike's requests all began together, and it had no dealer or gateway to talk to. So its fifth became an eighth.
- **That "each pad is added after any lie" was the whole argument.** After a false borrow the honest host goes on with the other version of a word, under the very pad of the version that the liar has read.
  What hides the difference is the false edge's pad. The page now says so, and the tests of a liar's view cover a lot's first, middle and last rows.
- **That raising the engine's version needed only the amendment.** `join` refused an unused invitation of 0.4.0, whose configuration names the old engine. The test of the upgrade caught it. Only a later engine is refused now.
- The lab's cheaters chose their moment by counting released tokens. With lots they would have lied only in a first row, and never in an answer's last lot. They now go by the row that is running.

# The unreleased work

**Status: holds in part.** See [homes that host without showing where they are](private-addresses.md), and [the bookmark](the-bookmark.md), and [`serve`, for real programs](serve.md).

**Problem.** Work on homes, phones, checkpoints and speed followed 0.5.0, and never passed the whole suite. Independent tests then found about a hundred bugs in 0.5.0 itself.

**Decision.** The bugs come first, on b2b8c582. That work's tree is kept as one commit, **93834844**, which 96c76327 merged without changing a file. Its own commits were not recovered. To take it up, start from `git diff b2b8c582 93834844`: a second merge would bring nothing.

## What it says about 0.5.0

From its known issues, its changelog and part of its journal. The rest of that journal is unread.

| Bug of 0.5.0 | There | Here |
|---|---|---|
| N-ledger-8 | narrowed: a slow try stays open | taken |
| N-ledger-6, N-ledger-12, N-clients-8 | narrowed or fixed | see their entries |
| N-credit-7, N-small-1, N-pace-7, N-relay-1 | fixed | not yet taken |
| O7, O8, N-tickets-1, N-gate-1, N-check-19, D9 | narrowed | not yet taken |
| `status` on a local network exits with 0 | open | T-operators-3 |
| A frozen page takes no notice of the gap in its polls | fixed | U-clients-3 |
| Clear draws a credit | fixed | T-page-2 |

It also names these, which were seen only on that code. They may be in 0.5.0 too, and nobody has looked:

- A signed lie was never judged, once, among 250 volunteers.
- A gateway without workers once answered asks over a millisecond later or sooner than idle polls, on a crowded machine. The test may have been the cause.
- Payouts are never cleared, so a group that keeps changing its machines' keys adds lines to the ledger for good.
- Judges have no limit on memory.
- The simulator's seeds 950502 and 950668 failed an ask.
- A long answer on the page stops when its session does, which a gateway could match.

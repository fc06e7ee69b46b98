# A draw is one call, which the books carry out

**Status: holds.**

**The problem.** [Far past the ledger's capacity, nearly all draws failed](../runs/where-overload-goes.md). A draw waited for the ledger five times in turn, issuers raced for a group's row, and none held back.

**The rule.** An issuer sends all its waiting draws in one signed call, and has one under way at most. The books check, debit and record each (`ledger/books/draws.py`). The issuer takes only as many as fit in its next call, and sizes that by how long the last took (`ledger/draw_queue.py`).

| A draw waited for | Now |
|---|---|
| The codes' version | The draw names its issuer's. The books send it back only after a revocation or a cap that may be its own. The issuer then catches up, and its second try has no condition, so no stream of changes can stop it |
| Its group's last transaction, and its own read | The books read the balance. The issuer keeps each group's mandate, and reads it again only when a draw fails it |
| The issuer's last write, and its own | Those two remain |

The rows are as before, so backups, salvages and audits read them unchanged. The old way to write a draw is still allowed, since old blocks have it. 203 blocks that f22a852b wrote, with draws, revocations and a liar's early copy of the new call, replay to the same checkpoint.

A capped draw and any other make the same call. It counts against the cap when the books say that this attempt paid, or when nobody knows. After a failed call the issuer reads before it sends another, so an outage leaves one call in doubt, and not all.

## Measured

`blindpair bench seats`, on four cores of a busy virtual machine, with new tokens and codes in each run. Wallets try both issuers, and gateways hold back by their own `Writer`. Every signature was checked, and no confirmed row was missing in any run. "Old" is 320807d2, with this benchmark.

With all seven seats on one core, the capacity is about 200 questions a second. These are three runs each of `220 1100 110 --seat-cores 1 --seconds 21`. The old ran in turns with the last design but one, and the new straight after. It has the seats' and gateways' own changes too.

| Offered a second | Old: charges | Draws | New: charges | Draws |
|---|---|---|---|---|
| 220 | 215, 198, 219 | 227, 198, 191 | 152, 204, 200 | 204, 206, 206 |
| 1,100 | **71, 0, 42** | **0, 0, 0** | 168, 181, 203 | 232, 191, 377 |
| Then 110: in full after | Not in 26 s | | 3.0, 0.2, 5.6 s | |

At five times the capacity, draws kept 93% of their best at the least. **Charges kept 82, 89 and 100%** of the best run's 204, so two runs missed the goal of 90%. The seats' core was full in each, and what charges lost went mostly to draws. A typical refusal took under 10 ms, but in one run the slowest 1% took 7.6 s.

At 300 a second, with the seats on two cores, a draw took 0.60 s typically and 1.14 s at the p99. The old took 1.28 and 2.17 s. That is one run each.

### What each part gains

All seven seats shared one core. One run each, so differences of a fifth mean little.

| At about five times the capacity | Charges | Draws | A draw, typical | Then, at half the capacity |
|---|---|---|---|---|
| Old | 87 | 1 | 7.9 s | 0 charges and 52 draws of 120 |
| One call, and the issuer refuses nothing | 174 | 254 | 6.5 s | Draws still took 7 s |
| One call, with 64 places at the least | 317 | 81 | 6.3 s | Draws took 1.6 s; 57 charges |
| The same, with the seats' short blocks and the gateways' bounded batches | 243 | 318 | 2.9 s | In full after 5 s |

So the call ends the collapse of draws, the refusals end their backlog, and only the seats' and gateways' own limits let charges recover.

### The fewest places

| Places at the least | Near capacity: charges, draws | At five times |
|---|---|---|
| 64, and a slow call's *draws* set the next size (be231d3b) | 202, **147** of 260 | 243, 318 |
| 256 (5e8c863d) | 224, 239 of 260 | **143**, 297 |
| 160, and a quick call may make the next four times as large (aad75145); four runs | 177 to 210, 198 to 222 | 159 to 184, 217 to **415** |
| 160, and it adds 64 at most, which we took | The first table | |

**A wrong guess:** that a slow call says how many draws the ledger can finish. Its time is mostly the gateways' work, so the issuers gave way to the floor, and one slow call of five draws would have had the peak refused. The size now follows from the last size. Under a lasting overload it still ends near the floor, which so sets the draws' share. It was chosen on this benchmark, with two issuers and two gateways. Other numbers of each were not tried.

**A second:** that a quick call shows room for many more. Seats serve a small call first, so sizes swung, and the large calls took the charges' time.

**A third:** that the last call's time bounds the next. After a pause it [refused every draw](../bugs/bug-x-money-1-a-pause-stops-an-issuer-for-good.md).

### The rounds, at ordinary load

200 questions a second, with the seats on two cores, before the seats' own changes. Two runs each, in turns.

| | A draw: typical | p99 | A start's reading: typical | p99 |
|---|---|---|---|---|
| Old | 0.63, 0.60 s | 1.14, 1.14 s | 42, 36 ms | 62, 61 ms |
| One call | 0.50, 0.46 s | 1.08, 0.90 s | **57, 55 ms** | **112, 110 ms** |
| With rounds 0.25 s off the boundaries (R-8), which we took | 0.48, 0.46 s | 0.86, 0.87 s | 33, 32 ms | 58, 63 ms |

A draw waits 0.25 s on average for its round, which saves blocks. At 12 a second it takes 0.34 s, as before. The seats then made 6 to 8 blocks a second where they had made 4.6, because a group's first draw at an issuer misses its round's call. One such run made 15, and we did not find why.

In the books a draw takes 165 to 181 µs and 207 bytes, where it took 191 to 195 µs and 463 bytes. The limit is its signature's check, of 65 µs. So the gain is in waiting, and hardly in work.

### The issuer alone

`blindpair bench front issuer 500 700 3500 400 --stolen 0.7`, one run each. It did not collapse before, and does not now.

| Tokens a second, served | Of 700 | Of 3,500 | Then of 400 |
|---|---|---|---|
| 16 to a draw: old, new | 706, 715 | 992, 1,045 | 427, 427 |
| 2 to a draw: old, new | 510, 651 | 613, 664 | 397, 397 |

Both served in full in the last 10 s of the next 18.

## Costs

- A repeat, and a draw that lacks credit, now take a place in a block. They took only a reading.
- An issuer's first call in an outage counts against caps, though it may never be paid. Before, only a write in doubt did.
- Vouchers make an issuer's copybook [five times as large](../bugs/bug-w-gate-3-a-draw-sent-again-waits-for-credit.md).

**Not changed.** A store's other calls still leave oldest first (R-7). No queue builds there now, since gateways have a lane for each batch, and draws their own. To drop calls by the last batch's time would fail some that a short outage only delays.

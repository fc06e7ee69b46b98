# Where overload goes, at the ledger and at a gateway

**Status: holds** for the commits of 0.7.0 that it names.

**The problem.** [Two collapses were left](../decisions/cheaper-polls.md). Replicas with 0.2 of a core confirmed 100 charges and 9 draws a second of 600. A gateway that was offered 273 questions a second "failed" 27.

**No product code changed.** The ledger's collapse was real, and [a later design](../decisions/a-draw-is-one-call.md) ended it. The gateway's was not seen again.

**The method.** The cores were shared with other work, and mostly had no idle time. A replica got 0.08 to 0.23 of a core, and one load differs threefold between runs. So the two sides of the first table ran at the same moment, on the same cores. These runs show causes, and no ceilings.

## The ledger: the work is done, and its reply is late

[A script](where-overload-goes/seats.py) runs `bench seats` as it is, or with charges that pass through the gateway's own `Writer`. That keeps two batches under way, repeats one that failed, and takes no newcomer while the ledger is overdue. In both, the three gateways share one certificate.

| Offered a second; three runs | The benchmark: charges | Draws | With the `Writer`: charges | Draws |
|---|---|---|---|---|
| 240 | 264, 240, 216 | 261, 261, 116 | 201, 232, 166 | 255, 248, 157 |
| 600 | 660, 420, 220 | 321, 160, **2** | 324, 300, 210 | 632, 219, **4** |
| 1,200 | 160, 360, 640 | **0, 5, 8** | 284, 408, 452 | **118, 34, 65** |
| A start's reading at 1,200: median | 4.6, 4.2, 3.8 s | | 1.7, 1.9, 1.9 s | |

Alone, with 0.12 of a core each, the `Writer` got 131, 266 and 172 charges, and 79, 122 and 2 draws.

- **The replicas waste little.** Timed in one replica at 600 and 1,200, applying blocks took half to two thirds of its time, and reads about a tenth. It saved 270 to 720 charges a second, which is more than at 240. There was about one lost round for three blocks.
- **The queue is in blocks that are already decided.** They grew to 1.2 MB, and up to seven awaited the books. Nothing can expire there, and a start's reading waits for all of them.
- **The charges' collapse is mostly the benchmark's.** A batch whose reply takes over 5 s is saved, but counts as lost. A real gateway repeats it and holds back, and never got fewer charges at 600 or 1,200 than at 240.
- **The draws' collapse is the product's.** A draw waits in turn for the codes' version, its group's last transaction, its own read, the issuer's last write and its own write. Near capacity that took two to four times as long as a batch. So a wallet's 8 s run out once a batch takes about 2.3 s, and gateways hold back only at 1.5 to 3 s. Issuers do not hold back at all. A draw that was paid late can be repeated for nothing.

### What failed

The code is in commit 10ecaed0. The last ran twice, beside the old code on the same cores. The others ran once, so they prove little.

| Tried | Charges and draws, of 600 | The old code |
|---|---|---|
| No round until the books are up to date | 20 and 0 | 80 and 0, on other cores |
| One block less ahead of the books | 100 and 12 | Not at that moment |
| No round until then, newest calls first, and 256 kB for each caller | 140 and 24; a reading took 1.2 s, and 4.1 s in the row above | Not at that moment |
| One block less, and a lane for each wave of draws, with the `Writer` | 340 and 126; 284 and 49 | 256 and 374; 254 and 96 |

A sampling profiler blamed a quarter of the time on `Allowance.counting`. Its samples fell on the two system calls there, where a crowded core is taken away, so we timed the books' thread instead.

**Not built.** An issuer could bound its draws by what the ledger has lately finished. By itself that cannot help while gateways set the delay. Blocks would also need a bound in time, and a draw fewer steps.

## The gateway: offers lapsed, and no accepted answer failed

The benchmark counted as failed an ask whose offer had lapsed when its ticket came. That ask had been accepted, and a real client would ask for another offer. It now prints those as lapsed. It also prints the answers that the gateway cut short, and how late its own callers ran.

| The gateway's share of a core | Offered | Finished | Lapsed | Accepted and failed | Polls unanswered |
|---|---|---|---|---|---|
| 0.18, among much other work | 102, 197, 500, 101 | 56, 29, 30, 37 | 1, 1, 0, 2 | 0 | **29 to 83%** |
| 0.18 to 0.37 | 58, 150, 348, 60 | 42, 33, 65, 57 | 0 | 0 | 5 to 15% |
| About 0.6 | 253, 272, 549 | 170, 206, 189 | 0 | 0 | 2 to 9% |
| The same again | 252, 281, 548 | 234, 195, 168 | 0 | 0 | 3 to 9% |

In the first, every failure was a `STALE` reply to a ticket, and all 7,440 attempts that ended had finished. In the others, the callers ran at most 33 ms late at the 99th percentile, and the longest answer took 40 s.

One run came before the counts were split. It failed none at 200 and at 274. At 555, other work took half of its core, and it failed **12 a second, of unknown kind.**
So the 27 were probably lapsed offers too, but that run cannot be checked. No run had a core to itself.

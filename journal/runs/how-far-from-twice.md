# How far from twice

**Status: superseded.** It is of code from before 0.7.0.

The aim was twice 0.4.0's answers from the same cores: 8 a second on 14, with a median of 30 s and 1.35 core-seconds an answer at half of that load.
**We got about 1.1 times the answers, 32 s and 2.4 core-seconds.** [The results](../../docs/RESULTS.md) have each goal. This entry has every run.

## Whole networks

Both releases took turns, 0.4.0 (81686506) first and then 7caec850, with no warm-up, on one virtual AMD EPYC of 32 cores. The newer lab drove both:

```sh
taskset -c CORES blindpair bench federation --real --program RELEASE --out OUT \
    --rate RATE --volunteers 38 --seconds 90 --churn 1 --seed SEED
```

Each run had two networks side by side, at 4 and at 6 asks a second, on cores 0-13 and 16-29. **Those halves may share physical cores.** The turns had the seeds 73101 to 73103.

**The machine's host starved three of the six runs,** and two of those were the new release's. *Held* is the seconds for which the virtual processors waited for real ones, of about 6,400 in a run.
Rates and costs are of the steady window. No answer was wrong, and no honest machine was evicted.

| Turn, release | Held | Rate | Answers a second | Refused | Failed | Finish: median, p99 | First token, p99 | Core-seconds: all, volunteers, ledger | MB | Lies, evictions |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, old | **2,562** | 4 | 0.44 | 252 of 360 | **52** | 62.7, 87.2 | 38.2 | 13.51, 9.44, 2.12 | 53.2 | 0, 0 |
| | | 6 | 0.15 | 431 of 540 | **91** | 78.7, 90.4 | 39.2 | 40.12, 27.43, 6.08 | 217.3 | 1, 1 |
| 1, new | **1,732** | 4 | 2.83 | 83 | 0 | 64.3, 83.3 | 9.8 | 3.16, 2.47, 0.45 | 24.8 | 0, 0 |
| | | 6 | 2.62 | 281 | **11** | 76.3, 91.0 | 14.5 | 3.28, 2.51, 0.49 | 27.1 | 2, 1 |
| 2, old | 9 | 4 | 3.67 | 0 | 0 | 43.2, 51.2 | 4.2 | 2.71, 2.25, 0.25 | 26.4 | 2, 2 |
| | | 6 | 4.22 | 101 | 0 | 57.3, 69.2 | 5.6 | 2.63, 2.22, 0.22 | 26.7 | 1, 1 |
| 2, new | 2 | 4 | 4.00 | 0 | 0 | 32.3, 39.3 | 4.3 | 2.36, 1.84, 0.36 | 24.2 | 1, 0 |
| | | 6 | 4.89 | 1 | 0 | 44.4, 59.3 | 6.4 | 2.32, 1.90, 0.29 | 23.8 | 2, 1 |
| 3, old | 2 | 4 | 3.86 | 0 | 0 | 44.2, 52.2 | 4.3 | 2.76, 2.30, 0.24 | 26.4 | 2, 1 |
| | | 6 | 4.46 | 61 | 0 | 57.2, 72.2 | 7.2 | 2.66, 2.26, 0.21 | 27.2 | 3, 2 |
| 3, new | **409** | 4 | 3.37 | 14 | 0 | 45.3, 63.3 | 7.4 | 2.82, 2.20, 0.42 | 24.6 | 2, 1 |
| | | 6 | 3.84 | 143 | 0 | 58.3, 73.3 | 11.4 | 2.54, 2.01, 0.34 | 24.6 | 1, 0 |

**All four starved networks of the new release broke the promise of a 2 s wait** (G9). The first breach in each report was of 2.2 to 4.5 s. No network of 0.4.0 reported one, however starved, and we did not find out why.
Only the start of each list of breaches was kept, so the new release's first network at 6 a second may have broken more. Its 11 failures were not traced.
The starved runs were held back by different amounts, so they do not compare the releases. That leaves one run against two, where we wanted three of each.

So one more run, on another such machine, had both releases at the same moment: 0.4.0 on the first half, and 9725f996 on the second. Each got 6 asks a second, with seed 73104. It was held for 60 s, and no answer failed or was wrong.

| Release | Answers a second | Refused | Finish: median, p99 | First token, p99 | Core-seconds: all, volunteers, ledger | MB | Lies, evictions |
|---|---|---|---|---|---|---|---|
| old | 3.60 | 184 of 540 | 59.2, 72.2 | 6.2 | 3.03, 2.50, 0.28 | 28.6 | 3, 1 |
| new | 4.12 | 125 | 56.3, 77.3 | 9.3 | 2.64, 2.11, 0.34 | 25.5 | 4, 1 |

The ratio of 1.14 agrees with the 1.13 of the quiet runs. But the new release had the worse p99s, and **again broke the 2 s wait,** with 1.41 s for a batch and 0.85 s for the ledger. So overload is enough for that, without starving.

Earlier single runs at e1a8bc87 were made in the same way. None failed or was wrong, and **the three overloaded ones broke the 2 s wait.**

| Rate | Volunteers | Answers a second | Refused | Finish: median, p99 | Core-seconds: all, volunteers, ledger |
|---|---|---|---|---|---|
| 4 | 38 | 3.86 | 0 of 360 | 33.2, 39.3 | 2.41, 1.89, 0.36 |
| 8 | 38 | 4.92 | 231 of 720 | 59.3, 73.3 | 2.20, 1.79, 0.27 |
| 10 | 38 | 4.03 | 432 of 900 | 71.3, 88.3 | 2.58, 2.07, 0.33 |
| 10 | 20 | 4.69 | 400 of 900 | 60.3, 76.3 | 2.13, 1.62, 0.33 |

The first agrees with the one quiet run above, and the second with its ceiling of about 4.9.

## The engine alone

`blindpair bench engine --batch B --json` ran in three turns on a machine of the same kind, which was not held back. The new release was 9725f996, and the kernel took the path for 256-bit VAES. Every answer was exact.
A release's cases ran at once, each on four cores of its own: two for the old, and four for the new. If those cores were not independent, that counts against the new.

| Batch | Release, model | A host's core-seconds | A dealer's | Exchanges a token | MB |
|---|---|---|---|---|---|
| 16 | old | 0.500, 0.537, 0.472 | 0.218, 0.230, 0.210 | 9.03 | 22.33 |
| | new, `tiny-0.4` | 0.499, 0.418, 0.429 | 0.206, 0.208, 0.212 | 9.03 | 21.77 |
| | new, `tiny` | 0.509, 0.424, 0.410 | 0.210, 0.202, 0.208 | 7.04 | 21.77 |
| 1 | old | 0.795, 0.982, 0.995 | 0.271, 0.314, 0.320 | 9.03 | 22.41 |
| | new, `tiny-0.4` | 0.778, 0.702, 0.711 | 0.303, 0.329, 0.307 | 9.03 | 21.82 |
| | new, `tiny` | 0.758, 0.704, 0.658 | 0.318, 0.299, 0.294 | 7.04 | 21.80 |

The first turn shows no gain for a committee, and dealers gain little in any. [Another machine](../decisions/seven-exchanges.md) took only 0.278 and 0.136 at batch 16, so compare within one table only.

## The registries

`blindpair bench registry --machines 2500` ran once, at 9725f996, after the last of those turns. It was held for 354 s, of about 8,200. This is its whole report:

```json
{"all_listed_s": 59.47, "roster_kb": 336.69, "roster_gzip_kb": 208.73, "steady_core_share": 0.41,
 "memory_mb": 298.28, "struck_while_steady": 3, "epoch_peak_core_share": 0.49,
 "whole_epoch_core_share": 0.41, "epoch_late_s": -28.04, "listed_after_epoch": 2500,
 "lost_by_restart": 2, "loss_peak_core_share": 0.56, "fifth_removed_s": 9.22, "struck_as_gone": 3,
 "idle_volunteer_mb": 171.09}
```

**The busiest registry takes 41% of a core, where 0.4.0's took 18%.** The benchmark has changed too: it had three registries and no churn, and now has four, with 30% an hour. We did not separate the causes.
That churn replaces about eight machines in 40 s, which can explain the few that were struck off.

## Why not twice

- **The wait fell as planned.** Seven exchanges in place of nine take 6 s off the floor, and the median fell by 11.
- **Volunteers save a fifth, where we expected two fifths.** The spikes had no gateway or dealer to talk to, and their requests began together. [What is left](../decisions/a-short-path-for-exchanges.md#what-is-left) is spread thinly.
- **The ledger takes a quarter of that saving back.** Five replicas cost 0.36 core-seconds an answer at 4 a second, where three cost 0.25, although an answer now takes one write and took over twenty. That is 1.4 cores at either rate, so little of it is for answers.

## A lead, not yet used

We counted the calls at the ledger's gates for 40 s, in a small network at 1.5 asks a second on a crowded machine. Of about 1,090, over half were the registries':

| Calls | What |
|---|---|
| 332 | Listing the keys under registry/chain/: each second, one key to a page, and each page confirmed by witnesses |
| 96 | Reading the revision |
| 203 | Polling the agenda |

Trials also draw one token for each ask, where a wallet draws 16, and so make more calls than people would. Neither was changed, so we do not know what it would gain.

## The simulator

Of the seeds 930001 to 930300 at e1a8bc87, and 930301 to 931000 at b0c00a6e, one failed. In 930150 only three of six volunteers were left, and the checker counted time on a cheater's committee as a way to answer.

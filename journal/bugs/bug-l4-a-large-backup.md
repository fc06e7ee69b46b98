# L4: a large ledger could not be backed up, nor any on a slow line

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** From about two million tokens, or from 5,000 on a line of 10 Mbit/s, `office backup` and `office payouts` said that the ledger had no majority.

**Cause.** They listed all the accounts as one range, at one revision, in pages of 5,000 with a second for each. etcd walks all of a range for each page, and keeps only minutes of history.

**Fix.** Tokens are added up range by range, 256 to a crowded key, in pages of 1,000 with 20 s for each. Each range has a revision of its own, and is tried again through an outage of two minutes.
Every token counts once unless a fold moves it, so each range is read together with the totals, and the sum starts again if they change. Balances are read last, and draws not at all.
Crowded keys are looked for around the floor, because asking etcd which there are would walk every token. The ranges cover all keys whatever is found.

**Tests.** `test_an_office_on_a_home_line_can_take_a_backup` in `tests/bugs/ledger/test_large_ledger.py`, and `tests/ledger/test_backup.py`.

**At size.** `python -m tests.support.backup_at_size FOLDER 3000000`, with three replicas on seven cores that had much other work. The ledger held 1.1 GB.

| Run | Copied | In | Spent meanwhile | Slowest batch |
|---|---|---|---|---|
| First | 3,004,930 tokens | 122 s | 9,176 | 1.0 s |
| Second, with the cores overloaded | 3,005,772 tokens | 192 s | 10,792 | 4.4 s |
| Third, with the gate's new checks and no restarts | 3,005,498 tokens | 165 s | 9,633 | 1.9 s |

The second and third copies were restored into a new ledger, whose accounts added up, with the filled tokens' payouts exact. The first run hung in its own script, before the restore.

**Cost.** A backup waits, for up to an hour, while a retired key is being folded. It is no longer of one instant: a token spent during it may or may not be in it.
Other listings take five times as many pages.

**A crowded range.** A cheating gateway could put millions of records under one key number far from the floor, or in one bucket, and that range was read whole.
Each range is now counted first, and a long one is cut at its next digit until all are short (`ledger/spans.py`). The fold does the same. The gate had also given etcd only a second for any range, and now leaves that to the caller.
No query finds such a crowd without walking it, and etcd holds up writes meanwhile. That happens once for each digit that the crowd shares, and [its size is bounded](bug-n-gate-1-filling-the-ledger.md). An honest ledger pays one more call for each range.

**An independent review** followed the sums through a fold and an outage, on paper, and found that each token counts once.

On three real replicas and busy cores, 100,000 records under a far key number and 100,000 that shared 59 digits were added up in 129 s. There were 1,616 ranges, and the longest held 4,096.
The search around the floor now ends after 32 epochs, since 16 records made any epoch look crowded, at 256 ranges each.
The tests of crowded ranges are in `bugs/ledger/test_gaps_on_paper.py`.

A second independent review found, on paper, that the cut ranges always cover each key once. But the registries' new pages came to the office 223 at a time.
With four registries' pages full, as a flood of complaints makes them, a backup's reading failed on a real ledger behind a line of 10 Mbit/s. The gate now lists them 1 MB at a time for the office too. A limit of 6 MB still failed, on busy cores (`test_full_pages_reach_an_office_on_a_home_line_in_time`).
The counts had also made the fold of an empty epoch take 1,536 calls, so that `test_the_fold_skips_the_numbers_that_an_amendment_left_out` ran out of time on busy cores. A sparse epoch is now folded as one range, which is cut like any other if it proves long.

With these changes, a backup of 401,665 tokens was taken under load in 24 s, and restored with its accounts adding up.

**Three million again,** at 0.4.0, with witnesses, on five cores that had much other work. The ledger held 1.2 GB. 3,007,426 tokens were copied in 222 s, while 14,508 more were spent, and the slowest batch took 1.6 s.
The copy was restored into a new ledger, whose accounts added up, with the filled tokens' payouts exact.
At that size one replica rejoined in 95 s, which held one batch for 16 s. After a kill of all three, the last served again in 420 s: loading took 180 s, so two plans ran out of patience first.

That run came before the changes for N-gate-2 and N-gate-3, which touch the backup and the restore. One more, after them, did not finish: other work filled the disk, all three etcd stopped, and the backup gave up after its two minutes.
An independent review ran it again at c802311, on five overloaded cores. 3,010,593 tokens were copied in 481 s, while 19,720 more were spent, and the slowest batch took 8.5 s. The copy was restored, and its accounts added up.
One replica rejoined in 125 s, which held one batch for 20 s. After a kill of all three, two served again in 385 s, and the last in 583 s.

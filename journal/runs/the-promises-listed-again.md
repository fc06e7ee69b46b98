# The promises, listed again

**Status: holds** for the commits of 0.7.0 that it names.

An independent test read the goals and the documents of 0.7.0, listed what they promise, and gave [each promise a verdict](../../docs/PROMISES.md). It also made [the stricter checker](../decisions/a-checker-for-receipts.md) a tool, `tools/strict_check`.

## The list

It has 99 promises. D74 to D89 are new to it. D88 and D89, on sealing keys and the odds, are older promises that it had missed.

Release 0.6.0 called a promise held if the runs had not broken it, and left the reader to look for an open bug. Each open bug is now matched to the promises that it breaks, so 45 are broken, and the runs below broke two more. Among them are three that read as held before: B1 (K-2), B3 (T-user-5) and B9 (N-credit-3). No behaviour got worse by that.

| Changed since 0.6.0 | Judged |
|---|---|
| D5: "wastes at most one" had become "wastes none" | Weaker. A visit takes two, and its group gets back only a part, months later. The old words are back, and [T-page-2](../bugs/bug-t-page-2-a-visit-cost-what-it-called-free.md) is open again |
| D55: "saved first" became "saved before any output leaves" | Allowed. With it, "starts at most 7 attempts" became "gets output from at most 7". That follows: once work begins before the write, a ticket that is raced at two gateways starts two committees |
| D7 and D73, on second opinions | Withdrawn, as was allowed |
| D10, D12, D43, D66, and the condition of B8 and B9 | Their counterparts for seven replicas, and no weaker |

Three named tests did not test their promise. D51 named `client/test_blindness.py`, which is about blind signatures. D46 named `ops/test_status.py`, which reads no exit code, and D63 named no test that tells an asker. No test shows that `simulate` exits with 1.

## The recorder had lost the tokens

The first record had an empty or wrong credit token in every attempt. The recorder marked each event by its `id`, and since a15ecdfb the client copies events before its caller sees them. So no rule on charges or tickets could match anything, and no test noticed. `tests/tools/test_record.py` now does, and the stricter checker calls such a record unsound.
Records that were already under way were mended from the clients' traces, which name each prompt's token.

## What changed in the checkers

Each change wants a later independent check.

| Rule | Was | Is |
|---|---|---|
| Majorities, in both | Any charge, acceptance or output of an ask sent in an outage was a finding | The same, unless it only reads an attempt whose ticket the ledger has, and which a reading, its output or its gateway's note shows to have been saved before the outage. New: an ask from before the outage may have no output on a ticket signed during it |
| A start, in the stricter | When the ticket was saved, which started the committee | When the committee is sent its envelopes, or else when it is saved. Starts whose ticket is never saved now count too. The old measure is printed beside it. A member that waits for its receipt, because its gateway is in debt, shows only in that |
| Pay, in the stricter | By receipts, for each token, for honest askers | By final counts, for each ticket, for any reader |
| Durability, in the stricter | An entry never changes | Only its counts do, and only downwards. A draw may vanish once its key is below the floor. The mark of an unfinished restore is no longer passed over |
| Overdrafts, in the stricter | Drawn is at most granted | Drawn is at most granted and returned, and no more returns than was drawn and not charged |
| Second opinions, in the stricter | Two charges were allowed, and their halves compared | One charge |
| Output after an eviction, in the outside check | A piece was put down to the last attempt that was signed, even one that never started. That blamed an evicted machine for another committee's output, and missed the reverse | It is put down to the attempt that was read. Reads count too |
| A restore, in the stricter | A lost charge showed only if the recorder had never read it. An independent test found seven that neither checker named | Every ticket from before a restore must be there after it. A restore from a backup alone breaks that |
| Adoption, in both | | Where only gateways fail, an answer that was running takes no new ticket, and finishes |
| Lying replicas, in both | | The ledger is read at least every 10 s, and the liars did lie |
| Homes, in both | | Each kind of router gives output, a punchable one as a host, and the roster lists no volunteer's address |

A start is late "while the ledger could serve" if it waited over 2 s since its gateway last lacked five replicas, by a fault or a cut. A slow or lying replica counts as there. A quorum that has come back has until the recorder reads the ledger again, and 5 s at most. That is only a count: the rule excuses no late start.
A first version left out any wait that had met an outage, however long it went on afterwards, and counted replicas whose interpreter was still starting.

An independent review then planted faults, and found the new rule on majorities weaker than the old in both checkers: any saved ticket excused a try that went on with an unsaved one. It [tightened both](a-review-of-the-last-changes.md). The count of late starts now adds up all the time with a quorum.

## The first records

Both checkers judged each. Late starts are by the sending of envelopes, with those while the ledger could serve in brackets, and then by the saving, as 0.6.0 counted them. The first two records have only the saving.

| Run | Commit | Answered | Refused | Accepted and failed | Failed again | Late starts | Late savings | Forgers with work, of those caught | Passes |
|---|---|---|---|---|---|---|---|---|---|
| Default | f22a852b | 2,632 | 320 | 0 | 0 | 17 (4) | 17 | 0 of 5 | The outside check |
| `browser` | f22a852b | 1,245 | 158 | 0 | 0 | 0 | 0 | | Neither |
| `unfetched` | 7ad56afa | 809 | 345 | 29 | 0 | 28 (0) | 33 | | Neither |
| `adoption` | 117ca567 | 775 | 0 | 0 | 0 | 0 | 0 | | Both |
| Default | bd79245b | 2,709 | 260 | 0 | 0 | 5 (0) | 24 | 2 of 6 | Neither |
| `chaos` | bd79245b | 868 | 48 | 0 | 0 | 0 | 0 | | Both |
| `colluders` | 7ed9a1a6 | 277 | 0 | 5 | 5 | 0 | 0 | 14 of 16 | Neither |
| `rewinds,spent-tokens,restore` | 95bb50c3 | 868 | 146 | 0 | 0 | 23 (0) | 25 | | Neither |

- The four late starts of the first run were at a gateway whose clock was an hour wrong. That was fixed before the second.
- In the second default run, six charges were saved after 2.0 to 2.1 s while the ledger could serve, and one in `unfetched`. Their committees had started in time.
- The 12 requests that passed 90 s were a thief's, with about 600 sessions in one process. But a thief runs the real client's deadline, and nearly all of about 550 that ran out of time ended after 89.5 s. 9d444af2 leaves more slack. None of these runs put that under the same flood.
- The last run's restore lost eight records that the recorder had read, and six that it had not.

Two findings were faults of the test:

- In `browser`, replicas died 90 times. The player started them before they had a ledger, which `blindpair run` does not.
- In `unfetched`, both checkers found charges in an outage that the schedule declared, and that was true only of five replicas. Five of seven were up, and served rightly. So they would with one of the five empty: on the tests' rig it caught up from the other four in 2 s.

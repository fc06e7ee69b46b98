# A batch starts unread if the ledger is slow

**Status: holds.**

**The problem.** Batching may add 2 s to a start, and the boundary takes 1.5 s of that. The rest went to [a reading by five seats](the-ledger-under-load.md#what-may-hold-a-start-up-g9), which has no bound. [At the peak](../runs/where-the-time-goes.md#the-third-run) it took 0.15 s, and 0.56 s for the slowest 1%. So 84 starts were late, 54 of them at a starved gateway, where a reading takes many turns of a busy loop.

Only the last option was built.

| Option | Against |
|---|---|
| Read the earlier tickets before the boundary | A seat would learn in which part of the batch each came, which halves the crowd. The latest wait least anyway |
| Give each gateway a copy of the spent tokens | It may now read only those that it was shown. A copy is gigabytes, and stale for the tickets that matter |
| Three seats alike, while the last write was confirmed | It still has no bound, and a starved gateway gains nothing |
| Start on the boundary, always | Every spent token gets four machines to work, and an outage wastes every batch |
| Start after 0.25 s, if the last batch's write was confirmed | With two seats dead, writes took 3.4 s for a while. It would be off just then |
| **Start after 0.25 s, if the last batch was read** | Below |

That leaves 0.25 s for the gateway's own lateness. The time counts from when the boundary was due, so a late gateway starts at once. The whole batch starts together, at a time that no poll moves.

## What it costs

- **While readings are slow, a spent token gets work once.** It gets no output, which waits for the receipt. Its gateway remembers the refusal, and its members [count the debt](../bugs/bug-j-45-an-outage-cost-a-gateway-its-trust.md). Its committee gets a sealed question that nobody paid for. The client counts that committee among its three as it always has, so the odds stand. Its members see the token's id, as the gateway and the seats already did. Each also signs a count of nothing, which no record takes, and offers it for a week, as the loser of a race for one ticket always has.
- **An outage wastes one more batch.** If it lasts over 8 s, those askers go on with their next ticket, and pay nothing more. Before, that befell only a batch that was caught between its reading and its write.
- **The lab's checker no longer holds that every start is on the next ticket.** It excuses those that began unread at least 0.25 s after their boundary was due, and finds a planted gateway that starts sooner. It still finds any output without a saved ticket.

## What was run

| On a made-up clock, with readings of | 0.5 s | 0.75 s | 1.5 s | 2.75 s |
|---|---|---|---|---|
| The longest wait for a start, before | 2.0 s | 2.25 s | 3.0 s | 4.25 s |
| Now | 1.75 s | 1.75 s | 1.75 s | **4.25 s** |

The simulator's 200 schedules and its planted bugs pass, and so does the trial of real processes without a quorum.

**At the full size,** on kinder machines than before, 1 start of 92,269 was late at 300 a second, and 7 of 55,834 at 450 and 600. The busy gateways were at most 0.08 s late for a boundary, and sent each batch within 0.33 s of that.
The late ones were single attempts that left with their receipts, at several gateways in the same batches. That fits a member that rested at the reading, and was freed by a verdict before the write ended. Such an attempt now starts with the verdict. It can still be late, and the checker still counts it.

**A wrong guess.** That members could tell the debt of an outage by a late receipt alone. A long outage ends with most of those tickets dropped, so paid work must pay it off too.

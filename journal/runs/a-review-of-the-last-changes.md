# A review of the last changes to 0.7.0

**Status: holds** for the commits of 0.7.0 that it names.

An independent test, which had written none of it, read every change to the product, its tests, its checkers and its fault schedules after f22a852b.

## What did not hold

| Fault | How it showed | Cure |
|---|---|---|
| **A restore still lost retries, and their pay,** if old records had been folded to stubs since the backup, and no draw or charge had followed | 11 of 12 seeded histories of a quiet ledger. The rule that takes the copy with more folded for the later one tested a field that had just been cleared, so it only ever took the path that was meant for 0.6.0's totals | It reads the field before that. Tested in `tests/ledger/test_taken_back.py` |
| **Both checkers' new rule on majorities** excused a second try if any ticket of its question had been saved before the outage | Of 1,248 planted faults, all of which the old rules caught, the outside checker missed 90 and the stricter one 63. In each the try was accepted or charged on an unsaved ticket, and read nothing | The attempt that it reads, or else the last one signed, must be saved, and on the same token. Both catch all 1,248 |
| The stricter checker called a record sound though it showed no start | Its rules on batching and on cheaters' work then had no case, and held | It is unsound again |
| "While the ledger could serve" counted only from the end of the last outage | A start that had waited 3 s before a short outage was excused | It adds up all the time with a quorum. No count changed in eleven records |
| **The act `rewinds` had lost its hardest case** | With two more replicas late, only four run, so no code could find a quorum. Before, six came back, of which only two held the last writes | It has its faults back, and claims an outage only while all are down. The new version is the act `late-holders` |
| **The act `spent-tokens` had lost the load that broke the deadline** | Once its thieves gave way to each other, the tries that ran out of time fell from 546 to none. Twelve of the 546 had ended late, so the cure for that was never put to them | It is as it was. The new version is the act `thieves-in-turn` |

The rule on majorities errs on the strict side. A second try that is accepted on an earlier, saved attempt, and reads nothing, looks just like the planted fault.
Played again, the old flood still ended eleven thieves' asks late, which is [U-record-6](../bugs/bug-u-record-6-a-stalled-device-fails-late.md). The first `thieves-in-turn` noted the wrong name, so its record was unsound.

## Laxer, and left so

| What | How |
|---|---|
| A cap, and its tests | It was exact, and saved before each draw. Now it acts by the hourly count in fifties, which is saved once a minute. By the source, an issuer that is down at the turn of an hour acts an hour later still |
| The audit's "overdrawn" | Once a ledger has been restored, it excuses for good a debt of up to all that was ever taken back from that group. The books still refuse such a draw |
| The stricter checker's 2 s | They end when the committee is sent its envelopes, and no longer when the charge is saved. In the second default run 5 starts were late, and 24 charges |
| The simulator's wait for a ticket that was sent before it opened | It counts from the opening, and its wait for the batch is not judged |
| The clients' deadline | By the source, an answer whose last output comes after 88.5 s, and after a gap of 2 s, now fails, and must be asked again on the same credit. None of 12,699 recorded answers took so long |

## What held

- **Restores on seven real replicas.** All 21 tests of `tests/ledger/test_office.py` passed before the cure above. A new one, after it, leaves a group in debt, grants to it, and restores again with salvages.
- **The ledger's time,** by the source and its tests. Two liars cannot move the median beyond an honest clock. By answering late they can age it by 5 s, which a gateway with a right clock ignores. The replicas judge each date and each opening by their own.
- **Counts that are handed in again, the skipped epoch, a retry's round trip and the upgrade's check of the old disk,** by the source. A changed machine gains nothing by them. Both clients have the same deadline.
- **The other rules of the stricter checker** equal or exceed those of `finds/record/check_record.py`. Putting output down to the attempt that was read loses no case.
- **The schedules.** Compared event by event, no other act's faults changed. The upgrade's test reads the same 17 commands from the guide.

## New seeds

At 2d8d49f6, no seed broke a promise but by two known bugs. Five of K-20's six seeds were played at f22a852b too, and failed alike.

| Seeds | Option | With K-30 | With K-20 |
|---|---|---|---|
| 970001..970300 | | 15 | 3 |
| 970301..970400 | `--gateways` | 1 | 2 |
| 970401..970500 | `--routers` | 4 | 1 |

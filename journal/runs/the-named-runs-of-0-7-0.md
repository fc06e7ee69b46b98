# The named runs of 0.7.0

**Status: holds** for the commits of 0.7.0 that it names.

These are the first records of [the four named runs](../../docs/TESTING.md#the-outside-check) with seven replicas and adoption. Each had 12 cores, where [those of 0.6.0](the-records-of-0-6-0.md) had 14, and the machine's other 20 were busy. Each began in the idle end of the one before. The counts are of honest first tries, without those that hang up on purpose. These are all the runs that were made.

| Run | Commit | Answered | Refused | Under 0.6.0 | Accepted and failed | Failed again | Starts over 2 s | Charges lost |
|---|---|---|---|---|---|---|---|---|
| From `browser` | f22a852b | 1,245 | **158** | 148 | 0 | 0 | 0 | **7** |
| From `unfetched` | 7ad56afa | 809 | 345 | 373 | 29 | 0 | 28 | 0 |
| `chaos,rolling` | bd79245b | 868 | 48 | 73 | 0 | 0 | 0 | 0 |
| `colluders` | 7ed9a1a6 | 277 | 0 | 0 | **5** | **5** | 0 | 0 |
| After the fixes: | | | | | | | | |
| `salvage` | a8ca0786 | 289 | 127 | | 0 | 0 | 0 | 0 |
| `late-holders,thieves-in-turn,restore`, as they are now named | 95bb50c3 | 868 | 146 | | 0 | 0 | 23 | **14** |
| From `browser`, with the thieves in turn | 48b47b86 | 1,264 | 143 | 148 | 0 | 0 | 0 | **11** |
| `spent-tokens,thieves-in-turn,rewinds` | 0b061dfa | 838 | 0 | | 0 | 0 | 19 | 0 |
| `thieves-in-turn,made-up-names`, on shared cores | afc37223 | 553 | 41 | | 0 | 0 | **5** | 0 |

No answer was wrong, and no question was charged twice. Only `chaos,rolling` and `salvage` pass both checkers.

## The system's faults

| Finding | Cause | Outcome |
|---|---|---|
| Charges were lost | The act `restore` gives up every disk, and they came after the last backup. At first neither checker said so | [U-record-5](../bugs/bug-u-record-5-a-backup-alone-lacks-the-last-charges.md). The new act `salvage` follows the whole runbook, is judged as if there had been no restore, and lost nothing |
| After a restore, the first roster came 21 s after the registries' restart | A restore skips the epochs that the lost ledger may have seen. The registries waited 10 s for calls for the last of those, which nobody may sign | Fixed: 11 s, in the next two runs. Most of the rest is their wait for 8 s without a returning machine |
| 12 asks of a thief ended 90.0 to 90.3 s after they were sent, and one over 90 s after its acceptance | A try ended after 89.5 s. Its process had 600 sessions, and its timers were up to 0.8 s late | [U-record-6](../bugs/bug-u-record-6-a-stalled-device-fails-late.md). A second more did not end it: a later flood had 11 |
| Five questions failed twice among colluders, and 14 of 16 forgers that a device caught had work after 30 s | All three committees forged. A third of the machines do so in about 39% of committees | T-record-6 |

## What the faults cost

- **The 29 that failed** were accepted in the 14 s before both gateways died for 80 s. When those returned, at most 7 s were left. Each was served when asked again, on the same credit.
- **Six of them lay whole** at the gateway that had adopted them, up to 3.5 s before their end. The first new listing had only the other gateway, which had enrolled a moment sooner. A relay passes nothing to an unlisted gateway, so in the 1.3 s until the next listing its clients moved away. This was not changed.
- **The last run** shared its cores with tests and a benchmark, by mistake. Its five late starts, of up to 2.6 s, came while the ledger could serve. Neither they nor its refusals were traced further.
- **The other late starts** all met the restarts of all seven replicas. In `unfetched`, three were queued while the new processes were loading, and began within 1.6 s of a quorum.
- **Refusals.** Those of `browser` were all in the restore. Of the 345, 75 met the three blows, 190 the time without gateways, and 80 the model that is six times as dear. The 48 met that model too, on full cores.
- **A restarted gateway** holds newcomers back for 10 s, [for the retries' sake](../bugs/bug-n-pace-9-newcomers-fill-a-restarted-gateway.md). In the three blows it did so twice, with about a third of the processor idle, and the power failed as the first wait ended. That is most of the 75. Without it accepted asks fail under overload, so it stays.

## The harness's faults

| Finding | Cause and change |
|---|---|
| Each replica died 13 times in the restore | The player started it before it had a ledger. It now waits, as `blindpair run` does |
| 68 findings that the ledger served without a quorum | `rewinds` declared an outage that was true of five replicas. Of seven, two more held the last writes and were back at once, and nothing was lost. We first made one of them late, but an independent test showed that the empty replica may then refill from the other four. With both late, nothing was charged in the outage. That is now the act `late-holders`, and `rewinds` has its old faults without the outage |
| The flood of spent tokens made 660 asks, and few reached the ledger | A gateway keeps two inputs for each token, so the thieves pushed each other's out until their deadlines. When each gave way instead, 17 tokens reached the bound of seven tickets, where one had. That is now the act `thieves-in-turn`. We first put it in place of the old flood, which [a review](a-review-of-the-last-changes.md) brought back, since only that one meets the deadline |
| A run said that `thieves-in-turn` never began | It made 806 asks, under the other act's name. The name is corrected, and the last run passes the outside check |
| A forging dealer had work 50 s after its first lie, in the second `browser` | A machine that takes no calls can now host, and the attack noted each of its attempts as a lie. It forges only as a dealer. Four attempts that it hosted finished rightly, and it was evicted 0.6 s into the first that it dealt. Only those are now noted, and the last run had no such finding |

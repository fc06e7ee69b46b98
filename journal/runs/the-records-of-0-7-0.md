# The records of 0.7.0

**Status: holds** for 4b9fc274.

An independent test, which had written none of the code, checkers or schedules, played each run once on 4b9fc274, after the last change to the system. These are all the runs that it made, and none was started twice.
Two played at once, on 14 cores each, and the checkers had the other four. Each but the first two began in the idle end of the one before. No other load was seen on the machine. *Stolen* is the share of the whole machine's time that its host took, with the worst 10 s in brackets.

The counts are of honest first tries, without those that hang up on purpose. A start is late if its committee is sent its envelopes after 2 s; brackets count those while the ledger could serve. *Late savings* are the late starts as 0.6.0 counted them.

| Run | Stolen | Answered | Refused | Accepted and failed | Failed again | Late starts | Late savings | Forgers with work, of those caught | Passes |
|---|---|---|---|---|---|---|---|---|---|
| Default | 1.0% (9) | 2,715 | 274 | 0 | 0 | 7 (**2**) | 19 | **5 of 6** | The outside check |
| From `unfetched` | 1.1% (9) | 835 | 330 | **17** | 0 | 32 (0) | 36 | | The outside check |
| From `browser` | 1.0% (9) | 1,254 | 144 | 0 | 0 | 0 | 0 | | Neither |
| `chaos,rolling` | 0.7% (4) | 873 | 44 | 0 | 0 | 0 | 0 | | Both |
| `colluders` | 0.8% (9) | 281 | 0 | **4** | **4** | 0 | 0 | **11 of 16** | Neither |
| These five | | 5,958 | 792 | 21 | 4 | 39 (2) | 55 | 16 of 22 | |
| [Under 0.6.0](the-records-of-0-6-0.md) | 0.3 to 6.1% | 5,000 | 1,527 | 40 | 5 | | 109 | 12 of 20 | |
| `adoption,lying-seats,homes` | 1.0% (9) | 774 | 0 | 0 | 0 | 0 | 2 | | Both |
| `late-holders,thieves-in-turn,salvage` | 0.7% (5) | 854 | 153 | 0 | 0 | 33 (0) | 34 | | The outside check |

No answer was wrong, no question was charged twice, and every ask was accepted or refused. The only lost writes were the 12 below. More time was stolen under 0.6.0, so part of the gain may be the machine's.

## What was traced

| Finding | Cause |
|---|---|
| 12 charges were lost in `browser` | [U-record-5](../bugs/bug-u-record-5-a-backup-alone-lacks-the-last-charges.md). All were first read in the last 2.5 s before every disk was given up, during or after the last good backup. The restore with salvages lost nothing |
| The outside check says that four machines lost pay in that restore | **A new fault of the checker, which is not mended.** It takes a ticket's pay for settled if it stood for the 15 s before the restore, but a count comes two minutes after its attempt. The four were forging dealers. Five of their attempts had stopped short, and those counts reached the new ledger. They explain each gap exactly: 16, 250, 218 and 72. The run would fail the stricter checker anyway |
| Two starts took 10.1 s in the default run, and 2.1 s of it while the ledger could serve | They had waited 1.3 s for their batch when their gateway was cut off from everyone for 8 s. They began 0.8 s after it healed. No known issue names this case; G9 is the nearest |
| Its other five late starts | They were queued just after the replicas were cut apart |
| The 32 late starts of `unfetched`, and the 33 of `late-holders` | One met the replicas' being cut apart, and the rest the restarts of all seven. The longest, of 13.2 s, waited for the late holders |
| 17 accepted asks failed in `unfetched` | They were accepted in the 13 s before both gateways died for 80 s. When those returned, at most 8 s were left. Asked again, 15 were answered and two hung up on purpose |
| Four questions failed twice in `colluders` | Each had three attempts, and was told that too many committees had forged, and to ask again in ten minutes on the same credit. The second try came at once. The outside check lists them as charged and never answered. T-record-6 and N-pace-4 |
| 16 of 22 forgers had work 30 s after a device caught them | T-record-6. The longest had it for 102 s. No liar, and no forger that a canary caught, had work that late |
| Two charges were saved just after 2 s among the homes | Their committees had started in time |

No ask overran 90 s: in the flood of spent tokens, the longest ended 89.5 s after its acceptance. That is one run, and [U-record-6](../bugs/bug-u-record-6-a-stalled-device-fails-late.md) stays open. All 67 answers that lost only their gateway went on with no new ticket.

Refusals were matched to faults only by their times. The default run's came mostly around the gateways' deaths and the power cut (about 160), and under the model that is six times as dear (about 90). About 210 of `unfetched` met the time without gateways. All but one of `browser`, and of `late-holders`, met the restore.

No verdict on a promise changed.

## Two changes to the harness

| Change | Judged, by the source |
|---|---|
| `made-up-names` notes a lie only when the machine deals (afc37223) | As strict. The attack alters only the input's masks, which a dealer uses and a host does not. Every attempt that it deals is still noted, and any later work counts against it, as a host too. Fewer noted lies also excuse fewer suspensions. Here eight dealt, and all eight were evicted in time |
| `bench gateway` prints lapsed offers apart from failures (e12064e8) | It hides nothing, since the two add up to the old count, and it now shows answers that were cut short. **But its comment that such an ask was never accepted is wrong:** the signed offer is the acceptance. A real client would go on, and the benchmark does not follow it. It also calls any refusal of a ticket a lapse. So it shows that no accepted ask failed only if both counts are 0 |

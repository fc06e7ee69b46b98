# The record of 2798c002

**Status: holds.**

An independent test made this record, before the fixes of 0.8.0. It ran on 14 cores, with up to about ten small federations at once. Every run is listed, and none was repeated to get a pass.

**In 8,149 recorded asks, beside 181 faults, no answer was wrong, none was charged twice, none was left undecided, and no saved row went back.**
6,319 were answered, 382 cancelled and asked again, and 1,441 refused. Seven were accepted and failed.

## Method

[`load.py SEED SECONDS PEOPLE KINDS`](the-record-of-2798c002/load.py) founds a federation by the guide, with supervisors and a network namespace for each machine. `askers.py` records the real client. `check.py` judges that, with the ledger's rows and the rosters.

- With `disks`, each server and volunteer has its own ext4 image. A power cut shuts it down unflushed, so unsynced writes are lost.
- Lying seats and cheaters are the lab's, put only on the machines that are to lie. No find uses them.
- Pay is checked from above too: against what was read, and in runs 3, 4, 6 and 9 against each machine's own count. The rules for pay from above and for cheaters were added while runs 1 to 5 played, so runs 1 and 2 lack them.

The checker caught a planted wrong token. Its other rules were not planted again.

## Load and faults

| Run | Arguments | Faults | Asks | Answered | Cancelled | Refused | Accepted, and failed |
|---|---|---|---|---|---|---|---|
| 1 | `1 200 16 liars=2,seats=20,gateways,lenders=8,terminals=1,think=3,epoch=60,lengths=17/100/300` | 19 | 387 | 379 | 8 | 0 | 0 |
| 2 | `2 200 16 disks,power,gateways,volunteers,blackout=50/130,lenders=10,terminals=1,think=3,epoch=60,lengths=17/100/300` | 16 | 269 | 250 | 13 | 6 | 0 |
| 3 | `3 330 4 up=2,gateways,volunteers,ledger,lenders=12,terminals=1,think=2,epoch=60,counts,lengths=1023/900/700` | 27 | 29 | 9 | 1 | 19 | 0 |
| 4 | `4 240 16 cheaters=4,gateways,services,ledger,lenders=16,think=3,epoch=60,counts,lengths=100/300` | 22 | 431 | 413 | 18 | 0 | 0 |
| 5 | `5 200 24 liars=2,lies=forges/floods/dawdles/whispers/equivocates/replays,lenders=8,think=2,lengths=17/100` | 14 | 695 | 668 | 27 | 0 | 0 |
| 6 | `6 130 16 splits=deaf/deaf/unledgered/outage/unrelayed/volunteer,lenders=10,think=2,counts,lengths=100/300` | 8 | 164 | 154 | 10 | 0 | 0 |
| 7 | `7 330 12 disks,seats=10,ledger,power,blackout=45/110/175,restore=250,lenders=8,terminals=1,think=3,epoch=30,lengths=17/100/300` | 18 | 342 | 319 | 17 | 6 | 0 |
| 8 | `8 150 150 gateways,services,lenders=16,cores=0.4,think=1,epoch=60,lengths=100/300/300` | 8 | 881 | 802 | 77 | 0 | 2 |
| 9 | `9 240 10 up=3,gateways,model=60,lenders=16,think=2,epoch=40,counts,lengths=1023/1023/900` | 5 | 30 | 20 | 0 | 8 | 2 |
| 10 | `10 260 12 disks,cheaters=4,struck=0.3/1/2/4,lenders=20,think=2,epoch=60,lengths=100/300` | 4 | 219 | 190 | 13 | 16 | 0 |
| 11 | `11 240 12 disks,longer=3,gateways,services,volunteers,cuts,power,lenders=10,terminals=1,think=2,epoch=60,lengths=100/300` | 25 | 329 | 312 | 17 | 0 | 0 |
| 12 | `12 220 12 up=3,lenders=16,think=2,lengths=1023/1023/900` | 0 | 39 | 22 | 1 | 13 | 3 |
| 13 | `13 110 360 gateways,services,lenders=12,cores=0.6,think=0,epoch=60,lengths=1/17`, with `PROMPTS=30,60` | 7 | 4,134 | 2,593 | 169 | 1,372 | 0 |
| 14 | `14 150 12 disks,seats=5,keys=70,ledger,blackout=90,lenders=8,think=3,epoch=30,lengths=17/100` | 8 | 200 | 188 | 11 | 1 | 0 |

- All seven failures were explicit and in time, and were answered later on the same credit. Each had been moved between committees at least once (W-record-4). Those of runs 8 and 9 also met faults.
- `ask` ran 78 more times in runs 1, 2, 3, 7 and 11, with its agent often killed. None paid twice.
- The harness erred three times. In run 1 it read `status` from the wrong namespace, so only one seat was changed. In run 7 its third amendment was rightly refused, for leaving five judges. In run 10 it stopped reading the gateways' gauges.
- Run 4: all four cheaters were evicted within 4 s. Run 10: the power failed everywhere 0.3 to 4 s after each lie. All four were suspended, and none was evicted (K-33). None had work 30 s after its lie.
- Run 13 refused a third of its asks, but no gateway, relay or registry was shown to be at its own peak.
- Run 14 was folded: 210 drawn, 189 charged, 21 returned, and 53,960 shares paid, all exact.
- Runs 2, 7, 8, 10, 11 and 14 paid for tickets whose output was not read. All had deaths (J-9), and some of that output was computed after its gateway had died.

## Single cases

| Case | Runs |
|---|---|
| W-record-1 | 3 showed it; 1 control passed |
| W-record-2 | 2 showed it; 1 control passed |
| W-record-3 | 3 showed it at 163 ms; 5 passed, at 90 to 156 ms |
| W-record-4 | 3 showed it, as did run 12; 1 did not; 1 control passed |
| A host is frozen in an answer that only just fits | At 56, 78 and 82 ms it finished, in 65, 82 and 88 s. At 84 and 86 ms it was refused, free. No bug |
| `sweep.py`: a disk's image is compared with its folder just after each of about 30 commands | 2 runs, of which the first was stopped on a mistake of the script's. Keys, wallets, codes, backups, salvages and restores were all on the disk. Not there: the files of `amendment propose` and `sign`, the contents of `wallet.pocket`, and the removal of `office/founding` |

## The promises

**Broken**

| Promise | How | Find |
|---|---|---|
| D12, P93, D25 | With two seats away, replacing a third halts the ledger | W-record-1 |
| DESIGN 4 (pay from above), P85 | Tickets that no member heard of are paid in full | W-record-2; J-9 after deaths |
| D40 | Seven parts outlast their ten minutes | W-record-3 |
| D40, D54 | Accepted answers fail under load, with no fault | W-record-4; J-41, K-31 |
| D18 | A signed lie was not judged after a power cut | K-33 |

**Held in these runs.** A known bug may still break one.

| Subject | Promises |
|---|---|
| Answers are exact and in order | B1, B2, B4, D27, D59 |
| An ask ends in time, with an answer, a hint or a stated error | B5, B6, B7, D37, P22, and D58's seven parts |
| Charges are right | B8, B9, D1, D5, D8, D47, D55, D56, P9, P12, P27 |
| No committee is paid less than was read | D3, P8 |
| The books add up | D4, P4 |
| Writes outlast power cuts that lose what was not synced, bad disks, two liars and a restore with salvages | R1, R3, D13, D57, P89, P96, and D12's writes |
| Answers go on | B14, D9, D10, D11, but for the four failures in runs 8 and 9 |
| Cheaters go, and no honest machine is evicted | B10, D15, and D14's evictions |
| One roster for each version; committees of four groups; no prompt in a log | D16, the seats of B12 and D42, the logs of B3 |

**Not judged.** All others. B13 and P90 had only the gateways' own gauges: 1.5 s for a batch, and at most 0.2 s for the ledger, but for 6 s in run 6, where it was cut off.

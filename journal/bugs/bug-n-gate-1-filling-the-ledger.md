# N-gate-1: one gateway, issuer or registry could fill the ledger

**Status: partly fixed.**

**Found by** someone whom the record does not name. The documents already admitted at 58be72e that one writer could fill the ledger.

**How it showed.** One gateway wrote records for made-up tokens until the quota was reached, and then no gateway could charge. Nothing saved was lost.
An issuer could do the same with draws, and a registry with notices or votes, which the other registries then loaded. A record under a key number far ahead, or folded already, stayed until a restore.

**Cause.** Since [L3](bug-l3-one-write-spoilt-the-ledger.md) the gate enforced one quota for all. It checks each step, and cannot tell a made-up token from a real one.

**Fix.** There is no common quota any more. Each writer has all of the former one, 4 GiB, to itself (`ledger/shares.py`), so while all three replicas are up an honest one is refused no sooner than before.

- We had thought that the gates must agree on a count. They need not: each lets a third through, and a store that is refused moves to the next replica, as it does after any failure.
- What a write adds to the accounts counts until the floor passes its key number. A record that no fold will reach counts for good, against its writer alone.
- A rewritten value counts for five minutes, since etcd keeps it for up to four. With receipts, a gateway that carries the whole target load so uses up to 1.2 GB: 85% of one gate's share, and under a third of all three.
- A registry has a fixed number of keys, and uses them again: 16 tables, 4 slots for votes, 32 pages of notices and 32 of upheld verdicts (`registry/pages.py`). So nothing need be deleted, and no gate need learn of a deletion through another.

**Tests.** In `ledger/test_gate.py`: `test_one_gateway_cannot_fill_the_ledger_for_the_others`, and those beside it on a restart, a fold, history and a registry's keys. `test_the_ledger_keeps_to_its_quota` still bounds the disk.

**Cost.** The ledger can grow by 4 GiB for each writer that cheats, so several together can fill a small disk. While one replica is down, a writer has two thirds of its room.
A gate that loses its disk forgets its count, which gives each writer that third again. One that restarts forgets the last five minutes' rewriting.
A registry shares at most 8,192 notices through the ledger: withdrawals first, then verdicts, then complaints. Verdicts have as many pages again, where about 7,000 fit, or 160 of the largest size. Beyond that they are on its disk only.

**Mended later.** These were known only by reading.

- A store repeats a write up to twenty times a second while the ledger has no leader, and each try counted until its key was retired. After a write that etcd did not answer, the gate now passes that writer's next only once an empty entry has committed. A gate that does not yet trust its database counts nothing.
  It also waits for etcd's reply after the caller has hung up, and refunds by that. The tests are in `ledger/test_proposer.py`.
- Each try of a restore had one second, in which a full page needs 2 Mbit/s. It now has twenty: `test_an_office_on_a_slow_line_can_restore_a_full_page`.
- A backup read all the payouts as one range, which takes the square of its length. It now cuts them as it does tokens: `test_a_backup_reads_no_long_range_of_made_up_machines`.

**What remains.** Each has an expected failure.

- The fold turns each machine that a record pays into a key that stays for good, and gives the gateway its room back. So made-up committees can still add gigabytes with each token key. No other writer is refused for it until a disk is full.
  Charging a gateway for each new machine was rejected: a lending group that keeps changing its keys would use up an honest gateway's room. The test is `test_a_fold_leaves_nothing_of_made_up_committees`.
- The one write that etcd drops as an outage begins still counts. To forgive it would reward a writer that floods etcd until it times out. The test is `test_a_write_that_etcd_drops_takes_no_room`.
- Only 160 verdicts of the largest size fit a registry's pages. More pages would let a lying registry make every other read and check more. The test is `test_a_registrys_pages_hold_every_verdict_of_the_largest_size`.

**Not built.** A count in the ledger, raised by each write, would have made a gateway's slices wait for each other. Checking each token's signature at the gate would refuse honest gateways whenever a gate lagged behind a new key.

**An independent review** counted what honest writers need. A token takes 387 bytes until its key is retired, and its 26 writes take 11 kB for up to six minutes.
So one gateway can carry 300 answers a second beside 7.9 million tokens, or 4.2 million while a replica is down. At five questions a week, 40,000 people and the cover make 2.6 million in a key's life.
A closed record has since grown by about 160 bytes, and an answer by two writes. By the same sums, that leaves room for 5.4 million, or 2.8 million while a replica is down.
The review found four holes. Each is fixed, and has a test in `ledger/test_gate.py` or `registry/test_flood.py` that failed before.

- **A write that did not apply still counted, until its key was retired.** Any gateway can spoil another's slice twice by rewriting one record, and so could treble its count. The gate now gives the room back when etcd says that a write did not apply. A try that gets no answer still counts.
- **One group could keep others' withdrawals out of the ledger**, which alone tells a wiped registry of them. It could aim its own at four pages, or fill all with verdicts on made-up volunteers. An item now goes on to the next page with room, and withdrawals come first.
- **A flood of complaints could use up every honest registry's share**, and so stop the rosters, since each complaint rewrites a page. Pages are now written at 1 MB a second, a tenth of the share. In a flood, a verdict can reach the ledger some 16 s later; it is in force and on disk at once.
- **An issuer whose draws had filled its share could not vote** for the key that would free it. A quarter of a share is now always left for writes outside the accounts, so a cheating writer can take 5 GiB for some minutes.

**A further independent review** read the refund, the reserved quarter and the fold of sparse epochs, and found no way to lose or double a charge or a payout. It found [N-gate-2](bug-n-gate-2-filling-the-log.md) and [N-gate-3](bug-n-gate-3-a-notice-between-pages.md).

A third found, on paper, no way to dodge a share by leaving a write unanswered: every try that reaches etcd is counted first, and only etcd's own reply refunds it.
An outage can still count a few tries, since each gate counts its own, and holds the next back only once etcd has given up on one.

**Made-up machines, in protocol 7.** Two cures were weighed, and at first neither was built.

- **The fold pays only machines that were listed.** The ledger holds only a roster from each change of token key, so it would have to note every epoch's. Any epoch that it missed would cost honest volunteers their pay for good, which is worse than the bug.
- **The gate takes only tickets whose members a signed roster lists.** That loses no pay, since no committee starts on an unsaved ticket. Each gateway would leave its attempts' rosters in the ledger, or a gate that lacked one would hold an honest answer up. This seemed the one to build.

**The first was then built after all,** since it adds nothing to an answer's path. A registry leaves its roster in the ledger whenever that seats a new machine. The gate that takes it opens an empty payout for each (`ledger/payroll.py`). The fold pays only those, and adds all other shares into `accounts/unlisted`, so the audit still adds up. Charges from before the first such roster's end pay as they did, so an upgrade or an old backup loses nothing.

At first the registries left their rosters in the background, and every replica looked every 2 s. A review found that a machine then lost its pay if every roster that seated it was missed, as when an outage ended. So the steps now wait for each other: the gate opens the payouts before it passes the write on, and the registry gives the roster out only after that write. No roster can be missed.

**Tests.** `ledger/test_payroll.py`, and the former expected failure in `ledger/test_gate.py`, which now has a roster seat one machine first. Both failed with the fold's check taken out. `test_nobody_is_seated_before_the_ledger_has_seen_the_roster` fails if a registry does not wait.

**Cost.** A roster with a new machine comes out two reads and two writes later. Each registry writes up to one roster an epoch. Each machine that was ever seated keeps a key, even if it earned nothing, so a lender that keeps changing keys adds as many in each epoch as it has seats.

**Still open:** only 160 verdicts of the largest size fit a registry's pages.

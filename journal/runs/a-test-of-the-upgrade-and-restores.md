# A test of the upgrade, restores and receipts on seats

**Status: holds** for the commits of 0.7.0 that it names.

An independent test of [the switch](../decisions/the-switch.md), at 582f2c84. It read the code for faults, wrote a test that failed for each, and then mended it. It also ran the paths that [had never been run](../decisions/the-upgrade-and-restores-on-seats.md#what-was-run).

## What it found

| Fault | What it cost | Cure |
|---|---|---|
| A group whose first bundle was the upgrade's started with an empty seat | A federation of 0.4.0 that took in four new groups had three whole seats, and could never start. That showed after the last way back | It founds from the exports, like the others |
| Around a change of seats, a member counted the gateway's five signatures against the roster's seats | With eight in the roster it wanted six. The ledger takes the eighth only once six of the seven vote. So with two down every attempt failed, and still used a ticket | A member needs more signatures than may lie, which is three |
| A salvage refused a seat's disk unless its accounts added up | One spoilt record from an old ledger is on all seven disks. Everything since the last backup was then lost | The books and the replayed checkpoint are each checked. If both fail, the flaw is the ledger's, and the copy is taken |
| A bad sector in any one file ended a salvage with `OSError` | The same, though the other two parts had everything | That file counts as damaged |
| The office made a ledger that an export knew to lack confirmed writes | With three replicas, one early and one rewound, the third's seat refused, but the other six served. The office could not try again | The office refuses first, and names the export |
| Two exports that differed on a confirmed write were decided by their groups' names, if no third was given | A flipped bit got in half of the time | Refused |
| Two damaged exports of five put the three sound ones aside | The upgrade was refused, with no hint of which to leave out | Only two that agree with each other outvote a third |
| The reader of etcd's log passed over plain writes | A full replica of 0.5.0 or 0.6.0 makes one each second. If it was killed, its later revisions were one too low, so its export differed from the others' | They are carried out |

The tests are in `tests/ops/test_upgrade_with_new_groups.py`, `tests/ledger/test_exports.py`, `tests/ledger/test_salvage.py` and `tests/ledger/books/test_stamps.py`. [U-restores-1](../bugs/bug-u-restores-1-a-late-salvage-drops-live-pay.md) and [U-office-1](../bugs/bug-u-office-1-one-rotten-salvage-outweighs-the-rest.md) are narrowed, and their entries say what no restore can do.

**Why three signatures, and not more forwarded ones.** A gateway could wait for the sixth and seventh, but those are just the seats that are down. A quorum is needed to know that a reading is *current*. A receipt only says that a ticket *was* saved, and an honest seat signs that only after the block is decided. Two liars still cannot make one. The cost is that a former seat's key counts as a third liar for as long as a member holds a roster that names it.

## What held

| Tried | Outcome |
|---|---|
| `restore_drill.py`, plain and with all four options | Passed both times, with 15 and 24 answers |
| The real 0.6.0, upgraded by a restore from its backup and five salvages, as the guide's last resort has it | The same balances and payouts, and an old wallet was answered |
| The real 0.6.0 with changed keys in two replicas' databases, and a third stopped early | Upgraded, with the same balances and payouts |
| `backup_at_size.py` with 200,000 records, on four crowded cores | Copied in 13 s under load, and restored to accounts that add up. One batch took 4.9 s as a seat restarted, which was not tried on quiet cores |
| Five exports of 200,000 records from a real etcd, 132 MiB each | In processor time: 7.9 s to export, 14 s to check and compare, 6.4 s for the checkpoint, in 205 MB. So a ledger of 2 GiB should take about 5 minutes at the office, and again at each seat |
| 400 exports that one of five groups signed, with random extents and writes | None changed the ledger |
| Stale reads, forged refusals and forged lists of seats from two liars; receipts replayed across gateways, attempts and restores | Read, beside their tests. No way was found |

**A wrong guess.** etcd's alarm for a full disk was thought to refuse logged writes that the reader would then apply. But etcd 3.4.23 does not count the writes in a nested transaction, which is all that the releases sent, so it refuses none. A test now shows that. Its alarm for corruption does refuse them, and no release turned that check on.

**Not promised, and not mended.** An office that lies together with one old replica's group can give the seats three exports, of which the liar's is the longest.

## An independent check of the changed tests

It read the difference between cb6f1a1d and 582f2c84 for the lab's checkers, the fuzzers, and most files that changed. For the twelve files that went with etcd, it compared only the lists in [the switch's entry](../decisions/the-switch.md#the-tests-that-went) with the code that was deleted.

| Change | Verdict |
|---|---|
| `trial/exclusion.py` lets two dealers rest if both hosts called a check failed | Right, but too wide: any earlier attempt of those two hosts would do. It must now be this committee's |
| `trial/accounts.py` lets a committee start on the next ticket | **Weaker.** It also let one start on a ticket that was used long before, which shows a question for nothing. That is found again |
| "The revision does not tell whether a batch was empty" counts only the batch's own revisions | **Weaker,** since callers see the blocks' too. A test of the books now holds both the height and the revision to a constant. On real seats, see below |
| `census.py` excuses `ledger.etcd` | Exports come from other groups. Their decoders are fuzzed, and now their signed contents are too |
| The books' fuzzer has a replica that may write | No weaker. It asserts the same, and a separate test shows that a real replica writes nothing |
| `tests/support/folds.py` | It runs the product's own steps. The books' tests cover finding the keys, the wait of a key's life and the crowding, as the assertion that `test_retired_keys.py` lost did |
| The port fuzzer no longer plants forged records as a replica | Its subject has gone. Only an upgrade or a restore can bring one, and `test_gate.py` has those |
| An office on a home line had a line to each seat | Weaker, while it listed from all seven. A backup now fetches each piece once |
| A log that gives read errors had no test | It has one again, in `seats/test_disks.py` |
| `test_restart.py` sorts the old release's evictions; `test_probing.py` starts its own ledger | As strict |
| The outside check no longer retires the keys at its end | **Weaker** at 582f2c84: no fold was checked from outside. An amendment now does it, which this check did not run |
| `test_gaps_on_paper.py` lost six on certificates and diverted calls | Compared by name only. `test_membership.py` has a case for each kind |
| The rest that it read | Each went with its code, or asserts the same of seven seats |

**Can a caller tell an empty batch by counting blocks?** An issuer read the revision around each of 280 batches, in random order, on crowded cores.

| Tokens in the batch | An extra block, at 54706c26 | After proposers began to wait for their call |
|---|---|---|
| 0 | 22 of 120 | 0 of 120 |
| 1 | 31 of 120 | 0 of 120 |
| 20 | 7 of 40 | 0 of 40 |

The first column shows no clear link, and the second has nothing to count. The write's time still differs, as it did under etcd: the medians were 113, 120 and 152 ms, and the middle half of each spread over up to 35 ms.

**Tests that this check changed itself.** A receipt is forged with two seats' keys, and not four. "Accounts that do not add up are refused" is now tested on an old replica, since a seat's copy is taken. The expected failure of U-restores-1 is given the office's last rows, as the command gives them, and passes.

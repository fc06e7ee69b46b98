# The switch that waits

**Status: overturned.** See [the switch: the product on seven seats](the-switch.md).

**This entry is history.** [The switch](the-switch.md) has since been merged, and the product runs on the seats. Nothing below describes today's tree.

The new ledger's [books](the-books.md), [agreement](the-agreement.md) and [seats](the-seat.md) are in the tree, but **the product still runs on etcd.** The switch was built beside them. It was not merged, because the whole suite has never run on it and nobody independent has tested its upgrade or its restore. A fault in either would lose the accounts.

Three lines of work are in the history by `git merge -s ours`, so merging them again does nothing.

| Tip | Holds | State |
|---|---|---|
| bb7a2993 | Founding on seven seats, etcd deleted, the upgrade from stopped folders of 0.4.0 to 0.6.0, restores, receipts at committees (K-10), and their documents | The demo is exact, and the three real releases upgrade. 301 test files passed, on various commits. One fails, and 118 were not run for its entry |
| c2176aa3 | On top of an earlier part of that: the ledger's half of pay by attempt (K-4) | Five tests pass. No host or gateway makes a claim yet |
| e51adcd8 | Three trials of the seats in `tests/seats/trial_*.py`: power cuts, liars at a change of seats, and many links | Rough, and each was run by hand |

The first holds all the code of d08bb2a7. To take it up:

```sh
git diff --binary d08bb2a7 bb7a2993 | git apply --3way --index
make pin develop peers
```

Then read its entries `the-switch.md`, `the-upgrade-and-restores-on-seats.md`, `working-on-trust.md` and `pay-by-the-hosts-counts.md`. Each ends with what is left. In order:

1. Mend `tests/base/test_every_decoder.py`, and run the whole suite.
2. Have the changed and removed tests checked independently. Eleven files went with etcd, the lab's checker of exclusion was loosened in one case, and the outside check lost its last step, on payouts.
3. Have the upgrade, the restore and the receipts tested independently. A gateway forwards only five signatures, which may be too few just after a change of seats.
4. Run the storm, both drills, the baseline and the outside check on it.
5. `blindpair/ledger/` has about 8,900 lines there, where the goal is under 6,800.

That tip also mends four faults of the seats that the old tests found. They remain in this tree's seats, which no federation runs.

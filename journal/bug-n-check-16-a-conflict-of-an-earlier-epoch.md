# N-check-16: registries that lost their disks ignore a conflict of an earlier epoch

**Showed.** In the outside check at 111c932, a host signed a wrong output token and quit. No judge heard the case. After 20 s it was suspended, and not evicted, and its three honest fellow members were suspended with it for an hour. No answer was wrong, and none failed.

**Cause.** A question keeps the epoch in which it began, and this one was at least two epochs old. One registry had been wiped 25 s before the lie, and another had just come back from an old disk.
Such a registry gets only the newest roster from the ledger, and `Archive._take_conflict` drops any conflict whose roster it lacks. So only two of four passed it on, and [members speak](../docs/protocol/disputes.md#proof) only once a majority have.
Those two held the committee, and the one that had just started took their word as it [caught up](bug-n-check-1-a-wiped-registry-forgets-suspensions.md). That made a majority for the suspension.

**Test.** `test_registries_that_were_wiped_in_turn_pass_on_a_conflict_of_an_earlier_epoch`, in `tests/registry/test_catching_up.py`, has four real registries. Two are wiped, and it is expected to fail. With one wiped, it passed.

**Open.** No fix has been tried. A registry that starts could fetch the rosters that are still honoured from the others, since a majority has signed each.

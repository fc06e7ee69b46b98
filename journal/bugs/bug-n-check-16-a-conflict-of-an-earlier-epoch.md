# N-check-16: registries that lost their disks ignored a conflict of an earlier epoch

**Status: fixed.**

**Found by** the outside check at 111c932.

**Showed.** In the outside check at 111c932, a host signed a wrong output token and quit. No judge heard the case. After 20 s it was suspended, and not evicted, and its three honest fellow members were suspended with it for an hour. No answer was wrong, and none failed.

**Cause.** A question keeps the epoch in which it began, and this one was at least two epochs old. One registry had been wiped 25 s before the lie, and another had just come back from an old disk.
Such a registry got only the newest roster from the ledger, and `Archive._take_conflict` drops any conflict whose roster it lacks. So only two of four passed it on, and [members speak](../../docs/protocol/disputes.md#proof) only once a majority have.
Those two held the committee, and the one that had just started took their word as it [caught up](bug-n-check-1-a-wiped-registry-forgets-suspensions.md). That made a majority for the suspension.

**Fix.** Whenever a registry lacks a roster that it would still honour, it asks the other three for that epoch (`registry/missed_rosters.py`). That covers one that was only cut off, too.
A majority has signed each roster, so one answer will do. The asker chooses the epoch, by counting back from a roster that it has, so a liar cannot have an old one honoured again.

**Tests.** `test_registries_that_were_wiped_in_turn_pass_on_a_conflict_of_an_earlier_epoch`, in `tests/registry/test_catching_up.py`, wipes two of four real registries, and failed without the fix.
`tests/registry/test_missed_rosters.py` adds a registry that replays and one that forges.

**An independent review** found faults in the first version, now mended. A registry that had read only an old handover counted back from that, so a liar's answer made it drop the rosters on its disk (`test_catching_up.py`).
Asking needed room on disk, and ended a registry that had none (`test_missed_rosters.py`). A liar could have any number of rosters held for it unread (`bugs/federation/test_registry_port.py`), and could answer with 64 MB, where the limit is now 4.

**Cost.** A registry may send `Fetch` to another, on a link of its own. One that starts downloads a few rosters from up to three others. If nobody has one, it asks every second until that epoch would have been forgotten. All registries do so after a spoilt epoch.

**What remains,** as expected failures. An amendment skips an unknown number of epochs, so the last one before it cannot be named. To take whichever a registry offers would let one liar revive any old epoch. To take it on the word of two was not built.
An epoch that was spoilt has no roster, so the count stops there too. A restart during a draw can spoil one, and so can a lying registry.

**Since fixed** by [one for one](../decisions/one-for-one.md). A registry fetches whichever earlier rosters the others hold. `tests/registry/test_peers.py` shows it.

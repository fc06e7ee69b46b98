# V-limits-8, R-9: one unreadable file stopped every role of a group

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A group's `card.html`, which is only for printing, became another user's. Within 3 s the supervisor stopped the seat, the registry, the judge and the gateway, and it did so at each new start.

**Cause.** The supervisor guarded some of its steps, each by its own `suppress`. Any other error ended it: an unreadable record or configuration, a failed measure of the disk, or a process that could not be started. A settings file that could not be read counted as changed, which restarted its role.

**Fix.** Only a signal or an amendment stops a role. Every other step is a chore, which fails by itself, is logged once as `ChoreFailed`, and is tried again. A file that cannot be read is not a changed one.

With it goes half of V-ledger-5. A role's or the group's `config` with a flipped bit is told by its root's hash, and replaced by the latest copy that the bundle and the amendments prove (`ops/mending.py`). A copy that is later than all that the folder proves cannot be judged, and stays.

**W-models-2.** An independent test of this fix found one step outside any chore: at the start, a role's unreadable folder still kept all roles from starting. Such a role now counts as a duty, and fails by itself.

**Not done.** A role that hangs is not restarted. `status` names it.

**Test.** `tests/ops/test_supervisor.py`. The first script and its control pass.
A damaged `ledger-seats`, the other half of V-ledger-5, is replaced by the bundle's, or by a later one of the same ledger from another role's folder. Its test is `test_a_damaged_list_of_seats_is_replaced_by_the_latest_of_its_ledger`.

# U-operators-1: a bundle that is saved into the group's folder skips every check, and stops a restore

**Status: fixed.**

**Found by** an independent test of cd4dd2c5.

**Promises.** `group accept` refuses another federation's bundle, and one for an earlier ledger. Each repair in the runbook works (D44).

**Steps.** The office sends `federation.bundle`. The group saves it in its own folder, over the file of that name, and runs `blindpair group accept hazel/federation.bundle --dir hazel`. No guide says where to save it.

- A bundle of another office, with another genesis, is accepted with exit 0.
- At step 2 of a restore, the command exits with 0, but the replica does not start afresh. One such group of five is enough: the new ledger logs `wait_for_operator`, and `office restore` fails. By reading, the runbook's advice, to restore again, ends the same way while the group keeps its habit.

**Repeats.** `finds/operators/bundle_saved_in_the_folder.py`: 2 of 2. The control, with the files outside the folders, refused the first and restored.

**Cause.** `GroupFolder.accept` in `ops/group.py` remembers what it has accepted in a file with the very name under which the next arrives. So it compares the new bundle with itself.

**Fix.** A group keeps what it accepted as `accepted-bundle`. Its service copies an earlier release's file there as it starts. A replica also starts afresh when a closed ledger's authority is not the one that it has.

**Test.** `test_another_offices_bundle_is_refused_wherever_it_was_saved`.

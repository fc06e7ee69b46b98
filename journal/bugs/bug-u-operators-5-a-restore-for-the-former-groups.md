# U-operators-5: an office that has run no command since an amendment makes the new ledger for the former groups

**Status: fixed.**

**Found by** an independent test of cd4dd2c5.

**Promise.** Each repair in the runbook works (D44).

**Steps.** Give hazel's seat to maple by an amendment. Before the office's next command, kill every server, and start all but maple's, so that there is no roster. Run `office new-ledger`, while all four registries answer.

It exits with 0, with no warning. Maple's `group accept` exits with 2: "that bundle does not hold this group's application as it stands". Hazel, which has left, is in the bundle, and accepts it. By reading, a second `office admit` lets maple in, though no guide says so.

**Repeats.** `finds/operators/restore_by_an_old_configuration.py`: 2 of 2. In the control the office runs `status` once after the amendment, and maple accepts.

**Cause.** The office learns a configuration only from a current roster, and `catch_up` in `ops/office.py` hides its failure. A lost ledger means no roster. `close_ledger` then drops every application that its old configuration lacks.

**Fix.** `office new-ledger` asks every registry for its last roster, of whatever age, and a registry answers from its disk. If none answers, the office still goes by the last roster that it saw.

**Test.** `test_the_office_learns_of_an_amendment_from_registries_that_have_no_ledger`.

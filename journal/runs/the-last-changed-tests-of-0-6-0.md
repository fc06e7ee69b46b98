# The last changed tests of 0.6.0

**Status: superseded.** It is of code from before 0.7.0.

This independent review wrote none of the changes, but for the one test that it names. It read every test that changed between b6a51a88 and 4bffe37e. A verdict is from reading, unless it names a run.

## Is each as strict?

| Test | Verdict |
|---|---|
| `lab/test_checker`, `tools/test_outside_check` | Stricter. Cases that passed in silence must now be reported |
| `lab/test_simulation` | Stricter in the same way. Random seeds and trials still pass with known bugs, as they did before those had names |
| `test_audit_path` | As strict. The same 30 files keep the same bounds, and the whole list fails them (U-eased-2) |
| The ledger's tests in 5fde5ba3 | Stricter. Each keeps its check that nothing is lost, and may fail only by its new last assertion |
| `test_one_rotten_database_…_two_are_far_behind` | It waits longer for an answer, and then requires more: all five serve, and only the rotten one gave way |
| `client/test_leaving`, `client/test_hiding` | **Weaker on time,** stricter on hiding. No queued question must be decided within 267 s any more, and four long prompts no longer run side by side. That is the cost of [one question at a time](../decisions/one-question-at-a-time.md) |
| `web/test_replay` | The same limits, with the drift held at zero. Only Python's tests show that asking does not move a poll that drifts |
| `gateway/test_left` | Stricter: the same gateway must now prevent the loss |
| `test_a_client_that_understates_…` | It no longer requires that the liar is answered. In a run it was not, which is the fix |
| `tools/test_record` | As strict. The old outcome was U-offers-2 itself |
| `test_the_same_words_get_no_more_committees` | **Weaker:** it had been the only check of that hint. This review added `test_committees_whose_machines_have_left_…`, which checks the hint's value, though not through a client |
| `lab/test_tickets` | As strict. The first three seeds and every assertion stay, and a lie must still be told |
| `ops/test_limits`, `bugs/test_open_page` | Stricter. The latter's 1.03 periods are just above the drift's 1.025 |
| `ops/test_upgrade` | As strict for the new seat, which must still commit. The office now has to hear of that seat first |
| `bugs/ledger/test_one_bad_disk_too_many` | Stricter. One slow read could have made it pass by chance, and is now tried again |

## The checker for receipts

The copy (`journal/finds/record/check_record.py` at f22a852b) differs from the original only as [its entry](../decisions/a-checker-for-receipts.md) says, and the reasons hold. Its rule of pay is the protocol's, and it still compares pay with what honest askers read. It is laxer in two ways.

- An acceptance in an outage's first 3 s passes. A charge or any output does not.
- A record that a restore carries over replaces its earlier self. So tickets that the restore dropped are no longer counted in that record.

## Chance

No other test was found whose outcome turns on chance.

- **The starved network is deterministic.** Two processes, with fresh keys and different hash seeds, each failed 54 of 185. Every accepted ask ended at the same time in both.
- **The drift** breaks no old test that was found. The tightest are the waits in `client/test_admission_and_deadline`, whose times did not vary in 397 runs.
- Seven new tests with unseeded keys gave one outcome each, in 15 to 133 runs.

**Reading cannot clear these,** which use real processes in real time. None was run.

| Test | What a busy machine could do |
|---|---|
| `lab/test_changing_keys` | Pause one answer, with epochs of 5 s |
| `ledger/test_slow_disks`, at 0.25 s | Keep the other replicas' syncs above about 60 ms |
| T-ledger-3's and N-ledger-6's | Change the order of a recovery |

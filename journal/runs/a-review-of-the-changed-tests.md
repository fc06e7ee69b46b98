# A review of the changed tests

**Status: superseded.** It is of code from before 0.7.0.

An independent review read each change to an existing test, checker or promise between b2b8c582 and 74e63dd8, but for the generated vectors. The verdicts come from reading.

## Weaker

| Where | What was eased |
|---|---|
| `tests/support/one_write.py` | `save` and `read` had one try of 5 s, and now retry for 60 s. A replica that serves, drops out and returns now passes. The values are checked as before |
| `tests/ledger/test_faults.py`, growth to five | Each newcomer had to join exactly once. Any number of joins now passes, until the restart |
| `tests/client/test_question.py`, a second opinion | The comparison alone had to stop a lie. The replay now catches it first, so the comparison is not tested there |
| `tests/web/test_notices.py`, a pause | The seconds are read from the announcement, and no longer from the visible status |

The deleted tests of shedding required a full ledger to recover, with exact totals. At first their replacement did not. `tests/ledger/test_full_ledger.py` now does.

## In doubt

- N-clients-8's test lost its mark and keeps its assertion, now under fixed draws. But its fix lets one operator appear in the records of both halves, where D7 says that they share none.
- `tests/lab/test_collusion.py` requires a second opinion with no replay to fail on a forgery, but 7d611b12 no longer compares the two opinions. It was not run, and should fail.

## Follows from a fix

| Tests | Why the old ones could not stay |
|---|---|
| Shedding, in the ledger's, the federation's and the issuers' tests | They required paid tokens to be voided |
| Backups, and the restored federation | They required a restore to forget records. The allowed excess fell from 7 and 20 to 3 and 3 |
| The default second opinion, in both clients; six scenes, the excluded operators and N-clients-6's mark on the page | A model that cannot be replayed is refused, and the page has no second opinion |
| The wallet's "older roster" | They required the lock. Tokens and payments are still counted exactly |
| The library's earlier stream; a second try's temperature; a second question's own session | Each required the fault |
| Draws at sign-in, on the page and in real federations | The page draws at the first key, and a wallet begins with two tokens. The counts are still exact |
| A real write before a replica falls behind; databases sought in every folder | A copy can be checked against the former database, which is kept aside |
| A withdrawn name's invitation; the exit code of a stopped network's status | The new refusal is asserted too |

## As strict, or stricter

- Promises B1, D32 and D65 are stronger. The audit path is unchanged.
- The launcher's and the upgrade's pages no longer take time. `tests/web/test_slow_showing.py` covers that in three browsers, though with one fixed lot and a played gateway. Two more tests now check the answer's text.
- The interrupted stream, second tries on real models, freed pages on both followers, and swapped polls ask for more than before. So does N-ledger-8's expected failure.
- Sleeps became conditions in the tests of hiding and of write-offs. Clocks move by steps, or after the page is ready.
- The wrong clock spares gRPC's deadlines, which a really wrong clock would not upset. The recorder unpacks packed rosters. A cheater's lie is put down to the request whose word it changed.
- The rest follow new names and signatures, or add cases.

## New tests that could fail by chance

None was seen to fail by chance. Three others were mended, and a fixed bug's test that was still marked was removed.

- `tests/web/test_page.py` moves a stopped clock by exactly 15 steps. If two pass with no reply heard, the wait begins anew and the steps can run out.
- `tests/ledger/test_repairs.py` allows five revisions for a write that can make five tries.
- `tests/client/test_leaving.py` leaves tasks unfinished, which gives warnings when they are collected.

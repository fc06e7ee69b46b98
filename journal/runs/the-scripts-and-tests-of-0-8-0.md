# The scripts and the tests of 0.8.0

**Status: holds.**

All runs shared 32 cores with other work, at a load of up to 150. None of this is a measure of speed.

## The first scripts, before the fixes

Independent tests of f22a852b left 63 scripts. On 2798c002, 48 showed their bug, V-limits-2's could not run, and these 14 passed:

V-leads-1, V-leads-3, V-operators-1, V-ledger-6, V-books-5, V-clients-2, V-clients-4, V-clients-8, V-record-3, V-user-12, V-limits-1, V-limits-3, V-limits-5 and T-suite-3.

A pass there is not a fix. Several scripts go by timing, which the load blurs. V-limits-5 is one: a replica could tell a capped code's draws by the gap between two readings. Each bug's entry says what its script gave after its fix.

## What new tests found

| Subject | Finds |
|---|---|
| [The record of requests](the-record-of-2798c002.md) | W-record-1 to 4 |
| Operators' commands | W-operators-1 to 6 |
| The clients, and then their fixes | W-clients-1 to 10 |
| The fixes to imported models | W-models-1 to 4 |
| The fixes to the replicas | W-seats-1 and 2 |
| The fixes to gateways and issuers | W-gate-1 to 3 |
| The fixes to restores | W-restore-1 to 4 |
| The fixes to answers under way | W-answers-1 and 2 |
| The fixes to the page | W-page-1 to 3 |

**Every test of a fix found a bug in it or beside it.** The fixes of those later finds have their own tests, but no independent one.

Leads that nobody has run:

- After Stop, another question shares alternate polls with the stopped one.
- A gateway that stalls could probe where an answer's end token is.
- The page judges whether an answer was cut by the current model, which an amendment can change meanwhile.
- A letter can wait over 8 s behind a large roster on a slow line, which removes its host.
- Under a passing load, an answer in seven parts may be refused with no hint to retry.
- One control of W-clients-6 gave another text than the new model's, 8 s after an amendment. The old model had probably answered, but that was not checked.

## A reading of changed tests

An independent reading found two that had been eased. Both are mended:

- `test_crowds_of_claims.py` had stopped checking that everyone is answered.
- The tests of upgrades took any payouts once a late count had come. They now demand each machine's exact shares, changed only as those counts say.

It agreed that V-record-5's script cannot read the new rows of owners, and that V-user-12's can pass without a fix. Nobody else has read the changes to `test_backup.py`, `test_membership.py`, `test_retries.py`, `test_no_copies.py` or the tests of slow disks.

## Tests that had failed by chance

| Test | Repeats, each with new draws |
|---|---|
| [Slow disks](../bugs/bug-n-ledger-8-a-slow-disk.md) | 100 of 100 passed. With the old way of slowing syncs, 7 of 10 |
| J-63, random faults in `test_failover.py` | 600 of 600 passed, so its cause is still unknown |
| [Every cheater, with a judge dead](../bugs/bug-j-51-a-lie-that-nobody-saw.md), in the simulator | None of 286 seeds broke a promise but by D9. With the old checker, 6 of 146 failed |
| The same, on real processes | **17 of 18 passed** |

The one failure was B-3, a long wait, at a load of about 120. Just as the volunteers began to compute, two blocks of the ledger took 10 and 6 s, and a dealer fell silent too. No replica changed its state. That fits starved cores, but nothing measured them.

J-64 to J-71 were not repeated, and their causes are unknown.

## What whole runs of the suite found

| Failure | Cause | Mended by |
|---|---|---|
| With no volunteers yet, `status` said that no gateway answered | A gateway that hears nobody now tells its askers so, and the probe took that for its fault | The probe ignores it while the roster has no pairs. `test_probes.py` fails without that |
| A restore in `test_apart.py`, by chance | It expected the backup's accounts, and raced with the writes that are now sent again | It waits for the latest accounts |
| The wait of a follow-up in `test_keeping.py`, in 3 of 21 runs | By reading, the test moved the page's clock at two moments that it did not control | It moves the clock only after the page has shown each step. Then 12 of 12 passed |
| Two tests of backups | They expected a refusal, and an unreadable row, where a restore now merges and mends | They test both outcomes |
| A former replica seemed to be served | It now gets an empty reply, since it may ask who replaced it | The test tells that from blocks |

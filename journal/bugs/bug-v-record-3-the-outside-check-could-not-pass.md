# V-record-3, E-9, E-10: the outside check could not pass, and trusted the product's reading of the ledger

**Status: fixed.**

**Found by** an independent test of f22a852b, and a reading of what had been eased since 0.6.0.

**How it showed.** 7,334 of 7,341 events had no credit token, or another ask's. The checker made 3,428 false complaints, and could not have seen a second charge.

**Cause.** The recorder marked each event by its identity, and the client handed on a copy. That was mended first, with two of three other false alarms: an outage that the schedule only claimed, and output that was put down to an attempt that never started.

## What was left

| | Fault | Fix |
|---|---|---|
| The third false alarm | In a restore, a role started while it had no ledger, and exited. The steps also went by the clock alone, so on a slow machine the groups accepted before the office had restored | Each step waits for the one before, and no role starts until its group has accepted |
| E-9 | The accounts were read through `Store`, so a bug in a quorum's read would fool the checker too | `tools/books.py` reads every write from each seat's own SQLite file. Honest seats must agree, and each reading must be exactly their rows at its revision |
| E-10 | In `rewinds` and `two_bad_disks`, three sound holders of the last writes came back at once | One comes back late, and two stay away while it serves beside two rewound disks and two that were cut off. The act `lying-seats` has two liars |
| After a restore | A ticket that the backup lacked could be lost unnoticed, and one that its gateway sent again counted as a second charge | Both checkers demand every ticket back, and know a charge by its first entry, whatever its date |

The books are read from a copy of the file and its log. A second connection would hold up the seat's checkpoints, and leave files in a folder that is being wiped.
`Store` still gives the times at which the ledger could be read. Only the first checker holds its readings to the books.

**Cost.** None in the system.

**Tests.** `tests/tools/test_real_record.py` plants a second charge, a lost write, an overpayment and a late cheater in a rehearsal's record. `tests/tools/test_books.py` reads real books. [The review](../runs/checks-that-can-fail.md) has the rehearsals.

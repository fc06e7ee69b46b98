# V-ledger-7, V-ledger-1, S-3: the status took each seat's word that it served

**Status: fixed.**

**Found by** independent tests of f22a852b, and an independent reading.

**How it showed.** All seven seats said `serving` while three disks hung and no write was saved. So did a seat that no other could hear, and seats whose books differed, three against four. Nothing named a server whose clock was wrong (V-books-5).

**Fix.** A seat's own word can now only count against it (`ledger/health.py`). Each also reports what it has seen of the others, and a fault counts once three report it, so two liars can have nobody blamed.

| Fault | Who sees it | After |
|---|---|---|
| A seat cannot call out | The others do not hear it | 5 s for the office, 10 s for its own group |
| Its books stand still | The others had that height earlier | 20 s |
| Its disk hangs | Itself: one write to the journal has not ended | 10 s |
| Books differ, with no quorum | Anybody, by the checkpoints that seats have signed | The next checkpoint: hourly, or at a backup |
| A clock is over 20 s off | The office, for seats' servers; a group, for its own | At once |

The status names the seats at fault, and no longer those that merely lack a quorum. ReplicaCannotCommit and LedgerAtItsLimit follow the new states, and LedgerBooksDiffer is new.

**Why a hung disk is its own witness.** We first meant to have the others note a seat that shows no votes. But a sound seat with a slower disk may never get one in before the block is decided. And two liars can wake one honest seat alone, which would then accuse the idle rest. So a seat that lies about its own disk is still seen only when the ledger needs it.

**What remains.** Books that differ are seen only at a checkpoint, and an operator must mend them, since nobody can tell which side is right.

**Tests.** `tests/seats/test_health.py`. `test_the_status_names_mute_seats_hung_disks_and_books_that_differ` has real seats.

**The first script** of V-ledger-7, V-ledger-1 and V-books-5 each now passes, and so does its control. That of S-3 was not run again.

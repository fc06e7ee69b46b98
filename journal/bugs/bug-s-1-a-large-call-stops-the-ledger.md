# S-1: one member's large call stops the ledger on ordinary lines

**Status: partly fixed.**

**Found by** an independent reading of f22a852b, and a run of seven real seats.

**How it showed.** An issuer repeated a write of 5 MB that it may not make. With uplinks of 20 Mbit/s, no small write was saved in 45 s.

**Cause.** A call's signature and rights were checked only in its block. The proposer sends that block to six seats, on the links that carry its votes.

**What is fixed.** A seat checks the signature of a call over 16 KiB before it takes it for a block, and the rights of one over 256 KiB. A slow block is also [decided in the end](bug-s-2-a-slow-block-is-never-decided.md).

Nor does a seat take a call that is larger than its role can need: 1.1 MiB for a gateway or a replica, and 2.1 MiB for an issuer or the office. A block [takes no further call](../decisions/the-seats-under-overload.md) once it has 1 MiB, and whoever has had most of late goes last.

**What is open.** A registry must be able to write 4 MiB, and even 1 MiB takes 2.5 s to reach six seats at 20 Mbit/s.
The cure is to propose calls by their hashes, as every seat has them from the caller. It was designed and not built. A caller can give its call to the proposer alone, so a missing call must never be sent on the links that carry votes, and some rounds must leave large calls out. That changes when the agreement is sure to end.

**Test.** `test_a_call_of_5_mb_gets_no_block`, in `tests/seats/test_greed.py`. Its case `registry` is expected to fail.

**The first script** now saves 74 small writes in 45 s at 20 Mbit/s, and none fails. Its call is a forbidden one.

# S-1: one member's large call stops the ledger on ordinary lines

**Status: partly fixed.**

**Found by** an independent reading of f22a852b, and a run of seven real seats.

**How it showed.** An issuer repeated a write of 5 MB that it may not make. With uplinks of 20 Mbit/s, no small write was saved in 45 s.

**Cause.** A call's signature and rights were checked only in its block. The proposer sends that block to six seats, on the links that carry its votes.

**What is fixed.** A seat checks the signature of a call over 16 KiB before it takes it for a block, and the rights of one over 256 KiB. A slow block is also [decided in the end](bug-s-2-a-slow-block-is-never-decided.md).

**What is open.** A member can make a call of that size which it has the right to make, such as a comparison with a long value. A limit for each role would not do, since a registry must be able to write 4 MiB. The cure is to propose calls by their hashes, as every seat has them from the caller, and to fetch a missing one on another link. That was not tried.

**Test.** `test_an_issuers_call_of_5_mb_gets_no_block`, in `tests/seats/test_greed.py`. Its case `allowed` is expected to fail.

**The first script** now saves 74 small writes in 45 s at 20 Mbit/s, and none fails. Its call is a forbidden one.

# W-answers-2: a letter under the coming epoch had an honest partner removed

**Status: fixed.**

**Found by** an independent test of [the fix of V-answers-2](bug-v-answers-1-two-honest-hosts-rested.md), which caused it. No release had it.

**How it showed.** A cheater wrote a letter that named the next epoch. Its new partner was removed as gone in 6 of 14 epochs, though idle and on a sound line.

**Cause.** The letter came before the host had fetched that roster. The host dropped it, and so never said that it had read it.

**Fix.** A host acknowledges each letter as it arrives, whatever it holds. That is all that the registry needs, since it asks only whether the line carries letters. So no letter's content can make a host seem deaf, and nor can old mail after a restart.

**Cost.** A host that lacks a letter's epoch for 15 s can rest for not answering, as in 0.7.0. That takes the same two to be paired again in the new epoch, with a check open.

**Test.** `test_a_letter_that_comes_before_its_roster_does_not_make_a_host_deaf`, in `tests/registry/test_registries.py`. It fails without the fix.

**The first script** passes, in one run of six epochs. So does V-answers-2's.

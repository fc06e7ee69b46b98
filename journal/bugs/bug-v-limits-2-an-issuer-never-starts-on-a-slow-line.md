# V-limits-2: with 32,000 codes, an issuer on 30 Mbit/s never started

**Status: fixed.**

**Found by** an independent test of f22a852b.

**Cause.** At its start an issuer reads every group's list of codes. A page had up to 4 MB, all seven seats sent it, and the call had 5 s. Each new try was the same.

**Fix.** A page has two lists at most. If a copy still fails, though the ledger has just answered, the next try has four times as long, up to 320 s for a page. The same goes for the codes' hashes, and for later changes.

**Cost.** A start takes one more round trip for every two groups.

**Test.** `test_an_issuer_with_a_real_federations_codes_starts_on_a_slow_line`, at 30 and at 2 Mbit/s. The first script can no longer run, since it caps the codes of groups that hold a seat. With no caps, and on 12 Mbit/s to make up for the shorter lists, it passes.

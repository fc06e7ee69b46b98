# T-operators-8: `status` said that all was well while every question was refused

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** After a restore, the only gateway's group had not accepted the last bundle. No ask was taken, and `status` exited with 0.

**Cause.** It only dialled a gateway, and only asked an issuer for its key.

**Fix.** `ops/probes.py` sends an idle poll through each relay to each gateway, and reads whether that can serve. An issuer's directory fails while its last look at the ledger did.

**Test.** `test_a_gateway_and_an_issuer_that_run_without_the_ledger_are_named`.

**A registry** was at first still only dialled. It is now sent `Ready`, which it answers once it has next read the ledger. The same test cuts one off. That costs `status` up to a second, or five if there is no answer.

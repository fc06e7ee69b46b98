# T-leads-7: the same restore brought an evicted cheater back, or was followed by no roster at all

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The verdict came after the backup, and its two judges were lost with the registries. In two of three runs nothing was answered for 150 s after the restore.

**Cause.** A machine told a registry again only of its own verdicts.

The silence had another cause. It showed again in one of two runs of b2b8c582, on overloaded cores. The new ledger's history showed that it took about 150 writes in that time, and that the registries had called for epoch 9. Their first receipts came together with their wishes for epoch 10: a step took longer than the 10 s after which it is given up. Every epoch had the same 10 s. That run had also gone 188 s without a roster before the restore.

**Fix.** That of [T-leads-2](bug-t-leads-2-a-restore-undid-a-withdrawal.md). And a step is given up only once it has also had eight readings of the ledger. Doubling its time after each failed epoch was tried first, and made a quick ledger recover later than `tests/registry/test_liar.py` allows. The first guess was that the registries had signed an old epoch again, which the machines refused. Their logs showed no roster at all.

**Test.** `test_one_services_disk_brings_everything_back`, in `tests/registry/test_never_back.py`, and `test_a_roster_is_signed_though_every_round_outlasts_the_usual_patience`, in `tests/registry/test_agreement.py`.

**Cost.** On a slow ledger, an epoch that cannot finish is given up later.

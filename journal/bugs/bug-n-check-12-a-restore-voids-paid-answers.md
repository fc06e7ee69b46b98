# N-check-12: a restore voids the answers that were paid for and unfinished

**Status: fixed.**

**Found by** the outside check, in its act `restore`.

**Showed.** In the outside check's act `restore`, 22 accepted asks failed with "the credit token buys no more" at 03174ab. At e15d0f4 there were 18, and at 1a87b0b 16. All were under way when the three replicas were lost. To ask again takes a new token.

**Cause.** A backup cannot know which tokens were spent after it, so a restore retires every token key. That voids the tokens of unfinished answers too.

**Test.** `test_a_paid_answer_outlives_a_restore_of_the_ledger`, in `tests/bugs/outside/test_stranded_answers.py`, is expected to fail.
Since [N-credit-7](bug-n-credit-7-a-key-retired-in-mid-answer.md), it is the ledger that refuses such a retry. So the test now raises its stand-in ledger's floor, as a restore does.
An independent review found that as strict as before. The stand-in refuses what `ledger/metering.py` refuses, and the test fails in the same way if the records are dropped too. `tests/ledger/test_backup.py` shows a retry refused on real replicas.
In one run of a real federation, a second try after a restore was told that its token bought no more. One before the restore went on with its token.

**No fix keeps both promises,** if the gateway has restarted too, as in the test. Take two tokens that were charged after the backup: one had 50 of its 300 output tokens, and the other all of them.
Only their holders know which is which. Any proof of a charge that the first has, the second had too at its 50th output token, and can show alone. So to give the first its 250 gives the second 550, past the length plus 128.

A gateway that outlived the restore does know, for two minutes. It could write its records anew, but under a key that is retired, and it cannot know what another gateway had sent on the same token.

It takes the loss of a majority of the replicas' disks, which the ledger is not meant to outlast.

**A proof for one case, and no attempt at the other,** by an independent review. The argument is sound if nothing that counted the output survives, and a retry can be for any question ([H2](bug-h2-one-token-bought-eight-answers.md)). That is the test's case.
It does not cover a gateway that lives through the restore, nor one that kept its counts on a disk, which none does. For those nothing had been tried. Any such fix would also have to square with the promise that a restored backup honours no spent token.

**Tried, and failed.** In the rehearsal, with real gateway cores, each gateway kept the last record that it saw and wrote it into the restored ledger. The replicas' gate was not changed or run.
Each rule met eight honest answers, with the ledger away for 25 s, and a thief whose first gateway had lost the ledger while a second gave it a whole answer. Its bound is 428.

| A copy is honoured | Answers saved if gateways live | If they restart | The thief's most |
|---|---|---|---|
| never, as now | 0 | 0 | 300 |
| on one gateway's word | 8 | 0 | **600**, once the second gateway has restarted |
| once every gateway has given its own, and none has restarted | 6 | 0 | 348 |
| once every gateway has given its own, from a disk | 8 | 8 | **600**, if the second comes back with an old disk |

So two rules honour a spent token. The other kept the bound, but would save nothing: a new ledger has a new authority, and the new certificate restarts every gateway. The outside check's act restarts them too, so its case is that of the proof above.
Even if gateways lived, no rule finished an answer in its first try once the ledger had been away for 90 s. A restore takes two bundles that people pass round, and a later try is a spent token shown to a restored ledger, which we promise not to honour.

**Closed in 0.5.0** by [a restore that keeps the token keys](../decisions/a-restore-keeps-the-token-keys.md).

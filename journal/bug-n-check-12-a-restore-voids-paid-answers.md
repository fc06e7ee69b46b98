# N-check-12: a restore voids the answers that were paid for and unfinished

**Showed.** In the outside check's act `restore`, 22 accepted asks failed with "the credit token buys no more" at 03174ab. At e15d0f4 there were 18, and at 1a87b0b 16. All were under way when the three replicas were lost. To ask again takes a new token.

**Cause.** A backup cannot know which tokens were spent after it, so a restore retires every token key. That voids the tokens of unfinished answers too.

**Test.** `test_a_paid_answer_outlives_a_restore_of_the_ledger`, in `tests/bugs/outside/test_stranded_answers.py`, is expected to fail.

**Not fixed**, and not tried. To honour such a token on its holder's word would honour spent ones. It takes the loss of a majority of the replicas' disks, which the ledger is not meant to outlast.

# G8: an amendment that shortened the deadline killed running answers and their tokens

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** A retry in the new epoch failed after 14 s, with "the credit token buys no more".

**Cause.** The client keeps its first deadline, and the gateway called any longer than the epoch's malformed.

**Fix.** The gateway cuts `left_s` to the longest deadline of any epoch that it keeps, and never refuses it.

**Test.** `test_an_amendment_that_shortens_the_deadline_fails_no_answer_under_way`.

**Cost.** None.

**An independent review** read the fix, and found no hole. It ran no new attack on it.

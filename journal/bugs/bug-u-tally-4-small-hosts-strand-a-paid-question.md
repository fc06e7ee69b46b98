# U-tally-4: small hosts strand a paid, long question that loses a member

**Status: open.**

**Found by** [an independent test](../runs/finds-tally.md).

**How it showed.** Six of 18 volunteers lent 200 MB, and one member was paused. Of 32 accepted long questions, four failed, and failed again while new ones were answered.

**Cause.** That of [K-38](bug-k-38-small-members-cost-a-committee.md). A committee that can never run the job keeps one of the question's three places for ten minutes.

**Open.** No fix has been run. If a gateway's word freed a place, it could refuse until it saw its accomplices. So the draw needs each machine's memory from the signed roster. That changes the odds in SECURITY, since colluders would claim much of it.

**Test.** `test_a_paid_long_question_outlives_a_host_though_some_others_are_small`, in `tests/bugs/test_open_committees.py`, is expected to fail.

**The client cannot mend it alone.** If it dropped a committee on a gateway's word, the gateway could have it name one after another. On a small host's own signed word, each accomplice would buy a further committee, and keep its seat. So the memory must be in the signed roster, for the draw to go by.

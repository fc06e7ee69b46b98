# N-clients-11: a second run that waited for a crowd paid again

**Status: fixed.**

**Found by** an independent review of the clients at 5b0d5bf.

**Showed.** `ask --min-crowd 2` failed, and was run again 500 s later. The crowd came at 630 s, and the question took a second token.

**Cause.** A run takes a failed question over only when it asks. The first run's process heard nothing of the second, and ended after its ten minutes.

**Fix.** While it waits, a run tells the folder's other processes so every 30 s. One that has those words stays for two minutes more.

**Test.** `test_a_run_that_waits_for_a_crowd_keeps_its_questions_credit`, in `tests/bugs/clients/test_handing_over.py`, which fails without the fix.

**Cost.** The earlier process, with all that it remembers, stays until two minutes after the wait.

**An independent review** saw one token used in the real case, and with a wait of 630 s, a second opinion or two waiting runs.

**What remains,** as an expected failure. A process that stays past its ten minutes has no mark. If it is stuck just then, the waiting run pays again. To prolong the mark would keep every other question out of the folder after a kill.

**Closed in 0.5.0** by [one agent for each folder](../decisions/one-agent-for-each-folder.md).

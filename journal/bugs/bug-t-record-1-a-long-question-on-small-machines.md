# T-record-1: a question of over about 1,150 bytes is charged and never answered if each of its committees has a member that lends under 400 MB

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A question of over about 1,150 bytes is charged and never answered if each of its committees has a member that lends under 400 MB. It was also found as T-answers-5 and K-38.

**Cause.** An advert counts seats for the usual job, and an `Ask` has no prompt's length. The member says that it is full only after the charge.

**Fix.** [The gateway knows what a job needs](../decisions/what-a-job-needs.md), and what memory each member has left. The threshold of 400 MB is gone: a machine records the long jobs' scripts if they leave it a seat. So 230 MB deal for any job of `tiny`, and 300 MB host any. An answer is not split if its last part could never run. A refusal names an answer's length that fits, or else a prompt's.

**What failed.** At first 200 MB dealt too. Recording those scripts then took a real process to 209.5 MB, which `tests/volunteer/test_memory.py` showed.

**Tests.** `tests/volunteer/test_means.py` and `tests/gateway/test_what_a_job_needs.py`.

**Cost.** A machine of 230 to 400 MB gives 25 MB to those scripts, which can be its spare seat.

# T-record-5: admission ignores volunteers' upload limits, so on slow lines a long answer is accepted and then runs out of time

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Admission ignores volunteers' upload limits, so on slow lines a long answer is accepted and then runs out of time. It was also found as T-answers-12.

**Cause.** An idle host's promise counts only round trips and processor time, and a dealer promises nothing.

**Fix.** [Admission counts each member's bytes against its line](../decisions/what-a-job-needs.md). And what is admitted now runs. A partner is given the time that a long prompt's frame can take, and part of a frame is a sign of life. Those frames no longer hold up the chunks that the same machine deals for others.

**What failed.** At first that sign of life cancelled the excuse for our own rest, and so brought T-answers-11 back. The original script showed it, and that bug's test now does.

**Tests.** `tests/volunteer/test_means.py` and `tests/gateway/test_what_a_job_needs.py`.

**Cost.** A partner that answers pings but stalls just after a frame of over 1 MB is noticed up to 20 s later.

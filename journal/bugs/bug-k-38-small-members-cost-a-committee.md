# K-38: a long prompt lost a committee to each member that lent under 400 MB

**Status: partly fixed.**

**Found by** a reading of b2b8c582.

**Cause.** That of [T-record-1](bug-t-record-1-a-long-question-on-small-machines.md). Such a machine refused every long job, though a dealer holds only 19 MB for one.

**Fix.** 230 MB now deal for any job of `tiny`, and 300 MB host any.

**Test.** `test_it_runs_a_long_job_if_and_only_if_the_gateway_expects_it_to`.

**What is left.** A dealer of under 230 MB, or a host of under about 290, lacks the memory, and still takes one of the three places, but no credit or ticket. [The draw does not avoid it](../decisions/what-a-job-needs.md).

`test_small_hosts_take_none_of_a_long_questions_places`, in `tests/bugs/test_open_committees.py`, is expected to fail, and shows what is left.

# G7: a request was refused, and then charged

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** A relay held back a copy of a submission, pushed its refusal out of the gateway's table with others, and then delivered it.

**Cause.** The gateway forgot the refusal, but still honoured the `run` that the submission named.

**Fix.** Refusals are kept by run. A full table begins a new run, and the table before last is dropped together with its run.

**Tried first.** One table, cleared with a new run. Everyone who was submitting just then had to assume a charge, and lost the free refusal; `test_memory_is_bounded` showed it.

**Test.** `test_a_refusal_stays_free_however_many_others_follow`.

**Cost.** None: two tables of 50,000 in place of one of 100,000.

**An independent review** read the fix, and found no hole. It ran no new attack on it.

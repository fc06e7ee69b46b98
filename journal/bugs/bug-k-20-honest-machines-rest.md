# K-20: false complaints rest honest machines for an hour: 5.3% of them by one group

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** False complaints rest honest machines for an hour: 5.3% of them by one group.

**Cause.** A complaint rests both parties without proof.

**Open.** No fix has been run. `test_a_complaint_without_proof_keeps_no_honest_host_from_work`, in `tests/bugs/test_open_committees.py`, is expected to fail, and shows it.

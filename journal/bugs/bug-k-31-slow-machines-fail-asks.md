# K-31: accepted asks fail when machines slow down: 11 of 1,279 in starved runs

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** Accepted asks fail when machines slow down: 11 of 1,279 in starved runs.

**Cause.** Not traced.

**Open.** No fix has been run. `test_when_nine_tenths_are_taken_all_who_were_accepted_finish`, in `tests/gateway/test_surge.py`, is expected to fail: 54 of 185 do not.

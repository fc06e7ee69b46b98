# T-leads-5: a paid question was forgotten in a long outage, though its asker kept asking

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With no relay, it was asked again after 20, 40 and 55 minutes. After 70 it was answered, for a second credit.

**Cause.** A try that found no roster failed before it renewed the question's hour.

**Fix.** Every try at its words renews the hour, however early it fails.

**Test.** `test_after_tries_that_found_no_roster_for_over_an_hour`, in `tests/client/test_second_try.py`. The finder's script moves only Unix time, so it no longer shows anything.

**Cost.** None.

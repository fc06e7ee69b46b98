# N-steady-1: after a sleep that outlasts its session, the page says 10 s for a pause of minutes

**Status: fixed.**

**Found by** CI, on 5daa205b: `test_a_pause_for_the_next_ticket_says_how_long_it_is` got `paused` for `pausedLong`.

**Cause.** The page's. The test moves the steady clock by 130 s, as a sleep does. Its session lasts about 75 s, and then lingers for a drawn time of up to 180 s. So about three times in ten (calculated) the session is over when the page wakes. The poller then stopped each request as "hung up", with the default hint of 10 s, and never let it look at the time. The asker was told to try again in 10 s, though the next ticket opens in two minutes. The Python poller looks at the time first.

**At will.** With every lot forced low the old test failed (1 of 1), and with every lot high it passed (1 of 1).

**Fix.** The poller lets each request check its time before it hangs up. It costs nothing.

**Test.** The same one, at both ends of the lot. The low one failed without the fix. It also waits until the page has heard a refusal. Before, it counted two submissions, which may be one that was sent twice.

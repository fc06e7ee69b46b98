# Registries for ten thousand

**Status: holds in part.** See [a draw before a crowd](a-draw-before-a-crowd.md).

**The problem.** At ee594123 four registries took 127 s to list 2,500 stand-ins, on starved cores. They signed no epoch in the 93 s after they all restarted, and [collapsed at 10,000](../bugs/bug-k-25-ten-thousand-volunteers.md). Every machine and client fetched the whole roster at each epoch.

**The goals** were to list 10,000 within 90 s, to remove no living one, and to sign an epoch within 30 s of a restart. The first was met in one run of three, and the last was missed. [RESULTS](../../docs/RESULTS.md) has the runs.

## What each change gave alone

Processor time, on three busy cores. Treat it as good to a third.

| Change | Before | After |
|---|---|---|
| X25519 in place of P-384: a handshake, both ends | 9.5 ms | 2.8 |
| And no authority's certificate | 2.8 | 2.0 |
| A join looks at its operator's machines, not its group's: 10,000 joins in 8 groups, with their signatures | 9.2 s | 2.1 |
| An address is matched to its veil once: an opinion on 10,000 | 100 ms | 43 |
| The same, for a wish | 110 ms | 55 |
| A frame that is one record is handed over as it is: a heartbeat, among 8,000 links | 34 µs | 28 |
| Opening a roster of 2,500, and of 10,000, in Python | 28 and 195 ms | 18, and 85 to 123 |
| Taking a later version of it | 7.7 and 35 ms | 0.8 and 2.6 |
| Opening one of 10,000 in the page's code, under Node | 175 ms | 120 |

These were not measured alone:

- **The door counts only strangers.** At 100 a second, 10,000 took 100 s whatever the processor. A higher rate for all would let one stranger fill every link, so a caller gives its turn back once it has enrolled. Gateways do the same for volunteers.
- **Two handshakes begin in each turn of the loop.** With a hundred at once, a starved registry took 63 s to sign an epoch of 11 machines. Afterwards one with a seventh of a core let in about 25 a second, and signed in 20 s meanwhile. The first run had 2,500 stand-ins and the second 1,000.
- **A dropped link is excused while the door turns callers away,** by 1 s for every 50 without a link. To excuse it for as long as the door is full would let any stranger keep the dead listed. A group that drops its 1,024 links and floods most registries can still delay the removal of the dead by 20 s. Verdicts do not wait for this.
- **A restarted registry waited for arrivals to stop,** which under churn they never do. Now only listed machines count. It also saves what it has found, and votes by that while a crowd comes back.
- **Patches.** In a test with a tenth of the keys new and 2.5% of the machines replaced, one is under 15% of the listing. An earlier design put the old listing's digest in the path, which would tell a relay which one each client holds. `/patch` names nothing. A relay learns only that a client which then fetches the whole roster had missed an epoch.
- **One task tells all volunteers,** each address is worked out once an epoch, and a listing stands for 1 s for every 500 machines, not 250.

## What stands in the way

With nobody arriving, four registries agreed on 10,000 in 14 s on three cores: 4.5 s to write a vote of 4 MB to the ledger, 3.5 s to read the four, and 1 s to derive the listing. On 32 cores, the run that took 57 s began its draw after the crowd had come in.
In the other two a draw began amid the crowd, and the next listing came 60 to 80 s after the last. After the restart one epoch was given up. We have no profile of those runs. The likely cause is that a draw is a hundred or so ledger calls in a row, each of which waits for many turns of a full loop.

Wrong guesses:

- That pacing the door by turns would be enough to keep a draw quick. It was on a starved core with 1,000, and not with 10,000.
- That with patches a machine could turn to the next registry after 6 s, not 20. A first listing is still whole, and 10,000 of those are 3.6 GB for each registry, so this may have doubled the load. It is 20 s again, which has not been measured.

To try next, in this order: give no turns back at the door during a draw; pace whole listings, as 93834844 did; send a vote as its difference from the last; shake hands in other threads.

## Not changed

- **The dead leave no sooner.** A registry could dial a volunteer whose link has dropped, and call it gone at once if that is refused. But one that restarts within 4 s keeps its place today, and would lose it.
- **After everything restarts** for 10 s, answers among 8 volunteers still paused for 23 to 25 s, on three crowded cores. A registry had its roster 3 s after the first seat's start. The rest was not traced.

The old registries with the new benchmark, against which these were timed, are in the history as 44718448.

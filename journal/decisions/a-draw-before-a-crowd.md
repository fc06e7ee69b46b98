# A draw before a crowd

**Status: holds.**

**The problem.** With 10,000 volunteers, four registries took 57 to 197 s to list them, and 90 s to sign an epoch after a restart ([K-25](../bugs/bug-k-25-ten-thousand-volunteers.md)). The goals are 90 and 30 s. A draw among 10,000 is under 2 s of a registry's processor time, so the rest was waiting. [RESULTS](../../docs/RESULTS.md) has the last runs.

10,000 stand-ins do not fit on four cores, so each cause was traced in a smaller model: 1,200 to 4,000 stand-ins, sometimes beside thousands of machines that existed only in the registries' memory. Each figure below is of one run, on busy cores.

## What was found

| Cause | Change | Before | After |
|---|---|---|---|
| A ledger call takes a dozen turns of the loop, and in a crowd each turn has handshakes | While it works on a listing, a crowded registry lets in only 8 a second | A draw amid a crowd took 33 s, with 1,500 of 4,000 in | 8 s with 850 of 1,200 in, together with the next row |
| A registry read back its own vote twice, read each page before replacing it, and wrote one page a call | It reads only the others' votes, and writes four pages a call. Each call compares the slot's key | For 10,000, by count: 26 MB or more from each seat, and 34 calls to write | 13 MB, and 10 calls |
| Heartbeats were read in every turn, so turns grew without bound as the core filled | Beyond 500 links they are read every 50 ms | At about 21,000 heartbeats a second, one ledger call took 4 to 9 s, and a vote timed out | 0.02 s, on 0.58 of a core |
| A machine gave its first registry a time that followed the size of its *last* listing. For the first large one that was half a second, so it asked all four. Addresses had the same fault | A registry says the size, and sends one listing a turn | Up to 58 GB for 10,000, by count | 14 GB |
| After a restart, a judge that was still at the door was in the vote twice: from the saved findings, and from the last votes. That made the vote void | It is there once | The likely cause of the epoch that [was given up](registries-for-ten-thousand.md) | A test |
| Services and other registries called again as seldom as volunteers, and a full door takes one caller in ten | They call four times a second | Not measured alone | |

Two smaller faults went too. Strangers that came and went counted as waiting at the door, which kept the dead listed for longer. And a restarted registry stopped voting by its saved findings once the crowd had passed, until 8 s of quiet.

**The benchmark had a fault of its own.** Its four registries shared one certificate, and a seat gives each holder a sixth of its time. They now have one each, in the old registries' runs as well.

## A wrong guess

We took the first two rows, and the last two, for the whole cure: 1,200 stand-ins were listed in 30 s, and had an epoch 19 s after a restart. On 32 cores, 10,000 then took **116, 128 and 51 s,** and the one restart **68 s.** The old registries took over 150 s twice, and 60 s, in the same turns.
Every slow draw there came after the first large listing, or among 10,000 links. Small models have neither. That led to the third and fourth rows.

## What stands in the way

With all of that, 10,000 were listed in 108, 54 and 53 s, and had an epoch 18, 63 and 65 s after a restart. The one quick restart came 20 s after a listing that went out as a patch. The two slow ones came 20 s after the first large listing, and so did the wait in the slow start.
So the likely cause is still that first listing: 14 GB, and 4 GB of addresses. Either links drop meanwhile, and the saved findings then lack over 1% of the listed, or volunteers are still fetching it as they come back. We have no trace of those runs. To try next: log how many links drop, limit the listings' bytes a second, and keep a finding for as long as its machine is listed.

## Not done

- **Links in workers.** A newcomer costs a registry about 5 ms, of which 40% is its two TLS handshakes. So one core takes in 200 a second, and 10,000 in 50 s. Threads or workers could cut that, but the waiting was the larger part.
- **Votes as differences.** Each vote still carries every enrolment through the ledger: 4.3 MB, four times an epoch. A difference from the last listing would not help a first one, and a registry that had lost that listing could not read it.
- **Each registry leaves the roster in the ledger,** and each seat opens it four times. On starved cores that took 2 to 3 s of a draw, and held other calls up for as long.
- **Slower heartbeats.** A volunteer is removed after 4 s, so one that beat every 2 s would be removed by a pause of 2.

## Overload

`bench arrivals` offers one registry newcomers at a fixed rate. Refusals took about a twentieth of its time at five times its capacity. A first run with epochs of 45 s did only 70% of its best there, because one stage had a draw, with the door held.
More *standing* machines than its 11,000 were not tried.

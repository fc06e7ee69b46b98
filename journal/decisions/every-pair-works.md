# Every pair works

**Status: holds in part.** See [slow pairs, judged against the others](slow-pairs-against-the-others.md), and [a burst at the gateways](a-burst-at-the-gateways.md).

**The problem.** At [the peak](../runs/where-the-time-goes.md#what-now-stands-in-the-way), 250 of 1,261 pairs worked until their batches reached 36, which alone takes 40 s.
[The reserve](fuller-pairs.md) was there only to save processor time. It protected nobody: it gave colluders a smaller sample to be lucky in, and a gateway the choice of ending it.
Gateways had two faults too. A newcomer that one refused tried no other, and one rise kept all six open for an hour.

## Pairs

| Option | Why not |
|---|---|
| Bring the reserve in by the pace, at a batch of about 8 | By arithmetic, 300 a second fill 250 pairs that far in 7 s. A version must then be signed, and clients hear of it within 15 s, by when the batch is 25 |
| Bring it in by steps | Each step is another choice for whoever can make load |
| **No reserve, below `max_pairs`** | Chosen. Nothing can come in late, the odds of a quiet day fall, and U-eased-3 cannot arise |

**A trap.** We took the odds for unchanged, since the reserve was a fair sample. But the caps also held within the first 250 pairs, which cut off a capped group's lucky draws. So two such groups read 2.36 and 2.39% with the reserve, and 2.56 and 2.67% without, in two counts of 40,000 questions.
A group may now have only nine tenths of its share of the hosts, which gives 2.23 and 2.21%. That also holds at the peak, where it used to have the whole.

**It costs processor time at a light load.** With 12 real volunteers and 1.4 asks a second, they spent 0.75 core-seconds on an answer as three pairs, and 1.05 as six. That is one run each, and the other roles were a quarter dearer in the second too, so the machine explains some of it.
Groups that would rather save that can lower `max_pairs`.

## Gateways

- **The load is the paid answers under way,** by each pair's lower word. Before, work that a gateway had sent on trust counted too.
- **One opens for each 3,000, and not 2,500.** By our fit to the run's busiest gateways, so many take 80% of a core. So 300 a second need three.
- **The peak is remembered for 90 s, and registries renew the listing to close one too.** A session that is already at a closed gateway stays there, in ever smaller batches. That was so before, but it now happens more often.
- **A new session passes over a full gateway.** The client draws the next, and takes a standby only once all open ones have said that they are full. It does so only on a busy day, or it would be alone there.

Counting questions a second would follow the linking better. But a gateway's cost is mostly polls, and between homes each answer makes twice as many.

**Not mended: a session that was placed earlier does not move,** so its question can be refused while another gateway has room. New sessions keep away meanwhile, which makes room for it.
If only askers moved, a relay would see who they are. If a random part of all sessions did, hosts would see whose answers went with them. And the lab gives each ask a new session, so it cannot show a crowd that came online a minute before it asked.

## At full size, on a made-up clock

The study `tests.gateway.peak_study`, since fitted again, played 20 s at 190 asks a second, and then 300 s at 300 with a fifth in bursts, on 2,500 volunteers and six gateways. The old rules ran in the same study, at f061cf8b. These are seeds 0, 1 and 2.

| | Before | Now | Goal |
|---|---|---|---|
| Median, s | 29.2, 29.2, 29.2 | 28.2, 28.2, 28.2 | |
| p99, s | **48.2, 47.2, 47.2** | 38.2, 38.2, 38.2 | 40 |
| The same, from 20 to 95 s | **51.2, 50.2, 50.2** | 38.2, 38.2, 39.2 | |
| Refused, % | 0, 0.33, **1.60** | 0, 0.01, 0.00 | under 1 |
| Linked by guessing, % | **1.04, 1.03, 1.07** | 0.83, 0.81, 0.92 | 1 |
| Most gateways open | 5, 5, 5 | 4, 4, 5 | |

**The study is kinder than the real run,** where the old rules gave 59.5 s, 6.3% and 1.26%. In its calm they give 38.2 s, where the real calm gave 40.8. So **a real p99 should now be about 40 or 41 s,** less whatever faster retries and a cheaper engine give.
Times come in whole polls. Seed 0 had a cheaper gateway, which we then fitted to the busiest real ones. The changes were not run one by one. Pairs give the time, since no gateway's load slows anything here.

On real processes, 16 stand-ins and three gateways of 100 seats were offered 3 asks a second. The second gateway took questions from about 30 s on, and all 240 finished. Stand-ins now slow with their batch: at about 11, the median was 33.6 s.

## Starved hosts: no rule is free

They make about half of the study's slowest 1%, and retries the rest. Passing over them took the p99 from 38.2 to 37.2 s, with seed 2, and raised the share read by a hundredth. It stays off.

Colluders can always pass for the best of the honest. So whatever gives a slow pair fewer questions gives them more, unless those questions go nowhere.

| Option | Why not |
|---|---|
| Pair the slow with the slow | Colluders would pose as slow, to meet |
| Replace a slow pair by another of the same groups | It keeps each group's share, but not that of colluders within the groups |
| Pass over only the pairs whose answers would be moved anyway | That is free, but only for those that miss 60 s |
| Let the dealers of a slow pair host | The same four see the question, but two dealers could then read it. Nor are they linked |

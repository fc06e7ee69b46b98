# Coming back sooner

**Status: holds.**

`blindpair bench failures` kills real processes under load, and checks every answer. These are single runs with 20 volunteers, 20 ms apart, on four busy cores. [RESULTS](../../docs/RESULTS.md#failures) has the last ones.

## After everything restarts

**The problem.** Answers paused for 24 s when every process was killed. Ten of those are the outage itself, so 14 were to be explained.

| Seconds after the processes start | At f061cf8b | With the lab mended |
|---|---|---|
| A registry has read its roster from the ledger | 2.7 | 1.5 |
| Half of the volunteers have prepared their model | **7** | 1.2 |
| A gateway can serve | after 7.5 | 2.2 |
| The first output | 10.2 | 4.8 |
| A new question is accepted | 18.0 | 12.4 |
| The median pause, with the outage | 23.2 | 16.3 |

**Most of what was cut was the lab's own.** A volunteer takes 1.2 s of a core to count its model's sizes, and twenty did that on four cores. The lab's fork server now counts once. A real volunteer has a core to itself, and starts in 2.8 s: 0.7 to import, 0.8 to record its scripts, and those 1.2. We had guessed at the ledger and the registries, but the ledger serves within a second.

**The limit** for running answers is about 8 s on real machines: 2.8 for a volunteer, 1.5 for two polls, 0.75 for the batch, and 3 to read the prompt again. The lab skips most of the first, and got 5 to 6 s.

**New questions wait 10 s longer, on purpose.** A restarted gateway keeps room for the answers that were lost, and after a total restart no volunteer can tell it how many those are.

**A power cut is slower,** since it also loses every sealing key. A new listing came after 7 s, clients had it by 10, and the first output came at 12.6. Nothing here reaches [U-locks-2](../bugs/bug-u-locks-2-a-reboot-needs-the-registries.md): only a majority of registries can give all clients the same new key. A spare key on the disk would let a relay steer clients to a key that a thief can find.
Nor does it reach [N-registry-6](../bugs/bug-n-registry-6-a-listing-of-nobody.md). To hold a listing back until the removals are signed would let four machines hide from two registries, and keep every question.

## A tenth killed every 20 s

Two runs at 1.3 questions a second, of 15 and 14 minutes. That kept the cores 70 to 97% busy in the second, so it is more than half of their capacity.

| | Asks | Refused | Accepted, and failed | Finish, p99 |
|---|---|---|---|---|
| At 3daa24ab | 1,170 | 69 | **6** | 86 s |
| At 68c339e8 | 1,092 | 4 | 0 | 57 s |

All six failures were of one kind. From the ninth minute, even answers that no death had touched took 63 s in place of 27. The six were accepted in that spell, lost a member two to four times, and ended 5 to 59 tokens short. That is [K-31](../bugs/bug-k-31-slow-machines-fail-asks.md). We did not record that run's processors. In the second, answers slowed just when the machine's host withheld time, and neither processor time nor descriptors grew with the epochs.
So the second run's gain may be a quieter machine, as much as the quicker retry that came between the two.

No ask failed for want of a committee, or for a dead one that was still listed. A new draw came about every 30 s. The dead were removed in 4 to 6.5 s, or up to 10 during a draw. Each run broke the promise of 2 s once, by waiting over 2 s for the ledger.

# Judging

**Status: holds in part.** See [views that open only on proof](views-on-proof.md).

## Who tells the dealer to speak

A judge needs the accused's seed, and only a dealer can give it. In the first plan the accusing host asked its own
dealer. But a host knows the opened values and one seed, so with the other side's judge as its friend it could have read
every question that it served, after answering it well, and nobody would have known. Now only the gateway summons the
dealers, and only when it abandons the attempt. A gateway that joins those two still hides it.

The master seed shows more than a view does, so a dealer releases it on nothing less than two signed chunks that differ.

## Two judges, three seats

A verdict needs two judges, so that no one machine can evict another. A second judge for each view would make six in a
crew. Instead a conviction, and nothing else, is passed to a judge of the same crew who has no view yet. If two members
cheat in one request, that judge refuses the second view before it is sent, and the second cheater gets away with that one.
A seconder that is gone [may now have a stand-in](charges-that-wait.md).

## False accusers

| Option | Why not |
|---|---|
| Bar a host after a few fruitless charges | A client that doubts good tokens makes honest hosts bring them, and could disarm a cheater's partner |
| First come, first served | 75 liars keep every honest charge waiting |
| **Hear first the operator with the fewest fruitless charges** | Chosen. Known liars delay an honest charge by one hearing |

## Cost

A charge is 852 bytes. At the last of 300 tokens its exhibits are 1.7 MB of transcript and 35.4 MB of tape, and the replay
takes 0.70 to 0.77 core-seconds (three runs). The seconder needs the same again. On loopback that is soon done; through an
uplink of 20 Mbit/s the tape alone would take 14 s, and miss our aim of 10 s. Until the verdict, the stall keeps a pair with a failed check out of work.

In one trial of 90 asks on 20 volunteers, at a 10 ms round trip, four machines in turn began to spoil every second request. They
told 16 lies. All four were evicted and no other machine was, no answer was wrong, and the longest time from a first lie
until its teller was out and given no more work was 5.6 s.

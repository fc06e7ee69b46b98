# Ordinary homes

**Status: holds in part.** See [one pacer, and a measured line](one-pacer.md).

**The problem.** On paper, 200 tokens fit the deadline at a 50 ms round trip: 2,600 exchanges take 65 s. Nothing had run on
a slow uplink, since the local network could delay bytes but not hold them back.

**The line.** The forwarder now gives each volunteer one queue for all that it sends, first in and first out, at 20 Mbit/s.
A bulk sender keeps it 50 ms full, as TCP would a router's buffer of the usual size. A fair queue would have flattered us, and
the kernel's own shaping needs root. It loses no packets, so it is still kinder than a real line.

## Frames queued behind tape

Eight homes, offered 200-token answers faster than they could take them. One run each, on cores shared with other work:

| | Accepted | Finished | Seconds a token |
|---|---|---|---|
| As it was | 10 | **0** | 0.45 and more |
| With tape paced | 16 | 16, in 75 to 85 s | about 0.39 |

We had thought that [keeping to the owner's upload](keeping-a-volunteers-limits.md) was enough, and the lines were only a third
full. But it kept the *mean*. Each megabyte of tape went out at once, filled the queue for 0.4 s, and the frames of the answers that
the same machine hosted waited behind it. The gateway could not foresee that, since a host reports its least round trip.

Now the kernel spaces the tape's packets at the lent rate (`SO_MAX_PACING_RATE`), and a dealer's chunks no longer overlap: cf698d2,
"Pace tape at the lent upload, so that frames do not queue behind it in a home's router". So no queue forms, if the owner lends less
than the line carries. We set aside, without building them: pacing in Python, which costs a wake-up for every few packets; and pacing
each link at one seat's share, which would slow every first token.

## Answers that only just missed

Before it has measured a pair, a gateway expected 14 half round trips a token. These pairs took about 15. So we
tried a round trip of 56 ms, where 200 tokens fit the guess and not the truth:

| The guess | Of 20 asks for 200 tokens |
|---|---|
| 14, two runs | 10 and 11 accepted, of which **1 and 4 failed** at the deadline, some 9 tokens short |
| 15, one run | all refused at once, and told that 150 would fit |

At 50 ms, 200 are still accepted. The margin is only on the first guess: the share of a measured pace that we expect to grow with load is as it was.
A test of slow crews had relied on such an ask being accepted. Its volunteers now report a shorter round trip, and its old case is tested for refusal.

**Left as it is.** A home deals for three answers, since a seat is budgeted at the 6 Mbit/s that tape needs at 20 ms. At 50 ms it needs
under half of that, so two thirds of the line lie idle. Seats that follow the pace might double what a home carries.

## With eleven exchanges

[A token now takes 11](eleven-exchanges.md), so we expected to take two off the first guess, and to fit 250 tokens. Eight homes, asked for 250:

| The guess, in half round trips | Accepted | Failed at the deadline |
|---|---|---|
| 13, two runs | 11 and 14 | **5 and 4**, up to 16 tokens short |
| 14, one run | none: all were told that 200 would fit | |

These pairs take 12.4 to 14.4, and their first token comes after 4 to 8 s. So 250 tokens need about 87 s, which is all that a gateway allows.
The guess is 14: 2cba47e, "Reckon a pair's pace from the engine's count of exchanges". What homes gained is a margin, of 10 to 13 s at 200 tokens where it was 4.
The pace below which nothing is put down to load did fall by two. Both now follow one constant, which a test holds to the engine.

**Is 6 Mbit/s still a seat?** Tape grew to 33 MB, and a lone answer takes it in 40 s, which is 7.1 Mbit/s with headers. We feared that a volunteer
now promised more than its line carries. Four volunteers who lend 100 Mbit/s, 20 ms apart, behind routers' queues, were offered twice what they could take.
Three runs each, alternately, on two cores of a busy machine:

| A seat, Mbit/s | Seats for dealing | Finished, of 132 | Finish: median | p99 | Failed |
|---|---|---|---|---|---|
| **6** | 16 | 60, 60, 60 | 54, 56, 56 s | 56, 58, 58 s | 0 |
| 7 | 14 | 53, 52, 52 | 53, 59, 56 s | 54, 61, 61 s | 0 |

Fewer seats made nothing faster, so we left it at 6. **That was wrong, and the trial could not have shown it.** These volunteers lent only 100 Mbit/s down, so
their seats for hosting, 15 or 13, were the limit. And the two cores probably set the pace: with 7 it should have been no slower. On separate machines, dealers with
14 requests and more did delay first tokens, and [a dealer now takes fewer](a-dealers-line.md).

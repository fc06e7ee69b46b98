# A volunteer under load

**Status: holds in part.** See [admission by the committee](admission-by-the-committee.md).

All runs are `trial` on one machine that was shared with other work, with 600 + 300 tokens of `tiny`, once each.

## Leases

A volunteer must not hear of an arrival before the tick, so it cannot be asked for a seat. A fixed split strands half
of its seats at an idle gateway. Taking seats back needs the gateway to say how many it has promised, which tells of
arrivals. So each gateway is leased what it uses and an equal part of the rest, and spare seats absorb the leases in flight.
With 4 seats and one busy gateway of two, its lease goes 2, 3, 3, 4, 4 as it fills them. The cost is that a sudden burst at
one gateway gets half of the free seats at first.

## Dealing beside hosting

Both run in one event loop. A thread would add a wait for the interpreter's lock to each of 4,000 exchanges, and a
second process would double the idle memory; neither was tried.

The first rule was one chunk, then a rest as long as it took. With 50 requests at once on 8 volunteers, on two cores that
a second network was also using, hosts reported 27 honest dealers as silent. Two guesses had been wrong:

- A turn each is not an even share. An exchange of a large batch takes far longer than a chunk. Now dealing earns the
  processor time that the rest has used, up to 20 ms at a stretch.
- A dealer that owes tape is not late while the host still has some. Now a token restarts its clock too, and the first token has 6 s more.

The same 50 requests then all finished without a retry, in 52 s at most, 13 s to the first token. That run had two other
cores, with less competition, so it does not say how much each change gave.

## How soon to give a member up

A frozen host may add 8 s to an answer, and the retry itself takes 3 to 5. That leaves 3 s of silence, which a starved
machine could easily exceed while its peers' pings wait unread. So a volunteer's clock advances by at most 0.5 s for each of its own
ticks. With 120 tokens at a 10 ms round trip, an undisturbed answer took 11.1 s; five runs each, one host hit in mid-answer:

| The host | The answer took, in s |
|---|---|
| leaves politely | 11.1, 11.1, 12.1, 11.1, 11.1 |
| is killed | 14.1, 16.1, 14.1, 14.1, 15.1 |
| is frozen | 16.1, 17.1, 16.1, 17.1, 17.1 |
| is cut off | 16.1, 15.1, 18.1, 15.1, 18.1 |

Beats round these to whole seconds. One kill in five is at the limit of 5 s, nearly all of it beats and the tick.

## Memory

Four volunteers, each hosting 50 requests and dealing for 50. Resident size:

| | Idle | Loaded | Idle again |
|---|---|---|---|
| First version | 66 MB | 625 to 635 MB | 606 to 628 MB |
| An idle host frees its caches, and the heap is trimmed | 66 MB | 625 to 636 MB | 177 to 189 MB at once, 87 MB after 20 s |

That is 11.4 MB for a request hosted and one dealt for, where we had budgeted 9.5. With as many spare seats as leased ones, 48
would have passed 1 GB, so the spare ones stop at 24. A longer answer takes more, since the transcript is kept for a judge;
`small` takes far more. The capacity that follows from the settings knows of neither.

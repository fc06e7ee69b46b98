# How much cover, and when

**Status: overturned.** See [ordinary days](ordinary-days.md).

## The problem

At 0.3 questions a second, most ticks that hold one hold no other. We want a lone asker to be one among more than eight,
and an observer sees which gateway it used, so the eight must be at that gateway.

| Option, weighed on paper | Why not |
|---|---|
| Top each tick up to exactly the floor | The gateway would have to know which questions are cover, and cover's rate would be the arrivals, upside down |
| A fixed number in each tick | One more is a real arrival, for anyone who counts |
| A Poisson number | Some ticks are nearly empty |
| **All but one fixed, and a geometric number more** | Chosen. An arrival makes a tick's size at most twice as likely |
| Copy lengths that the gateway reports | It could mark cover by reporting odd ones. They are a setting instead |

The chance of guessing a lone asker within its tick, over 100,000 ticks of the real pacer:

| Floor | 7 | 8 | **9** | 10 |
|---|---|---|---|---|
| | 0.128 | 0.113 | **0.102** | 0.092 |

8 is under one in eight, but by less than a measurement over 2,000 askers could show. On a running network at 9, with
very short answers, 24 ticks held 14 to 23 cover questions over two gateways, against the 18 intended. The floor was
later [raised to 10](what-the-attacker-found.md).

## Cost

A trial with cover on carried 85 MB for each of its 118 questions, people's and cover's alike. The full floor at two gateways
is 12 a second: about 1 GB a second, all day, and 4% of the target's peak. Sending all clients to one gateway on quiet days would
halve it, and is not built.

## Giving way

The gateway cannot put people first, since it cannot tell them. So it tells everyone when half of its seats are taken,
and cover stops. With 18 people's questions in a minute on 8 volunteers:

| Cover floor | Seats each | Cover questions | People refused | Slowest answer |
|---|---|---|---|---|
| 0 | 48 | 0 | 0 | 16 s |
| 9 | 6 | 22 | 0 | 28 s |
| 1 | 48 | 104 | 4 | 61 s |

Other programs held the machine's load at about 90, on 32 cores. So in the last row the volunteers had promised seats that
they had no processor for, the gateways were never half full, and cover did cost people their answers. Giving way is only as
good as the volunteers' count of their seats. We did not make `busy` follow refusals: those are free, so anyone could
switch cover off.

# A whole network on one machine

**Status: holds in part.** See [what a volunteer spends outside the engine](a-volunteers-overhead.md), and [an internet of namespaces](an-internet-of-namespaces.md).

We need some 25 real nodes on a laptop, with real delay, real partitions and exact byte counts, without
root and without a switch in the nodes. Figures are from a 32-core virtual machine that was doing other
work too (load 8 to 33), one run each unless it says otherwise.

## Delay and partitions: a forwarder in front of every port

| Option | Why not |
|---|---|
| Network namespaces with netem and nftables | needs root, or user namespaces, which containers often forbid |
| Wrap each node's event loop | misses etcd and gRPC, and a busy node would stamp a frame's arrival late |
| Put a drop-all socket filter on a node's sockets from outside | needs ptrace rights, and a new connection leaks until it is noticed |

Those were set aside on paper. We built the fourth: a node listens on one address and publishes another,
as it must behind any port forward, and the lab forwards between them. It is the same for every role,
and an audit can later record traffic there.

A partition has to stop what a node dials, too, and on loopback every caller has one address. So the
forwarder asks the kernel which socket is at the far end (as `ss` does), and whether a cut-off process
holds it. It does that only while something is cut.

| Round trip asked for | Median | p99 | Forwarder's time a round trip | One stream |
|---|---|---|---|---|
| none | 0.16 ms | 0.28 ms | 0.06 ms | 2,150 MB/s |
| 2 ms | 2.4 ms | 2.6 ms | 0.1 ms | 1,460 MB/s |
| 20 ms | 20.7 ms | 21.0 ms | 0.3 ms | 390 MB/s |
| 50 ms | 50.7 ms | 51.0 ms | 0.4 ms | 170 MB/s |

That is with 4,000-byte messages, 100 round trips or more. Bulk costs 0.45 to 0.9 core-seconds a GB. In
a full two-core trial the forwarder took 0.13 of a core.

What it gets wrong: it cannot see inside TLS, so a dealer's link is delayed as well as the partner's. A
dial to a cut-off node connects and then hears nothing, where a real one would hang. A dial to a dead node
connects and is closed. Nothing is lost or reordered, and there is no limit on bandwidth.

## Starting: fork from one parent

Importing a volunteer takes 0.35 core-seconds and a gateway 0.57, so 23 interpreters would take about
10 before doing anything. One parent imports every role once and forks. On two cores `up --detach`
returned in 4.2, 5.9 and 8.1 s.

That parent also makes the other promises cheap. It ends, with all its descendants, when its pipe to the
launcher closes, so even SIGKILL leaves nothing. It adopts and reaps orphans, so the kernel adds a dead
node's processor time, and its etcd's, to the parent's.

## Seats: 32 for each core that a volunteer has

This was the first rule. [Today's](a-volunteers-overhead.md) came with a faster engine.

Volunteers get three quarters of the cores between them. On two cores, with 8 volunteers, offered two
asks a second for 40 s:

| Seats each | Round trip | Answers a second | Finish p99 | Retries |
|---|---|---|---|---|
| 6 (chosen) | none | 0.72 | 33 s | 0 |
| 12 | none | 0.71 | 62 s | 3 |
| 24 | none | 0.72 | 85 s | 54 |
| 9 | 20 ms | 0.47 | 80 s | 8 |

More seats bought no throughput, only delay. We guessed that a pair which waits on the wire could take
half as many again. The last row says no: hosts work in lockstep, so their time adds to the wire's.

On four cores (12 seats), offered 4.5 a second for 90 s, 187 of 405 finished and the rest were refused.
That is 1.72 a second, with p99 31 s and no failure.

**A run that went badly.** With 6 seats, on two cores that other programs were also using, the nodes got
about one core. The idle federation alone takes 0.25 of one, mostly etcd. Of 27 accepted asks, 24 failed,
explicitly and in time. Their retries came in waves 30 s apart, which is how long a gateway remembers a
pair's pace: it seems that a pair which has been forgotten looks fast, and is given both newcomers and
other slow pairs' work. [The cure](slow-pairs.md) came later.

## What the first trials with faults showed

Four trials of 50 to 80 asks played every kind of fault, on volunteers, relays, gateways and the ledger,
and broke no promise. With two cheaters and a lost judge, both cheaters were out within 5.3 s of their
first corruption.

One weakness showed later, with seven faults on 12 volunteers in ten seconds. One ask of 24 lost its crew,
was never offered another, and failed explicitly after 87 s, although most volunteers were idle by then.
The likely cause is that a question keeps the candidates of the epoch in which it was first asked, and a
small network can lose all 16. [It was](stranded-asks.md).

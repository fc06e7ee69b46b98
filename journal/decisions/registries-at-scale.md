# The registries with 2,500 machines

**Status: holds in part.** See [registries for ten thousand](registries-for-ten-thousand.md).

**The test** is `blindpair bench registry`: three real registries and a real ledger on one machine, over loopback, with 2,500
stand-ins of 900 operators. They arrive at up to 500 a second. Each keeps a TLS link to every registry, pulses, answers probes and
downloads each listing, but does not read it. One real follower watches. Epochs last 45 s, against the usual 300.
A federation [now has four](agreeing-on-the-roster.md#why-four) registries; this test still runs three.

## The first design collapsed

A machine waited on its link for news, and opened a second link for each download, so that nothing would hold up its pulses.
Every test passed. At scale, the roster grew to 1,725 machines, fell to 66 within 20 s, and did not recover in the five minutes allowed.
Each registry used a whole core, and the stand-ins were half idle.

A handshake takes about 3.5 ms, which we had measured and thought harmless. Joins, probes and downloads all needed one, and crowded
out the pulses. Machines were struck off as gone, which called a new epoch, which meant more downloads. Links timed out and dialled again. A smaller
roster was allowed to be replaced sooner, which closed the loop. Anyone could have started the same with a flood of handshakes.

Four changes, made together, so we cannot say how much each gave:

- A server takes 100 handshakes a second, and closes further callers before any cryptography. Machines back off for up to 4 s.
- One link carries everything, both ways, and pulses wait for nothing. A download needs no handshake.
- Each machine prefers its own registry for downloads, and turns to the next only after a wait.
- An epoch's least age grows with the machines *present*, not only those listed. A registry that has just started calls nobody gone whom it has
  not yet heard, until arrivals have stopped or a minute has passed.

## Now

Two runs, on 32 cores that other work kept at a load of 17 to 37. The collapsed run was held to 7 of them.

| | First run | Second run |
|---|---|---|
| From nothing until all 2,500 are listed | 28 s | 38 s |
| The busiest registry, between draws | 19% of a core | 20% |
| The same, over a whole epoch, with its draw and downloads | not measured | 21% |
| Its memory | 836 MB | 890 MB |
| Living machines struck off, at rest or by a registry's restart | 0 | 0 |
| 500 machines killed at once, until all are struck off (4 s of it is the rule) | 4.7 s | 4.1 s |
| The roster, and gzipped | 295 kB, 195 kB | the same |

**Left as it is.** Memory is about 350 kB a machine. It is probably TLS buffers that keep the size of the largest download, which was not
confirmed. Every machine downloads the whole listing, which is 250 MB from each registry in every epoch: little on loopback, but 20 s on an uplink of
100 Mbit/s, during which some volunteers cannot yet serve the new epoch. A flood of callers no longer harms open links, but it does keep newcomers out.

## Later: 10,000 volunteers, not reached

Each join walked every presence twice, each download encoded the listing anew, and each heartbeat woke a task and set a timer. Those are mended, the passes over all machines are spaced by their number, and a registry refuses most newcomers beyond 11,000 before it checks a signature. None was measured alone.

That was not enough. In one run of four registries with 10,000 stand-ins and 30% an hour of churn, the busiest used a whole core nearly throughout. They listed 9,988 after about 200 s, then removed half of them, and signed no further epoch in 150 s.
A run on a crowded machine listed 5,901 and then lost all, perhaps because the stand-ins were starved. In its profile, TLS handshakes took 65% of a registry's time. Links that time out and call again may keep a registry there, but that was not traced. `bench registry --overload` has not been run to its end.

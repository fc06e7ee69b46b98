# J-41: the slowest answers of homes

**Status: partly fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** Among 64 homes, the slowest 1% took 71 to 77 s where the goal is 75, and up to 2% of the asks were refused. One stall of 13 s was not traced ([the runs](../runs/the-speed-of-homes.md)).

**The stall is traced.** One of the lab's cheaters commits to a false check, and then sends no frame, but goes on pinging. So no link is silent, and its partner waits 7 s for progress. With the lot before it and the retry, that is the whole gap. Among 12 volunteers 50 ms apart, with only that trick, two answers had gaps of 11.9 and 12.0 s, and no other had one over 7.
We left that limit. A pong that overtakes an owed frame would give this cheater away at once, but any other would just not send it. And an honest host may need 6 s to take in a large frame, while it pings.

**What was changed.** [A newcomer no longer adds four exchanges](../decisions/one-exchange.md) to every answer on its pair. At a home each takes 25 ms, so by count that is 0.7 s at a batch of 8.

`bench homes --homes 12 --rate 0.07 --seconds 100` cannot show so little. With so few homes, deals share connections, and a single lie decides the p99.

| 84 asks each | Lies | Median | p99 | Failed | Exchanges | Waiting for a dealer, mean |
|---|---|---|---|---|---|---|
| Seed 21: 1eab4d29 | 1 | 56.5 s | 82.1 s | 0 | 1,844 | 0.6 s |
| With [the three changes](../decisions/one-exchange.md) | 1 | 56.7 s | **85.7 s** | **1,** by its deadline | 1,820 | 1.3 s |
| Seed 22: 1eab4d29 | 0 | 55.6 s | 64.7 s | 0 | 1,842 | 0.4 s |
| With them | 1 | 57.2 s | **87.4 s** | 0 | 1,820 | 1.1 s |
| Seed 23: 1eab4d29 | 0 | 57.7 s | 80.4 s | 0 | 1,841 | 0.7 s |
| With them | 0 | 55.1 s | 73.2 s | 0 | 1,820 | 0.8 s |

None was refused or wrong. So only the count of exchanges is shown to fall. The waits for dealers were longer in all three, twice on pairs that a lie had made fuller, and we have not ruled out another cause.
The last three runs shared their cores with other tests. An earlier run of the changes on seed 22 lost 70% of them to a test suite: it refused 39, failed 2 and had a median of 77 s.

**What is left** is the dealers' connections. At 0.5% loss and 50 ms, one carries about 4 Mbit/s under cubic, and a deal needs 0.9. The first chunks take over 2 s, deals that share a connection starve, and the gateway then moves them. Linux lets only root choose BBR, so to ask for it would speed up the lab and hardly any home. Chunks by datagrams would need a congestion control of our own.

**Tests.** `tests/mpc/test_lots.py` counts the exchanges. The times are `blindpair bench homes`'s to judge.

**With 64 homes,** b53310ec ran twice on 32 cores, for 150 s each and with no turn of f22a852b. The p99 was 71.3 and 67.6 s, 3 of 768 asks were refused in each, and none failed. A third run was planned, and left out for want of time.

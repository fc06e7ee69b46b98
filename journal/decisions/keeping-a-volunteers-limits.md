# Keeping a volunteer's limits

**Status: holds in part.** See [what a job needs](what-a-job-needs.md), and [one pacer, and a measured line](one-pacer.md).

Limits were first turned into seats, and nothing else. That assumes that a request takes half a
minute. On a fast link it takes a few seconds, and a seat is refilled at once.

Four volunteers, each in its own network namespace with no added delay, were kept full of 600 + 300
requests. Figures are the busiest 10 s, from the namespace's own interface and the process's counters.

| Lent | How it was kept | Measured |
|---|---|---|
| 30 Mbit/s up, dealing | three seats alone | 196.9 Mbit/s |
| 30 Mbit/s up, dealing | seats, and a budget of bytes | 30.7 Mbit/s |
| 30 Mbit/s up, dealing | the same, leaving 7% for headers | 28.5 Mbit/s |
| 25 Mbit/s down, hosting | the same | 26.1 Mbit/s |
| 1 core, hosting | | 0.61 core |
| 0.25 core, hosting | seats, and a budget of time | 0.25 core |
| 250 MB, hosting | seats | 128 MB at the peak |
| 200 MB, dealing | seats | 117 MB at the peak |

Download can pass its limit briefly, because a host can only stop reading, and the system's buffers
fill first. Memory has no budget: it follows from the seats, and these runs never used the spare ones.

Control groups and traffic shaping would be exact, but need root. They would also delay the small
messages that show a machine is alive, whereas the budgets never hold back a gateway's.

The volunteer's own count of credits was compared with the ledger's after 32 answers, and was equal.
It can differ when an answer is finished here and then given up elsewhere.

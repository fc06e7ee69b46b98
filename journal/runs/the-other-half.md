# The other half of an answer's cost

**Status: superseded.** It is of code from before 0.7.0.

The engine alone took 0.73 core-seconds an answer on one core of a virtual EPYC. A network that filled all 32 took 1.53 to 1.74, against a goal of 1.5.
We looked for the difference with `tools/account.py`. Every answer was checked, and none was wrong or failed. Other tenants shared the physical machine.

## The account

b5861c9 with no delay, for each answer. Roles are from the third run below, and shares from ten seconds of `perf` in another.

| Core-seconds | User | System | | Of a volunteer | |
|---|---|---|---|---|---|
| Volunteers | 1.288 | 0.095 | | The engine's C | 47% |
| Gateways | 0.058 | 0.007 | | Python and NumPy | 21% |
| Ledger | 0.024 | 0.021 | | The C library: copies 5%, and the allocator | 9% |
| Relays | 0.024 | 0.006 | | BLAKE3 | 8% |
| All other nodes | 0.014 | 0.004 | | Linux | 7% |
| Not counted: askers, and their reference answers | 0.208 | 0.008 | | TLS | 6% |
| Not counted: the lab's wires | 0.035 | 0.068 | | Signatures | 1% |

**There is no one culprit.** The engine's C alone takes about 0.7 on the full machine, as much as the whole engine on an idle one. Probably the
32 cores are 16 with two threads each, which the guest cannot see. Links, with their system calls and copies, are about a fifth of a volunteer.
Of the engine's Python, no function that we could change was worth much over 1%.

## What changed

- **Two wake-ups for a megabyte.** A large frame's header now has a TLS record of its own, and the reader asks the kernel for exactly the rest. At 100 Mbit/s
  with packets of 1,500 bytes, on a Xeon, alternating: 22, 18 and 18 wake-ups before, and 2 each time after; 3.3, 4.2 and 4.0 ms before, and 2.2, 2.2 and 2.3 after.
  On loopback it gains nothing that we could measure.
- **Tape, and requests for it, take the place of pings.** By arithmetic that spares a third of them. The limit on silence is unchanged.
- **Memory goes back when the load has halved**, and not only when idle. After a burst, with a light load going on, four volunteers fell from about 610 MB to
  between 240 and 330, and then to 170. Before, three of four kept 550 MB to the end. One run each.
- **The lab's wires keep what they free.** At 20 ms their page faults fell from 6,400 an answer to about 35, and their time from 0.28 to 0.22.
- **A volunteer for each core**, where there were three to four.

## The runs

No delay, `workload --rate 21 --seconds 70`, seeds 101, 102 and 103. The first two columns alternated. The third is one run on another such machine, with seed 101.
The newer commits also have a cheaper gateway and less hashing in the trees, so the gain is not this entry's alone.

| | b5861c9 | a6a6476, [11 exchanges a token](../decisions/eleven-exchanges.md) | b263da2, the last with 13 |
|---|---|---|---|
| Volunteers, of 48 seats | 24 | 32 | 32 |
| Core-seconds an answer | 1.64, 1.55, 1.53 | **1.66, 1.65, 1.60** | 1.46 |
| Answers a second, from first ask to last answer | 13.2, 13.8, 14.0 | **14.7, 14.7**, 15.4 | 16.2 |
| And by the tokens delivered from 30 to 70 s | 15.1, 15.8, 15.4 | 16.1, 16.1, 17.2 | 18.1 |
| Refused, of 1,470 | 264, 204, 224 | 106, 88, 60 | 0 |
| MB an answer | 68.0, 67.7, 67.7 | 74.6, 74.5, 74.9 | 67.7 |
| Finish, p99 | 40, 38, 39 s | 46, 44, 44 s | 39 s |
| The largest volunteer, MB | 607, 615, 581 | 611, 604, 597 | 578 |

**With 11 exchanges the goal of 1.5 is missed in every run.** With 13 it was met in the one run that there was.

At 20 ms, `--rate 15 --seconds 60 --seed 1`, one run each. The cost includes up to 85 s after the last answer, until the trial ends.

| | Volunteers x seats | Core-seconds | Finish: median, p99 | Refused |
|---|---|---|---|---|
| 5db8593, 13 exchanges | 88 x 26 | 1.88 | 52, 63 s | 0 |
| the same | 64 x 36 | 1.90 | 54, 66 s | 0 |
| the same, on a fresh machine that lost 191 core-seconds to other tenants | 48 x 48 | 2.05 | 63, 76 s | 21 |
| a6a6476, 11 exchanges | 88 x 26 | 2.09 | 49, 60 s | 0 |

Two cores of a Xeon, offered 3 a second for 40 s, finished 66 and refused 54, with a p99 of 40 s.

## Wrong guesses

- **That page faults come from mapping and unmapping tape.** They come to just the volunteers' size: each page is touched once. On a fresh virtual machine that
  first touch is dear, and the first run pays 0.05 to 0.08 core-seconds an answer more in system time.
- **That huge pages would help.** We first saw 1.72 without them on 24 volunteers, and 1.65 with them and an allocator that keeps everything, on 32. But the first run
  was the fresh one. Alternating at 1df128d, 21 asks a second for 40 s: 1.72 without (fresh), 1.62 with, 1.56 without, 1.54 with. Not built.
- **That fewer and fuller pairs are cheaper on a full machine.** At 20 ms, 64 volunteers cost what 88 did, and were 3 s slower.

## Not built

| Option | Why not |
|---|---|
| Reading tape into the place where it is used | Joining, decoding and encoding are 14% of a link's cost, and under 4% of a volunteer's. The tape would need aligning inside its frame |
| AES-128 in TLS | 4.9 GB/s against 4.1 on a Xeon, so under 1% of a volunteer, and Python cannot choose it |
| Resetting one hasher in place of copying it | 0.7 us a digest against 1.1: about 1%, and each thread would need its own |
| Leaving a link's reader registered between frames | Under 1%, and after a reset it is how a link went deaf |

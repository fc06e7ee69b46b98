# A dealer's clock

**Status: holds.**

## The problem

A dealer holds the master seed. For any guessed prompt it can rehearse the whole attempt, with the very words that the hosts would open.
The first engine's work depended on those words, and a host answered every `Ready` at once, from the thread that also computes.
So a dealer that floods its host with `Ready` sees each exchange as a gap in the answers. An independent review confirmed a prompt among 20 that way.

`lab/cheating/timing.py` is that attack. It aligns the gaps with its rehearsals, and picks the guess that correlates best.

## Options

| Option | Verdict |
|---|---|
| Answer `Ready` once, and send `Want` on the volunteer's tick | The dealer still sees when the host reads, in TCP's window, and anybody can time a TLS handshake. A timer also waits for whatever is running, so a tick shows how much of that was left |
| Compute on another thread | The two threads share the interpreter's lock, and often a core |
| Pad every exchange to a fixed time | It would add about 3,000 waits to an answer, and an exchange's time varies with the batch |
| Work that does not depend on the words | The real cure, and the second engine's. But it rests on the compiler and the processor |
| **A metronome** | Chosen, as a second defence that holds for any engine |

Only the last two were built. `net/metronome.py` serves a volunteer's listener, every caller but its partner, and the hosts that it deals for.
It touches their sockets only every 24 ms, for handshakes, reads, writes and closing alike. It stops the thread 2 ms before each instant, so that no work is running then.
Work that overruns puts the instant off by whole steps of 2 ms. A `Ping` to a dealer used to carry the host's clock, which showed how late its tick ran; now it carries zero.

## Measured

The metronome is ed290d1, "Serve dealers only at a metronome's instants, so that none can time its host". We ran the attack on the first engine's portable path. There were 20 guesses and 100 tokens,
the seed was known, and each member was a process on one shared and overloaded machine. By chance the prompt is first once in 20, with a mean rank of 10.5.

| The dealer times | Without the metronome: first, mean rank | With it |
|---|---|---|
| Each exchange | **15 of 20**, 2.6 | **0 of 20**, 11.0 |
| Each request for more preprocessing | 5 of 20, 8.2 | 3 of 20, 10.8 |

`python -m tests.volunteer.test_dealers_clock portable 20 100 20` repeats it.

On the second engine it did no better than chance. These are for the timing of each exchange; the coarser clock did no better.

| Path | Without the metronome | With it |
|---|---|---|
| Portable | 5 of 110, 11.6 | 10 of 110, 10.3 |
| 256-bit VAES | 2 of 20, 9.4 | 1 of 20, 10.2 |

That is weak evidence. As a control we planted a leak of a third in each exchange. On the loaded machine the attack at first missed it, at 0.6 deviations over 40 runs.
Once it learnt its host's speed before aligning, it saw the leak at 4.6 deviations, and at -0.8 under the metronome. Only the last 30 portable runs of each kind had that improvement.
So the second engine's claim rests on its taint test, and not on this table.

## What it costs, and what remains

- A new link between a dealer and its host takes several instants longer to start. While instants are needed, the thread stands still for up to 2 ms in 24.
- The dealer still sees the host's pace, to 24 ms. With enough tokens that would show a large dependence on the words, so the kernel must be constant-time too.
- A machine that shares a processor or a router's queue with the host has other clocks.

**Wrong guesses.** We first took each gap for one exchange. The host yields after every eighth message, so some gaps hold two, and the attack
found the prompt only 3 times in 10 until it allowed for that, and aligned each chunk by itself. We also meant to run the attack in every `make test`, but on two shared cores
it cannot see even a planted leak. So the suite checks the rule itself, that no call on those sockets falls between instants, and `make thorough` runs the statistics.

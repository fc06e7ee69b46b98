# The second engine

**Status: holds in part.** See [six exchanges, a tree, and half the work](six-exchanges.md).

An answer moved 68.5 MB. At the target that filled three quarters of every uplink, and homes could not finish 300 tokens. Most of it was DPF corrections for bits that
were only rounded away. The second engine rounds with borrow tables from the PCG, and opens less often. [The protocol](../../docs/protocol/engine.md) describes it.

**It moves a third of the bytes, and takes twice the processor time.** The limit was 0.8 core-seconds, and the design's earlier estimate 0.9.

| 600 + 300 tokens of `tiny`, batch 16 | Limit; goal | 07cc82e | e72012f |
|---|---|---|---|
| MB on all links | 23.5; 16 | 68.45 | 22.37 |
| Between the hosts; one copy of the preprocessing | | 4.6; 33.5 | 6.1; 8.5 |
| Exchanges a token | 9.05; 8 | 11.04 | 9.03 |
| A host's core-seconds, in three alternate runs | | 0.250, 0.241, 0.270 | 0.432, 0.432, 0.419 |
| A dealer's | | 0.077, 0.074, 0.087 | 0.205, 0.228, 0.211 |
| The committee's | 0.8; 0.5 | 0.65, 0.63, 0.71 | **1.27, 1.32, 1.26** |
| MB for `small` | a third | 4,960 | 1,567 |

The new benchmark leaves out the recording of scripts, which a volunteer does once, before it joins. The old one counts its own, so the comparison leans toward the new.

## How it is built

The gates are written once, in Python, and recorded into scripts. A plain kernel specifies what a script means, and the C is held equal to it. So the same circuit serves
hosts, dealers and judges, at any depth. The commits are 3579903, "Write the second engine's gates and circuit, and the scripts that they record", and
a87f3d8, "Run the second engine: its kernel, its check, and hosts, dealers and replay on them".

## Where the time went

| Step | The committee's core-seconds |
|---|---|
| 9821779, "Order a script's loops for vectors, and allocate a run's arrays at once" | 1.76, 1.68, 1.56 |
| f2ba22e, "Deal a chunk's steps in one run, and draw the check's subsets in the kernel" | 1.37 to 1.58 |
| c7bace0, "Sweep the PCG's base a segment at a time, and fetch the next one meanwhile", and [less Python](../runs/the-second-engine-on-a-network.md#what-changed) | 1.26 to 1.32 |

The first engine took 0.62 to 0.71 beside these. In a profile before the last step, the PCG had about 38%, the scripts 20%, and Python 30%.

| Option | Result | Kept |
|---|---|---|
| DPFs that start from 16 outputs of the PCG, and not 32 | 6 to 7% less time, but 24.1 MB | no: it breaks the limit on bytes |
| Eight exchanges | about 4 MB more, counted on paper and not built | no: likewise |
| [One equality test](one-equality-test.md) for a token's check | | yes |

We kept the engine despite its time, because bytes and exchanges were what held the network back. With it, [the target was carried](../runs/the-target-again.md) on machines half idle, and homes finish.
Where the processor is the limit, as on one machine that runs everything, it is a step back.

**The wrong guess** was that bytes saved would be time saved. A byte that the dealer no longer sends is an output of the PCG that all four members now compute.

## Is it right?

At 55b8a96, with the tests at their full counts, 200 new prompts and 300 points of resumption equalled the reference. 10,000 corruptions released no wrong token, and convicted no honest member.
[The model's entry](the-model-as-a-file.md) has its distance from floating point, and the one distribution on which the sampler is just over 1% off.

# What devices can replay

**Status: holds in part.** See [serving a checkpoint](serving-a-checkpoint.md).

**The problem.** A model of over 4 MiB was not replayed, so colluders could have a wrong answer shown ([K-1](../bugs/bug-k-1-a-large-model-was-not-checked.md)). Either devices replay larger models, or nobody may use one. The 4 MiB had never been measured.

**Measured.** Models with random weights, one head, windows of 32, and four neurons for each unit of width. Each figure is one run, on a busy server. Python's times are of the processor. Chromium's are by the clock, so the load stretches them: it took 1.4 s for `dictionary`, where [Node on a free core](the-page-replays.md) took 0.3 s.

| Width, layers | File, MiB | Python's memory, MB | Python, 600 + 300 tokens | 64 + 960 | Chromium, 600 + 300 | 64 + 960 |
|---|---|---|---|---|---|---|
| `dictionary` | 0.5 | 134 | 0.3 s | 1.0 s | 1.4 s | 2.2 s |
| `small` | 0.8 | 230 | 2.1 s | 4.5 s | 6.6 s | 11 s |
| 192, 5 | 1.9 | 308 | 1.9 s | 5.3 s | 4.9 s | 15 s |
| 256, 5 | 3.2 | 498 | 4.8 s | 13 s | 9.0 s | 24 s |
| 320, 6 | 5.9 | 914 | 5.8 s | 17 s | 18 s | 49 s |
| 448, 7 | 13.3 | 2,050 | 15 s | 42 s | 40 s | 150 s |

No phone was tried. Our tests take one to be six times slower.

**Options.**

| Option | Why not, or why |
|---|---|
| Replay up to 64 MiB, the most that machines fetch | At 13 MiB the replay outlasts the 25 s in which a question is sent or refused, and takes 2 GB |
| Raise the limit to 8 MiB | Over a gigabyte on the asker's computer, and most of those 25 s. Every visit to the page downloads the file, so a relay would also have to be allowed to stall for twice as long |
| Replay without the table of terms, as the page does | It would save Python's memory, but not the time. Not built |
| More opinions | Colluders still win now and then, and each opinion shows the question to another committee |
| **Keep 4 MiB, and refuse the rest** | Chosen |

We had guessed that 4 MiB was far too cautious. It is about the edge. Little is lost: the model of 5.9 MiB has 5.6 million weights, and a committee already takes [71 s for an answer](samples-and-sizes-of-models.md#what-size-costs) with 737,000.

**What remains.** The file's size is a rough measure of the work, as `small` shows. A small model that is slow to replay makes its askers wait, but nothing is shown unchecked.

# The suite in cells

`make test` took 51 minutes, and kept about nine of 32 cores at work. Five of eight whole runs had failed, each on a test that
fails only now and then. The aim was 25 minutes, with every test kept as it is.

## What we knew

An earlier study ran 4,919 of the 5,824 tests on eight cores, and extrapolated the rest: 36,600 core-seconds, of which federations
take 21,900, ledgers 6,300, pure computing 5,800, and all else 2,700. So perfectly full cores would need about a quarter of an hour.

| Option | What the study found |
|---|---|
| More workers for xdist, on equal shares | Federations got one core each, and 7 of 49 tests starved |
| Admit each file by its cost | 70% of the cores at work, against 27%. Two of 4,787 tests failed |
| One start at a time | Three starts took 149 core-seconds, not 288, since nodes poll while they wait |
| A founded template, priorities, starting the ledger first | No clear gain |

xdist gives a worker its next file as soon as it is free, whatever that file costs. So it had to have as few workers as the heaviest
files allow, one for six cores, and those idled through the light ones. We replaced it with `tests/support/suite/`.

## Choices

- **Fork, after one collection.** Collecting takes 23 s, so 400 fresh interpreters were out of the question.
- **A keeper for each cell.** It adopts orphans and kills them, which works without root. With root it is also process 1 of a
  namespace, so that nothing survives even the keeper's own death, and the lab's searches of `/proc` read only their own cell.
- **Turns come from the runner, over a socket.** We first meant to use lock files. But those are not first come, first served, a
  stuck start would hold one for two minutes, and a federation that is founded by the guide cannot tell when its start is over.
  A turn now ends after 20 s at the latest. The runner also learns from it which files start federations, and how long they queued.
- **No story is split.** The study's sketch dealt out tests that share a `network`. That costs another start for each piece, and
  bets that no test depends on an earlier one. No such file takes over 370 s, so the run does not need it.
- **Computing is held to a fifth of the cores** while timed tests wait, and does not fill the machine. It needs only a sixth to end
  in time, and a low priority is no defence against a neighbour on the same physical core.
- **Temporary files are in memory.** The study found no gain in time from that. But one audit writes 3 GB, and a sync on a shared
  disk may wait for others' writes. A failed cell's files are copied to the disk.

## Installing

Both lists of pins, without a cache, on twelve shared cores, once each:

| Installer | Seconds |
|---|---|
| pip without bytecode, then `compileall` on all cores | 54 + 11 |
| **uv, with bytecode** | 11 |

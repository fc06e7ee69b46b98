# N-clients-4: a second try without a seed got that of another failed request

**Status: fixed.**

**Found by** an independent review of the clients at c716e7fc.

**Showed.** One outage failed several requests to `serve` that had no seed. Each was sent again, unchanged, and two cases were charged again.

- Two requests had one prompt and different lengths, and the later one was sent again first.
- Two equal requests were sent again at once, while the folder had another process. Both then got the same text.

`ask` without `--seed` and the library had the same fault. The page tries again with the seed that it has kept.

**Cause.** The seed was looked up by the words alone, and the first failed question gave its own. It was also read some time before its question was taken, so two requests could get one seed.

**Fix.** A request borrows a seed only together with the question that has it. `Client.ask` now makes that choice. It asks the other processes for the seeds of failed questions with the same words and options, and takes those over in turn until it has one. If it gets none, its seed is random.

**Tests.** The last two in `tests/bugs/clients/test_serve_again.py`, whose five cases are each charged again without the fix. The review's script now shows no new charge, and two texts.

**Cost.** The call for seeds has a new name. For ten minutes after an upgrade, a question that failed in a process of the older code is found only with its `--seed`. `ask` prints the seed after a wait for a crowd, and not before.

**An independent review** retried three equal runs of `ask` at once, with no seed. They cost nothing, and gave three right answers.

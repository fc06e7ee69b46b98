# J-51, B-1, B-2, B-4, B-5, E-13, E-14: the checker demanded an eviction for a lie that nobody had seen

**Status: fixed.**

**Found by** CI, which failed `test_every_cheater_is_evicted_with_a_judge_dead` once, and by an independent review, which proposed three causes.

**How it showed.** "late exclusion: volunteer-8 could get work 34.2 s after it lied". The run's folder is gone, so only those words remain.

| Cause | Its words | State |
|---|---|---|
| B-1: the lab's cheater was caught before it noted its lie | "honest machine suspended" | Not CI's. It was mended in the work that CI refused. T-suite-3 passes |
| B-2: a partner's unsigned lie ends the link before a signed one is opened | "late exclusion" | Now reported as [K-33](bug-k-33-lies-that-escape.md). T-suite-4 passes |
| B-3: a start waits over 10 s on starved cores | "long wait" | Not CI's. It is G9, a fault of the product, and is still open |
| **B-4: the attempt is ended, for another's lie, before this one reaches a host** | "late exclusion" | New, and **the likeliest** |
| B-5: the lab's cheater proves, by letter, a lie that it was meant to leave unproved | "honest machine suspended" | New. Not CI's, but perhaps V-load-2 |

## B-4

We played the test's faults in the simulator, with eight asks in one or two batches, so that lies meet. Six of the first 146 seeds gave CI's words. None was B-2.

In seed 11 one dealer lies at 6.118 s, and rests with its host at 6.250. That ends all attempts of both. In one of those, a second dealer spoils a chunk at 6.266, which no host ever compares. A trace of every failed check showed the same in each seed that we traced: no host had seen the lie. The promise runs from detection, so the nodes were right.

The checker could not know that, because nodes do not say what they detect. Its rules guessed from faults, and from rival lies in the same attempt only.

**Fix.** The lab's hosts, which wrap every volunteer, now note each attempt in which a check fails, a chunk is refused or a frame is unsound. A lie is left out only if **no** member noted its attempt, **and** a member went out within 3 s of it, or had fallen silent by a lie of its own. A lie that any host saw is judged as before. So is an unseen one with no such reason, which would show a missing check. A record without these notes excuses nothing.

**A wrong guess.** The first rule tried to name the other lie that had caused the rest, and covered only signed lies. Two more seeds failed: an unsigned lie, and one that a resting machine told.

## B-5

Two of the next 450 seeds rested a whole committee "with nobody who had cheated it". One host withheld an opening in one attempt, and sent a false share that it meant never to open in another. Its partner asked by letter, and the cheater's honest shell answered for the second. That is a signed proof, so the four rested and the cheater was evicted, all rightly. But the checker expects only the two hosts to rest for an unsigned lie. The cheater now forgets that opening.

V-load-2's two runs had these words, and their folders are gone. B-1, B-5, V-answers-1 and V-answers-2 all give them.

## B-2

Both hosts cheat, so no honest machine sees the signed lie, and the partner can always drop the link before the openings. Both rest. The checker still demands that the liar gets no work, and reports the missing verdict as K-33.

## Two excuses that were too wide

- **E-13.** Any lie by a false accuser's partner excused its missing denial. A desertion no longer does.
- **E-14.** One closed machine excused a failed ask if fewer than two were open. Now it does only if no four machines could link.

**Tests.** In `tests/lab/test_checker.py`: `test_a_signed_lie_goes_unchecked_if_a_rest_for_another_lie_ends_its_attempt` and `test_a_signed_lie_needs_no_eviction_only_if_its_partners_unsigned_one_came_beside_it`. B-5 has `test_a_cheater_that_never_opens_a_false_share_does_not_do_so_by_letter`. For E-14, `test_closed_machines_excuse_a_failure_only_if_no_four_could_link`.

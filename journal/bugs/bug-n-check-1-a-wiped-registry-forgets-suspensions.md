# N-check-1: a wiped registry never regained a suspension

**Status: fixed.**

**Found by** the outside check at 1a87b0b.

**Partly open.** The outside check found it, at 1a87b0b. It broke the bound of 30 s on a cheater's work, and the rule that a node catches up before it votes.

**How it showed.** A cheater and its victim were suspended. One registry was then wiped, and another went back to an old disk. Their two votes listed both machines again, and the other two registries could not remove them.
The cheater was offered 17 attempts, the last one 70 s after its suspension.

**Cause.** A complaint in the ledger counts only if the roster of its epoch gives it standing, as [F1](bug-f1-made-up-complaints.md) demands. A wiped registry gets only the newest roster, so it ignores every earlier complaint for good.
The one with the old disk still had that roster, but voted 26 s before it took the complaint up again.

**Fix.** A registry that starts asks each of the others, by link, whom it keeps out (`registry/catching_up.py`). It takes a suspension, or a conflict that awaits its verdict, on the word of two of four, and never of one.
An answer cannot shorten what it holds. It votes once a majority has answered, itself included, and goes on asking the rest. It also reads the ledger's complaints again as soon as it has a roster.

**Not built.** Keeping old rosters, to replay the complaints. Whether a quarrel is void depends on the order, which the ledger does not keep, and conflicts are not there at all.
Nor do registries ask each other all the time: a cheater could then name a different victim to each, and one lying registry second them all. That can still happen at a registry that restarts within the hour.

**Tests.** `registry/test_catching_up.py`, with four real registries, of which one is wiped and one rewound; `registry/test_archive.py`.

**Cost.** One new request between registries. A start takes 3 s longer while another registry is silent, and 30 s longer if it can reach no majority.
Two lying registries, which is more than the design allows, can now make one that starts suspend whom they like, and so have a majority for it.

**Still open.** While only one other registry tells of a suspension, it is not regained. That takes two faults besides the wipe with four registries, and one with three.
A registry that has reached no majority in 30 s votes with what it has. Stalls and separations of past epochs are not regained.
`test_a_wiped_registry_regains_a_suspension_of_an_earlier_epoch`, in `registry/test_archive.py`, is the expected failure for the first.

**An independent review** found no way for one lying registry alone to add a suspension or an eviction. But its answer could hold 22 million entries and be malformed at the end.
Each reading took 1.8 s of the event loop and 1.6 GB, and the registry asked again half a second later, for ever. Every list in an answer is now bounded (`registry/test_catching_up.py`).
By reading, a liar can also second one honest registry that is mistaken about a mirror. A third that restarts then makes a majority, and the eviction lasts until operators delete its files.

**In the outside check again,** at c2b7ba7, a suspended machine was listed for 4 s, and got no work. One registry had been lying at the time of the conflict, and never logged the suspension. While a second restarted, its one vote of three was enough to list the machine. No disk was lost.

**A second fix.** A registry marks a suspension of its own once a signed roster shows it, and names those in its vote. Two such votes of four keep a machine off the listing, as for [a mirror](bug-n-check-2-an-evicted-mirror-returned.md).
One of the two is honest, so a majority has suspended the machine, and its hour is not over. A liar alone keeps nobody out, and new machines are listed as before. The mark is on disk, and in the answers to a registry that starts.
`registry/test_restarts.py` has the case of that check, on paper. The outside check was not repeated for it.

**Two rules that we rejected.** Counting every suspension in a vote would let a cheater accuse a different victim at each registry, and a liar second them all.
Adopting a suspension from the roster would keep a machine out after a verdict had freed it, since the roster tells neither the case nor the hour.

**Its cost.** `Vote`, `Exclusions` and the suspensions file have new fields. A liar can keep a machine that was suspended out for as long as the last honest registry holds it, which is at most that registry's hour.

**What it leaves.** One vote of three still lists a suspended machine that no roster has shown as such, because a new epoch left it out first. That is the second expected failure, in `registry/test_restarts.py`.
The same goes for a cheater's new key, for the other machines of an operator that has fallen, and for any suspension while only one of those that vote holds it. Catching up is as it was.

**A third fix.** A vote now names all whom its registry holds. That keeps nobody out, but a registry marks its own suspension once a majority of an epoch's votes name it, as if a roster had shown it.
So a machine that a new epoch left out first now stays out too (`test_nor_one_that_a_majoritys_votes...`, and `registry/test_catching_up.py` with real registries). It costs one more field in `Vote`.
The second expected failure remains for a suspension that no majority ever held together, since one registry lied and another was away. Two votes cannot settle that: they look just like a liar that seconds a false accusation.

**Rejected: taking only marked suspensions at a start,** so that a liar could second no accusation there. A wiped registry would then lose a true one that is not yet marked, which trades an honest machine's hour for a cheater's work.

**An independent review** of the third fix found, by reading, that a mark still takes two honest registries of four, as a roster's removal does.

**Since fixed** by [one for one](../decisions/one-for-one.md). A wiped registry follows the others' logs. It checks a recent quarrel for itself, and takes an older one from two of them, which [SECURITY](../../docs/SECURITY.md) states as a limit. `tests/protocol/test_log.py` shows it.

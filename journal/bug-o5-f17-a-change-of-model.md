# O5, F17: a change of model slows answers, and its five minutes are no bound

**Showed.** Two runs with a change of model during restarts failed 17 and 28 answers. With no other fault, a token took 0.36 s in place of 0.06.

**Cause.** Two remain. [O5b](bug-h4-o5b-members-that-leave-at-a-change-of-model.md) and [O5c](bug-o5c-seats-of-a-pending-model.md) are fixed.

- O5a, F17. Preparing takes three quarters of the lent processor, out of the answers' budget (`volunteer/node.py`).
- A registry counts its five minutes' wait for unready machines in memory, and so afresh at each restart (`registry/node.py`).

**Test.** In `tests/bugs/outside/test_change_of_model.py`, answers keep 25% of their pace, and a registry that restarts after 200 s adopts the amendment at 500 s.

**Open.** Suggested: save when the amendment was first seen; prepare on a few idle volunteers at a time.
Preparing only from unspent budget was tried at 58be72e. It kept the pace, but took so long that the next amendment overtook it.

**Tried again, and not kept.** Preparing took what answers left of its share, but at least 15% of what is lent, and its whole share after 150 s.
Ten real volunteers at `--cores 0.25` changed from `tiny` to `dictionary` under 0.8 asks a second, once each way, on a crowded machine:

| | Output tokens in 10 s, while preparing | Refused | Failed | Longest answers (p99) | In force after |
|---|---|---|---|---|---|
| As it is | 680 to 840 | 14 of 69 | 0 | 45 s | 49 s |
| The trial | 1,300 to 2,600 | 0 of 135 | 0 | 17 s | 126 s |

That is within the five minutes. But the outside check allows an amendment 75 s, and its next one follows after 70 s, so there the model would again never change.
No pacing can meet both: `dictionary` takes some 8 s of the processor, which is nearly half of what a quarter of a core gives in 70 s.
By reading, the trial also needs a rule for a preparation that is overtaken: its thread cannot be stopped, and keeps the lock that the next amendment's waits for.

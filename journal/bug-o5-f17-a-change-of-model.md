# O5, F17: a change of model slows answers, and its five minutes are no bound

**Showed.** Two runs with a change of model during restarts failed 17 and 28 answers. With no other fault, a token took 0.36 s in place of 0.06.

**Cause.** Three remain, besides [the one that is fixed](bug-h4-o5b-members-that-leave-at-a-change-of-model.md).

- O5a, F17. Preparing takes three quarters of the lent processor, out of the answers' budget (`volunteer/node.py`).
- O5c. A volunteer cuts its seats to the pending model's, while the roster still promises them.
- A registry counts its five minutes' wait for unready machines in memory, and so afresh at each restart (`registry/node.py`).

**Test.** In `tests/bugs/outside/test_change_of_model.py`, answers keep 25% of their pace, and a registry that restarts after 200 s adopts the amendment at 500 s. O5c's is `test_a_model_that_is_not_in_force_takes_no_seats`.

**Open.** Not reached. Suggested: weigh each request by its own model; save when the amendment was first seen; prepare on a few idle volunteers at a time.
Preparing only from unspent budget was tried at 58be72e. It kept the pace, but took so long that the next amendment overtook it.

# N-check-10: half of a second opinion was left without a committee

**Showed.** In the outside check's whole schedule, at c2b7ba7, a second opinion was accepted. One half finished. The other was refused for 80 s, by then on an idle network, and the ask failed.

**Cause.** The halves share one shortlist of three, and neither may use a committee that the other was sealed for. A member had turned the first half down, so that it had used two.
The second half's output was altered while its gateway or relay lied, and the client objected. After an objection the token avoids that committee for the epoch, at every gateway (`gateway/setbacks.py`). The roster broke none of the three up, so no place was freed.

**Test.** `test_a_second_opinion_outlives_one_mishap_in_each_half`, in `tests/bugs/outside/test_stranded_answers.py`, is expected to fail.

**Not fixed**, and not tried. A fourth committee would break the promise of three. [N-pace-4](bug-n-pace-4-one-machine-in-all-three.md) strands a question in the same way.

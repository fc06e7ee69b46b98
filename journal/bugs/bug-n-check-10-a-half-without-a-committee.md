# N-check-10: half of a second opinion was left without a committee

**Status: fixed.**

**Found by** the outside check at c2b7ba7.

**Showed.** In the outside check's whole schedule, at c2b7ba7, a second opinion was accepted. One half finished. The other was refused for 80 s, by then on an idle network, and the ask failed.

**Cause.** The halves share one shortlist of three, and neither may use a committee that the other was sealed for. A member had turned the first half down, so that it had used two.
The second half's output was altered while its gateway or relay lied, and the client objected. After an objection the token avoids that committee for the epoch, at every gateway (`gateway/setbacks.py`). The roster broke none of the three up, so no place was freed.

**Fix.** A token that has named only committees that it avoids for 15 s is *cornered*, and one wrong tag is then forgiven, by the gateway and by the meter. By then a host that really lied has usually been removed, which frees a place.
The client names no further committee and the halves share none, so neither client changed. A second wrong tag ends the forgiveness, or a liar that nobody convicts could use the token up. Members that quit or decline stay avoided.

**Tests.** `test_a_second_opinion_outlives_one_mishap_in_each_half`, in `tests/bugs/outside/test_stranded_answers.py`, and `test_a_token_with_one_committee_returns_to_a_liar_only_once`, in `tests/gateway/test_setbacks.py`.

**Cost.** Such a half waits 15 s, and again if it changes gateway meanwhile. A token may meet a real liar twice.

A half whose one committee fails it again and again is still stranded. That is [N-pace-4](bug-n-pace-4-one-machine-in-all-three.md): a fourth committee would break the promise of three.

**An independent review** had one host lie twice, and found two ways in which it used the token up. One was [a hole in the hurry](bug-n-credit-6-receipts-slow-output.md).
In the other it lied so late that the token returned to it with two seconds left, and the least reply, which shares the answer out over the time left, was then the whole answer. That is now reckoned on at least 32 s.
The test is `test_nor_by_lying_so_late_that_the_token_returns_to_it_at_the_last_moment`, in `tests/gateway/test_setbacks.py`. By reading, the return opens no further view, since each attempt is shared afresh.

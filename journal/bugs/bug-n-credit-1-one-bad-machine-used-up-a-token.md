# N-credit-1: one bad machine used up an honest credit token

**Status: fixed.**

**Found by** an independent review of credit.

**Showed.** An independent review put one bad machine in a question's first committee, and kept the other two away for a while. With wrong tags, a token of 16 was spent if they were away for 10 s, where 0.2.0 answered.
A token of any length was also spent by a member that always blamed the client's envelope (which 0.2.0 survived), that signed up to 64 output tokens of junk, or that dropped its link. In a network of six, no committee had to be away.

**Cause.** A client goes round its three committees. A circuit is everybody's, so it does not open for a wrong tag, which any client can claim, and since G3 it opens only briefly for what a client can cause. So the question met the same machine until its attempts, or the smaller spare of H2, ran out.

**Fix.** A gateway counts setbacks for each token apart (`gateway/setbacks.py`). The token avoids a pair after one wrong tag, and a member that has left three of its attempts or declined nine. A false claim harms only whoever made it.

**Test.** `tests/gateway/test_setbacks.py`. Without the fix, 18 of the 21 cases of its first test fail.

**Cost.** If all of a question's committees hold an avoided machine, the try fails at its deadline, and keeps its token. In a very small network, that can be an honest machine which lost its link three times during one answer.
Seed 93200253 of the simulator is such a try, among six volunteers. The first committee was avoided once its host had left three attempts, and the other two shared a host that had made up a dispute.
So each of the three held a cheat, much as in [N-pace-4](bug-n-pace-4-one-machine-in-all-three.md). Receipts had no part in it.

**Second fix.** The count was one gateway's, and ended after 120 s or a restart. Each settled entry now keeps its worst setback, and the meter itself refuses such a committee, for committees of that epoch.
The epoch keeps a small network's only pair from being avoided for ever. An attempt whose gateway dies before settling it leaves no setback.
Tests: `tests/gateway/test_receipts.py::test_a_host_that_gave_a_wrong_tag_is_not_met_again_after_any_restart` and `tests/bugs/gateway/test_remainders.py::test_a_token_outlasts_one_bad_host_whatever_its_gateway_remembers`.

**A second independent review** read the first fix, and found no hole. It ran no new attack on it.

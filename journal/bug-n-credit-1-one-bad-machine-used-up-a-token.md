# N-credit-1: one bad machine used up an honest credit token

**Showed.** An independent review put one bad machine in a question's first committee, and kept the other two away for a while. With wrong tags, a token of 16 was spent if they were away for 10 s, where 0.2.0 answered.
A token of any length was also spent by a member that always blamed the client's envelope (which 0.2.0 survived), that signed up to 64 output tokens of junk, or that dropped its link. In a network of six, no committee had to be away.

**Cause.** A client goes round its three committees. A circuit is everybody's, so it does not open for a wrong tag, which any client can claim, and since G3 it opens only briefly for what a client can cause. So the question met the same machine until its attempts, or the smaller spare of H2, ran out.

**Fix.** A gateway counts setbacks for each token apart (`gateway/setbacks.py`). The token avoids a pair after one wrong tag, and a member that has left three of its attempts or declined nine. A false claim harms only whoever made it.

**Test.** `tests/gateway/test_setbacks.py`. Without the fix, 18 of the 21 cases of its first test fail.

**Cost.** If all of a question's committees hold an avoided machine, the try fails at its deadline, and keeps its token. In a very small network, that can be an honest machine which lost its link three times during one answer.

**What remains.** The count is one gateway's, and ends 120 s after the token's last attempt. So a machine that is never excluded can spoil three more attempts of each later try. One that sits in all three committees and has others blamed can spoil three of each.
`tests/bugs/gateway/test_remainders.py::test_a_token_outlasts_one_bad_host_whatever_its_gateway_remembers` is expected to fail. There the gateway restarts, and a second wrong tag from the same host uses up a token of 16.

**A second independent review** read the fix, and found no hole. It ran no new attack on it.

# K-19: a changed client gets 7 answers from one token in 90 s, and 16 in all

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** A changed client gets 7 answers from one token in 90 s, and 16 in all.

**Cause.** A thief looks like an asker whose gateways die.

**Open.** No fix was built. These were weighed on paper:

- **Hold a ticket to the length that its receipt leaves.** The thief signs that it took nothing, as does an asker whose replies were all lost.
- **Close a token when its gateway has delivered all.** A gateway does not know that a reply arrived. A lost reply, or a lying gateway, would use an answer up, which is why [the meter went](../decisions/tickets.md).
- **Bind a token to one prompt.** The committee would have to check a commitment to the prompt inside its computation, since nobody may see it. That takes a new engine, and is not enough: a retry also gives the answer so far, and a thief would put its next question there. The output would need commitments too, or every retry would start from the beginning and miss its deadline.

**No rule of gateways or the ledger can end it.** This is a proof. Take an honest asker whose gateway runs its attempt, and loses every reply after the acceptance. It asks for the whole answer again at the next gateway, which does the same. Take a thief who reads each answer, and sends the same polls with a new question of the same length. Nobody may learn anything of a question but its length, so every honest machine sees the same in both. Each attempt that is denied to the thief is denied to the asker, who has paid and has nothing. So the tickets' table is both the bound on the one, and the patience for the other.

The meter of 0.4.0 was the real attempt at a tighter bound, and it lost honest answers in just that way.

Its test in `tests/gateway/test_open_bugs.py` is expected to fail.

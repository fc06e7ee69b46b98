# X1: two colluders in one committee can alter an answer

**Status: fixed.**

**Found by** someone whom the record does not name. The documents already described it at 58be72e.

**Open. No check within one committee can close it.**

**How it shows.** `tests/lab/test_collusion.py::test_two_colluders_cannot_alter_an_answer`, an expected failure. Two hosts pool their seeds, and the client shows wrong answers with no error.

## Why MACs cannot prevent it

A MAC protects a share from the host that holds it, because the other host has the rest of the key. Two hosts together have the whole key, and every mask. So they can add any error and its MAC, and pass their own check.
A dealer knows both seeds, and so gives one host the same power. Two dealers can agree on preprocessing for another prompt, which honest hosts cannot tell from the true one, since not knowing the masks is what keeps the prompt from them.

No other check by the hosts would do better. All that the client gets back is a function of what the two hosts hold. Two who pool it can run the honest code on another input, and every message to the client is then one that honest hosts could have sent.
To tell the two runs apart, the client needs a secret that the hosts lack, or a proof, or somebody else's result.

| Way out | Why not |
|---|---|
| The client keeps the MAC key | The preprocessing holds that key times every mask, so the client would have to make it: the dealers' whole work, and more than computing the answer |
| A proof that the answer is the model's | It must be made over shares, of every rounding and lookup of every token. That is another engine, and we know of none in reach of a volunteer's machine. Not attempted |
| The client computes the answer | Then it needs no network. It works only because this model is a toy |
| Three hosts or more | Another engine, and it only raises the number of colluders needed |
| A second opinion | It exists, and also only raises that number, to two in each of two committees |

## A second opinion by default

With 3% of machines colluding, a committee lets them alter a question with a chance of about 0.5%, and read it with about 0.43% ([the odds](../../docs/SECURITY.md#coalitions)). The last column follows by arithmetic, taking the two committees as independent.

| | One committee | Two |
|---|---|---|
| Credits, and volunteers' work, for a question | 1 | 2 |
| Questions that the same volunteers can serve | 300 a second | 150 |
| Wrong answers accepted | 1 in 200 | 1 in 40,000 |
| Questions read | 1 in 230 | 1 in 115 |
| Questions read with a gateway's help, which tries all three committees | 1 in 78 | 1 in 78 |

So it would halve the service, double the questions read, and still leave the promise with a condition. For people whose questions are the danger, that is no clear gain. It stays the asker's choice, and canaries go on convicting colluders afterwards.

An independent review met X1 by chance in seed 92401917 of the simulator, which reports a wrong token. Its two cheaters were the hosts of one pair, and each happened to flip the same bit of the same output token.

**Closed in 0.5.0** by [the replay](../decisions/tickets.md).

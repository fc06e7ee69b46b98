# V-record-4: a paid question exited with 75, which means free

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** The line went down in an answer. The same `ask` again, with the line still down, exited with 75. This is the second half of J-47.

**Cause.** Only a request chose between `Refused` and `Paused`. Seven places before it raised `Refused` without looking for an earlier try.

**Fix.** Every refusal passes `told_truly`, in `blindpair/client/refusals.py`: around a whole ask, at a full agent, and in `ask`, the library and `serve` when no agent can be reached. Those three read what the last agent left in the keyring.
The page needed no change: all that it meets before its request is `Unavailable`, which says nothing of cost.

**Cost.** Such a try gets 502 from `serve`, with `Retry-After`, and OpenAI's libraries do not repeat that by themselves.

**Test.** `tests/client/test_paid_questions.py`. Two older tests expected `Refused` of a paid question that found no roster, and now expect `Paused`.

**The first script** passes: status 1, and "on this credit". Its control passes too.

# V-clients-2, W-clients-4: `serve` said 400 to a request that a short outage had delayed

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** The relays were paused for 20 s as a long request set off. It got 400, which no program retries, and was answered four seconds later. A revoked code got 400 too, and so did every request once the folder was moved (W-clients-4).

**Cause.** `serve` took every "too long" to hold on an idle network. A gateway judges a long answer by the present load, and by the time that the client has left.

**Fix.** The gateway's refusal says whether the answer would fit on idle volunteers with a whole deadline (`Refusal.may_pass`). Then `serve` gives 429, with `Retry-After` and the same code. An unknown or revoked code gets 401, and a damaged or missing folder 503.

**Cost.** One byte in a refusal, in protocol 9.

**Test.** `test_only_the_impossible_gets_400`, in `tests/client/test_true_causes.py`, and `tests/gateway/test_passing_refusals.py`.

**The first script** passes, and so does its control. Its request was answered, so that run met no refusal. W-clients-4's gets 503, which its report allows but its script cannot judge.

# O4, K(d): the 90 s started before acceptance

**Status: fixed.**

**Found by** the outside check at 58be72e. It was known before, at least in part.

**Showed.** Asks that had waited out an outage of the ledger were given up 64 to 77 s after their acceptance, one of them a single token short.

**Cause.** The client counted from sending (`client/request.py`), and the gateway from the submission.

**Fix.** An ask has 45 s in which to be accepted, and its deadline starts then, in both clients. Until then it tells gateways that it has the whole deadline.
A gateway starts a first attempt's deadline, and the 120 s for which it keeps it, when the ledger counts it. If that takes over 45 s it runs nothing, so the token keeps its balance.
Every session, idle or not, lasts 45 s longer. To prolong only those with a late acceptance would have shown a relay who was asking.

**Tests.** `test_an_accepted_request_gets_its_90_seconds`, `test_a_wait_for_the_ledger_does_not_use_up_the_time_of_an_accepted_answer`, and the two on late attempts in `tests/gateway/test_acceptance.py`.
Tests and the outside check had required every ask to end within 90 s of its sending. They now require acceptance or an end within 45 s, and an end within 90 s of acceptance.

**Cost.** A session for one question has about 143 polls in place of 98, which relays and gateways must carry. An ask can take 133 s in all.

**Not changed.** Three asks in the outside check had read all their tokens, and ran out of time in the padding: one by this bug, and two that had been set aside. Such an ask still fails, since an asker who did not ask again would show a gateway where the padding begins (S3).

**An independent review** found that the page still asked its reader to stay for two minutes, though a session now lasts up to 151 s. It now says three.
The old wording, "gives up after 88 s", was measured from sending. That no longer holds, and cannot while an ask that is accepted late has its whole deadline.

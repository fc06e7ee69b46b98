# O4, K(d): the 90 s start before acceptance

**Showed.** Asks that had waited out an outage of the ledger were given up 64 to 77 s after their acceptance, one of them a single token short.

**Cause.** The client counts from sending (`client/request.py`), and the gateway from the submission.

**Test.** `test_an_accepted_request_gets_its_90_seconds`, and `test_a_wait_for_the_ledger_does_not_use_up_the_time_of_an_accepted_answer`.

**Open.** Not reached. Suggested: restart both deadlines at the first acceptance, by 45 s at most. Every session, idle or not, must be prolonged alike, or a relay would see who is asking.

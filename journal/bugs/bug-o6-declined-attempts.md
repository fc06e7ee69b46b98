# O6: attempts that members declined used up a paid token

**Status: fixed.**

**Found by** the outside check at 58be72e.

**Showed.** A volunteer whose clock was over 180 s fast declined the work of the last epoch. Two questions used up their eight attempts on it, one without any output.

**Causes and fixes.**

1. Epochs aged by the machine's own clock. They now age by the dates in the rosters, so every machine keeps the same ones. A steady clock would not do: two machines would disagree whenever an epoch's age was near the limit.
2. A decline was one point of three. The first now opens a circuit, for that member in that epoch alone, since a volunteer that has just restarted lacks only older rosters. A stale nonce or a repeat, which a client can cause, has the new outcome `STALE`.
3. Every attempt counted. One that a member turned down before any output is now settled as declined, and 16 such do not count.

**Tests.** `test_attempts_that_members_decline_do_not_use_up_the_credit_token`, `tests/protocol/test_directory.py`, and the last two tests of `tests/gateway/test_meter.py`.

**Cost.** A record can have 24 entries. An accomplice that declines late can make committees read 24 prompts for a token, where it was 8. A registry keeps an old epoch until the next one starts.

**An independent review** found that in a network of six, a dealer that always said it was full still used up all 24 entries, and fixed that ([N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md)).

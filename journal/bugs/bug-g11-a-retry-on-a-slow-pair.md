# G11: on a quiet day a retry was never moved off a slow pair

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** An answer lost a host, was retried on a slow pair, and failed at 88 s beside idle fast pairs.

**Cause.** While the usual pace is a guess, an answer gets one move. Any retry was taken for that move.

**Test.** `test_on_a_quiet_day_a_retry_is_moved_off_a_slow_pair_too`, in `tests/bugs/gateway/test_request.py`.

**Fix.** The chance is used up only if an earlier attempt on the token was left as slow (`Attempt.follows_a_move`).

**Cost.** A gateway knows only its own attempts, so an answer may be moved on a guess once at each gateway. It was not run on a real network.

**An independent review** read the fix, and found no hole. It ran no new attack on it.

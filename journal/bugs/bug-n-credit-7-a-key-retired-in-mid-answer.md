# N-credit-7: a routine change of token key ended a paid answer at its first retry

**Status: fixed.**

**Found by** an independent review of the servers under faults at c716e7f.

**Showed.** On real processes, a question was paid with a token of the previous key, which was then retired as scheduled. One gateway restarted, or one group's volunteers did. `ask` said that the token bought no more, with about 30 of 300 characters. A question on the other key was answered.

**Cause.** A gateway checked every submission against the newest roster's keys. The ledger waits 90 s before it raises its floor, for just these answers, but no retry reached it.

**Fix.** A retry is checked against the keys of any roster that the gateway keeps. It admits no token, so under a retired or stolen key only one that was already charged can go on. The ledger's floor ends it as before, at once after a restore.

**Tests.** `test_a_paid_answer_outlives_the_retirement_of_its_tokens_key`, in `tests/gateway/test_acceptance.py`, fails without the fix. Another there calls a new question a retry.
The real case was run again, on overloaded cores. After the gateway's restart the answer was whole. After the volunteers' it went on from 23 characters to 231, and ran out of time, as did the question on the other key, at 238.

**An independent review** had six real answers on a retired key meet a restart of the gateway or of volunteers. All came whole.

**Cost.** For three minutes after a key is retired, a token under it that is called a retry reaches the ledger before it is refused.

**What remains,** as an expected failure. A second try may come ten minutes later, and finds its key gone. That can happen once in 30 days. The gateways and the ledger could keep the key for longer, or a wallet could pass over a key that is about to go. Neither was built.

**In 0.5.0,** a wallet passes over a key in its last day. A key that was retired early still cost a paused answer a second credit.

**Fixed in protocol 7.** One floor both barred charges and ended paid answers. Now it bars only a charge.

- The roster lists the last three retired keys, so a gateway can still check such a token.
- The ledger takes the next ticket of any record or stub that it has. It folds a retired key only when the last charge under it is `token_key_s` old. At the usual 30 days, ticket 15 has opened by then.
- A retired key may be a stolen one. So its tokens hold no seats until the ledger has taken their ticket.

We first meant to fold each record at its own time. But a record that follows a stub would then go before its sheet, and its tickets would be good again. So a key's records go together, stubs first.

**Tests.** `test_so_does_a_second_try_once_the_earlier_rosters_are_forgotten`, which was expected to fail, and `tests/ledger/test_retired_keys.py`. Two tests required that a retry fail below the floor. They now require it once the record has been folded.

**Cost.** The ledger holds three keys' records in place of two, as stubs if it is crowded. A roster grows by up to 1 kB.

# K-27: a frozen replayer held up every question

**Status: fixed.**

**Found by** an independent reading of b2b8c582.

**How it showed.** With the replayer's process stopped, a replay had not returned after 150 s.

**Cause.** `Worker._call` wrote to its pipe, and read from it, with no limit.

**Fix.** A process that uses no processor time at five looks, a second apart, is killed. One that has died or frozen is replaced once, and the question goes on. We set no limit on the whole replay, since any would fail a slow device. The page's replayer is a thread of its tab, and is not watched.

**Test.** `test_a_frozen_replayer_is_replaced`, in `tests/client/test_every_token_is_checked.py`, on the real process.

**Cost.** Such a question waits for about six seconds, and for a new process to load the model. It reads Linux's `/proc`.

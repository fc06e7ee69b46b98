# V-clients-8: a very slow device was always refused, and the network got the blame

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A replay of over 25 s ended in "no gateway took the question", on an idle network, at every try.

**Cause.** The try's clock started before the replay.

**Fix.** The replay's time no longer counts, as on the page. An agent also greets its callers while it first loads the model, where a slow load made them say that it was stuck.

**Cost.** A refusal may come 25 s after the replay, and not after the asking.

**Test.** `test_a_slow_replay_is_no_part_of_the_time_to_be_accepted`, in `tests/client/test_true_causes.py`.

**The first script** passes, and so does its control. The slow device is accepted after 43 s.

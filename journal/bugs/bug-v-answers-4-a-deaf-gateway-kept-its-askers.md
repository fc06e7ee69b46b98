# V-answers-4: a gateway that heard no volunteer kept its askers

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** The volunteers were cut from the registries and from one gateway. That gateway said that it could serve, so its client never moved, and a paid ask was paused after 90 s.

**Cause.** It compared the pairs that it heard with those that were listed, and the registries had already removed them all.

**Fix.** A gateway that has heard no volunteer for 6 s says `no-pairs`, whatever the roster lists. The next one adopts the answer, since [V-answers-3](bug-v-answers-3-no-adoption-without-a-committee.md) is fixed too.

**Cost.** In a federation with no volunteer at all, every gateway says so.

**Test.** `tests/gateway/test_sound_work.py`.

**The first script** passes, and so does its control.

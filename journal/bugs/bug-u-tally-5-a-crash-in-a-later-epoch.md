# U-tally-5: after a crash in a later epoch, a paid question waited ten minutes

**Status: fixed, but for a gap.**

**Found by** an independent test of b6a51a88.

**How it showed.** Asking again gave hints of 561 to 587 s.

**Cause.** A new agent has only the present roster. The committees of an earlier one counted, but could not serve.

**Fix.** A committee keeps the number of its epoch, and the present roster gives its machines' keys. Only one with a member or a judge that is no longer listed still counts without serving.

**Test.** `test_its_committees_serve_it_though_an_epoch_has_begun_since`, in `tests/client/test_killed_agent.py`, fails without it. `test_the_same_words_get_no_more_committees` waited out that hint, and now waits ten minutes.

**What is left** has an expected failure in the same file: each of three committees has lost a machine, and the question waits.

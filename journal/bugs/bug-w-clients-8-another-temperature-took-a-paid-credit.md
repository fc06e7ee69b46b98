# W-clients-8: after a crash, another temperature took a paid question's credit and seed

**Status: fixed.**

**Found by** an independent test of the fixes, at 9d7b8d97.

**How it showed.** The agent was killed in a paid answer. The same words at another temperature, with no seed, got its credit and its seed. The first question then paid again.

**Cause.** What an agent leaves for the next had no temperature, so only the words and the length were compared.

**Fix.** It has the temperature too, which must be equal under the same model, as in a living agent. It is kept in the kernel's keyring with the rest, and never on the disk.

**Cost.** About ten bytes of the keyring for each paid question.

**Test.** `test_after_a_crash_another_temperature_is_another_question`, in `tests/client/test_paid_questions.py`.

**The first script** passes: the second question pays, with a seed of its own, and the third is free.

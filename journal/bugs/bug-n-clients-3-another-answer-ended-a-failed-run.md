# N-clients-3: another answer to the same words threw a failed run's credit away

**Status: fixed.**

**Found by** an independent review of the clients at c716e7fc.

**Showed.** `ask` failed, and said to ask the same within ten minutes. The same words with `--max-tokens 32` got an answer. The first command was then repeated, 45 s after its failure, and was charged again. Nothing had been killed.

**Cause.** An answer tells every process to forget the committees of its words ([C13](bug-c13-committees-across-runs.md)). A background process stayed only while it remembered committees, so it ended with a charged credit token in its memory.

**Fix.** A process does not forget words for which it still has a question that could go on. It keeps its mark too. `serve` and the page do not end for this reason.

**Tests.** `test_another_answer_to_its_words_does_not_end_a_failed_question` in `tests/bugs/clients/test_handing_over.py` fails without the fix. In the review's case, the first command now costs nothing when it is repeated.
An older test there had announced an answer without taking the failed question over, which is this very bug. It now takes it over first, as `ask` does, and asserts the same.

**Cost.** A failed run's process stays its full ten minutes, though its words were answered with other options. If that answer came through the same connection of the library, the ten minutes count from when it was asked for.

**An independent review** saw a failed second opinion keep both its credits after the same words were answered with another seed.

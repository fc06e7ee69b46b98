# T-record-12: the library and `serve` split a long answer unasked, and it then ends over 90 s after its acceptance

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The library and `serve` split a long answer unasked, and it then ends over 90 s after its acceptance.

**Cause.** Parts are allowed by default, and each starts the time again.

**Fix.** Parts go only to an asker who chose them: by `--parts` for `ask` or `serve`, by `in_parts`, or at the terminal's question, as on the page. Anyone else is refused for free, with a length that fits.

**Tests.** `test_a_long_answer_ends_within_the_deadline_or_is_refused`, and `tests/client/test_telling.py`.

**Cost.** A program that counted on parts must now ask for them.

**A second try** used to be split unasked, since a paid question cannot be refused. If what is left no longer fits 90 s, no client can give all three of a whole answer, the deadline and no parts. So it now pauses at once, keeps its credit, and says that parts would do. A choice of parts in an earlier try stands, unless the agent was killed. The page already asked again.

Its expected failure required the whole answer with no parts from a network too slow for that. It was replaced by `test_a_second_try_comes_in_no_parts_that_its_asker_did_not_choose`, in `tests/client/test_parts.py`, which requires the pause, and then the whole answer on one charge in both ways.

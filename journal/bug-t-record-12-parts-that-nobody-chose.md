# T-record-12: the library and `serve` split a long answer unasked, and it then ends over 90 s after its acceptance

**Found by** an independent test of b2b8c582.

**How it showed.** The library and `serve` split a long answer unasked, and it then ends over 90 s after its acceptance.

**Cause.** Parts are allowed by default, and each starts the time again.

**Fix.** Parts go only to an asker who chose them: by `--parts` for `ask` or `serve`, by `in_parts`, or at the terminal's question, as on the page. Anyone else is refused for free, with a length that fits.

**Tests.** `test_a_long_answer_ends_within_the_deadline_or_is_refused`, and `tests/client/test_telling.py`.

**Cost.** A program that counted on parts must now ask for them.

**What remains.** A question that is paid for can no longer be refused. So if its second try finds slower volunteers, that try may come in parts, and says so.
`test_a_second_try_comes_in_no_parts_that_its_asker_did_not_choose`, in `tests/bugs/test_open_second_tries.py`, is expected to fail.

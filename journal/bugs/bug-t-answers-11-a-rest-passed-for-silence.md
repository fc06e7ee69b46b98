# T-answers-11: on slow lines a long prompt was charged, and never gave a token

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With hosts at 3 Mbit/s, every attempt at a prompt of 6,144 bytes died within 9 s.

**Cause.** To keep its upload limit, a host stopped reading its partner for over 3 s, and took that for the partner's silence.

**Fix.** A link's silence is counted from the end of our own rest.

**Test.** `test_a_link_that_we_leave_unread_is_silent_only_from_the_end_of_that_rest`.

**Cost.** A peer that dies during our rest is noticed that much later. Admission still ignores the line, which is T-record-5.

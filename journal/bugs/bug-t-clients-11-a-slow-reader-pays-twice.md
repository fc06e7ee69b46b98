# T-clients-11: `serve` charged twice if the program hung up after the answer was made

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A program read one piece of a stream, or timed out with nothing, and sent the same request with the same seed. It paid twice.

**Cause.** `serve` sent the receipt when it had itself read the answer.

**Fix.** An answer with a seed is kept for its hour, whatever was read, unless the model changes. One with none cannot be, since the next such request must get a new answer. HTTP has no receipt, but the kernel holds both ends. So the receipt waits until the program's socket has nothing unread. A socket that is closed sooner resets the connection, and the answer is kept.

**Test.** `test_a_reply_that_was_sent_whole_and_never_read_is_paid_for_once` and `test_a_program_that_has_read_its_reply_and_sends_no_seed_gets_another`, in `tests/client/test_serve_truly.py`.

**Cost.** Answers with a seed stay in the agent's memory for an hour. A stream with no seed that is left half way is given again, where it used to cost a new one: `serve` cannot tell a person's stop from a timeout. A reply with no seed counts as read once the program's library has taken all of it from the socket.

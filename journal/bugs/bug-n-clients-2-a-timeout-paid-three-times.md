# N-clients-2: a program that timed out on `serve` paid for every retry

**Status: fixed.**

**Found by** an independent review of the clients at c716e7fc.

**Showed.** OpenAI's library was given a timeout of 11 s, and the answer took 19 s. It hung up, and sent the same request twice more. The ledger had three charges, and the program had no answer. Nothing in the network had failed.

**Cause.** `serve` stops a request whose program hangs up before it was shown anything. The client took that for a reader who has given the question up, and threw away the charged credit token and the output.

**Fix.** `serve` cannot tell a timeout from a person who stops. So it keeps such a question as it keeps a failed one, and the same request goes on with it. It forgets it ten minutes after the last hang-up.
The polls keep their times and sizes, and a question that has not left still never does.

**Tests.** `tests/bugs/clients/test_serve_again.py`. Without the fix, its first test has three charges. The second sends the retry in the same instant as the hang-up. With a timeout of 6 s, the review's script now shows one charge for four tries, and the last gets the answer.

**An independent review** found a hole. A whole answer waited up to 10 s to tell a stuck process of the same folder, and a hang-up meanwhile lost it. `serve` now replies first (`test_a_whole_answer_does_not_wait...`).
That review sent 36 real requests, most of which hung up once or more. They took 36 tokens. With the hole mended, eight requests beside a paused process took eight tokens.

**Cost.** The words of a stopped request, and its answer so far, stay in the memory of `serve` for ten minutes. Before, it kept only a digest of the words, with which a guess could be tested.
[N-meter-1](bug-n-meter-1-a-late-second-try.md) applies as to any second try.

**Left as it was.** Ctrl-C in `ask`, the page's Stop, and a reader who leaves a stream of `serve` or of the library all have the answer [fetched to its end](../decisions/stop-and-hide.md), and then forgotten.
That question was answered, so to ask it again is a new one. None of them retries by itself, and to keep the answer would leave a trace of what a person chose to stop. The guide now says so.

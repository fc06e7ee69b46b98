# S3: one gateway read the exact length of an answer, and of a prompt

**Status: fixed.**

**Found by** an independent review of how the parts fit together at 58be72e.

**Showed.** A gateway handed over one token a poll, each with a refusal, and the client fell silent at its true length. Through `serve` that gave prompts of 730 and 731 bytes exactly.

**Cause.** A request gave up its padding at any trouble, and `serve` asked for 1,024 tokens less the prompt's bytes.

**Fix, in both clients.** The state `PADDING` is gone: a request retries and fails in the padding as it does elsewhere. A second opinion compares the padding too. The reader gets its last token only with the
last of the padding, since a next question or a missing retry would show the same. `serve`'s default follows from the *padded* prompt. Rounding the old default down would still have told 724 bytes from 725.

**Tests.** `tests/bugs/second/test_exact_length.py`, and `test_trouble_in_the_padding_is_met_as_it_is_in_the_answer`, which replaces a test that demanded the leak. The conversations in `vectors.json` hold TypeScript to the same polls.

**Cost.** An answer of an odd length ends up to 49 tokens later, and can fail or need another committee in its padding. Prompts of over 704 bytes get up to 100 fewer tokens by default.

**Not covered.** What a program does on seeing part of an answer is its own.

**An independent review** found three more ways for a gateway that hands over one token a poll to learn of an answer's text, and closed them.

- `serve` reported success if an answer failed after its `stop`, so a missing retry showed that the stop had come. It now reports the failure, which costs an answer that the program could have used.
- A program that hung up on a stream, say at a marker of its own, ended the fetches at that very token. `serve` now fetches the rest of any stream that it has begun to show.
- The library did the same on a second try that needed no new attempt.

The tests are `test_a_failure_is_reported_alike...` and `test_a_program_that_hangs_up...` in `tests/client/test_endpoint.py`, and `test_a_reader_that_leaves_a_second_try...` in `tests/bugs/clients/test_library_cut.py`.

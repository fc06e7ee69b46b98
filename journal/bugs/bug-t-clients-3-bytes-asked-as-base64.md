# T-clients-3: a prompt of bytes was answered as its base64

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** `ask(path.read_bytes())` was charged, and gave the reference's answer to the base64 text.

**Cause.** The check passed over whatever was not a `str`, and then only tried whether JSON could carry it. JSON makes text of bytes.

**Fix.** A prompt must be a `str`, and a wish must come out of JSON equal to what went in. An unknown option, and a seed too large to write, are `BadInput` too.

**Test.** `test_a_prompt_that_is_not_text_is_refused`, in `tests/client/test_shared_connection.py`.

**Cost.** None.

# T-page-4: a good code was refused as messengers and word processors give it

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**Cause.** Invisible marks, other dashes and quotes were sent as part of it.

**Fix.** Both clients take those off.

**Tests.** `web/test/wallet.test.ts`, and `test_a_code_is_taken_as_messengers_and_word_processors_give_it`, in `tests/client/test_wallet_keeps_its_tokens.py`.

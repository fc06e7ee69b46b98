# T-clients-13: one bad bit in a token blocked the whole wallet

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Every question exited with 75, and 15 good tokens were out of reach.

**Cause.** A token was not verified when it was read, and a refusal put it first again.

**Fix.** The wallet verifies a token as it takes it. It drops a false one, and takes the next.

**Test.** `test_a_bad_bit_costs_only_what_it_is_in`, in `tests/client/test_wallet_keeps_its_tokens.py`. It fails without the fix. The original script exits with 0.

**A bad bit in the file's structure** still had the whole wallet called damaged, and one in the pocket lost all that it held. Now each token and draw is found by its own framing (`client/remains.py`), and the next write mends the file. The format is unchanged. The page has no file.
The three tests after that one fail without this. Two flip every bit of a file in turn, and allow the loss of only the token or draw that it is in. The original script could not be run again, since its network did not start on a starved machine.

**Cost.** A mended wallet has forgotten that it was a copy, and its keys' numbers. So it may offer one more spent token, and it takes a key that the roster lacks for an old one.

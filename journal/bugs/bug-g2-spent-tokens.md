# G2: spent tokens closed a gateway, and forged its anonymity set

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** One spent token made an empty gateway announce an anonymity set of 16, or refuse 24 newcomers of 30. Twenty-four held every seat of twelve volunteers.

**Cause.** Only the ledger knows that a token is spent. Until it answered, each submission counted as load and as company, and held four seats, however often the ledger had refused that token.

**Fix.** The anonymity set counts only attempts that the ledger has counted. A submission that displaces its token's last adds no load. After eight that came to nothing by their holder's doing, a token is queued only once in ten minutes.

**Tests.** `tests/bugs/gateway/test_free_flood.py`.

**Cost.** The anonymity set lags by one more batch. A gateway remembers up to 100,000 tokens.

**Second fix.** Each of those eight still held four seats for a batch. Now a token that has one strike takes its seats only once the ledger has counted the attempt.
Test: `tests/bugs/gateway/test_remainders.py::test_a_token_that_the_ledger_has_just_refused_holds_no_seats`.
An honest retry on such a token may find a member full. A gateway's first sight of a spent token still holds seats for one batch, since only the ledger can tell.

**An independent review** read the first fix, and another the second. They found no hole, and ran no new attack.

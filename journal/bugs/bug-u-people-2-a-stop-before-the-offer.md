# U-people-2: a stop just before the offer lost the credit

**Status: fixed.**

**Found by** an independent test of b6a51a88.

**How it showed.** Three stops at "sending", and one answer, drew four credits.

**Cause.** The page read a reply before it looked for a stop. The request signed a ticket, which bound its token to those words.

**Fix.** It looks first. The Python client already stops a request as it is cancelled.

**Test.** The second in `tests/web/test_taking_back.py` fails without it.

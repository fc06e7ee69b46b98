# V-answers-3: no adoption while the roster had no committee

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A pilot of four volunteers lost one politely, and then the gateway of an answer. The other gateway never adopted it, and the paid ask was paused after 90 s.

**Cause.** A gateway takes a claim only beside an ask, which brings the token and the time left. A client made an ask only if it could name a committee.

**Fix.** Both clients then name the claim's own committee, and take up no decision on that ask. The claim's manifest names that committee already, so the gateway learns nothing new, and needs no change.

**Cost.** A gateway may book seats for such an ask, until the booking lapses.

**Test.** `tests/client/test_claims.py`. The page's polls must equal the other client's in `web/test/question.test.ts`.

**The first script** passes, and so does its control: 300 tokens in 32 s, on one ticket.

# T-page-6: the page gave four false messages

**Status: fixed.**

**Found by** an independent test of b2b8c582.

| It showed | Cause | Now |
|---|---|---|
| A whole answer was called "only the start" | The try failed after the end token, of which the screen knew nothing | The note is left out. The pause is still told, since a retry that depended on the end would show a gateway where it fell |
| One issuer had no credit and the other was busy, and the connection was blamed | That doubt had no error of its own | "Your group may have run out of credit" |
| Half of an emoji got "try again" | The form did not check for it | The form points it out |
| A pause's countdown stood still | It was written once | It counts down, and says when it is over |

**Tests.** One for each, in `tests/web/test_true_words.py`. The fixes cost nothing.

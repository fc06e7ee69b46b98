# N-office-4: an issuer that was down during a revocation sold to the revoked code

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7fc.

**How it showed.** An issuer was stopped, a code was revoked, and the issuer started again. A thief who tried 20 times a second bought tokens in one of two plain restarts, and in all three that fell in a short outage of the ledger.
An issuer with a full disk could not save the revocation. Between its restarts it debited the group 5 credits for the thief's draws.

**Cause.** An issuer copies the codes every 2 s, and sold by its file whatever that file's age. So a draw could reach the ledger before the first copy did.

**Fix.** Before each debit the issuer reads the codes' version from the ledger, waits until it has copied that version, and looks the code up again. So a draw that begins after a revocation buys nothing.
The read names no code, and comes only with a draw that the ledger is about to see anyway. It counts towards the group's limit of draws in flight, and a stranger cannot cause one.
The file is now written only when it changes, so a full disk stops an issuer only from then on.

**Tests.** Both in `tests/bugs/ledger/test_missed_revocation.py` failed before.

**Cost.** One more read of the ledger for each draw. Just after the office has changed any code, a draw waits up to 2 s for the copy. After 5 s it is refused for free, with a time to try again.

**An independent review** could buy nothing with a revoked code in seven trials. During bulk changes of codes, a good member's slowest draw of 92 took 2.9 s.

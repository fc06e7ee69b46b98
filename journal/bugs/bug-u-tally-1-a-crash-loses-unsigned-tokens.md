# U-tally-1: a crash lost the tokens that had yet to sign

**Status: fixed.**

**Found by** an independent test of b6a51a88.

**How it showed.** An agent was killed while three questions awaited their offers. Their tokens were neither in the wallet nor in the ledger.

**Cause.** A token left the disk as it was taken, and came to the keyring only once it had signed.

**Fix.** It goes there as it is taken, and is erased before its first ticket leaves, or as it is given back. The next agent puts what it finds into the wallet.

**Test.** `test_a_token_that_had_yet_to_sign_goes_back_to_the_wallet`, in `tests/client/test_killed_agent.py`.

**What remains** is N-credit-3's: a reboot in those seconds, no keyring, or no new agent within the hour.

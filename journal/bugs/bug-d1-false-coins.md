# D1, E1: two dealers made honest hosts accuse each other

**Status: fixed.**

**Found by** independent reviews of the disputes and of the engine at 58be72e.

**How it showed.** Two dealers misstated the digests of the hosts' coins alike. Each host took its partner's true coin for false, and complained of deliberate misconduct.
With real registries, 7 of 12 honest machines were suspended after 25 attempts, and neither dealer.

**Cause.** A false coin ended the attempt as `Aborted`, like a false opening, although only the second is surely the partner's doing.

**Fix.** A false coin now fails the check, so the hosts sign conflicting results and complain of nobody. A replay convicts a host that really sent one.
A conflict opens a gateway's circuit for that committee, and no longer for the pair, or the two dealers could close every pair for 300 s.

**A fix that was unsound.** The review suggested the digest `H("false coin", blinder, side)`. Both hosts know the blinder, so a liar could send a false coin, commit to its partner's digest, and pass the check with any lie.
The digest therefore comes from the host's own seed. `test_foreseeing_the_digest_for_a_false_coin` shows the attack with that defence removed.

**Tests.** `bugs/engine/test_false_coin.py`, `bugs/disputes/test_two_dealers.py`, and two traps in `mpc/test_traps.py`.

**Cost.** Engine version 14. A lying host can get work beside other dealers until its verdict, which usually takes 3 s.

## What an independent review found

The cryptography held. After a false coin a host sends only sums under fresh pads and a digest that depends on no data, which neither its partner nor a dealer can compute. A replay runs the same code, so an honest host stays clean.

The change at the gateway brought a new bug. Any member could end each attempt as `DISPUTED`, with no conflict, and close only that one committee: it spoilt 24 in 100 s and never rested.
Now the word also counts against its sender, as an unsound envelope does: three in a row rest it for 10 s. Test: `test_a_member_that_calls_every_attempt_disputed_loses_work_with_others_too`.

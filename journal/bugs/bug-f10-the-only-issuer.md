# F10: a sole issuer that was restored or replaced had no token key for up to 30 days

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** The guide's one issuer came back from the copy of its folder made at founding. Nobody could draw, and the status said "Everything is working".

**Cause.** Issuers gave keys only to each other, and a new one is due only by the calendar. The status probed a page that needs no private key.

**Fix.**

- *Restored.* An issuer seals its keys to itself too, in its ballot. The copy of its folder has the sealing key, so it finds them in the ledger, and no key changes.
  It saves every key of its last ballot before it writes the next, and writes none while it is off the roster, when it could not read the last.
- *Replaced.* A key that was elected before the new rule `token_key_after_s` is due for a successor, and stays good for spending. `amendment propose` sets the rule when no issuer's group stays.
  The groups can also set it by hand, for an issuer that has lost its sealing key too.
- The issuer's directory fails while it lacks the key, so the status shows it, and the runbook has a line for it.

We did not let issuers call an election by saying that they have no key: a sole issuer could then sort askers by frequent keys. Amending `token_key_floor` would have voided every paid token.

**Tests.** The last two of `tests/bugs/federation/test_upgrading_guide.py`, two in `tests/issuer/test_rotation.py`, and one in `tests/issuer/test_issuer.py`.

**Cost.** One more rule in the configuration, and up to 5 kB in a ballot. A replica's group that also steals a sole issuer's sealing key now has its token keys, as was already so with two issuers.

**An independent review** found that the early election did void tokens: it retired the key before the present one, up to 30 days too soon.
Now a rotation that is brought forward keeps every key, until the next one by the calendar. `test_a_rotation_that_is_brought_forward_keeps_the_previous_key_too` shows it. For that time three keys are good.

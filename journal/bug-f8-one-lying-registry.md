# F8: one registry stops the rosters, spoils every pair, or gets two of one version

**Showed.** On paper. Nothing was signed in 900 s; 20 of 20 pairs could not work; and beside a wiped registry, two rosters of one version were signed.

**Cause.** It can open each epoch with a call whose vote it withholds. It can open with three calls, so that its one vote makes a machine reachable. And a wiped registry forgets what it signed.

**Test.** The three marked F8 in `tests/bugs/federation/test_lying_registry_on_paper.py`.

**Open.** Not reached. Suggested: adopt no agenda whose votes cannot be read; require two votes for a machine or its address; let a registry without its memory sign only epochs that it has called for since.

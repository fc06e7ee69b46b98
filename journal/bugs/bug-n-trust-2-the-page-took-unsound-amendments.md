# N-trust-2: the page took amendments that Python refused

**Status: fixed.**

**Found by** an independent review.

**How it showed.** An independent review gave both clients 13 signed rosters that Python refuses, and the page took all of them. Among them were a group that changed sides, two registries of one group, and two groups with one key.

**Cause.** The page decoded a signed configuration, and checked none of what `Config` demands. Its range of epochs was also wider by one.

**Fix.** `openChain` makes the same checks. It took a majority of the groups, running changed code, to sign such an amendment.
A first fix still took a padded chain, and a root whose lists of keys were not its configuration's. The page now writes both afresh, as Python does, and takes them only if they come out the same.

**Tests.** The cases "all signed for ..." in `support/amending.py`, which both languages run, and `bugs/clients/test_page_chains.py`, which gives the page and Python the same chain.

**Cost.** The page checks every signature of the chain twice when it opens, and again after each amendment. It had checked only the new ones.

**An independent review** read the second fix beside Python's checks, and found no chain that they would judge differently. It ran no new attack.

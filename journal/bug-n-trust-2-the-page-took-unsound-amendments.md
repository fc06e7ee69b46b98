# N-trust-2: the page took amendments that Python refused

**How it showed.** An independent review gave both clients 13 signed rosters that Python refuses, and the page took all of them. Among them were a group that changed sides, two registries of one group, and two groups with one key.

**Cause.** The page decoded a signed configuration, and checked none of what `Config` demands. Its range of epochs was also wider by one.

**Fix.** `openChain` makes the same checks. It took a majority of the groups, running changed code, to sign such an amendment.
The page still takes a chain that is padded, since it passes none on, and does not compare a root's lists of keys with its configuration's.

**Tests.** The cases "all signed for ..." in `support/amending.py`, which both languages run.

**Cost.** None.

**Still open**, and expected to fail: both tests in `bugs/clients/test_page_chains.py`, which give the page and Python the same chain.

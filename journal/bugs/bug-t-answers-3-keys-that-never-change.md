# T-answers-3: a gateway's key never changes, so one later theft opens every poll that a relay has recorded

**Status: fixed, but for a gap.**

**Found by** an independent test of b2b8c582.

**How it showed.** A gateway's key never changes, so one later theft opens every poll that a relay has recorded. Volunteers' sealing keys never change either.

**Cause.** Each is made once, and is part of its machine's enrolment.

**Fix.** Gateways, volunteers and judges replace their key within an hour, keep it out of their folders, and erase it once its last committee and dispute are over ([the design](../decisions/keys-that-live-for-an-hour.md)). Each erases its lasting key at its first start.
Both clients take a gateway's key from their newest roster for each poll, and a member's for each attempt. A session used to keep its gateway's first entry.

**Tests.** `net/test_sealing_keys.py` plays six hours on paper, with restarts, with the registries down, and with a wrong clock. `lab/test_changing_keys.py` has one client ask without a break while every key of a real network changes, with a worker at each gateway, and while each gateway in turn loses its keys. A poll from before then opens nowhere. `web/test/session.test.ts` has the page's half.
The original script exits 0. Erasure by age was seen on real processes only by that script, across a restart. The page was not run in a browser through a change of key, and the units were not run under systemd.

**Cost.** After a reboot a machine needs a new listing, so it cannot serve while the registries or the ledger lack a majority. A volunteer then waits as any that was away. While a gateway has two keys, a poll to the older one, or junk, costs it two key agreements.

On real processes (`journal/finds/keys/reboots_in_turn.py` at f22a852b), with five people asking, both gateways lost their keys twice in turn, then three judges, and then three volunteers of the eight. All 71 answers were right, none failed or was refused, and the longest took 28 s. Each server was in the client's roster 7 to 10 s after its start. So were two volunteers, and the third was not within 15 s. After all 34 machines were rebooted at once, they were listed in 25 s, and three asks were refused meanwhile. That is one run, on three cores.

**What is left.** Copies of a folder from before the upgrade hold the lasting key. Outside systemd, a role that is stopped while in service leaves its last keys in `/dev/shm` until it runs again or the machine restarts.
That has an expected failure in `tests/bugs/test_open_sealing_keys.py`.

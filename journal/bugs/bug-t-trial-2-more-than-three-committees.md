# T-trial-2: a checker said that seven questions went to four or five committees

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Between 656 and 699 s of the default schedule, and in a later run between 681 and 698 s.

**Cause.** In the later run, the recorder of rosters had died at about 660 s, so the checker could not see which committees the roster had broken up. By reading, a lying relay had replayed a packed reply to it.

**Fix.** `tools/record.py` unpacks such a reply. The system is unchanged.

**Test.** The second in `tests/bugs/test_found_in_trials.py`, in which the recorder dies without the fix. [A later record](../runs/the-record-of-5daa205b.md) had no such question among 2,782. A recorder that died of another cause would still be seen only in its log.

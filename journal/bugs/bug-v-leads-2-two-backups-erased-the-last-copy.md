# V-leads-2, V-user-9, V-user-10, V-operators-5, J-57: backups erased the last copy, and the status misjudged them

**Status: fixed.**

**Found by** an independent test of f22a852b.

| How it showed | Cause | Fix |
|---|---|---|
| Two backups after a restore erased the only copy of a day (V-leads-2) | One with all the other's grants passed for a later one | [Its mark or its descent](../decisions/merging-by-descent.md) must prove that, and it must be no less sound |
| Two backups of unsound accounts erased the day's good one | The file was replaced before the check | The check comes first. One that fails is kept as `DATE.backup.doubtful.TIME` |
| Copies that were set aside were deleted (V-user-9) | It deleted `DATE.backup*` | Only its own two names |
| A traceback when the backups' disk was away (V-user-10) | `mkdir` on a dead link | Any folder that is a dead link is named, with its target (`tests/net/test_drafts.py`) |
| The status counted a backup that was lost (J-57) | It read only a note | The daily file must be there, at its size. One under another name may be carried off, and still counts |
| After the upgrade there had "never" been a backup (V-operators-5) | 0.6.0 noted none | The two days run from the upgrade |

**Cost.** A backup reads each file that it might delete twice. Those from before a restore by 0.7.0 are never deleted, since nothing proves them needless.

**Tests.** `tests/ops/test_daily_backups.py`, and the model.

**The first scripts** pass. Their controls were not run again.

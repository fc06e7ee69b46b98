# An independent test upgrades 0.4.0, 0.5.0 and 0.6.0 by the guide

**Status: holds** for the commits of 0.7.0 that it names.

**The question.** Do a federation, a wallet and a backup made by each of 0.4.0 (81686506), 0.5.0 (b2b8c582) and 0.6.0 (ee594123) upgrade whole, for an operator who knows only the changelog and the guide?

**The answer.** Yes, in all nine cells. One pair of slips lost confirmed writes, and is fixed: [U-upgrade-4](../bugs/bug-u-upgrade-4-stale-exports.md).

## The nine cells

The suite already had each cell, with the real old program: `tests/ops/test_upgrade.py` for 0.4.0, and `test_upgrade_from_protocol_6.py` for the others. All nine were also run by hand, once each: at the command line, on a pilot of twelve groups and four volunteers that the old program had founded.

| | Federation | Wallet | Old backup, restored on 0.7.0 |
|---|---|---|---|
| 0.4.0, amended to a model of its own | Balances equal. Pay 516 a volunteer before; 816 after one cover question of 300 | The same 15 credit tokens in each of two. One ask took one | Alone. Pay 492, as it was taken in the middle of an answer. Later grants, codes and revocations came back from the folders |
| 0.5.0, with `dictionary` | Balances equal. Pay 532; 832 after one cover question | The same 14 and 15. One ask took one | With seven salvages. Balances, pay and all 9 charges as before the restore |
| 0.6.0, with a model of its own | Balances equal. Pay 516; 616 after one cover question | The same one in each. One ask took it | With seven salvages. Balances, pay and all 8 charges as before the restore |

In each, the old question got the same answer, an unused code signed in, and a revoked one was refused, also after the restore. Where the model was the federation's own, its file had been deleted before the upgrade.

- **A spent credit token stays spent.** A copy of the wallet from before the ask was charged once, for another token. With a token that 0.4.0 had spent, that ask got no answer and no charge, and was still waiting when it was stopped after 60 s. Such a record holds no proof for the client, which drops a token only on proof.
- **An unfinished answer stays charged once, and its volunteers paid.** Asking again after the upgrade costs another credit, since the old clients kept the question only in memory. The guide now says so.
- **Verdicts.** These federations had none. `tests/lab/test_restart.py` carries an eviction and a pardon through the upgrade of a local network of 0.4.0. Pointed once at 0.5.0 and once at 0.6.0, it passed, in 127 and 88 s. Those two runs are too slow to add to the suite.

## The slips

| Slip | What happened |
|---|---|
| Export, renew a key, or back up with the new release, while the old one runs | Refused, with the reason |
| Start the new release before step 4 | It waits, and the export still works |
| Start the old release after step 4 | It stops with a traceback about `seat_key`, so no write can follow an export. The guide now says that it cannot |
| Go back by the copies, work on, and upgrade later | Nothing lost |
| Give the office the first try's exports | **Lost writes, if a group had also moved its export.** Fixed. The guide now has the way out, which was run |
| Skip the launchers' retirement; do it late, twice, or from 0.6.0 | Refused with the remedy; harmless; harmless; refused |
| Renew every registry's key | The proposer was told that it runs no registry, as any renewed one would be. The error and the guide now say who may propose. One copy put back mended it |
| Apply again without an earlier role | Refused when that left five judges. Applying once more mended it |
| A new group omits `--later`, or signs before it has accepted | Refused, with the remedy. The guide lacked the second step |
| Omit `protocol_version`, the applications, the exports or `new-ledger` | Refused, naming what is missing |
| Publish the upgrade | Refused, though `show` had said "enough to publish it". It now names `office upgrade` |
| Accept before the office has upgraded | Harmless, or refused. The error suggests applying again, which is needless |
| Repeat step 6, also after the clean-up; delete the exports before accepting | Harmless |
| Make codes before the new grant; restore before `new-ledger` | Refused, with the remedy |

## What changed in the suite

The stories of 0.5.0 and 0.6.0 now use a model that no release ships, offer a replica a ledger of stale exports, and clean up before they restore.

**Not run by hand:** launchers in a browser, which the suite has; TLS, systemd and nginx; a federation that is not a pilot; and the restore in place of exports.

# Upgrades and restores: an independent test of b6a51a88

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/upgrade/` at f22a852b.

Run `rests_and_second_tries.py [1 3]` as root, from the repository's root. It exits with 1 if a named bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the triggers out.

## U-upgrade-3: a second try at a restore loses what sound disks hold

The office restores with too few files, and begins again before step 4. Each group takes step 2 again, and its salvage now reads the abandoned ledger, which never served. The real one lies beside it, and the good file moves to `.previous`, which `*.salvage` misses.
That breaks the runbook's "all that survives on any disk", and D57.

Pay fell in 3 runs of 3: twice from 128 shares to 64, and once from 448 to 384. The control kept all 128.

**Cause.** `ops/salvage.py` stops at the newest former ledger that has accounts, whether or not that one was ever opened.

## U-upgrade-1, seen once: a restore ends a cheater's rest

Three of four registries come back from the founding's copies. The fourth still has the rest on its disk, and the backup and its salvage are both later than the quarrel. That should keep the cheater out, by the runbook's "nobody who was put out comes back", and by D72.

On a federation upgraded from 0.5.0, the cheater was listed and paid 12 minutes into its hour. The script did not show it in 2 runs with no amendment after the quarrel. Nor did one run with an amendment. So it is only a lead. The next try should wait until the quarrel's roster is forgotten, or upgrade in between.

**Cause, by reading.** Neither a backup nor a salvage holds `registry/quarrels`, and `protocol/log.py` takes an entry that it cannot check only from two registries.

## What held, once each

- The real 0.5.0, with a changed token key, wallets, a verdict and a rest, was upgraded. Its ledger was given up before the first new roster, and restored from the old backup and five salvages. Balances, pay, keys, the verdict, its evidence and the rest were kept, and an old wallet was answered.
- Three servers then came back from the founding's copies of 0.5.0. A second restore kept the accounts, the amendments, the verdict and a withdrawal made after the backup.
- The real 0.4.0, with three seats, was killed and upgraded with one replica wiped. Its backup and three salvages were restored, and the command repeated. Balances, pay, a wallet, and a later grant and revocation were kept.

## Leads not followed

- Seen once: after the upgrade, `group invite` takes a name that was withdrawn under 0.5.0.
- Seen once: two groups that had not published the upgrade, with a replica and the only relay, did not hear of it in two minutes. No roster can be signed without them.
- Only read: `accounts/excess` allows nothing for the grants that a restore takes from the office's folder. If all credit then runs out, `group salvage` may call every sound disk damaged. One run with credit to spare passed.
- Only read: a second try at a restore, to leave out a thief's salvage, gets the thief's accounts back from every honest salvage, as in U-upgrade-3.
- Only read: step 2 writes over a late disk's salvage of the same name, before the office has restored it.
- Only read: a full ledger's backup may not fit a new ledger, which folds nothing until the restore ends.
- Not tried: paid and unanswered questions across an upgrade, killed commands, the drill under load, a pending amendment, thefts, `write-off`, `vouch` and a full ledger.

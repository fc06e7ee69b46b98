# A restore merges what survives

**Status: holds in part.** See [the upgrade from etcd, and restores on seats](the-upgrade-and-restores-on-seats.md).

**Problem.** A restore rebuilt the accounts from totals, and a registry took "I have none" for "there is none". Independent tests lost token keys, amendments, withdrawals and verdicts that way, and were debited twice (T-operators-1, -2, -5; T-leads-2, -7; T-record-2, -3).
The founding guide puts the four registries on the servers of four replicas. So the fault that calls for a restore takes both of the places that kept those things. This entry replaces the choice in [the earlier one](a-restore-keeps-the-token-keys.md).

## What is signed

It proves itself, and only grows. So any copy will do, and the question is only how it travels.

| Option | Why not alone |
|---|---|
| The backup and the bundle carry it | They lack whatever came after the office last looked. But they are all that reaches a replica before the new ledger runs, so they are used |
| Registries fetch the roster from relays | A relay serves none that has expired, and forgets it at a restart. It has no notices |
| Each group exports its folder | It works only if people remember, and in time. `group salvage` does it all the same |
| **Every service keeps it, and hands it back** | Chosen. It needs nobody, and also mends a restore to which the survivor comes late |

Volunteers keep nothing, since there are thousands. A roster is too large for a request, so it goes on a link of its own, and only if the registry asks. A registry of 0.5.0 hangs up on that link, and on no other.

Two wrong guesses. The latest epoch does not have the latest keys, if a restore has already gone back: so the roster with the furthest keys is kept beside the newest. And not every signed roster may be believed, since former registries can sign anything under a former configuration: keys count only on the word of the present ones.

If a lost roster and the present one have different keys under one number, the present one stays. That takes issuers who lost their disks too, and a survivor who comes only after their election.

## The accounts

| Option | Why not |
|---|---|
| Totals, as before | Whatever is under way counts twice |
| Totals and ids | A record's pay can still change, so it cannot be in the totals |
| **Every record as it is** | Chosen. The file is streamed, since it may hold millions |
| The same, sealed with a key of the office's | A backup must outlive the office's folder: the runbook restores it into a federation that is founded anew. It holds no question and no asker, and each replica has the same in the clear |

Once records are restored, the replicas could fold them while the restore still writes. So its first write sets totals that stop every fold, each later one compares those, and the last sets the true ones.

Two copies are merged record by record only if they have folded the same. Otherwise a record of one may be in the other's totals, so the further one counts, and the other adds only grants, codes and notices.
An independent review saw that this would silently drop one side of two *different* ledgers, as when a disk turns up after a restore from a backup of 0.5.0. Such a pair is refused.

On busy cores, with three replicas, 101,805 tokens were copied in 68 s under load. Starting a new ledger, restoring them and auditing it took 177 s. Millions were not tried.

## The drill

`tests/support/restore_drill.py` passed both of its runs: with no option (18 answers, 18 charges), and with all four together (26 and 26, after 16 kills).

# The operators' tools: an independent test of cd4dd2c5 and 1715b9d5

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/operators/` at f22a852b.

Run a script as root, from the repository's root. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the trigger out. The entries `bug-u-operators-*` name their scripts.

## What held, once each

- `office_under_faults.py 1 5`: 7 faults, two of them write-offs, with 42 grants, 16 revocations, 16 backups and 14 answers, and then a restore. Nothing was lost, doubled or wrong. It cuts no links.
- The upgrade of the real 0.4.0, with a late replica written off. Then growth to five seats, two servers back from copies of 0.4.0, and the restore of a backup of 0.4.0.
- A restore straight after an upgrade kept balances, payouts, token keys and a wallet.
- Two groups gone for good were written off and replaced.
- A mirror stayed evicted through the change of two registries, and came back after its pardon.
- Founding anew after the theft of the office's folder kept balances, codes and revocations.

## Leads not followed

- `office_under_faults.py 2 4` failed at 1715b9d5, on an overloaded machine. After a second pause, of about a minute, hazel's `blindpair run` was gone, so its replica never returned. Its log was not kept. An earlier try lost one of hazel's processes at the same step. Pauses of 8 and 45 s, of two idle servers at 13d0e9d1, did not repeat it.
- After founding anew, `office payouts` lists all earlier pay as "(away)", with no operator. Seen once.
- With six judges, an upgrade that leaves one group behind has a ledger, but the status says that nobody can ask. Seen once.

Only read:

- An issuer keeps every code that it has ever copied. So no restore undoes codes that a stolen replica made or revoked.
- An office's folder from before a restore cannot reach the ledger, and is told that it is down. One from before an `admit` writes bundles that groups refuse.
- A second `write-off` takes back the first.
- A group that returns to another seat starts with the settings of its former one.
- An issuer whose `members` is damaged while it runs mends it only when a code changes.

# Restores, repairs and the status: an independent test of 5daa205b

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/office/` at f22a852b.

Run a script as root, from the repository's root. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the trigger out. The entries `bug-u-office-*` name their scripts.

| U-office- | Showed | Its control |
|---|---|---|
| 1, 2 | in 3 runs of 3; 1 also on a whole federation | passed |
| 3, 9, 11 | in 2 runs of 2 | passed |
| 4 to 7, 10 | by the script, and on another federation | passed |
| 8 | likewise | was not run to its end |

At 881492d3, 5 and 6 no longer showed. 7 still did, about 12 s after the freeze, which is within the 20 s that its fix takes. After their fixes, 3 and 9 passed too.

## What held, once each

- `ledger_trials storm`, five seats, seeds 271090 to 271095: 60 rounds, and all 27,241 confirmed charges were kept, with none doubled.
- A backup under load, across an amendment that voided the key, and its fold. Then a restore with two replicas written off, killed at its first three writes. Balances, pay and revocations were kept.
- Five salvages of a ledger of over 10,000 entries agreed, and were restored exactly.
- Two servers, with a replica, a registry and the issuer, came back from the founding's copies.
- `status` exited with 1 for each of seven paused roles, for an issuer and a gateway without the ledger, and for two read-only disks.
- Four questions were answered while two replicas' clocks were an hour slow.

## Leads not followed

- Seed 271096 timed out waiting for progress in its first round, before any fault, while three other networks shared its cores. It was not traced. Run again later, it passed its ten rounds.
- T-ledger-3's script with `--rotten` could not tell: on a busy machine the log did not reach its mark in 400 s, as rule 8 may also intend.
- Not tried: three seats, wrong clocks at most replicas, evictions across a restore, `vouch`, a full ledger, and founding anew.
- An `ask` of f1d53f81 failed 17 times beside a running agent of 5daa205b, and said that the agent had stopped.

Only read:

- No restore can undo a grant that the office itself made by mistake, since its folder now keeps each.
- A flipped bit in a token's record passes `group salvage`, which checks no ticket's signature. The pay may go to a made-up machine.
- A salvage orders former ledgers by their files' dates, which a copy or a wrong clock can change.

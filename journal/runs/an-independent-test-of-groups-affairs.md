# An independent test of groups' affairs

**Status: holds** for the commits of 0.7.0 that it names.

It followed the guides as a newcomer, and only then read [a group's own codes](../decisions/a-groups-own-codes.md) and [what a volunteer gives](../decisions/what-a-volunteer-gives.md).

## By the guides

A pilot of twelve groups and four volunteers was founded on one machine at the first try. A group's status and the office's warned when it had two days of credit left. A code was revoked by its label and then refused. Six groups signed side by side. A lender took up new hours while it served, in nine spellings. `apply` refused four bad certificates, and `status` warned of a fifth and then named it as expired.

The counts for 60 groups with 8 servers hold, by the guide and not run at that size: 191 commands and 120 files to found, and 32 commands for an amendment. They leave out `phrases`, `status`, the backup and the invitations. An amendment moves 89 files or lines if it is sent to all, and 60 if only to those who sign.

## What it found

| Fault | Now |
|---|---|
| **Any group could bar cover for good.** A cover node's hash is in the bundle, and has no row before the first grant for cover. A list that revoked it made one, which the office never overwrites | A list revokes a code with no row only if it is long |
| **A cap told a group when a member drew,** to the second, for free | A group with a gateway has no caps and no counts. The rest is [U-affairs-1](../bugs/bug-u-affairs-1-a-cap-times-a-members-draws.md) |
| **Default caps thinned cover.** They were only just twice its cost, so thinning began with the first few departures, and not at half the size. By the formula, 100 volunteers who became 50 had 54% of their cover | Cover may take all of a default cap |
| One lying issuer could stop `revoke LABEL`, by calling an earlier code of that label good | The group's own list overrules it |
| After `take-back`, a group with members and no credit was told "Everything is working" | It is a problem, once the group has made a code |
| A mistaken `grant federation/each` took 60 commands to undo | `take-back federation/each` |
| `--hours 9-5` lent twenty hours a day | It asks for am and pm. Saved hours keep their meaning |
| A signature that a mail program had wrapped did not count | It does |
| `Rosa` and `rosa` were two labels, so the wrong code could be revoked | Case does not matter |

**Is the cap more than a group had in 0.6.0?** Not for a seat: a changed replica could file her code under an account of its own, and watch that. For any other group it is. It could withhold the other members' codes, but had no quiet way to watch one among many.

**A volunteer's `status`** shows the issuers its address, which the roster of 0.6.0 showed anyone if it could be reached. It fetches the whole sheet, so it names no machine, and tells nothing of a question. We left it.

We read, and found no way through: a debit that applies to the account as it stands, another group's entered codes, a revocation across a restore, and one registry's or one group's `lent_gb`. By reading only, a restore with no salvage drops a whole `take-back` that took credit which had come back since the backup. `office restore` shows the balance, and the runbook says to repeat it.

## Why a volunteer's count is under the ledger's

The ledger pays each ticket's whole length until two members' final counts come, 120 s later. A volunteer counts only what it has done. In the pilot, the first of an answer's two parts had a ticket for 900 and ran for 450. The ledger showed 900, and then 450. An interrupted answer is counted by the same rule, which would explain a reading of half, though we did not repeat that run.
Another such part stayed at 900, for we had stopped the gateway and the volunteers together, apparently before its counts were due. That was the whole gap: 15,150 shares against 14,700. Members keep no count across a restart, so a loss of power overpays the work of its last two minutes. No asker pays more.

## Changed tests

`test_limits_change_while_it_lends_and_the_roster_hears_of_its_cap` now expects 600 for the default cap of 300, and still 120 for a chosen one. The test of signatures sent by mail now wraps one of its lines.

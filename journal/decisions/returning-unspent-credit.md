# Returning unspent credit

**Status: holds.**

**The problem.** A group pays when a token is drawn. Every token that was then never spent was credit gone for good: by expiry, which had no row among the known issues, and by N-wallet-3, T-clients-12, U-eased-6, T-page-2 and K-11. `sign-in` alone drew two. Each of those bugs had had its own repair in the wallet, and each repair left a remainder.

**The rule.** When a key's records are folded, what was drawn under it and never charged goes back to the groups, in proportion to their draws. No wallet takes part, so it does not matter how a token was lost.

## The options

| Option | Outcome |
|---|---|
| Charge on delivery, with free tokens | An earlier study weighed it. Payment becomes the client's choice, and a gateway with an issuer learns a question's group |
| Let a wallet hand tokens back | It needs the wallet, which is what was lost. A copied one would show spent tokens beside its code |
| A token key for each group | Each group's return would be exact, and every record would name its group |
| **An average, at the fold** | Chosen. The total is exact, and a group's own part cannot be |

**What the average costs.** A group that spends all its tokens gains from one that wastes them. If one draws 10 and spends 10, and another draws 90 and spends none, they pay 1 and 9. Before, they paid 10 and 90. Nobody pays more than before.

**Cover is outside the average.** It was first a group like any other, and so got 99% of what members left. [An independent test](../runs/a-test-of-the-first-changes-for-0-7-0.md) found that. It now bears the charges first, up to its draws.

**Why a further draw never pays.** With `C` charges and `D` draws, a group that drew `d` bears `C·d/D`. If it draws `x` more and uses none, it bears `C·(d+x)/(D+x)`, which is no less.

## Rounding

| Rounding | Why not |
|---|---|
| Largest remainders | It needs every group in one transaction, which a busy account would keep spoiling |
| Each draw by itself | A group with 1,000 draws could be hundreds from its part, and could choose its draws' places |
| Each group's part of what remains | The last group collects all the others' fractions |
| **The running sum** | Chosen. A group gets `floor(U·(before + d)/D) - floor(U·before/D)` of the `U` that are uncharged |

The parts then add up exactly, and each is within one credit. A further draw raises the first term of a group's cost and lowers the second, so the rounding cannot pay for it either. A test goes through every case of three groups with up to six draws each.

## The hard cases

| Case | What happens |
|---|---|
| More is charged than drawn | Nothing returns, and the difference is noted as `unpaid`. To carry it to the next key would have been simpler, and would have kept the identity without that term. But one issuer's minting would then use up the returns for years after its eviction, and the evidence with them |
| The fold is killed, or has a rival | Each step is in the transaction that deletes what it counted |
| A late charge | The gate already refused one below the floor |
| A late draw | The gate refused only a signed one. An issuer could file an unsigned draw under a folded key, where it would never return. Now it refuses all |
| Stubs | A charge goes into its own key's pool as its stub is made. A later ticket is no charge |
| A restore | The pools, shares and returns all come from the furthest copy, so each return has happened there or is still to come |
| A ledger of an earlier release | A group's draws, less those that are still there, are its share of the totals. They go back with the next key, which covers a fold that stopped half way |
| A backup of 0.5.0 | Its totals include tokens that are still good. So those wait until three keys have been folded, in one pool |
| A record of 0.4.0 whose answer was cut (K-11) | Its charge is cancelled at the fold. One that is already folded, or is a stub, no longer says |

## Wrong guesses

- I first meant to count a key's stubs when their sheets were deleted. A restore merges the sheets of copies whose totals agree, and deleting a sheet changes no total. So a fold that was cut short could have counted them twice. A salvage also checks the accounts without its sheets.
- I took a restore's `excess` to be unaffected. But the lost ledger may have folded a key after the backup, and the groups may have drawn what came back. Honest issuers would then have been accused. It now also allows for what was unspent under the retired keys.
- A restore could already put another copy's draws under a key that the furthest had folded while it was empty. They stayed for good, which did no harm until they had credit to return.

## The record

`python -m tests.support.credit_drill FOLDER` founds a federation of real processes whose key changes every 90 s, and gives five groups 1,000 credits each. One run took 486 s on six busy cores, and passed at the first try. The ledger was backed up before the first fold, lost after it, and restored from that backup and two salvages.

Of 167 questions, 98 were answered. 30 agents were killed, 24 could write nothing, 24 wallets were put back from a copy, and 19 pages were closed in Chromium. The drill noted every draw and charge while the ledger held it, and the sums below come from those notes.

| Key | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Drawn | 105 | 184 | 78 | 123 | 151 |
| Charged | 32 | 35 | 12 | 23 | 9 |
| Returned | 73 | 149 | 66 | not yet folded | not yet folded |

**5,000 granted = 4,647 in balances + 111 charged + 242 drawn and uncharged under keys 3 and 4.** Nothing was unpaid. Without the returns, 288 credits would have gone. Only 77 tokens were still in wallets, so most of the 242 also wait for their fold.

| Group | Steady | Killed agents | Copied wallets | Full disks | Closed pages |
|---|---|---|---|---|---|
| Drawn | 84 | 64 | 410 | 64 | 19 |
| Returned | 33 | 39 | 172 | 33 | 11 |

The 13 charges without an answer are questions that were given up after their charge, such as by `stop` (N-credit-3). A full disk was a limit of 0 on the size of the agent's files, and no real file system. The drill runs no cover.

### On the seven seats

The same drill ran once on 01db67f1, with [pay by final counts](pay-by-the-hosts-counts.md), and passed at the first try. It took 544 s on five cores that tests shared. The ledger was lost after the first fold, and restored from the backup and four salvages.

Of 273 questions, 164 were answered. 49 agents were killed, 44 could write nothing, 36 wallets were put back, and 27 pages were closed.

| Key | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Drawn | 184 | 190 | 202 | 206 | 206 | 32 |
| Charged | 50 | 28 | 46 | 32 | 27 | 1 |

**5,000 granted = 4,432 in balances + 184 charged + 384 drawn and uncharged under keys 3 to 5.** The three folds returned 452, and nothing was unpaid. The drill does not check pay.

**Earlier releases.** The real folds of 0.4.0, 0.5.0 and 0.6.0 were each run on a store in memory, through one key, and then stopped after each write of the next. From all 18 states this release returned the 310 credits that were due.

## What remains

The credit comes back 60 to 90 days after the draw, since a key's records wait for their last tickets. Until then a small group lacks it.

An issuer that mints now takes from the groups' returns before anything shows. It took nothing from them before, since they had none.

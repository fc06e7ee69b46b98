# Returning unspent credit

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

## What remains

The credit comes back 60 to 90 days after the draw, since a key's records wait for their last tickets. Until then a small group lacks it.

# Waits, killed agents and gateways' complaints

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/waits/` at f22a852b.

Run a script from the repository's root. Exit 1 shows a bug, 0 does not, and 2 could not tell. [What was tried](breaking-waits.md) has the results.

## Leads that were seen once

- Three waiting questions that find the wallet empty each set the wait after a draw anew. Whether the issuer sees three calls was not measured.
- Waiting questions leave in consecutive polls. They then take turns, so a gateway could tell that they have one asker.

## Leads from reading alone

- `Unanswered.renew` and `awaiting` go by the prompt, and not by what was sent, and renew no inherited keepsake. A retry in the hour's last minutes can lapse while it waits, and pay again.
- `fresh_query` and `offer_again` do not look at keepsakes. After a kill, a paid question that a new model cannot read is bad input.
- Below 17 lending groups, one group can make an honest gateway shed its clients, by hiding from it.
- Two lying dealers can use up an honest host's reports of silent dealers.
- A verdict is acknowledged by three registries of four. If an amendment that removes its judge reaches the fourth first, one wiped disk and one liar then lift the eviction. That is [N-verdicts-1](../bugs/bug-n-verdicts-1-an-amendment-overtakes-a-verdict.md).

# Pay by the hosts' counts: a design for K-4, not yet built

**The problem.** A committee's pay rests on its client's word: the next ticket says how much was taken ([receipts in tickets](receipts-in-tickets.md)). A changed client can say less at a gateway that never saw its fetches ([K-4](bug-k-4-an-understated-receipt.md)). And since a holder can say anything, a record pays for 2,046 tokens at most, which can short an honest asker's last committee.

**The state.** The product still pays in that way. The branch `pay-claims` has step 3 and the rule of pay, with five tests on the real books. In one, sixteen tickets that all say that nothing was taken pay 1,023 tokens each, and fit a record. No host or gateway makes a claim there, so it is not merged. All else below was judged on paper.

## The rule

Each entry pays for the lesser of the two counts that its hosts have signed, up to its ticket's length. No other entry, and nothing that a client says, has a part in it. So there is no cap.

1. **A host signs** `("worked", the entry's hash, count)` with each lot of output, for the gateway and for its partner. [The ledger's receipt](working-on-trust.md) gives it that hash before any output leaves.
2. **Output leaves only as far as both have signed.** The gateway delivers no more, and a host gives up when its partner's count falls two lots behind. Without that, one host could take the pay of the other three by signing nothing.
3. **A *claim* is the two signed counts.** The books check them against the entry's hosts, and keep it in the entry if it raises the pay, `paid`, which starts at 0. So a claim can be repeated, and an early one does no harm. It adds about 140 bytes to an entry, and lets a restore check it.
4. **The gateway files every claim at a fixed time:** on the first boundary 120 s after the ticket was saved, when the attempt must be over. It then shows the hosts the ledger's receipt, whose stamp must now cover `paid`.
5. **A host that has no such receipt by 150 s hands the claim to the other gateways,** one at a time, until it has one. For that the first receipt must name the record, and the stamp must cover the name. A volunteer that leaves hands its claims in early.

**Stored entries** take no claim, and keep the old rule and its cap among themselves. An old entry that a new one follows is then the last of its kind, and keeps its whole length, as it had at the upgrade.

## Options

| Option | Why not |
|---|---|
| Pay each ticket's whole length | A machine would earn most by quitting at once |
| Keep the client's receipts, and let a claim only raise the pay | It needs a write only when someone lies. But hosts cannot know of a lie that comes 97 days later, so they must always claim, and both mechanisms stay |
| Pay the whole length unless the gateway files a lower count | A count proves "at least". Any gateway that knows the token could file an early one, or none |
| Only the gateway keeps the counts | They die with it, which is when clients move. K-4's own test kills a host and the gateway together |
| Each host files only its own count | A host that dies with its gateway takes the committee's pay along |
| File when the attempt ends | Every seat would see when each answer ends. An objection ends one at a time that follows a client's poll |
| A row for each claim, under the entry's hash | Other gateways would not learn the token. But it doubles the rows, and the books would have to check their own old receipts to know that the entry exists |

## What it will cost, and must be published

- **Two colluding hosts can overclaim** up to a ticket's length on any attempt that names them, though they give nothing. With a client of their own that is 16 × 1,023 = 16,368 output tokens for one credit, and 7,161 within 90 s, for each of four machines. Today it is 2,046. Without a client they gain at most the 1,023 of each honest ticket that draws their pair, and the dealers are paid with them.
- **One host can hold back two lots** of its committee's pay, and its own with it.
- **Output that nobody read is paid,** so an answer with a failover pays for a little more than its length.
- **Twice the writes,** and pay shows two minutes late.
- **The count of an attempt that its client ended** shows on which boundary that happened. Today's `taken` shows more, but this needs a look against the rule that nothing in the ledger follows a client's polls.

## Traps

- `leave_stubs` folds a record 1,800 s after its charge, but ticket 10 opens at 2,048 s. It must go by the record's last write, or a late ticket's claim finds no entry.
- A restore takes the copy of a record with most tickets. It must also take each entry's highest `paid`.
- A claim and a ticket for one token in one batch must be one write, or the claim could cost the ticket a boundary.
- `tickets.enter` knows a repeated write by an equal entry, and a stamp by the entry's hash. Both must leave `paid` out.
- The checkers of the lab and of `tools/outside_check.py` have their own copies of the old rule, and must wait for claims before they read the payouts.

## What then goes

`Receipt` in new tickets, with `turn` and `taken` in both clients' books and in what a killed agent keeps; `may_take`; the gateway's `is_underpaid_by`; and with it U-receipts-1 and U-receipts-2.

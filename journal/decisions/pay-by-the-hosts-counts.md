# Pay by final counts: an attempt pays in full unless two members count less

**Status: holds.**

**The problem.** A committee's pay rested on its client's word: the next ticket said how much was taken ([receipts in tickets](receipts-in-tickets.md)). A changed client could say less at a gateway that never saw its fetches ([K-4](../bugs/bug-k-4-an-understated-receipt.md)). And since a holder could say anything, a record paid for 2,046 tokens at most, which could short an honest asker's last committee.

## The rule

1. **An entry pays its ticket's whole length,** from the moment that it is saved.
2. **A member whose part ends sooner signs a final count:** the most output that can have been given. A host counts what it has signed, if it has had the receipt, a dealer what it has dealt for, and one that never began counts 0.
3. **It hands that to any gateway 120 s after it first heard of the attempt,** and the gateway writes it with its next batch of tickets.
4. **The entry keeps the two lowest counts of different members, and pays the higher.**

An honest count is never too low, so one liar takes nothing away. With both hosts alive, the pay is what they signed, give or take the lot that was on its way. `protocol/counts.py` has the rule, `volunteer/tabs.py` the member's half, and `gateway/counts.py` the gateway's.

## The design that was planned, and why it was dropped

The plan was the other way up: an entry starts at 0, and a *claim* of both hosts' signed counts raises it. Its ledger's half was built, with five tests, in commit 2da66833. The rest was judged on paper.

| | Claims | Final counts |
|---|---|---|
| Writes for an answer that finishes | 2, and the second has two signatures for each seat to check | 1, as before |
| Other work for such an answer | A count for the partner with each lot, a second receipt for each host | One small entry at each member, and about 55 bytes in each envelope |
| Rules | A host gives up when its partner's count lags. It keeps a claim until a receipt shows it filed, and tries one gateway after another | None of those. A count that is lost leaves the pay too high |
| The gateway and both hosts stop, as in a power cut | The last two minutes' pay is lost, against promise D3 | Nothing is lost |
| Pay shows | two minutes late | at once, and falls two minutes later if the attempt failed |
| An attempt outlives its gateway | The hosts must find another to be paid | They need do nothing |
| Two colluding hosts overclaim | a ticket's length, with a signature | a ticket's length, if they first take all its preprocessing |
| A gateway with a client overclaims | 16,368 tokens a credit, with two keys that it makes up as hosts | as much, by telling nobody |
| Two members take the others' pay | Yes, the hosts, with the gateway | Yes, any two |

So claims err towards too little, and final counts towards too much. A share too many thins everyone's a little. A share too few falls on one volunteer, and is what was promised not to happen.

## Other options

| Option | Why not |
|---|---|
| Pay each ticket's whole length | A machine would earn most by quitting at once |
| Keep the client's receipts, and let a claim only raise the pay | Hosts cannot know of a lie that comes 97 days later, so they must always claim |
| Let the gateway lower it | It could take any committee's pay. A signed count of output proves "at least", and this needs "at most" |
| Let the gateway and one host lower it | One group can run both |
| Need both hosts' counts | A host that quits never signs, and would be paid in full. That is why dealers count too |
| File when the attempt ends | Every seat would see when. The write would also race the retry's ticket for the record, and cost it a boundary |

## Traps

- **A repeat must not earn a count of 0.** A gateway could send a finished attempt's envelope again, once the member had forgotten it. So a member opens a tab only while the manifest's nonce is live, keeps it until that has died, and uses the nonce up when it signs.
- **A count names its entry by the nonce, and that had 8 bytes.** A gateway could find two attempts with one nonce in 2³² hashes, cancel one, and file its zeros against the other. It now has 16.
- **A ticket can be saved for a committee that is never sent its envelopes,** if a member is lost meanwhile. The gateway then sends the manifest alone, in `Forgone`, and the others count 0.
- **A client can send one set of envelopes to two gateways.** The second entry is refused as stale, so tabs are kept by gateway, and it gets 0. [That let two gateways take the pay](../runs/a-test-of-the-pay.md), so the second now refuses them.
- **Counts go in the tickets' batch.** A write of their own would show anyone who counts blocks that an attempt had failed.
- A stub waits ten minutes after a retry's last write. A restore joins the counts of all copies. A repeated ticket and a receipt leave the counts out.

**Stored entries** take no count, and keep the old rule and its cap among themselves. The ledger takes no new entry of that kind.

## What it costs

- [SECURITY](../../docs/SECURITY.md) has the table of what can be overclaimed. A host that quits at once is paid for the 28 tokens that four chunks of `tiny` cover. It is also shut out for quitting.
- **Output that nobody read is paid.** A committee that its client has left goes on to the end, and earns all of it.
- **A member learns its token's id.** It knew the holder's key already, which the record has too.
- **A count can follow a client's poll in one case:** an objection ends an attempt, on the next boundary, and the count shows roughly which. That needs a forged token, and the retry's ticket shows the same moment better. The old `taken` followed every poll.
- A part of a longer answer is always short of its ticket, so it takes a second write.

## What went

`turn` and `taken` in both clients and in what a killed agent keeps, the rule that a client reads nothing after it has signed, and the gateway's check of receipts. With them went U-receipts-1 and U-receipts-2.

## What was run

- **The simulator's seeds 1 to 200** broke no promise. One in ten runs until every count is filed. Both planted faults of pay were found.
- **The outside check, small:** the act `unfetched` on b3e5d539, with 7 volunteers and 0.4 asks a second, on five cores. Both gateways were killed in turn. No promise broke. Of 114 attempts, 18 got counts, which took the pay from 26,258 tokens to 22,010, and the payouts were exactly four times that. The attempts of askers paid for 7,790 tokens, of which 6,250 were read: the rest ran on after their client had left, or was cut off.
- Its last step is new. A replica used to retire the token keys, and now an amendment does, which adds 200 s. The whole schedule was not played.
- No cost was timed. An answer that finishes has no further write, signature or message.

## Tests that changed, for another to check

| Test | Change |
|---|---|
| `gateway/test_left.py`, and others on the same stand-ins | They required one answer's pay in all. They now require that each committee has exactly what its hosts signed, once the counts are in |
| `gateway/test_killed_gateways.py` | It required 300 tokens' pay in all. It now requires that each attempt pays for all that was read of it, and that real members' counts lower the pay of the five that were cut short |
| `ledger/test_accounts.py`, `test_backup.py`, `test_old_accounts.py`, `client/test_parts.py`, and the ledger's load | Nobody files a count there, so each ticket pays its length |
| `bugs/test_found_in_record.py` | U-record-3's case now passes, since the client reads on. A later move was added, which still fails |
| `bugs/test_open_credit.py` | Its two cases are in `gateway/test_pay.py`. A client has no receipt to falsify, so it asks for the whole answer again |
| `protocol/test_tickets.py`, `ledger/test_model.py` | They required that a later ticket takes an earlier one's pay, and now that it takes none |
| `protocol/test_receipts.py` | It keeps the old rule's cases, for stored records. The one on a ticket that a liar got early went with `turn` |
| The lab's checker, and the outside check | Each has its own copy of the new rule. Both now also require the pay for what thieves read |
| The planted bug `a_committee_that_was_replaced_is_not_paid` | It falsified the receipt, and now the counts |

# A checker for receipts

**Status: overturned.** See [pay by final counts: an attempt pays in full unless two members count less](pay-by-the-hosts-counts.md).

An independent test's `check_record.py` called 46 of 50 payouts wrong under protocol 7, and 151 committees underpaid. `tools/outside_check.py` found neither.

**The checker was out of date.** It inferred pay from the tickets' lengths, as protocol 6 did. Pay now follows [the receipts](receipts-in-tickets.md). The two differ whenever a later ticket does not ask for just the rest, and one ask in twelve is a thief's, which begins another answer on a used token. Nearly every machine serves one.

The copy (`journal/finds/record/check_record.py` at f22a852b) reckons pay by docs/protocol/federation.md.

| On [the same record](../runs/the-records-of-0-6-0.md) | Original | Copy |
|---|---|---|
| Payouts that differ from the records' pay | 46 of 50 | 0 of 50 |
| Committees paid for less than an honest asker read | 151 of 2,165 | 101 of 2,165 |

**The 101 are real.** Each token was stolen, and its thief's receipt understated what had been taken (K-4).

Two faults were planted: one unit too many in a payout, and one output token read beyond a receipt. The copy found both.

**It also took an acceptance for a charge.** In protocol 6 a client heard that it was accepted once its ticket was saved. Now [the offer is the acceptance](the-offer-is-the-acceptance.md), and the old event is called `charged`. In the run `unfetched`, four asks were accepted about 2 s after every replica was killed. None was charged until the ledger was back, and B8 is about charges.
So the copy forbids any charge or output during an outage, which is what the old rule forbade. It also forbids an acceptance after the outage's first 3 s.

**And it took a restored record for a second charge.** A restore now carries each token's record over, so it found 1,031 of 1,262 questions charged twice. The copy knows a charge by its time and its gateway's nonce, and finds none. One token did get a second record, from a thief. Given the honest asker's ticket, that one is found.
It also passes over the mark that stands for the totals while a restore is unfinished.

# What a host says

**Status: holds.**

## The problem

Under [one for one](one-for-one.md) a complaint rests its maker too. So a host must complain of every cheat, and of nothing that an honest partner, a cut link or a third party can bring about.

## An opening that does not come

A liar sees from its partner's opening that the check will fail, and can then fall silent. In 0.4.0 that earned points, and it had to do so to three partners. Now the partner asks again through the registries (`volunteer/openings.py`).

| Option | Why not, or why |
|---|---|
| Complain after 15 s, unless the roster has removed the partner | No roster changes while the ledger is down. A crash in mid-check would then rest the survivor, and a host that was itself cut off would accuse its partner |
| A bare demand, answered with the opening | A cheater could take the opening of a check to which it never committed, and sign a conflict once the record had gone |
| **Each sends its whole result, sealed. Five letters in a row must be taken by registries that hear the partner** | It needs no ledger. The reader finishes the check itself, so it has either seen it fail or may deny that it did |

The first letter leaves after 3 s, and the complaint 18 s after the silence began. That is the slowest way to be put out.
The answer must open the commitment that came over the link. Otherwise a liar could commit afresh to the digest that it has just seen.

## Denials

Our first idea was to deny only what was remembered to have passed. But the log holds no proof of a failed check, so a liar can name an attempt that never was.
So a host denies unless that very check failed for it, with those dealers, or is still open. It keeps its own complaints for as long as their epoch, which is far longer than the attempts.

The sketch also denied whatever was forgotten. A registry repeats the accusation whenever the host links to it, and a volunteer who finds its machine resting may well restart it.
That would have freed two forging dealers, and left two honest hosts at rest for nothing. So a host denies nothing of an epoch in which it has restarted. A liar can then hold three for one, and pays three seats.

## Stalls

A partner's link that never comes up is now a stall too, for [N-check-19](../bugs/bug-n-check-19-a-lasting-cut.md). A dealer's is not: it dials only once it has its envelope, so a gateway could part any host from any dealer, and be shown further committees.

## What the runs found

- **In the second real trial, a liar got work 31 s after its lie.** It had signed it 0.3 s after one of that attempt's dealers was evicted for another, so the complaint was void for good.
  A convict's seat has bought no rest, so it may now stand for one dealer in one failed check. Gateways also stopped waiting for the batch boundary before they end attempts.
- In 300 simulated schedules, one failed: a partner that withheld its opening, and went on answering pings, kept a seat in the honest host's engine. A host now hangs up on a partner that it has caught.
- A false share in a lot that is cancelled before its check can never be detected. The lab's cheaters now date such a lie from its signature.
- Another 100 schedules, each with three more cheaters among 12 volunteers, broke no promise. Nor did the outside check's act `complaints` with four cheaters added: of 222 asks none failed, two cheaters were evicted, and two rested with one honest machine each.
- **In the last of eight real trials, a liar got work 49 s after its lie, and this is not mended.** Its partner had lied 0.9 s earlier, and that verdict freed it. The old rule would have held it. Only the convict could complain of it, and a convict's word would rest an honest partner just as well. Judging the second attempt would mend it, at the price of opening a view for a host that has nothing left to lose. The first trial, with the same workload, took 7.7 s.

# A witness for tickets

**Status: overturned.** See [working on trust: a committee starts before the write, and its output waits for the receipt](working-on-trust.md).

**The problem.** A lying gateway can run a committee and write no ticket, so that it goes unpaid ([K-10](../bugs/bug-k-10-a-committee-without-a-ticket.md)). No volunteer hears from the ledger.

**The outcome.** A cure was built and run in two forms, and **neither was kept.** Both end the plain lie. The first leaves a second way to free work, and the second lets one gateway fail the answers of the others.

## What was built

[The patch](a-witness-for-tickets/witness.patch) applies to e186872b, and adds 129 lines and two messages.

1. A gateway shows each member the token and the signed ticket. A member declines unless they are good, and name its committee.
2. The member starts at once, and hands the ticket to another group's gateway, the *witness*.
3. The witness writes it with its next batch, which changes nothing if it is there already.
4. If the ledger refuses it, the witness says so, and the member stops.

## What it gave

[The script](a-witness-for-tickets/measure.py) runs a federation of real processes, with two gateways, eight volunteers and five replicas. Each row is three asks of 300 tokens, in one run on three shared cores, so the times are rough.

| The lie | Answered | Seconds for each | Tokens given | Tokens paid |
|---|---|---|---|---|
| None | 3 | 13, 18, 13 | 900 | 900 |
| The gateway writes no ticket | 3 | 13, 10, 10 | 900 | **900** |
| The witness calls every ticket refused | 3 | **31, 32, 33** | 900 | 900 |
| The gateway writes no ticket, and the token was spent before | 3 | 39, 28, 18 | 900 | **0** |
| The gateway writes no ticket, and the witness is down, as if there were no cure | 3 | 10, 11, 11 | 900 | **0** |

So an honest asker's committee is paid. But a gateway that has one spent token of its own still gets whole answers for nothing. By reading, each committee works until the witness's next batch, and the gateway then starts another.
And a lying witness more than doubles the time of an answer that it has no part in.

## Waiting for the witness

[A second patch](a-witness-for-tickets/waiting.patch), on top of the first, has no member start until the witness says that the ticket is saved. Each row is one ask, by `measure.py --once`. The run was stopped for time before its last case.

| The lie | Answered | Seconds | Tokens given | Tokens paid |
|---|---|---|---|---|
| None | yes | 14 | 300 | 300 |
| The gateway writes no ticket | yes | 12 | 300 | 300 |
| The witness calls every ticket refused | **no** | 93 | 0 | 300 |
| The gateway writes no ticket, and the token was spent before | no | 96 | 0 | 0 |

No work was then unpaid. But a lying witness failed an ask that had been charged, which is worse than the bug.

## Why no such design will do

A member hears of the ledger only from gateways. Take two of them, in different groups. The first shows a signed ticket and says that it is saved, and the second says that it is refused, or says nothing.
Either the first is lying about a spent token, or the second is lying or dead. The member sees the same bytes in both cases. If it works, the first case is unpaid. If it does not, one bad gateway fails every ask, and a federation promises to outlive the loss of one.
Nor can the witness prove its word by another ticket of that number, since an honest client signs a number again when its first ticket was not used.

Three gateways of three groups could vote, but a federation may have two. Otherwise the member needs the word of a majority of replicas, which is [L3's cure](a-lying-replica.md).

**Further costs, on paper.** The witness learns each token and committee of the other gateway, so one gateway that colludes with a relay could learn more than in K-12. Each attempt costs the ledger a second read.

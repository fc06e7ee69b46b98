# Checking the meter from outside

**Status: superseded.** It is of code from before 0.7.0.

The engine, the gateway, the ledger's accounts, the clients and the disputes had all been rewritten since [the last outside check](checking-from-outside.md).
So an independent review listed the promises again from the documents, founded a federation by the guide, and judged what its clients saw.

## What the checker lacked

It never asked whether an answer *should* have failed, so a network that failed everything explicitly would have passed. It now has spans in which
every accepted ask must be answered. Its thieves numbered their attempts from 1, so the ledger ignored them; they now outbid the token's owner, often while
the meter is open. Failed asks are tried again, which must cost no second token. At the end the token key is retired, and each machine's shares must equal
the records that name it. Any later stop of a gateway used to excuse an unpaid committee; now only one within 40 s does.

Two rules gave false alarms, and were replaced. A question that a client seals again on changing gateway, with no offer, was counted as work given to a cheater. It now counts only if
the ledger counted it, and so does every other attempt in the ledger, cover's included. And when only half of a second opinion was accepted, the other
token was called accepted for nothing. Such an ask must now have as many records as acceptances.

An independent review found both replacements weaker than the promises: a reading shows only the newest attempt, and a refused half's token may pay for a later ask, whose record then hid a lost charge.
Now a seal also counts as work if it followed an offer or if a later reading's count of attempts skips, and half of a second opinion cannot claim another ask's record.
The runs below were judged before this, and have not been judged again.

## The schedule

There are 16 machines: three with a replica and a registry each, two with a gateway, two with a relay and an issuer, seven with volunteers, and two with askers.
Nine have a judge. Epochs last 60 s. A tenth of the asks offer a used token, a twentieth hang up, and a twentieth want a second opinion.

| At, s | Faults, which overlap |
|---|---|
| 30 to 260 | Volunteers begin to lie in one request in four. Some sign, some sign and then die, and some sign nothing false |
| 31 to 213 | Every role is killed, frozen, wiped and rewound, and machines of each kind are cut off. One with volunteers loses power |
| 31, 148, 190 | A gateway is cut off from the relays, and later from the ledger. Then it is wiped as the ledger's leader is killed |
| 220 | No two replicas can meet for 15 s |
| 250, 265 | Overload begins, and lasts 25 s. Both gateways are killed |
| 290 | Everything but the askers loses power for 10 s |

## On one machine

These runs used network namespaces on a shared machine, with 28 volunteers and 1.2 asks a second, and 12 more in the overload. A kill stood in for a power cut. Only the third had the cut at 31 s.
The second was badly starved, with a load average of up to 156 on 32 cores.

| Code (merges) | Asks | Answered | Refused | Failed in a span that allows none | Otherwise named |
|---|---|---|---|---|---|
| `6a05726` | 651 | 294 | 310 | 0 | a liar whose first lie came 1 s before the power cut; it was evicted for its second |
| `51011bb` | 706 | 300 | 341 | 21 | two second tries needed a second token |
| `651ae76` | 649 | 359 | 251 | 0 | nothing |

No output was wrong, late or out of order, no token yielded too much, and no honest machine was evicted.

- **A gateway that its client had left drained the token.** Of the 21, 15 ran out of time, some at about one output token a second. The other 6 were told that
  the token bought no more. Debits follow the committee, so a gateway that wakes from a freeze, or that only clients cannot reach, goes on debiting until another has
  had the retry counted. The first guess was that this needed a starved machine. But the test of that very case passed only at its own pace, 0.15 s an output token, and failed at
  0.03 s or less. With only such faults and no starvation, 8 of 347 asks failed so. After [the cure](../decisions/a-gateway-that-was-left.md), the same schedule failed none of 339.
- **Payouts are late, and not lost.** A trial had shown 10 of 64 unpaid after a gateway was killed. Those are answers that ended in the gateway's last 10 s or so. In the second run, 124 of 395 records
  were left open, and retiring the key paid 1,580 shares, each to the right machine. With monthly rotation that wait is up to two months.
- **Judges with full disks dropped their verdict.** Each wrote its own copy before it published. This was found by reading, and a test then showed it. A file that a node can do without is now given up.
- **A client's roster can be a minute old.** Once the next epoch has begun, its own gets no more removals. So a machine that dies then stays in its three committees, and some answers
  waited 12 s or more for the next download. None failed in two runs that killed 6 and 8 of the 28 volunteers at once. This is left as it is.

## On 16 virtual machines

This ran `67256c8`, "Merge main", once, on 41 cores with a 10 ms round trip and real power cuts. There were 49 volunteers, 8 asks a second, and 40 more in the overload.
From 330 s, the clocks of machines of every role were set 10 or 60 minutes wrong, either way, for 10 to 25 s. From 382 s, five disks were full for 30 s.

| Asks | Answered | Hung up | Refused | Failed: thieves | Failed: others |
|---|---|---|---|---|---|
| 4,225 | 2,480 | 135 | 1,380 | 92 | 138 |

**The checker did not pass it. It named 65 of the 1,158 accepted asks in a span that allows no failure,** and nothing else. The slowest ask ended 85.8 s after acceptance.
Retiring the key paid 10,828 shares for 2,707 records, 464 of them open. All 13 signing liars were evicted, and had work for 20.4 s at most. The three who never signed were suspended, after 4 to 6 lies.
A mark that was in every prompt was found only on the askers' machines, in one search of memory, disks and logs.

- **The 65 ran out of time,** having all lived through 205 to 237 s, when almost no output flowed; 88 others did so and did not fail. The first gateway had been restored from a copy made before its first start, so it had a new
  key for Oblivious HTTP, and no client reached it until 236 s. The second was cut off meanwhile, which ended its attempts. The ledger lost its majority before the retries had got going. No one promise covers all that.
  But 19 of the 20 that ended soonest got nothing more once the ledger was back, though one lacked only 6 output tokens and had 15 s. We did not find out whether they were refused or queued. This is not cured.
- **A registry with a wrong clock stalls the roster.** An epoch that was due at 336 s came at 376, two numbers later. By the code, any registry may open a draw with its own time, the others will not reveal for it, and each such draw is
  given up only after 10 s. A liar was still excluded within a second meanwhile, since verdicts go straight to gateways. This is not cured.
- **An asker whose clock was an hour fast could not ask:** 40 tries ended in "the roster has expired", which does not mention the clock. An hour slow did no harm.
- **Full disks failed no answer,** and two liars were evicted meanwhile. The registry and the replica there stopped, the replica calling it a bug, and served again once there was room.
- Of the other failures, 16 were half a second opinion, 14 more ran out of time, and 3 second tries found their token used up after several lost gateways.

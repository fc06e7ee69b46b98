# Admitting a request, and deciding who pays

**Status: overturned.** See [the meter](the-meter.md).

**The crew comes before the question.** Envelopes are sealed to a crew, and only the gateway knows which crew
has room. The client could guess, and save a beat when it is right. Near capacity it would mostly be wrong, and
each wrong guess shows the gateway one more sealed question. So the first beat asks, and the second submits. The
hold is written between the two, and no reply waits for the ledger.

**An offer names a place in the list, not a crew.** The client derives the crew itself, so there is no crew
off the list to reject, and the reply has room for about 20 more tokens.

**Overload.** A newcomer gets only seats within the leases. A retry may overdraw them. On real processes, with
8 volunteers of 4 seats, a 20 ms round trip, 600 + 40 tokens, and random arrivals for 40 s (one run each):

| Offered, a second | Answered, a second | Answered | Refused | Failed | Slowest |
|---|---|---|---|---|---|
| 1 | 1.17 | 42 | 4 | 0 | 10.1 s |
| 2 | 1.63 | 63 | 20 | 0 | 10.1 s |
| 6 | 1.87 | 76 | 170 | 0 | 10.1 s |

Sixteen seats and 9 s an answer make a capacity of about 1.8. Refusals start well below it, as they must with so
few seats and no queue. A queue would trade them for late first tokens.

At first a lease of nothing meant that the volunteer was leaving. But a volunteer filled by another gateway
leases nothing too, so retries were barred from the spare seats just when they needed them. A lease now says
which it is.

With 2,500 volunteers and 2,000 open requests, the core took 193 microseconds to admit one and 4.2 ms to look
at all its timers, which it does four times a second. A refusal took 1.3 ms while it drew the candidates twice,
and 0.8 ms once it drew them once.

**What fits.** A pair's pace is measured from its answers, and forgotten after 30 s, or one slow spell would bar
it from the work that could clear it. Without a measure, the pace is 14 half round trips a token. The engine
needs 13, and 13 was tried: an answer of the length said to fit then failed on a stand-in pair 8% slower. ([Now it is 15](ordinary-homes.md).)
Forgetting [went badly](slow-pairs.md) on busy cores.

**Replays.** A timestamp would stop them, but a client's clock error would mark the client. A challenge would
cost a beat. So the gateway remembers each ask's highest sequence number, for the last 100,000 asks. A gateway
that has forgotten can be made to offer a crew and hold the token, but nothing is charged without a question
for that very offer.

**Hanging up never stops a crew.** It wastes the crew's work, but the client pays for that. Otherwise anyone who
can cut one client's link could watch for the pair that falls idle.

**When to charge.** Charging when the hosts finish is simplest. But a gateway that then dies leaves a client with
a spent token and half an answer, and a host that seals a wrong token is paid. So the charge waits for the
client's word, or for 5 s of its silence.

**Who pays for a failure.** The gateway cannot check a bad envelope or a doubt. If the client always paid, one
lying volunteer could cost it a token. If it never did, it could read all but the last token and then spoil the
attempt. So a volunteer's word against the client needs a second mark, and the client's own doubt counts in full.

**Taking over.** A hold passes to another gateway only once the first has lost its lease in the ledger. Passing
it on request would make failover quicker, but a short answer could then finish at both.

**A frozen gateway** wakes to find everyone silent. It counts any gap of over a second in its own running as
nobody's silence. The first version moved the time of an attempt's last token but not of its first. A trial that
froze a gateway just after a first token then crashed it, dividing ten seconds by no tokens.

**A wrong alarm.** The test with random faults saw a wrong token in 6 runs of 120. In all six, both hosts had
flipped the same bit, because the stand-in cheaters had only one trick. That is collusion, which only a second
opinion catches. Each now makes an error of its own, and 120 of 120 passed.

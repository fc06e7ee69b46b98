# Gateways hold only attempts

**Status: holds in part.** See [an attempt outlives its gateway](adoption.md).

**The problem.** The first gateway owned each request. It chose among 16 committees, decided whose fault a failure was, and took requests
over from dead colleagues. Charges were still wrong after five rounds of fixes, and its choice put it in every coalition worth fearing.

Now the client owns the request, [the ledger meters output](the-meter.md), and a gateway runs the committee that it is given. The protocol is
a30d5f3, "Specify polls in which the client owns its request, and a gateway knows only attempts", and the core f136d33,
"Replace the gateway's core with one that holds only attempts, and meters their output".

| | 07cc82e | Now |
|---|---|---|
| Lines of code in the gateway | 2,777 | under 1,600 |
| Words on the protocol's page | 3,080 | 1,179 |
| States of a request or attempt | 7 | 4 |
| Ways to give one up | 12 | 8 |
| Codes that a client must know | 14 | 9 |
| Named times and timeouts in the gateway | 52 | 27 |
| Timers that drive its decisions | 4: batch, review, lease, stepping aside | 1: the batch |
| Message types: with clients | 11 | 12 |
| with volunteers, besides the bundle | 9 | 6 |
| among its own processes | 21 | 12 |

## Choices in the protocol

| Question | Chosen | Set aside, on paper |
|---|---|---|
| Does an offer book seats? | No. It is four nonces, so the state *offered* is gone, and an ask needs no token | Booking let a client hold seats for nothing, and needed a timeout |
| No offer at all? | Kept, since a volunteer's nonce is why no envelope runs twice | A time in the manifest would mark a client's clock, and trust the volunteer's |
| How many committees in an ask? | One. A step down the list costs a poll | Three at once expose no more, but then the gateway picks |
| How does a retry avoid a second round trip? | Every fetch names the fallback, so the offer comes with the news of a loss | A question sealed in advance in every poll would be faster, but hands it to a second committee every time |
| How does a client skip removed machines? | The refusal carries the signed removals, at half a byte a machine | Fetching a roster would mark the asker |
| May debited output be fetched after the meter has closed? | Yes, until the deadline | Otherwise a client that is cut off for ten seconds loses what it paid for |

A stalled attempt is no longer cancelled. Its client is offered a move, and the committee works on until that is taken. That one rule replaced the
gateway's own timeout on volunteers, the patience that softened it, and the last resort. If all have stalled, nothing moves.

## A lost host costs over 3 s

The aim was 3 s at the median. On virtual machines it was 3.9 to 4.8 s, where 07cc82e took 4.7 s. Retries after one loss
[wait for the batch that the unluckiest client can reach](what-the-attacker-found.md), which by arithmetic is 2.8 s away on average, and 2.25 s without that
defence. The prompt comes on top. One run without it, on a slower machine, took 4.6 s. We kept the defence: 995fc9f,
"Have all who lose a pair together start again in one batch".

## Wrong guesses

- That a gateway should refuse a new attempt once an earlier one has finished, to protect that committee's pay. The simulation found a client that had
  never heard of its finished attempt, and so lost the answer that it paid for. A client can now displace a committee, as it always could at another gateway.
- That newcomers must be refused while restarts wait for a place. Clients name their committees, so 200 tokens and one friend could keep that up.
  The places are now counted at each volunteer, and refuse nobody: d739fd5, "Cap restarts at each volunteer, and let no backlog of them shut newcomers out".
- That shuffling the questions was enough. Cancellations left in the order of arrival too.
- That a gateway without the ledger does no harm by working on. Its attempts kept seats that its clients needed elsewhere, and only a volunteer can see both.

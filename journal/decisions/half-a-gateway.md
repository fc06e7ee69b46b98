# Half a gateway

**Status: holds in part.** See [gateways hold only attempts](gateways-hold-attempts.md), and [the switch: the product on seven seats](the-switch.md).

**The problem.** At [the target](../runs/the-target.md), four gateways' machines were 87% busy, and each desk took 85% of its core. No node may
pass 60%, and three must carry the peak when one dies. A fifth gateway would lift linking over 1%, and the machines have 8 cores.

Counted for one gateway at 75 questions a second, each second brings 7,400 beats, 8,700 signed messages of tokens and 2,500 leases, and 4,300 requests are open.
The profiles were flat. In a front, the cryptography was a third, and HTTP about as much. So we looked for work that need not be done.

## What was done

| | Why | Commit |
|---|---|---|
| **Parcels.** A busy relay sends its beats for one gateway in one call, every 25 ms | A call cost more than a beat's cryptography, at both ends. At the target a parcel holds about ten. Only times of arrival and sizes decide what goes together, and it is answered after the same fixed time. A quiet relay, or nginx, still sends standard requests | 4f828f4 |
| **One signature for a bundle**, on a Merkle root | A host has about four requests of each gateway. Each `Tokens` keeps its own path, so it convicts alone, and shows only hashes of the others | 9a09ad3 |
| **Tokens every 2 s**, where a gateway with 2,500 running attempts asks for it | It halves the desk's largest item. First and last tokens go at once, so an undisturbed answer takes no longer | 083e8e7 |
| **One wake-up.** All fronts pass their slips on at the same multiples of 20 ms | Seven fronts woke the desk up to 700 times a second | the same |
| **A clerk**: the books in a process of their own | The ledger took 10.6% of a core at 75 a second, beside 19% for all of the desk's decisions | 3cd22fe |

Both rhythms divide a beat's period, so a client's beats are held up alike, and the desk can still tell which tick its question will make.

The clerk must not keep a frozen desk's lease alive, or nobody could take its answers over. Withholding the renewals is not enough, since any write that is
being repeated renews a lapsed lease. So after a second of silence the clerk blocks its whole loop on the pipe. If it dies, so does the gateway.

## Before and after

Stand-ins flattered the desk: they sent no trails, and finished in 45 s. They now send trails of the real size, at the real pace.

One gateway with one front had 0.16 of a gateway's share: 12 questions a second, 400 stand-ins and 184 pairs. Three relays each sent it about as many beats as one does at the target.
The two thresholds that count requests were scaled down too. Percent of a core of a shared Xeon, over 20 s once the beats had filled up, in three alternate runs:

| | Before (b5861c9, with the new stand-ins) | After (3cd22fe) |
|---|---|---|
| The desk | 15.2, 14.3, 14.7 | 7.5, 7.9, 8.7 |
| The clerk | | 5.7, 5.9, 6.5 |
| The front | 62.7, 57.8, 61.1 | 30.2, 33.4, 39.0 |
| The whole gateway | 78, 72, 76 | 43, 47, 54 |
| The busiest relay | 14.0, 13.9, 13.9 | 10.5, 11.4, 12.7 |

By the medians, the desk and the front each cost 0.55 of what they did, and a relay 0.8. The machine's other load rose through these runs.
The clerk's share is mostly the cost of a call, which does not grow with the rate. "After" also has others' changes of that hour, one of which
[compares the hosts' tokens](liars-that-quit.md) at the desk.

The desk's decisions alone, at the full 75 a second on a made-up clock, took 23.4% before and 19.0% after, in one run each.

**Extrapolated** to the target's machines, that is a desk at 46% with four gateways and about 58% with three, and fronts at 36% and 47%.
The tunnel should shrink with the packets. So the aim is just met, on paper, with nothing to spare.

## A gateway killed under load

Two runs on one machine, with 400 stand-ins in four processes. The ledger's leader was killed some 20 s after the gateway.

| | 40 a second, two gateways | 24 a second, three |
|---|---|---|
| Answers to take over | about 1,000 | 422 |
| The busiest process of stand-ins, in the steady window | 85%, and then saturated | 69% |
| Finished | **331 of 3,800** | 2,160 of 2,160, with a p99 of 62 s |
| Wrong, dropped or charged twice | none | none |

**The first collapsed.** Each retry costs its crew two TLS handshakes, which took a third of the stand-ins' time in the second run's surge. In the first, the gateway
lost a member 17,875 times, and each loss was another retry. We took the trigger for the trial's own, since a real volunteer shares its loop with nobody. But any busy machine
can be as late, and the loop that kept it going was the system's. [It has been found and broken](a-collapse-of-retries.md): the same run now refuses 520 asks and fails none.

Taking over 1,000 answers cost the desk about a second of processor time.

## Set aside, on paper

None of these was built, so there is no loser to name.

| | Why not |
|---|---|
| Another HTTP server | Parcels leave it a tenth of the calls |
| A MAC in place of a fetch's signature | It would save 56 µs on 6 beats in 10, about a seventh of a front, but changes both clients. It is the next thing to do for the fronts |
| OpenSSL's X25519 | 38 µs against 43, in a beat of about 250 |
| Fronts that answer fetches | A beat reaches any front, and the tokens another. Each would need a copy of every answer |
| Fronts on other machines | They are no longer the limit. The desk is |
| Writing to the ledger without reading first | Perhaps 2% of a core, for a cache inside the one compare-and-set that guards the money |
| Tokens every 2 s from every busy host | A lost crew then costs up to a second more, which only a crowded gateway has reason to pay |
| Fewer leases | Their silence is how a frozen volunteer is found within 3 s |

## Wrong guesses

- That a parcel gave a relay no new lever. [An independent review](../runs/attacking-the-late-changes.md) filled one with 32 copies of a beat, timed the front, and told idle from signed 95 times in 100. A front now reads no beat twice.
- That skipping a fetch's idle checks would halve its cost. It went from 5.7% to about 5%. What remains is probably reaching a dozen cold objects.
- That the ledger's cost was in its entries. In a tight loop 225 a second would take 4.5%. The rest is gRPC's cost for each call, and listing the holds.
- That a slower stand-in was only slower. On loopback it reported no round trip, so the gateway put all of its pace down to load, and refused half the asks.
  And since only an event sets off its next exchange, its pace hung on the phase of two clocks. It now claims 20 ms, and catches up.

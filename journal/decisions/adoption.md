# An attempt outlives its gateway

**Status: holds.**

**Problem.** A volunteer dropped a gateway's work when that link broke. [At full size](../runs/where-the-time-goes.md#the-second-run) one death restarted 1,400 answers, paused them for 10 s at the median, and made 28 starts late.

**Decision.** Members run on, hosts keep their output, and the asker's next gateway adopts the attempt. [The manual](../../docs/protocol/polls.md#adoption) has the rules. It ends U-record-3 and N-pace-8, and leaves of N-check-11 only the outages that stop the committee too.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Who moves the output? | The new gateway pulls it, with the asker's signature | Hosts push it to the standby when their link breaks. That saves a batch, but a frozen gateway breaks no link, and no asker has agreed |
| From which token? | From 0, as one message, about 50 kB for a whole answer | From the asker's index. That is a few kilobytes, but shows a host when the client last polled, and leaves a canary's judges no transcript. To do otherwise for canaries would mark them |
| When? | On a batch boundary | At once, which would give a host the client's fraction of the second. Or with the probe, half a second sooner, by which one lying relay could mark an attempt |
| How many gateways hear it? | One. Each move has a higher `turn` | All that ever asked. Then a gateway that was left could still cancel |
| What if the client never heard that it began? | It claims the attempt and submits the same ticket again, and the ledger decides | Waiting for the claim first. That costs 3 s to all whose tickets were never saved |

A client that comes back to its first gateway has it adopt the attempt again. Otherwise the other could keep its claim, and use it later.

## What each party learns

- **A member** sees the change of gateway, the number of moves, and the batch that the claim caught. A retry showed it the same batch, and also how many tokens the client had read.
- **The ledger** sees nothing, where it saw a retry. So a relay and a replica can no longer mark a running answer by forcing a move.
- **The adopter** sees what a retry showed it: the token, the committee and the lengths.
- **One case shows more.** If the ticket had never been saved, members see both the claim's batch and the submission's. That is the askers of the last second or two before the death. This is argued, and no attack has been run on it.

## What it deleted

A member no longer ends a token's earlier attempt when another gateway brings a new one, which any gateway with an unsent submission could have abused.
Orphans count in every advert, so no gateway takes their seats for free. The cap on simultaneous restarts and a restarted gateway's 10 s for retries stay, for power cuts. So does a client's growing patience after each move, since each uses a claim and can mark the attempt.

## Faults found on the way

- **A counter named each `Adopt`,** and so told members in which order clients had polled. It is now random.
- **Two hosts could confirm an attempt that never was,** with any spent token, and fill the gateway's table for nothing. The first host now shows the ledger's receipt.
- **A gateway that was cut off just after a claim** gave it up after three batches, and cancelled a sound attempt. `simulate --gateways` found that in its 26th seed. It now waits while it hears nobody.
- **A gateway whose links had all died unseen** took its attempts for stalled, or for lost when their volunteers called again (seed 407). It now counts no stall while it hears nobody, and adopts such attempts again.
- **An independent test found three ways for one changed client to have honest members blamed,** by claiming its own running or waiting attempt, or by moving only some of the members. One had the gateway accuse an honest host of bad output. Our simulated liars were gateways and members, and never clients.
- **Counts that were filed in some orders made a write that the ledger refused,** and the gateway sent it again with every batch. That was older, and a shifted schedule showed it. The lowest now goes first.

## A dead host

A killed host costs two polls, a batch and a second reading of the input. The retry leaves 2.05 to 3.55 s after the death. On four cores its first token came 2.3 s after that, and up to a lot of 18 tokens had been lost.

| Tried | Result |
|---|---|
| Sealing the retry while a silent member's fellows still wait their 3 s | **Kept.** On a made-up clock the retry starts 4.1 s after the death on average, where it was 5.9. Nobody is blamed sooner, and a false alarm costs no ticket |
| The same, from the moment when an advert is late | A member could time its silence, and split its client's polls into two classes. So suspects are named at fixed moments. The first version still leaked, if a suspect dropped its link before any poll had come; a test found that |
| A shorter silence | Not built. It would move answers for a stall of two seconds, and each move shows the question to another committee |
| Starting retries at a fixed time after the loss, between boundaries | Not built. It saves 0.7 s on average, or 0.3 s with today's room for a late poll, and needs a start without the ledger's reading |
| A retry that is sealed in advance | Not built. Its manifest commits to the answer so far, so it would be sealed again at every poll |

## Before and after

`bench failures --rate 3 --volunteers 28 --seconds 45 --seed 1`, with each failure on eight cores of a quiet machine. f061cf8b and 6e9d9712 took three turns each. Two of the old commit's twelve trials were cut off at 130 s. The commits differ in the engine and in admission too.

| Medians of each run | Took another ticket | Longest pause, s | Finished later by, s |
|---|---|---|---|
| Killed gateway, before | 199 of 217 | 7.1, 6.1, 6.1 | 8.1, 8.0, 7.3 |
| after | 0 of 212 | 4.0, 3.0, 4.0 | 0.2, 0.6, 0.6 |
| Frozen gateway, before | 138 of 146 | 9.8, 10.0 | 7.7, 7.9 |
| after | 0 of 212 | 7.0, 6.9, 7.0 | none |
| Killed host, before | 18 of 23 | 4.1, 4.0 | 4.4, 3.3 |
| after | 30 of 32 | 4.1, 4.1, 4.0 | 5.5, 5.3, 3.8 |
| Frozen host, before | 40 of 42 | 7.0, 7.0, 6.9 | 7.2, 5.9, 6.2 |
| after | 31 of 34 | 5.1, 6.0, 5.1 | 4.8, 5.4, 4.4 |

An untouched answer's longest pause is 2.0 s. A killed host's path did not change. Its cost depends on where the death falls in a batch, and each run had one death, so we cannot say whether its higher figures are chance.

**What stands in the way.** After a gateway's death a client needs a poll that fails, one that brings the claim, and one or two until the batch has passed. Its last piece came one or two polls before. A frozen gateway takes three more polls to leave, and less would let a relay mark an attempt sooner.

[At full size](../runs/where-the-time-goes.md#what-stands-in-the-way-now) it restarted no answer, but paused them for 11 s, and the move told askers apart, [more than a retry did](../bugs/bug-u-link-2-a-gateways-death-tells-askers-apart.md). An answer costs the adopter's main process about 1 ms, as a restart did, with stand-ins whose receipts share no signature.

## Tests that changed

| Test | Change |
|---|---|
| In `gateway/`: `test_deaths`, `test_one_token`, `test_stranded_answers`, three of `test_surge`, and N-check-11's | They used a gateway's death to cost a ticket. The committee now loses its work too, and their assertions stand. Three run both ways |
| `gateway/test_left.py`, and the standby's in `test_surge` | They expect one ticket where they expected two. One waits for the claim, where it waited for the retry |
| `gateway/test_killed_gateways.py` | An answer now ends while its gateways are away, so the five deaths fall in several answers. It requires fewer tickets than before, and one final count, after a host's death, where it required five |
| `gateway/test_lost_gateways.py` | Volunteers that were cut off no longer drop their work |
| `gateway/test_surge.py`, on friends that are late | It counts two saved tickets, where it counted two sealed attempts. A third is now sealed during the silence, and never starts |
| Three of `lab/test_staged.py` | They required a retry after a gateway's loss. They now require an adoption, and no further ticket |
| `volunteer/test_core.py` | Losing the gateway no longer frees the seats. `test_custody.py` has what happens instead |
| `volunteer/test_trust.py` | It patches a function in its new place |

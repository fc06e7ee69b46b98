# Admitting once

**Status: holds.**

**The plan** was to decide at the submission, with one deadline, and to delete the bookings. It came from a study in which tokens were free, so that a refused one was worthless. Tokens are still credit.

## The offer stays the decision

A submission carries ticket 0, and whoever holds that can charge it. So a refusal after it is free only if the gateway is honest, and the token could pay for no other question (promises D1 and D56).
[Protocol 6 did decide there,](the-offer-is-the-acceptance.md) and 41 of its 8,375 recorded asks were charged without being accepted.

| Way to be rid of bookings | Why not |
|---|---|
| Decide at the submission, and sign the refusal | A liar refuses and charges. Each refusal also ties a token to its question |
| Submit without the ticket, and send that after the decision | The envelopes need the members' nonces first, so every ask takes a third poll. The waiting attempt is a booking by another name |
| Decide at the ask, and hold no seats | All who ask within one poll see the same free seats |
| Hold seats, and remember no token | A spent token holds them for weeks |

So admission happens once, at the ask, and `bookings.py` stays. The bugs that were blamed on it had other causes.

## One deadline

A try now has 88 s from its first poll, and tells gateways truly what is left. A newcomer that has waited is refused as busy if the rest would not do, and never as too long.
Counted from the call itself, two tests of answers at the margin each lost their last poll. A first poll is due half a period later on average, so the count starts then, and a try ends at 89.5 s.

Restarts that wait for a place now leave by the nearest deadline, in steps of 10 s. A finer order would show a host who had asked first within a batch.

## How full a pair may get

On 32 cores at 22 asks a second, 7 to 42% were refused. To see why, we logged each objection of a real gateway in `bench federation --real --volunteers 12 --seconds 100 --cheaters 0 --churn 0`, on four cores, offered 3 and then 3.3 a second.

**The refusals were not needless: the cores were 91 to 98% busy.** But the rule that refused was an accident. It allowed each hosted answer 120 tokens' work for its prompt, or 15 to 25 s in all, where the engine needs 0.7.

| A pair takes newcomers until it promises | Refused, of 300 and 330 | Answers a second | Median, s | p99, s | Volunteers' core-seconds an answer |
|---|---|---|---|---|---|
| 88 s, with the prompts' true cost | 1, 159 | 3.34, 1.09 | 42, 75 | 55, **84** | 0.65, 1.44 |
| About 72 s, as before | 86, 83 | 1.85, 1.99 | 51, 47 | 60, 60 | 0.94, 0.88 |
| **60 s, the aim** | 89, 54 | 1.94, 2.63 | 43, 43 | **49, 51** | 0.92, 0.74 |

None that was accepted failed. The rules took turns on a shared machine whose speed varied twofold, as the last column shows, so the counts of refusals tell little. Only the first runs of the last two rows met the same speed. A third turn was spoilt by other programs on those cores.

- **A wrong guess,** after the first row's first run: that the accident was costing a third of the answers. In the second the machine slowed, first tokens took 27 s, and the ledger missed its 2 s.
- "The network is busy" came only in that run, 30 times, when no core was ever idle and the gateway's own process had to wait for one.
- The rule that landed applies the aim only where the load makes an answer half as slow again as it would be alone. Otherwise a slow line, or an imported model, would get one answer to a pair. The trials' version lacked that clause; a lone answer was promised 35 to 49 s there.
- That leaves 28 s for further retries.
- **It first applied to sound pairs too,** and stopped them at 44 of their 54 seats. An independent test found that this refused 5.2% at three and a half times the peak, where 0.1% had been refused, and gave colluders 1.49 times their share. It now applies only to a pair that would miss the aim with half of its seats taken, as those in the trials would. Colluders still get what such a pair refuses.
- Other gateways' answers count as a pair's own slowness. So where several are open, the seats bind first.

We also rehearsed 20 volunteers on one processor, at twice its capacity, with two killed every 20 s. Of 960 asks, with two seeds:

| | Answered | Accepted, and failed | Median, s | p99, s |
|---|---|---|---|---|
| Before | 541, 543 | 0, 0 | 50, 48 | 68, 64 |
| With the aim | 533, 532 | 0, 0 | 45, 44 | 62, 61 |
| Before, if a prompt costs 120 tokens, as it once did | 426, 365 | **47, 82** | 55, 55 | 89, 88 |
| The same, with the aim | 385, 369 | **77, 90** | 59, 56 | 89, 87 |

So the aim costs 2% of the answers there, and it is no help where each retry takes 16 s. Hosts share their time equally, so an answer that has lost 40 s cannot catch up. Only they could serve the nearest deadline first.

## One group's flood (K-32): not mended

If all that a gateway sees is independent of the group, so is its decision. So a flood must be stopped before it, or a question must show something of its group.

| Option | Why not |
|---|---|
| The issuer paces each group's draws while the network is full | Tokens last a month. A crowd has two in each wallet, and a changed client draws its flood beforehand |
| A refused asker fetches a pass from an issuer | That marks the asker |
| A refused token waits for its turn | Each group's share is then its number of tokens |
| Passes that last an hour, drawn by the clock, a few for each group | It would work, and shows a gateway one bit: that the group had some left. It needs a second blind key, and a second wallet in both clients. Not built |

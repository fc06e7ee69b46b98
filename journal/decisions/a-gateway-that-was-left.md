# A gateway that was left

**Status: overturned.** See [the debit is the pay](the-debit-is-the-pay.md).

**The problem.** [An independent review](../runs/checking-the-meter-from-outside.md) found clients that were charged, and then told with time to spare that their token bought no more.
Debits follow the committee, so a gateway that clients could not reach went on debiting, and then closed the meter. Only a retry that the ledger had *counted* fenced it.
A retry that was held back or refused did not, and a fast committee used up the 128 spare output tokens before any retry could come.
The review's test failed in 12 of its 14 cases.

| Option | Why not |
|---|---|
| Debit or close only as the client fetches | A relay could mark a record by delaying a link |
| Count every retry at once | It does nothing for a fast committee, and refusals would use up the 8 attempts |
| Let a retry displace on a short balance, and refund the displaced attempt later | The record would need every displaced attempt, and a committee could start work that nothing covers |
| Close only at the deadline | Every payout, and the release of the hosts' signed messages, would wait up to 90 s |
| **Any later submit marks the record as left** | Chosen |

Only the last was built. The mark leaves on the next boundary, whatever becomes of the submit. The old gateway meets it at its next write, sends no more, and gives back
what it never sent, with the `Stop` that a failed attempt already used. Until then a retry that the balance does not cover is told to try again.
No rule of the meter's bound changed, and writes follow only committees and retries. The price is time: a gateway whose committee has finished next writes when it would have closed, some 10 s later.

The review then played its schedule of frozen and cut-off gateways again, on real processes and a shared machine. None of 339 asks failed so, against 8 of 347 before.

**A wrong first version** never closed a record that had been left. When two clients shared a token, the loser kept the winner's committee from its pay, and
later users were not told that the token was spent. Two existing tests caught it. Now an attempt that has sent everything closes the record if the balance cannot serve the later try.

## What is still broken

- **A client that reaches no gateway with a ledger** until some 10 s after the old one's last debit finds the meter closed. Its output waits at the old gateway until the deadline, and nowhere else.
  If that gateway dies before it gives anything back, the spare tokens are again all that covers the loss.
- **A client can deny a committee its pay,** by having another attempt counted before the meter closes. Paying every attempt that finishes would let one token pay eight committees of accomplices.
  Paying the first to finish would pay a host whose last tag was false, and a client could still replace it one output token before the end.
  The cure is to share the payout by the output that each attempt sent. That changes the record, the folding of epochs and every checker, and has not been built.

## A newcomer refused beside a well standby

`test_clients_leave_a_gateway_without_the_ledger_only_for_one_that_has_it` had been reported to pass only by its seeds. On seeds 1 to 40, every even one now finishes all three asks,
and every odd one finishes the first and refuses two, as it should. Nothing was changed for it here. The test plays 20 seeds in place of 4.

## Three smaller findings

- **Seed 402209.** A retry that could not finish is admitted when there are as many attempts as pairs. That makes one too many, so it is set aside again, every 6 s, until its token has no attempts left.
  Requiring fewer attempts than pairs ended the loop, but was taken back: when most pairs were slow, no answer then reached the fast ones, and a test in `test_surge.py` failed 30 times of 30.
  Nor did it cure the seed, whose answers are admitted on a guessed pace and cannot finish at the real one.
- **The dealer's clock.** On the new engine, 40 output tokens leave no interval between requests for chunks, so the coarser clock measured nothing. The test now asks for 100, and requires both scores.
  At its full size, on a shared machine, the finer clock still finds the planted leak without the metronome, and not with it.
- **A gateway's memory** rose by 171 MB in its first 90 s at 60 answers a second. It keeps each attempt for 120 s. Among stand-ins, at one answer every 2 s,
  what its modules had allocated was 376 kB at 60 s, 550 kB at 120 s and 554 kB at 420 s. The plateau has not been measured on real processes.

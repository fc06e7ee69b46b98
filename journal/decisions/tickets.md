# Tickets in place of the meter

**Status: holds in part.** See [pay by final counts: an attempt pays in full unless two members count less](pay-by-the-hosts-counts.md), and [working on trust: a committee starts before the write, and its output waits for the receipt](working-on-trust.md).

## The problem

The meter gave a credit token a finite allowance of output: its length, plus 128. Output that a gateway had debited and the client never got was lost from that allowance, so faults and liars could use a token up.
Nineteen of the 67 known issues of 0.4.0 had that one cause. Four batches of patches (receipts, kept output, recalls, write-offs, waste, bars, series, companions, setbacks and strikes) had narrowed them and closed none.
The patches also took the ledger to 26.8 writes an answer, and one ledger carried 3,631 writes a second, which is 135 answers against a peak of 300.

## The options

| Option | An honest asker can lose a paid answer | A liar gets from one token | Writes an answer |
|---|---|---|---|
| The meter, as in 0.4.0 | yes, by faults alone | the work of about 4.5 answers | 26.8 |
| A window on output, opened by the client's receipts | no | unbounded work: see below | one for each window |
| A fixed number of attempts | yes, once they are used | that number | one for each attempt |
| **Attempts that open over time** | no, but it may have to wait | 7 answers in 90 s, 16 in all | one for each attempt |

Receipts looked like the natural cure, and fail. A committee must work at its own pace, or it would see the client's polls. So a window saves no work, and a client that runs one of the hosts reads past it.
Output is not scarce either, since anyone can run the model. What is scarce is the volunteers' work, and only a limit on attempts protects that.

A fixed limit brings the loss back, because nobody can tell a liar from an asker whose gateways keep dying. Letting the limit grow with the token's age turns that loss into a wait, and bounds the rate at which a liar gains.
We gave up the promise that a token yields its length plus 128. The brief promises only one charge, and a member can already draw on the whole group's balance.

## Decisions in the client

**Whether a refusal is free.** The old client kept four states of doubt, with `run`, `series` and bars in the ledger to resolve them. Now it counts the polls that carried the token and have not had a refusal in their own reply.
The token goes back to the wallet only at zero. Nothing resolves a doubt, and nothing needs to, since a token in doubt stays with its question and works whether or not it was charged.

We first meant to drop `run` too. But a gateway forgets at a restart which polls it has read, so a relay could then replay a refused submission and have it charged. An offer still carries 8 bytes for that.

A lying gateway can refuse a submission and write its ticket all the same. If the asker repeats the question, the client knows its own ticket 0, and goes on with ticket 1. If the asker moves to another question, that ticket proves a copy, and the token is dropped.
That costs a credit, and the alternative would link two questions in the ledger.

**Parts.** We weighed a fixed part of 300 tokens in the rules against a part chosen by the gateway's `fits`.
A fixed part needs no gateway's word. But it would split a 600-token answer that fits 90 s at 20 ms, for a second reading of the prompt, a second write and a gap of some seconds, and it would be wrong for every other model and network.
So the gateway says what fits, and the client bounds what it may do with that: round lengths only, at most 7 parts, and never a split of the usual 300.
Parts are equal (350 is 200 and 150, not 300 and 50), so that each has time for a retry. The next part goes to the same committee, so that no more machines see the question.

**The replay runs ahead of the question, and not beside its output.** The reference is deterministic, so the two accept the same tokens. Running it first means that the work cannot follow the arrival of output, so neither a poll's time nor the index that it fetches can show the device's speed.
It delays the first submission by the time of one plaintext answer. The request sees only `accepts(index, token)`.

**A forger keeps its place among the three.** Any other committee stops counting when the roster removes a member. Two colluders who had read a question could use that, by leaving, to send it to a fourth committee.

## What went wrong on the way

- A submission of the longest answer, with its ticket and a canary's objection, did not fit a poll. An objection now leaves in an ask, and the decision that came with the bad output is ignored. That costs one poll, in that case alone.
- In a second try, any stream for the last try's attempt counted as an acceptance. If that attempt was dead and the network had slowed, the rest was too long for one part and could no longer be split, so every try failed. A test of a slowing network found it. An old attempt now counts only when it gives output.
- The outside check found two questions on one record. A lying gateway had refused the first and charged it anyway, and the second had gone straight to ticket 1, so it never saw the proof. The client can be led there in several ways, and in a small network two questions can even sign the very same ticket 0.
  So every ticket now carries a random mark of its question, and the gate takes no ticket with another mark. That costs 10 bytes a ticket, and replaces the client's list of the tickets 0 that it had signed.
  With the mark we first believed such a ticket even after an acceptance. An independent review showed that a gateway could then keep a refused question's ticket, and have the next question pay twice. It counts only before one, as it did.
- Marking a committee as failed at each poll that showed its dead attempt would have rested it for ever. It is marked once for each attempt.

## What it costs

- Long trouble means a long wait. After nine failed attempts the next ticket opens at 512 s, and after eleven at 2.3 hours.
- A committee rests for 15 s after it fails a question. A half of a second opinion may have only one committee, and then waits that out. In a test that loses an attempt at one poll in five, some second opinions now need a second try, on the same two credits.
- A move to another gateway takes one more poll, since the client asks before it seals. The old client sealed at once with the last offer's nonces, which was a fifth path through its states.
- The two halves of a second opinion no longer wait for each other's offer. If only one finds room, the ask is paused with one credit charged, and asking again goes on with it.

`client/request.py` had nine states and twelve kinds of change, and has four and five.

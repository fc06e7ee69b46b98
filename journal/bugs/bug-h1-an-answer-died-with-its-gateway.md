# H1, K(b), O1: a paid answer died with its gateway

**Status: fixed.**

**Found by** an independent review of the project's record and tests, and the outside check, at 58be72e. It was known before, at least in part.

**Showed.** A client missed 6 s of polls and its gateway died, or its gateway restarted three times. It was told that its token bought no more, and paid again. An outside check found 26 such questions in 5,767, three of them after a change of model, which is [O2](bug-o2-a-second-try-under-another-model.md).

**Cause.** A debit follows the committee, and only its own gateway could give back what was never fetched. The spare of 128 did not cover that, nor a whole answer under a new model.

**First fix.** A recall that goes unanswered for 9 s, or an attempt under another model, writes the earlier debits off. They then count only towards a second limit, of twice the allowance. The pay stays.
A client cannot bring the first about: a living gateway settles within three batches, and withdraws any later attempt that a standing recall names before that has output.

The first design limited waste alone, to one allowance. We limit waste and sent output together, to two. The bound for a cheat is the same, but an honest client that has fetched a little survives two gateways that each die with the rest.

**Tests.** `tests/bugs/history/test_known_gateway.py`, `tests/bugs/gateway/test_tokens.py`, `tests/bugs/outside/test_lost_answers.py` and `tests/gateway/test_waste.py`. A second toy in `tests/ledger/test_meter.py` checks in every state that a retry is counted exactly if the limits cover it.
The trials' checker now names a question that is told to pay again while its record covers the rest, and a write-off at a gateway that was well.

The simulator found no violation in 3,000 new seeds (91100000 to 91102999), with 9,505 asks. Seven questions that shared their token with no other were told that it bought no more, each at one of the limits.
Three had framed a host with a false objection, two had met seven lies, and two a relay or gateway that meddled. None had only lost gateways.

**Cost.**

- **A new hole.** Nobody can tell what a dead gateway had sent. So a client that had its whole answer can get a second if its gateway dies, or the model changes, while the record is open. That breaks the promise that gateways hand over at most the length plus 128. Charging honest people twice was worse. `test_waste.py` has both cases as expected failures, under H2.
- A retry behind a dead gateway waits 9 s.
- The record's format changed. With 100 answers of 300 tokens on a made-up clock:

| Seconds a token | Writes an answer, before and after | Bytes a record, before and after |
|---|---|---|
| 0.06 | 8.0, 8.0 | 160, 198 |
| 0.13 | 10.0, 10.0 | 160, 198 |
| 0.13, with a volunteer lost every 7.5 s | 11.1, 11.0 | 230, 265 |

So 300 requests a second need 2,400 to 3,300 writes a second, as before. A write-off is part of a debit, and costs no write.

**Second fix: receipts.** The first fix still lost an answer to two or three deaths, and let a thief pass the length plus 128. Both came from not knowing what a dead gateway had sent.
Now it says so beforehand. Each debit carries a [sealed receipt](bug-n-meter-1-a-late-second-try.md) for the most that may leave, which follows the client's polls, and the gateway keeps to the one that is saved.
A write-off counts just that much, against the length plus 128, and no longer counts as waste. A receipt stakes two thirds of what the token can still afford to lose (`gateway/handover.py`), so any three deaths cost at most 85, 28 and 15.

A receipt can rise only with a write, and no write may follow a poll. So writes keep a timetable for 90 s, even when the client has long had everything.

| With six answers each, on a made-up clock | Before | After |
|---|---|---|
| Writes for an answer of 300, at 0.03 to 0.13 s a token | 8 to 10 | 22 to 26 |
| For one of 100 | 4 | 22 to 24 |
| For one of 16 | 2 | 2 |
| Time for an answer of 300 | 11 to 42 s | the same |
| For one of 16 or 100 from a fast committee | 2 to 4 s | 1 s more |

So 300 requests a second need about 7,200 writes a second, where the ledger [was measured](../decisions/the-meter.md) at 5,968 with ease and at 12,528 when pushed. That was not run again.

In 72 rehearsals for each count of deaths at random moments, with 16, 100 or 300 output tokens:

| Deaths | Tokens used up, before and after | Tries out of time, before and after |
|---|---|---|
| 3 | 3, 0 | 0, 0 |
| 4 | 29, 0 | 0, 3 |
| 6 | 48, 3 | 2, 26 |

**Its other costs.** By arithmetic, a client that comes back to a backlog of 300 needs up to 14 s longer. A token that has lost 85 streams at most 19 output tokens a second, and one that has lost more, 10.
A client with an accomplice host gets one more answer for each death of its gateway, and a dishonest gateway can have committees paid for eight allowances in place of two.
**Tests:** `tests/gateway/test_receipts.py` and `tests/bugs/gateway/test_remainders.py`.

The outside check's acts `unfetched,three-blows` were run once at 7f64fe6: of 544 asks, 200 were retried, none failed once accepted, and no token yielded too much or was charged twice.
One second opinion was charged unconfirmed at the power cut (O7). The run broke off before the payouts were added up, since its tool for retiring keys failed.
Of 300 new seeds of the simulator (93200000 to 93200299), none broke a rule of the accounts. In 93200253 an ask ran out of time among six volunteers, two of them cheats ([N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md)).

That left a fourth death at the worst moment, which used the token up.

**An independent review** ran 3,000 more seeds (92400000 to 92402999) with the gate's and the quarrels' changes, the last 2,341 of them with the fix of N-credit-1. Two broke a rule: 92401917 by [X1](bug-x1-two-colluders.md), and 92400661 by [N-credit-4](bug-n-credit-4-moved-to-slower-pairs.md).
In those 2,341, two questions that shared their token with no other were told that it bought no more. One met a gateway that spoilt tags, and the other is [N-credit-5](bug-n-credit-5-lossy-paths.md).

**A review of the receipts** found that a debit which went unanswered, and landed after a later one, put its old receipt back. If the gateway then died, a token of 300 gave 600. The record now keeps the receipt with the higher serial:
`tests/gateway/test_receipts.py::test_a_debit_that_lands_late_brings_no_old_receipt_back`. By reading, a slice of a batch goes on trying after another slice has failed; no run of real nodes has shown it.
The review also found [N-credit-6](bug-n-credit-6-receipts-slow-output.md). And the ledger has little room to spare: since [L3](bug-l3-one-write-spoilt-the-ledger.md) it was measured at 7,800 writes a second on seven busy cores, where the target now needs about 7,200.

**The outside check then lost a paid answer to one death,** at 1883eaf, in the act `unfetched`. A client that had 159 of 300 output tokens was cut off for 9 s, and its gateway was killed meanwhile. Its retry for 141 was refused as spent.
A receipt staked 85 beyond what was *sent*, and a lost reply of up to 64 is among that. Together they passed the spare of 128.
Now a receipt also stays within the slack of what the client says that it has. Such a death can take the whole spare, so the claim above of any three deaths holds only if no reply is lost.
`test_an_answer_outlives_one_lost_reply_and_then_one_death`, in `test_receipts.py`, shows it. A second death, or five without a lost reply, still used the token up. After a full reply, the next receipt rises by 64 in place of 85.

**An independent review** of that last change lost a reply from a backlog and then the gateway, at 144 timings on a made-up clock. It lost 25 answers without the change and none with it.
Answers of 1,000 output tokens took at most 2 s longer, with up to two deaths.

**At d5fd883 the outside check met that remainder,** once in 1,325 asks. A frozen client had 164 of 300 output tokens and a reply on the way when its gateway was killed, which took the whole spare.
With no slack, the retry streamed 4 output tokens a second. So it was still running when both gateways were killed, 59 s after the first death. The client had 276 by then, and its retry for the last 24 was refused as spent.

**Third fix: kept output.** Whether a reply arrived cannot be known, but to send the same output again yields nothing new. So once a token has lost anything, each write also keeps its next 96 output tokens in the record, sealed like a receipt (`ledger/kept.py`).
A retry that could not well afford them again is refused as stale, and its client's next fetch of the old attempt is answered from the record. Neither client changed.
Only an attempt that is settled or written off is handed over, and only as far as the meter counts it as sent, so the bound stands as before. The least stake is gone: after the first loss, no death takes the last 32 of the slack.

The crawl came from keeping replies short, to survive a wrong tag. A token that could not survive one in any case now gets full replies. One with a little more slack [can still crawl](bug-n-credit-6-receipts-slow-output.md).

**Tests:** `tests/gateway/test_kept.py`, and the two cases in `test_receipts.py` that were expected to fail. A third toy in `tests/ledger/test_meter.py` checks in every state that what is handed over is counted.
In 300 more rehearsals with seven deaths and lost replies, no token ran short of output. Eight used up their attempts, having lost one more in another way. The outside check's case was not run again on real processes for this entry.

Of 1,600 new seeds of the simulator (95200000 to 95201599), only 95201184 broke a rule, as it does at c7d8548. That was the simulator's fault: when two spells of aborting gateways overlapped, the first never ended. It now does.
Those seeds seldom need kept output. So 30 schedules with two to five lost gateways were also run with the meter set to hand it over more often: 16 did, and none broke a rule.

**Cost.** The record has a new field, and may be 6.5 kB in place of 5. There are no more writes, but those of a token that has lost output are 1.2 kB larger, for 90 s. By arithmetic, a gateway that dies with 6,000 answers adds 7 MB a second to the ledger's writes, which was not measured.
To fetch kept output takes about 3 s. The gate lets a write-off stand without a new attempt if the record keeps output.

**An independent review** of kept output found that it charged a question twice where c7d8548 had not. A run of `ask` gave the next its token and its answer so far, but not the keys to its last attempt.
So one death, and then an outage that outlasted the try, could leave up to 96 output tokens counted and unreadable. With a fast committee that used up 2 tokens in 20 after two deaths, and 5 after three, where c7d8548 lost none.
The keys now pass with the rest (`Keys`, in `client/attempt.py`), unless a wrong tag has spoilt them: `test_the_next_run_reads_what_was_kept_for_one_that_a_long_outage_ended`. A process that is killed loses its token in any case.

It then played 1,000 rehearsals at both commits, each with up to four of: deaths, lost replies, wrong tags, partitions, long outages and replayed polls. Half of them changed process between tries.
Tokens used up fell from 77 to 27. All 27 had met a wrong tag, and c7d8548 had saved 6 of those. No token yielded over its length plus 128 or its debits, and every write kept the gate's rules.
Kept output that is moved, swapped or taken from another attempt adds nothing to an answer. By reading, no IV is used twice, and a record's size shows only that a retried token has lost something, as the pace of its writes did before.
`tests/gateway/test_kept_network.py` now hands output over on real processes, and four conversations in `tests/web/scenes.py` hand it to the TypeScript client.

**That regression is mostly mended.** A receipt now also stays within the slack of what the client has, so the slack pays even if all that is kept follows a wrong tag.
It does not if the slack is under eight seconds' worth of the answer's pace (its length over its time, about 28 for a whole answer of 300), since rises so small would crawl.
In 2,000 new rehearsals with the same kinds of fault, half of them with every other poll as in a second opinion, tokens used up fell from 41 to 21, and none was newly used up. Rehearsals with a try that ran out of time rose from 35 to 39.
With [longer replies on little slack](bug-n-credit-6-receipts-slow-output.md), since undone, they were 32.
A further review measured the cost on a fast committee: with a slack of 20 to 48, the last 188 output tokens take 2 to 8 s longer. Tests: `test_the_slack_pays_for_kept_output_that_begins_with_a_wrong_tag`, and the case that was expected to fail.

**What remains,** each as an expected failure.

- A token has eight attempts, which is a promise too. So the eighth death uses it up.
- The first death can still take the whole spare, and one wrong tag then uses the token up. We tried holding 16 back. That slowed every answer from a fast committee, from 8 s to 10, and broke the time limits of three fault tests. To keep output from the start would put 1.2 kB in every write.
- What is kept after a wrong tag counts as sent, and is of no use. So a death that leaves little slack, and then a wrong tag just before another, can still use up a token, and c7d8548 may have saved some of those. To give it back on the client's word would break the bound, and only the dead gateway had the hosts' signatures.

**A gateway that comes back.** One that had been written off could still close the record, if its receipt allowed the whole answer. A client that was away just then, and lacked more than the 96 that are kept or found a wrong tag in them, lost the rest.
We built three fixes, and played the same 360 rehearsals with each and at 111c932. Each has a first death whose cost is set by hand.
Most then have one of five faults, just as a receipt allows the whole answer. 111c932 lost 11 paid answers, 9 of them with a wrong tag. All came after an outage that left the try little time.

| Fix | Answers lost | What is worse |
|---|---|---|
| A written-off attempt never closes its record | 0 | Of 180 records that we checked, 21 stayed open after a finished answer, and each then served another question. At 111c932 none did |
| A receipt allows the last output token only once that is kept | 7 | In 60 outages of the ledger, 9 tries ran out of time in place of 4. Another 46 answers took up to 2 s longer |
| A retry undoes such a closing, if what is kept stops short of the end | 7 | Nothing in the rehearsals. But a written-off attempt has no receipt, so the gate cannot check the step. On the meter, any gateway could reopen the record without the token, and pay a committee of its choice. A thief could reopen it although all had been sent |

**We kept the first,** since a lost answer is worse than an open record. The record now ends as it would had that gateway never come back. That widens [N-check-8](bug-n-check-8-a-closed-token-reopens.md), within the token's length plus 128.
`test_a_late_closing_by_a_gateway_that_was_written_off_leaves_the_rest_to_be_had`, in `tests/gateway/test_kept.py`, fails without it. To keep a receipt in a written-off attempt might cure the third. That changes the record's rules, and was not built.

**Tried and failed: kept output after a wrong tag.** We kept receipts within the slack on less of it, in the same 224 rehearsals each time. They have a slack of 1 to 27, and then a wrong tag, a death, both or neither. Half have every other poll.

| The least slack that is guarded | Tokens used up | Of those, newly | Tries out of time | Of those, newly |
|---|---|---|---|---|
| Eight seconds' worth, as at 111c932 | 50 | | 23 | |
| Four | 20 | 0 | 29 | 6 |
| Two | 12 | 0 | 46 | 24 |
| Any | 3 | 3 | 68 | 45 |

At four and at any, the case that is expected to fail passed. But `test_an_answer_outlives_gateways_that_each_die_just_as_a_receipt_has_risen` failed with five deaths, at four by running out of time.
At any, a slack of 1 crawled through all eight attempts, once with no further fault. So each step saves tokens from two more mishaps together, and fails tries that met one or none. None was kept.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).

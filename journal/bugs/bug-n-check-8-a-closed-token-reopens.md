# N-check-8: a closed token can yield again

**Status: fixed.**

**Found by** an independent review of the checkers.

**Showed.** An independent review of the checkers found that both had begun to excuse output from a record that was closed, if a receipt reopened it. The promise D2 says "nothing once closed".

**Cause.** [The fix of N-meter-1](bug-n-meter-1-a-late-second-try.md) lets a retry undo a closing if some output never left the gateway. A gateway cannot tell a retry from another question.
So whoever holds a token whose answer was left unfetched can spend the rest on any question, until its key is retired. The bound of its length plus 128 still holds.

**Test.** `test_a_closed_token_yields_nothing_to_another_question`, in `tests/bugs/outside/test_costs_of_fixes.py`, is expected to fail. The outside check names every ask that is served on a closed token again, and has a planted fault for a reopened one. The trials' checker excuses it by this name.

**Not fixed.** N-meter-1 was worse: it charged an honest question twice. Leaving such a record open would keep the promise's words, but would show the ledger which clients had fetched.

**Kept output does not end it.** A closed record could keep all its unfetched output, which only the first asker can read, and never reopen. Every record would then take 12 bytes an output token, since its size may not show what was fetched: 11 GB for 3 million answers of 300, where the ledger holds 4.
So a closed record keeps only [its last reply](bug-n-meter-1-a-late-second-try.md). That yields nothing new, though the outside check would name it as served on a closed token.

**Another independent review** found that the same fix keeps a whole answer's record from ever closing, if its client objects. That breaks the promise that a finished answer's record closes after 120 s, and is an expected failure in `tests/gateway/test_receipts.py`.
A client that meets a wrong tag in its last reply cannot be told from one that claims so, and needs its token. The trials' checker now excuses a reopening only if the receipt covers all that the token had given.

**In the outside check,** at d5fd883, a client hung up with 14 of its 50 output tokens. About three minutes after its record had closed, a thief showed that token and was given an answer of 38 to another question.

**Neither a proof nor an attempt,** by an independent review of the arguments above. The three rules conflict only if a late retry must be computed again. To keep the unfetched output would end the reopening, and what speaks against that is its size, which is a cost.
A second objection, that another process lacks the keys, [no longer holds](bug-n-meter-1-a-late-second-try.md).
An answer that ends with kept output from a dead gateway also leaves its record open, [even if that gateway comes back](bug-h1-an-answer-died-with-its-gateway.md).
That is an expected failure in `tests/gateway/test_kept.py`. If the gateway had not stopped, the simulator's checker reports it as a record that was never closed, and does not excuse it.

**Both were then built, and failed.** The closing write kept all the unfetched output and counted it as sent, and the meter never reopened a record. The thief's test passed. A closed record of 300 took 3,888 bytes in place of 383.
But it charged honest questions twice, in two cases that pass without it. One client was away for three minutes, and then found a wrong tag in what was kept. The other never heard that it was accepted, and had dropped the keys.
In 1,000 rehearsals with many such absences, it used up 20 tokens that were saved without it, and saved 14 others.
Clients could keep the keys, but the wrong tag has no such cure. Only the client can check a tag, so output that it has not seen may have to be made again after the record has closed, and a retry can be for any question.

To close the record of a whole answer in spite of an objection passed its own test too. It failed `test_a_wrong_tag_in_the_last_reply_leaves_the_record_open`, whose honest client was told that its token bought no more.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md), which withdrew the promise that it broke.

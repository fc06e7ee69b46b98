# D5: false objections made a host drop true evidence

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**How it showed.** A client called a right tag wrong in 16 short attempts. Its accomplice then lied, and was still unconvicted 200 s later.

**Cause.** A volunteer ran at most 16 errands to the judges, and dropped the next for good. Every objection was tried by a whole replay, so a false one cost members and judges as much as a true conflict.

**A first fix** gave objections a queue of their own. Each held its transcript, so only 64 were kept, and a client could still shield a host that signed a wrong tag.

**Fix.** A tag follows from its host's seed and the input key, so a judge checks it from those alone (`TagCharge`). An objection takes a few kilobytes, and no turn at the judge. None is dropped.
A call waits only behind those with the same judge, gateway and parties' groups, so an absent accomplice holds up no other case. A judge no longer limits a dealer's waiting witnesses.

Two more ways to the same end turned up, and are closed:

- A member spoke once for an attempt, so a false objection kept it from bringing a later conflict or a dealer's contradiction. It now brings each kind once.
- A host forgot an attempt as soon as it had ended as many others as it has seats. It now drops only the messages then, which an objection does not need, and drops those of a conflict last.

**Tests.** `test_a_true_objection_is_heard_behind_any_number_of_false_ones` in `tests/judge/test_node.py`, and three in `tests/judge/test_rulings.py` for the two further ways.
The first cases are in `bugs/disputes/test_escapes.py` and `bugs/disputes/test_limits_and_proofs.py`.

**Cost.** A new message. A host keeps the input key and masked input of up to 1,024 ended attempts, for 150 s from their start. It no longer keeps its own seed.

**An independent review** read `TagCharge` for a way to frame a host, or to give one judge two views, and found none. A liar can still [wait until the messages have gone](bug-n-evidence-1-a-lie-held-back.md).

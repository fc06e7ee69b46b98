# D5: false objections made a host drop true evidence

**How it showed.** A client called a right tag wrong in 16 short attempts. Its accomplice then lied, and was still unconvicted 200 s later.

**Cause.** A volunteer ran at most 16 errands to the judges, and dropped the next for good.

**Fix.** Errands wait their turn. Those that rest on a client's word have a queue of their own, so no client can delay a conflict or a charge against a dealer.

**What remains.** Each objection holds its transcript in memory, so at most 64 are kept. A client that keeps a host so busy can still shield a partner that signs a wrong tag. That gives no wrong answer.

**Test.** `test_a_clients_false_objections_do_not_make_a_host_drop_true_evidence`, in `bugs/disputes/test_escapes.py`.

**Cost.** None in ordinary running.

**An independent review** read the two queues, and found nothing beyond what remains above.

# K-26: after eight attempts, a paid question must wait minutes for its next ticket

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** In the simulator's seeds 921434 and 922139 at 0.5.0. Seed 70 shows it too: faults and moves use tickets 0 to 7, and the second try fails while it waits for ticket 8. That seed passed at b2b8c582. Any change to what nodes draw or send gives a seed another run, and bisection gives c1713dc0, a change to the registries. An independent review holds that to expect this failure eases the suite, since no fix was tried.

**Cause.** Tickets open ever more slowly, and each move or full member costs one.

**Narrowed.** Under protocol 7 seed 70 first passed by chance, and failed again after other changes. Its gateway had ended ticket 6 at the deadline, near the end of a part, so ticket 7 went on that part's last tokens.
An attempt whose token has no ticket open now runs on past its client's deadline, for up to 90 s from its own start, and the next try fetches the output. `test_the_last_open_ticket_is_not_wasted_on_the_deadline` shows that, and seed 70 is judged with the others again. The cost is work for an asker who may not come back.

**Open.** `test_a_paid_answer_goes_on_after_eight_attempts`, now in `tests/gateway/test_one_token.py`, loses eight attempts on purpose, and is expected to fail.
The ledger cannot tell such an asker from a thief, so any ticket that opens sooner is one more answer for a thief, and breaks D55.

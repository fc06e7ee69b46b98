# W-gate-3: after a restore, a group can draw the same credit twice

**Status: open.**

**Found by** an independent test of [the copybooks](../decisions/a-copybook-at-each-writer.md).

**How it shows.** A group draws its last 4 credits after the backup. After a restore from that backup alone, it draws them again at a second issuer, before the first issuer's group has accepted the bundle. Its members hold 8 tokens, and the ledger shows 4 drawn. The first issuer logs `still_owed` in every round.

**Cause.** A draw that is sent again obeys the balance like any other. By reading, the next grant pays for it, unless its key retires first.

**Not tried.** The books would have to let a draw put a group in debt. Any issuer could then do so at will, unless it must prove that an earlier ledger confirmed the draw, and a copybook keeps no such proof.

**Test.** `test_a_draw_is_entered_though_the_group_has_drawn_that_credit_again` is expected to fail.

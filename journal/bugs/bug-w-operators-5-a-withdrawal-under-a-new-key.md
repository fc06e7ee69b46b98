# W-operators-5: a withdrawal under a group's new key was confirmed, and saved nowhere

**Status: fixed.**

**Found by** an independent test of the operators' tools.

**How it showed.** A group lost its folder, and rejoined with a new key. It invited and withdrew a name that its old folder had withdrawn too. The command said "Withdrawn". After a restart of the registries, that volunteer served.

**Cause.** Withdrawals were kept by name, so the second was taken for a repeat, unchecked. The registry then confirmed that the *first* was saved. After a restart the first failed its check, since its key had gone.

**Fix.** A withdrawal is known by its signature, and lapses with the key that signed it, as the invitations do. A registry confirms the very notice that it was given. So an old key's withdrawals no longer bar the new key's invitations until the next restart, or count against its 1,024.

**Test.** `test_a_withdrawal_counts_under_the_key_that_signed_it`, in `tests/protocol/test_revocation.py`.

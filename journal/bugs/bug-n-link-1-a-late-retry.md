# N-link-1: a relay can mark a retry

**Status: open.**

**Found by** the linking attacker, once it had a clue for late tickets.

A retry follows its client's polls, so a relay that holds those up moves the retry to a later batch, which a host or a replica sees. [The entry on later tickets](../decisions/a-later-ticket-marks-its-asker.md) has the figures, for 0.4.0 too.
The hold that cures this for the next part of an answer would cost a retry its deadline.

After a gateway's death, polls spread over several batches with no delay by anyone. That is [U-link-2](bug-u-link-2-a-gateways-death-tells-askers-apart.md).

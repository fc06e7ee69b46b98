# E3: integrity is 2^-39, and the documents said 2^-40

**Status: fixed.**

**Found by** an independent review of the engine at 58be72e.

**How it showed.** By reading. A group that runs a host and the gateway has two guesses: one at the MAC check, and if that fails, one at the honest host's 5-byte tag. Each wins with 2^-40.

**Cause.** The claim counted only the committee.

**Fix.** SECURITY.md and the engine's page now give both figures. One dishonest member alone still has 2^-40. The code is unchanged, and a chance so small has no test.

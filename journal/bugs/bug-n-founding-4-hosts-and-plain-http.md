# N-founding-4: only the office's commands kept relays on TLS and groups on separate machines

**Status: fixed.**

**Found by** the maintainers, by reading `ops/`.

**How it showed.** Found by reading ops/. A group signed an amendment with a relay in plain HTTP, or with a relay on a registry's host. `relays=` let even an honest proposer write the first.

**Cause.** `check_machines` read applications, in the office's commands. Nothing read the configuration.

**Fix.** Each signer and each founder checks the hosts and URLs that the configuration holds: those of registries, replicas, relays and mirrors. Loopback is exempt, for local networks.
Two names can point at one machine, so the check of hosts catches mistakes and not liars.

**Tests.** `ops/test_review.py`, the cases of a relay in the clear and on a registry's machine.

**Cost.** None.

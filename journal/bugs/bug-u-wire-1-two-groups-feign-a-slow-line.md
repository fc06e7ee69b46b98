# U-wire-1: two groups can shrink a quiet dealer's offer

**Status: open.**

**Found by** [an independent test](../runs/a-test-of-the-wire.md), on made-up flows.

**How it shows.** Five hosts of two groups read their preprocessing slowly, and delay their acknowledgements. The dealer takes that for a queue on its own line. It offers one slot until 15 minutes after its figure last fell. The work that it has taken keeps its pace, and nobody is blamed.

**Cause.** Five of the last nine peers set [the measure](../decisions/one-pacer.md), and a group has at most four voices. A flow that meets no queue on an empty line shows nothing of the line's rate, so honest peers do not vote while the dealer is quiet.

These were thought through, and not built:

| Option | What is left |
|---|---|
| One voice for each group | Five groups can do it, and a pilot has no measure at all |
| Two voices for each group | Three groups can do it, and a pilot needs every other group's hosts to find a slow line |
| Believe in a queue only if the links to gateways and registries show it too | Probably nothing. But those links carry little, so it needs probes at the right moments, and a trial on real lines |

**Test.** `test_nor_do_five_hosts_of_two_groups_while_it_has_no_other_work`, in `tests/volunteer/test_uplink.py`, is expected to fail.

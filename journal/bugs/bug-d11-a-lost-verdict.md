# D11: a verdict was lost if no registry answered for 180 s

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**How it showed.** With the registries away for three minutes, a convicted host stayed in service. Its judges then closed every later charge against it unheard, since they held a verdict.

**Cause.** `Follower.insist` gave up after 90 tries, and nothing read a judge's `verdicts/` again.

**Fix.** A follower tells each of its verdicts until a majority has taken it, and again whenever it links to a registry. A judge does so for all those on its disk when it starts.
At first a gateway kept a canary's verdict in memory alone, and lost it in a restart. It now writes it to its disk as a judge does, and hands it to the two judges who signed it, who do the same.

**Tests.** In `bugs/disputes/test_limits_and_proofs.py`, the outage and a judge's restart. In `net/test_follower.py`, a registry that comes back.
In `bugs/disputes/test_remainders_of_limits.py`, a gateway's restart, and in `judge/test_node.py`, the loss of its disk.

**Cost.** One message to each registry for each of a judge's verdicts, at each new link.

**An independent review** read the last fix for a way round it, and for an honest party that it refuses. It found neither.

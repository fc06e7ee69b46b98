# N-fuzz-1: a verdict that only volunteers were told failed accepted asks

**Status: fixed.**

**Found by** an independent review, with the simulator, after a run of the fuzzer had raised the suspicion.

**How it showed.** It was suspected after [one run of the fuzzer](../decisions/fuzzing-a-running-network.md). An independent review then had one simulated registry of three tell the volunteers of a verdict, signed by two judges, that nobody else had.
With six volunteers and one convict, accepted asks missed their deadline in four seeds of five. With twelve, one convict failed none, and two failed asks in one seed of five.
When the gateways were told too, no accepted ask failed.

**Cause.** A volunteer took a verdict from any one registry, declined every committee with the convict, and passed the verdict on to nobody. The gateway went on seating the convict, and held each decline against the honest member.

**Who could do it.** One registry with two judges, which is more than the promises cover. By reading, also one group with a registry and a gateway, once a canary has caught a real cheater: each judge signs alone, and only the gateway has both signatures. That way was not run.

**Fix.** Any machine that learns of a verdict from a registry tells it to all of them, until a majority has taken it. That also covers a judge, which would otherwise have closed cases against a convict that nobody else knew of.
A registry that does not accept a verdict now says so and keeps the link, since around an amendment an honest machine can pass on one that it thinks sound.

**Tests.** `test_a_verdict_from_one_registry_fails_no_accepted_ask`, in `bugs/federation/test_hidden_verdict.py`, and `test_a_verdict_that_does_not_hold_costs_its_reporter_no_link` there.

**Cost.** A gateway or a judge that starts sends every verdict back once, one at a time.

**An independent review** found no loop between machines, since each passes a verdict on only when it is news, and one at a time. But a machine that took a verdict before it heard that its judges had left would offer it every 2 s for good. It now gives that up.
`test_a_verdict_that_we_heard_is_passed_on_only_while_a_registry_might_take_it`, in `net/test_follower.py`, shows it.

**The test's own start.** Its verdict comes with the first roster. If that lacked a machine, the convict was evicted before all were listed, and the simulator, which waited for a listing of all, never began.
It now counts an evicted machine as having joined, and the test demands a finished ask of each of its five seeds, where one seed was enough.

# N-fuzz-1: a verdict that only volunteers are told fails accepted asks

**How it showed.** It was suspected after [one run of the fuzzer](fuzzing-a-running-network.md). An independent review then had one simulated registry of three tell the volunteers of a verdict, signed by two judges, that nobody else had.
With six volunteers and one convict, accepted asks missed their deadline in four seeds of five. With twelve, one convict failed none, and two failed asks in one seed of five.
When the gateways were told too, no accepted ask failed.

**Cause.** A volunteer takes a verdict from any one registry, declines every committee with the convict, and passes the verdict on to nobody. The gateway goes on seating the convict, and holds each decline against the honest member.

**Who can do it.** One registry with two judges, which is more than the promises cover. By reading, also one group with a registry and a gateway, once a canary has caught a real cheater: each judge signs alone, and only the gateway has both signatures. That way was not run.

**Open.** No fix was tried. A volunteer could report to the other registries a verdict that the roster does not show.

**Test.** `test_a_verdict_from_one_registry_fails_no_accepted_ask`, in `tests/bugs/federation/test_hidden_verdict.py`, is expected to fail when the verdict is hidden.

# N-relay-1: a gateway's short stall became one of 5 s for everyone behind nginx

**Status: fixed.**

**Found by** [an independent review of the front](../runs/a-review-of-the-front.md).

**How it showed.** Of 2,000 people at one address, 0.4 s of refusals cost 81% their polls for 5 s.

**Cause.** Each refusal halved what a crowded address may have under way. In a stall they come at once, and each finds fewer under way, so the share fell to 64. It then stayed there for 5 s.

**Fix.** The share is halved at most once in half a second, and doubles again in every 4 s, by degrees. It is taken from [the unreleased work](../decisions/the-unreleased-work.md).

**Test.** `test_a_gateways_short_stall...` in `relay/test_relay.py`, which was expected to fail with 64 of 1,000 passing. Now 500 pass at once, and all after 4 s. The loss under real load was not measured again.

**Cost.** A flood is curbed in steps of half a second, and no longer at once. Behind nginx all people still share one address, so a stall that lasts costs them all alike.

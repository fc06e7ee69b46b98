# T-user-9: each sign-in took 16 credits

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Three members signed in, and nobody asked. Their group's 48 credits were gone.

**Cause.** A wallet drew a whole batch, whatever its member's need.

**Fix.** Signing in draws two credits, as the agent's first draw does. Later draws grow to 8 and 32, as the member uses them.

**Test.** The balances in `tests/ops/test_apart.py`.

**Cost.** A new member draws again sooner, which an issuer sees.

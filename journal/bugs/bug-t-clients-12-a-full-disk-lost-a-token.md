# T-clients-12: a full disk turned a refusal into a lost credit

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The disk filled between taking a token and the refusal. Three credits bought two answers.

**Cause.** Giving the token back raised an error, and nothing kept it.

**Fix.** A token that is given back counts at once, in memory, and the next write saves it. The agent stays while it holds one.

**Test.** `test_a_token_that_a_full_disk_refuses_is_kept_and_saved_later`, in `tests/client/test_wallet_keeps_its_tokens.py`. It fails without the fix. The original script exits with 0.

**Cost.** The same change gives the wallet's file two new fields. Once this code has written it, 0.5.0 calls it damaged, and advises moving it aside.

**A kill or a stop** while the disk was still full lost that token all the same. So each wallet now has a file of 64 KiB of zeros beside it (`client/pocket.py`). A token that the wallet cannot take is written there in place, and wiped at the wallet's next write. A file system that copies on every write may refuse that too.
`test_a_token_given_back_on_a_full_disk_outlives_the_agent` was expected to fail. It is now in the same file, has two tokens and two faults, and passes.

**If the disk takes no write at all,** the token now stays in the keyring for an hour, so a kill no longer loses it. Before, it was erased there first. This was tested with refused writes, and on no such file system.
`test_a_token_outlives_its_agent_though_the_disk_takes_no_write_at_all`, in `tests/client/test_keepsakes.py`, fails without that. Its case of `stop`, which erases the keyring as a reboot does, is expected to fail.

**Settled in 0.7.0.** After `stop` that token is still gone, but its credit [comes back](../decisions/returning-unspent-credit.md) when the key is folded. `tests/client/test_lost_tokens.py` shows that, in place of the expected failure.

# A restore keeps the token keys

**Status: holds in part.** See [a restore merges what survives](a-restore-merges-what-survives.md).

**Problem.** A backup cannot know which tokens were spent after it, so a restore voided every key. That emptied every wallet and ended every paid answer that was under way (N-check-12): 25 and 30 of them in two recorded runs.
With tickets a liar already gets 16 attempts from a token, so the promise that no spent token is honoured had stopped being worth that.

| Option | An honest asker | A liar | Why not |
|---|---|---|---|
| Void every key, as before | loses the wallet and the answer | nothing | the harm that we most want to end |
| Keep the keys, and put the spent tokens' ids in the backup | goes on, if the charge came after the backup | gets back only what it spent since | 32 bytes a token, in a file that leaves the ledger and says when each was spent, to the day. A paused answer from before the backup would count as spent |
| **Keep the keys, and forget the tokens** | goes on from ticket 0 | uses each of its tokens once more | chosen |

Whoever wants the old behaviour amends `token_key_floor` after the restore.

**The audit.** Charges can now exceed draws. The first thought was to allow the charges that the backup had counted. That misses the tokens drawn after the backup, whose draws are lost while the tokens stay good. So each restore adds:

- the charges whose records were not yet folded. A folded one is below the floor, which the restore keeps;
- the credit that the groups had left, since all of it may have been drawn.

`test_the_audit_allows_for_what_a_restore_repeats_and_no_more` reaches that bound exactly, over two restores, and one more charge is reported. Credit that was granted after the backup is outside it, since nothing records that grant.
The bound never shrinks. Taking it back when those keys retire would need to know which keys existed when the ledger was lost, and the backup does not.

**What else the raised floor did.**

| It also | Now |
|---|---|
| made a repeated draw fail, since its key was void | A draw from before the backup that is repeated after the restore is paid again. That takes a client that crashed in the middle of a draw, and costs its group one batch. Before, the group lost every wallet |
| kept a retired key from coming back | The restore still keeps the highest floor that the backup, the new ledger, the rules or the office knows |
| cured a floor that a replica had made up | It still does: one that no key can have is ignored, and any other voids the keys and starts from there |
| gave the registries a fresh start | They go on from the agenda on their own disks. If most have lost that too, they begin at the floor, and the newest key's tokens are lost |
| needed every amended floor to be near the clock | That check is gone |

A gateway must not remember a record across a restore, and a gate must find the token keys in the new ledger. The last step of a restore gives gateways and registries new certificates, which restarts them, and that does both.

**Tests.** `tests/ledger/test_federation.py` freezes the gateway just after a charge, restores a backup from before it into five new replicas, and finishes the same answer on the same token.

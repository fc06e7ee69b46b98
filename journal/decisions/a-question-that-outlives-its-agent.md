# A question that outlives its agent

**Status: holds.**

**The problem.** An agent that was killed, or whose folder moved to another disk, forgot its questions. Asking again paid again (N-credit-3, T-leads-4), and named three more committees (C13). No file may help, since one that knows the same words can test a guess at them.

**The choice.** Linux's keyring. Before each poll leaves, the agent puts there the committees that count, and any book that has signed, with the seed and a hash of what was sent (`client/keepsakes.py`). The next agent starts the answer afresh, on the next ticket. An entry goes when its answer has been read, at `stop`, at a restart, or by the kernel's own timeout. It is sealed under a random file in the folder, so deleting the folder still forgets.

| Option | Why not |
|---|---|
| A file, however sealed | It tests a guess. See [N-credit-3](../bugs/bug-n-credit-3-a-second-run-paid-again.md) |
| `/dev/shm` | Nobody erases it once the agent is dead, and it can be swapped out |
| An agent that stays when its socket goes | It cannot tell a move from a deletion, and a kill still ends it |
| Sealing under the member's code, with no new file | Folders that share a code would take each other's tokens |

These were weighed on paper. Only the keyring was built.

**What went wrong on the way.** A poller's last call wrote an entry back after its answer had been read, which the test on real processes caught.

**Costs.** A new agent has only the present roster. Committees of an earlier epoch count, but cannot serve, so words that had three wait for up to ten minutes, and are told so. Other words do not wait. [U-tally-5](../bugs/bug-u-tally-5-a-crash-in-a-later-epoch.md) has since let them serve. The output so far is computed again. An agent takes up to 12,000 of the 20,000 bytes that the kernel usually allows a user.

**What remains.** After `stop` or a restart nothing is left, by design, and no fix exists: a disk that can tell the same words lets a searcher test a guess, and one that cannot must give the token to any question, which links two. Where the keyring is forbidden or full, or `libkeyutils` is missing, all is as before. So it is on the page. By reading, a question that a new model cannot hold also loses its credit to a kill, since the next agent lacks the earlier model.

**Tests.** `tests/client/test_killed_agent.py`.

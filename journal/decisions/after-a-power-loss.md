# After a total power loss

**Status: holds in part.** See [coming back sooner](coming-back-sooner.md).

In [the outside check](../runs/checking-from-outside.md), 14 asks waited out their 90 s, though new ones were accepted 5 s after the
machines returned.

Our first staging of it in the simulation passed, 12 times in 12. It took one more condition: the question had to be of the
epoch before the newest. Then it failed 10 times in 10. The ledger has only the newest listing, so nobody had that roster any
more. The gateway told the client to move on, and the client rightly would not, since its epoch had run its full length and
its candidates were all alive. With epochs of 30 s, as in that check, most questions are of a past epoch.

| Option | Why not |
|---|---|
| The client moves on when the gateway says that it lacks the roster | any gateway could then have a second list of candidates |
| The client fails at once | quicker, but the answer is still lost |
| Keep past listings in the ledger | a few hundred kB more for each epoch, through the log |
| **Each registry keeps them on its disk** | chosen. They are signed, so one honest copy is enough |

A registry reads them back only after the ledger has told it the newest, so that a rewound disk is never taken for the
present. All 10 now finish.

## The newest, too

A rehearsal of the second outside check lost all 22 of its answers in the same way, with that cure in place. The ledger's machines had lost power
in the middle of a draw, and everything lost power 32 s later, with that draw still unfinished. An agenda replaces the one before it, so the ledger
had no roster at all, and the disks had every one but the newest. Staged, 4 answers in 4 failed. A registry now writes each roster as its epoch
begins, and again when it ends. Writing at every strike would cost 295 kB and a sync each time, and verdicts are kept apart anyway.

## Under overload

In the second outside check, 20 of the 127 answers under way failed. We guessed at rosters again, or at shunned pairs. It was neither.
Laying each ask's record beside its ledger entries showed this.

| Asks | What happened |
|---|---|
| 2 | Their deadlines came just before the power went, or while it was off |
| 2 | They had been accepted, but the ledger had not yet named their crew. The restarted gateway took such a hold for a newcomer's, refused it as busy, and after 25 s refused it for good. They waited out their time on a network that had room. **A bug** |
| 16 | All were of over 200 tokens, and all had lost a gateway 32 s earlier. They ran out of time |

The 16 need not all have failed. The gateway was back 13 s after the power went, but waited until 18 s for its own former lease to lapse.
Meanwhile it saw an empty network, and gave crews to 81 newcomers. Then came 125 takeovers, which are never turned away. With all those prompts
at once, their first tokens took 10 s at the median. And at 41 s the check's next round restarted seven hosts, when 13 of the 16 were still running.

Three things changed.

- A hold that a dead gateway left is taken over and accepted, whether or not it names a crew. No client can make a lease lapse.
- A gateway that starts ends its own former leases. Each begins with part of its key, so nothing is kept on a disk that could be rewound.
- A takeover that must still wait for a lease books its seats meanwhile, as a newcomer would. Refusing all newcomers while any takeover waits would be
  simpler, but one token, held at one gateway and offered to another, could then shut that one.

We played it on one machine: 6 volunteers on three cores, 10 ms apart, 8 asks a second, and every process killed for 10 s. Each workload ran with and
without those three changes at the same time, on separate cores. Times are medians, from the loss of power.

| Workload | Newcomers who went first | New crew after, s | First token after, s | Failed, of those under way |
|---|---|---|---|---|
| 1 | 58, now 21 | 17.7, now 14.2 | 25.4, now 23.5 | 1 of 84, now 0 of 87 |
| 2 | 68, now 36 | 18.1, now 15.0 | 25.3, now 24.0 | 0 of 84, now 0 of 87 |
| 3 | 67, now 25 | 18.7, now 15.3 | 28.9, now 25.1 | 26 of 98, now 6 of 95 |

The one failure of the first was the bug. The others ran out of time. Booking seats did little by itself, 46 newcomers against 58 in one run, since a takeover
books only the tokens that it lacks. What remains cannot be cured at a gateway: a full network admits answers that need most of their 90 s,
and the outage and the reading of every prompt again take 25 of them.

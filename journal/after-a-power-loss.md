# After a total power loss

In [the outside check](checking-from-outside.md), 14 asks waited out their 90 s, though new ones were accepted 5 s after the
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

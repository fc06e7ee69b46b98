# Suspending cheaters who never sign

**Status: overturned.** See [one for one](one-for-one.md).

**The problem.** A careful cheater leaves no proof. Its victim's report needed a gateway's signature, yet a gateway could provoke reports by withholding
an envelope. Now that clients skip whatever the roster removes, that would let a gateway thin the draw. And at 07cc82e, three, five or six colluders who each accused
the same machines had three, five or six honest ones suspended, since the accusers were forgiven as each victim went.

**What we did** (61fc49f, "Open views only on proof, give each view its own judges, and let hosts complain without a gateway"). A host reports to the registries by
itself, and only what a gateway cannot cause. The roster separates the two at once. [The rules](../../docs/protocol/disputes.md#without-proof) give a partner's word twice the weight of
a word against a dealer, because only the second can be arranged. Five colluders now suspend no dealer, and six suspend two. All of the 3% could suspend 25, which takes them from
1.28% of questions to 1.30%.

| Option | Why not |
|---|---|
| Remove both machines for the epoch, as in player elimination | It is the simplest, but any colluder could then remove any honest dealer |
| Separate them only at the gateways | Clients would still draw the couple, and spend one of their three committees on it |
| Give each host a fixed few dealers | No dealer could be framed, but one slow dealer would slow a quarter of a pair's questions |

**A wrong guess.** We took a partner's silence to be its own doing, once it had started. But that partner's dealer could trickle out a prompt's chunks, each just in time, while the
other host saw no token for 13 s. One dealer with its own credit could so have separated any pair. Every step now counts as progress.

**What we gave up.** A member that drops an attempt and says nothing was suspended on the gateway's word. It could always escape that by saying that it was full.

**Measured** for 300 s each on one shared machine, with 64 prompt bytes and 16 output tokens. Half of the cheaters never sign, and the figures are theirs. The time runs from a first lie to the last work.

| Run | Suspended | Corruptions until then | Time | Honest suspended | Slowest exclusion, of any cheater |
|---|---|---|---|---|---|
| 32 volunteers, 4 cheating at a time in 1 request of 40 | 2 of 4; two began late | 4 | 242 and 294 s | 0 | 0.4 s |
| 64, 8 at a time in 1 of 8, on an overloaded machine | 9 of 12 | 4 to 9 | 65 to 296 s | 0 | 16.9 s |
| 56, 12 cheating in 1 of 8, while hosts freeze | 6 of 6 | 4 to 6 | 31 to 294 s | 0 | 0.9 s |
| The same, after the fixes below and on the second engine | 6 of 6 | 4 or 5 | 34 to 94 s | 0 | 1.5 s |

In the second and third runs, suspended cheaters came back: a complaint was forgiven when its maker was later evicted or frozen. A suspension now lasts its hour. The second run also refused 587 asks
of 3,000, failed 2, and left 7 committees unpaid at its end. The simulator then showed that each epoch began with no separations, for up to a second. The registries' rolls now carry them over.

# Evidence against colluders

**Status: holds in part.** See [no second opinions](no-second-opinions.md).

## The problem

A canary tells the cover node that an answer was wrong. It does not say who made it so: two honest hosts sign wrong
tokens when both dealers deal the same wrong tape, and so does the honest partner of a host that has the dealer's seeds.

| Option, weighed on paper | Why not |
|---|---|
| Evict the crew, or both hosts | Half of them are honest |
| Call the members to a hearing, as in other disputes | Two colluding hosts say nothing, and silence convicts nobody. It also needs a message that makes a member open a question |
| Hosts sign one hash for each token | A token is 13 exchanges, and after the first lie both hosts' words differ from the honest run |
| Short hashes for each exchange | A host grinds a lie with the honest hash, and its partner seems to stray first |
| Each host's own record, unchecked | Each colluder signs that the other strayed first |
| **12 bytes for each half of each exchange, sent with every token, and the same from both hosts** | Chosen. The evidence exists before anyone can know that it is wanted |

The gateway had not been verifying the hosts' signatures on tokens until a client doubted one. Colluders would simply
not have signed. It now verifies each message, and passes on no token that could not convict.

We set out to convict both of any two colluders, and that cannot be done. One that only leaks a seed behaves exactly as
an honest member does.

## Cost

For 600 + 300 tokens of `tiny`, on every request:

| | |
|---|---|
| Marks, from each host, and kept by the gateway until the request ends | 93,816 bytes |
| Making them, at a batch of 32 | 13 ms of a host's 300 |
| Verifying one message at the gateway, 8 times a second | 63 µs |

For a canary, the plain model takes 0.09 core-seconds, and so does a false alarm. A rerun takes up to 1.26 at each of three
judges, and stops at the first lie. At 300 questions a second, gateways would hold over a gigabyte of trails between them.

## What colluders get

The results (`docs/colluders.md` at 6005435): a median of 8 to 12 wrong answers with one canary to four or five people, an eviction about
2 s after the first forged canary, and no honest machine evicted in 69 runs.

- Our first 61 runs let the colluders loose as the network started, seconds before cover did, which counted against cover.
  Two hosts then spoilt 6 to 41 answers. The runs now wait for cover.
- One further run of two dealers is left out. One dealer was evicted with no canary forged and no answer spoilt. Most likely
  it read the plot a moment before the other, so that their tapes differed; we did not keep its logs.

## The second opinion

On 8 volunteers, 49 of 60 asks failed, though only 20 met a forgery. The first crew was taken with no thought for the second,
and seldom left four free machines that were one of the other token's candidates. A client now takes only a crew that
leaves the other token one. Then 28 of 60 failed, and 28 had met a forgery.

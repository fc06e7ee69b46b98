# One equality test a token

**Status: holds in part.** See [one check for a lot of tokens](one-check-for-a-lot.md).

## The problem

The design for the second engine checked a token in five exchanges. The hosts compared the keys on their borrows' paths, opened 41 sums under a pad
derived from those keys, tested the sums' low bits, and then committed to the MAC differences. That is three ways to fail.

A view may now open only on two signed statements that conflict. A false word usually shows first in the sums' low bits, where only the victim sees it. It must then
sign nothing more, so a liar who had signed everything would have left no proof. Mending that as designed meant two signed commitments a token.

## The options

| | Exchanges | Signatures | Bytes a token | Ways to fail |
|---|---|---|---|---|
| As designed (an earlier estimate) | 5 | 1, but no proof of most lies | 3,049 | paths, low bits, MACs |
| The same, with proof of each (on paper) | 5 | 2 | about 3,200 | the same |
| **Open only the sums' upper bits** (built) | 4 | 1 | about 2,100, by count | one digest |

The low bits of a sum were the only part of the check that depended on the data. They are why the paths had to be compared first, and why the sums needed a pad: after
a false borrow they show the other version. But an honest sum's low bits are zero, so nobody needs to hear them. Each host sends the upper bits alone, one rounding down
and the other up, and both take the rest to be zero. A false word then fails the MAC, as if the liar had mended its sum to fit, which it always could.

The sums are now noise whatever came before. So the paths' keys need no round of their own, and go into the same digest as the MAC differences. A liar cannot compute that digest, and
learns nothing from it.

## What follows from it

- A statement must cover the coin and the sums, or an accuser could give the judge other sums and frame an honest host. The design kept them out for fear of a false
  coin. That cannot arise, since a host checks the coin before it signs.
- A pass lasts at least four exchanges, so a request has one check in flight. The first engine had a queue of them.
- Edge keys are hashed once, and not twice. The path's digest hashes them all in order: their XOR would let two false borrows cancel.

[An independent review](../runs/attacking-the-second-engine.md) attacked this as built.

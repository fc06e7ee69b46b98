# Draws that wear

**Status: holds.**

**The problem.** A newcomer waits for the next draw, and so does a host whose partner is gone. Among 250 homes with cheaters and 30% churn an hour, only 223 served by the end of an epoch, and that alone accounts for most of their refusals. A draw ends early only once a quarter has changed.

| Option | Why not |
|---|---|
| End a draw once 4% are gone | 3% of the machines could then end every draw that they dislike. [A model](pairs-that-wear-away.md) gave colluders half as many pairs again |
| Give a dead machine's seat to a newcomer | Colluders would fill the queue of newcomers, and be given to each colluder whose partner has died |
| Epochs of 100 s always | Safe, but every federation would pay for listings that a calm one does not need |
| **Set each draw's length before it is drawn, by how fast the last one wore** | Chosen |

The length is in each registry's vote, to which it commits before any secret is revealed. So whoever leaves can shorten only a draw that it has not seen, and gains nothing on average. The second longest vote counts, so one liar can neither lengthen nor shorten it. The group that lost most is left out, so one group cannot cause more listings.

## What it gives

On paper, with the real timetable, votes and draw: 250 volunteers, so 125 pairs, of whom each that leaves is replaced at once. The figures are of 20 minutes, after the first draw.

| Lost in 300 s | Rule | Draws last | Whole pairs: mean, fewest |
|---|---|---|---|
| 11%, as among those homes | None | 300 s | 112, 98 |
| | **4%** | 120 to 133 s | 119, 113 |
| | 2% | 90 s | 121, 116 |
| 2.5%, which is 30% an hour | None, 4% or 2% | 300 s | 122, 118 or 119 |

So churn of 30% an hour alone costs 2% of the pairs, and brings no shorter draw. It is cheaters and rests that make the difference. Going from 4% to 2% would buy two pairs for a third more listings.

**Not measured:** real homes under this rule, and its cost in processor time. An earlier estimate for epochs of 100 s was 8%. The brief's peak loses about 7% in five minutes, so its draws would last about three.

**A wrong first version** judged by any draw. One that had lost most of its machines within 2 s made the next last 90 s, which two tests of the timetable showed. A draw that ends within a deadline now says nothing.

# Admitting answers in parts

**Status: holds in part.** See [admission by the committee](admission-by-the-committee.md).

**The problem.** With lengths from 16 to 1,000 tokens at half of the capacity, under 1% of asks may be refused, at 20 ms and at 50 ms, and 300 tokens of `tiny` are never split.
At 50 ms a token's round trips alone take 0.225 s, so 300 tokens leave about 10 s of the deadline.

**The rule.** A newcomer of over 300 tokens that does not fit is told how many would, under the present load. Each later part goes before newcomers, like a retry.
A gateway that has measured nothing says 300, where it used to keep a long ask waiting for 15 s and then refuse it.

## What was tried

The rehearsal has 18 volunteers and 100 to 290 asks in a run. The real trials have 18 volunteers of 25 seats on 7 cores.

| Step | Where | Pace at 50 ms | Refused |
|---|---|---|---|
| Parts alone | rehearsal | 0.24 s | 0 of 117 |
| | rehearsal | 0.255 s | **7 of 113** |
| A whole answer needs the greater of the margins for a retry and for queueing, not both | rehearsal | 0.255 s, 0.26 s | 0 of 113, 0 of 125 |
| | real | 0.245 s, rising to about 0.27 s | **7 of 187** |
| Parts fill only 85% of the deadline. A whole answer whose time is mostly round trips needs no margin for queueing | rehearsal, three seeds | 0.243 s, rising to 0.265 s | 0 of 603 |
| | real, the same workload | | 0 of 187 |

Each real trial ran once. Those at 50 ms had 1.7 asks a second for 110 s. To keep them short, their long askers hung up during their first part, which their committees finished.
At 20 ms the rehearsal refused none of 510 with parts alone. A real trial of the final rule, at 1.2 asks a second for 90 s, finished all 108, of which 51 came in parts.

- **The first wrong guess was that parts would be enough.** What was left were the answers of 251 to 300 tokens, which cannot be split. They finish in under 80 s, and two margins on top of each other refused them.
- **The greater of two margins was too little under heavy queueing.** A starved network took answers that then ran late. So the lean margin now applies only where round trips are measured to be four fifths of a token's time, which no load changes.
- **The rehearsal's pace did not rise with the load, and the real one does.** In the trial, the first parts were sized on an empty network, at 300 tokens. When the pace rose they had no time to spare, and since they were over a tenth of the running answers, they set the limit. For 4 s the gateway was "busy" for everyone, with half of its seats free. The test's pace now rises as the trial's did.

Shorter parts cost a fifth part for the longest answers between homes, and each part reads the prompt again.

## The rest between parts

A client asks for its next part when it has read the last. So a relay that held one client's polls for 1.6 s made that client's next ticket slip by a batch, which a host or a replica can see.

| The next part leaves | Askers in parts that such a relay links (guessing: 6.6%) |
|---|---|
| in the batch that the unluckiest honest poller can reach | 16.2% |
| on the first boundary 15 s after the last part finished | 7.2% |

The second was chosen. It costs about 12 s between two parts, outside either's deadline, and the committee's seats are held meanwhile.
A retry of a part that only seemed whole is not held, since its deadline is running. The gateway tells the two apart by the ticket's length.

# A lying judge

**Status: holds.**

## The problem

An independent review found by reading that one judge could shield a cheater for ever. A member took its evidence to its panel's first judge, and went to the second only
if the first sent nothing at all. So a judge that said "closed", acquitted, sat for ever or talked nonsense ended the case. An outside check then showed it on a running
federation: a cheater who lied only under that judge still got work 124 s after its first lie.

Reading on, we found the same hole one step later. A judge who had convicted always asked the same colleague first to second it, and a colleague that stalled or answered nonsense ended the case too.

The old rule had a reason. A member never passed over a judge that answered, so that the accused could not choose who heard it. And no judge may ever see two views of one attempt.

## Options

| Option | Why not |
|---|---|
| Take any other judge next | It may already hold another view, and two views show the question |
| Ask both hearers at once | A conflict opens the honest host's view too. Every cheater would get two chances of a friendly judge, and every case would cost twice |
| Go on when the first says "closed" | A liar can also say nothing but that it is sitting |
| Have an acquittal seconded, as a conviction is | It needs a new message, and does nothing against a judge that stalls |
| **Ask the second hearer after 8 s, unless one of the two suspects is convicted by then** | Chosen |

So only a verdict ends a case, and nothing that a judge says can hasten or delay the next. The first hearing goes on meanwhile, in case it is only slow. A judge passes over a seconder in the
same way, and at once if the attestation is bad. The panels are unchanged and disjoint. The commit is 0cfe3ba, "Ask a panel's next judge whenever no verdict comes, so that one lying judge shields no cheater".

`test_one_lying_judge_shields_no_cheater` tells three lies from each of the two seats, and wants a conviction within 30 s. It failed before that commit.

## What it costs

- A dead first judge now delays a case by 8 s, where it used to by at most 4.
- A charge that is rightly dismissed, such as a client's framing of its host, is heard twice, and two judges of one panel see that one view. A test counted one acquittal, and now counts two.
- A verdict needs two honest judges of one panel. So this holds with nine impartial judges, and with the least of six a liar still blocks its own panel.

# Attacking one for one, and the roster

**Status: superseded.** It is of code from before 0.7.0.

An independent review tried to frame an honest machine, to escape, to open views, and to stall or steer [the roster's agreement](../decisions/the-roster-in-four-phases.md) with one registry. It read the code, played each attack against the real classes without a network, and then ran a network of 16 volunteers.

## What broke

Each was reproduced, and has a test.

| Attack | What it gave | Now |
|---|---|---|
| A registry quotes another's old wish in its own statement | No new roster, ever | A statement counts only for its writer |
| It shows each registry a receipt for a call that only another holds | No opening, while its timing holds | An opening may leave one receipt out |
| It shows one registry more grounds than that can pass on | A new draw whenever it disliked one | The draw stands. [Removals can still be held up](../bugs/bug-n-registry-5-more-grounds-than-fit.md) |
| Colluders hide their addresses from the draw, are left out by the caps, or have their partners put out | A renewal paired them with each other | It pairs only drawn hosts and one spare, and only once a quarter of the pairs are broken |
| A host names a convict as a dealer of its failed check | A view of every attempt that it reported, and not of one | Only a new verdict that frees the host gives it another turn |
| A host tells each registry another complaint, and a liar's vote seconds them all | Three honest machines out for one seat | A registry does not vote such a rest if two others' logs lack it. While one is away, it still gives two |
| The cap falls below what a victim's group has spent | The quarrel turned void, and the cheater came back | An entry keeps its own epoch's cap |
| A registry replays five old letters in a ring | Each was read again, and would be answered | Each is read once |
| `down` and `up` while a machine is out | `up` was not ready after a minute, and a resting machine said "waiting" | Ready in 9 s, and "suspended" |

Two remain. A liar returns with its group if accomplices spend its last seats and then deny the check, which joins D9. A liar that starts a quarrel of its own first is never judged, and only rests.

## The floor of working pairs

This is the share of questions read, in percent, over ten real draws with 2,000 coalitions each. It is reckoned from the seats, and ignores that dealers must be of different groups.

| Colluders | Pairs at work | Mean | One epoch in 100 | Best of five draws |
|---|---|---|---|---|
| 3% of 2,500 | 250, the floor | 0.43 | 1.13 | 0.69 |
| | all 1,250 | 0.43 | 0.63 | 0.52 |
| 10% of 2,500 | 250, the floor | 4.4 | 6.2 | 5.2 |
| | all 1,250 | 4.4 | 4.8 | 4.6 |
| 3% of 500 | 125, the floor | 0.41 | 1.20 | 0.71 |
| | all 250 | 0.41 | 1.04 | 0.60 |
| 3 of 120 | 30, the floor | 0.20 | 3.3 | 0.45 |
| | all 60 | 0.20 | 1.7 | 0.34 |

So the floor keeps the tables' means. What it raises is the worth of a lying registry's choice among five draws. At 2,500 machines that is as in 0.4.0, where 250 pairs worked too. In the two smaller federations it is a fifth to a third more.

## What held

- On the network, two cheaters that signed were evicted within 3 s of the complaint, one of them with a registry down, and their committees were freed. One that did not sign rested with its victim. All 19 questions were answered.
- The rests and the verdict outlasted an amendment, restarts of the whole network, and the loss of one registry's log, verdicts and rosters.
- A host that hides its address for one renewal only gets its old partner back.
- By reading alone, we found no way to fork a version, to convict an honest machine, or to set the number of working pairs with one vote. A full log was not tried.

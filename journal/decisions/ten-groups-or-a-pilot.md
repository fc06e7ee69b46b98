# Ten lending groups, or a pilot

**Status: holds in part.** See [seats for hosts behind routers](hosts-behind-routers.md).

## The problem

The founding guide's own command made a federation of four lending groups. All four sit in every committee, so any two read 78% of
questions (`blindpair odds --small`). Only a paragraph of the guide said so, and no asker was told.

## Where to put the rule

| Option, weighed on paper | Why not |
|---|---|
| Count the applications in `office found` | The office may run changed code, and an amendment could remove groups the next day |
| Count the configuration's lenders at every signature | A listed group may lend nothing. With ten judges, ten servers' groups count as lenders and need never invite anyone |
| Have clients warn by the roster in force | Whoever floods volunteers off the roster would choose when questions are weak, and would be met only by a warning |
| **Unless `is_pilot`, `min_groups` is at least 10** | Chosen |

Both clients, the gateways and the members already refuse a committee when a roster has fewer than `min_groups` groups at work. So one
comparison, which each group makes before it accepts or signs, covers removals, idle groups, a pilot that grows up and an upgrade.

It costs availability: with exactly ten lenders, the service stops while one has no volunteer. The guide therefore founds with twelve.
Ten is not safe, only less bad. Two of ten still read 40%, so founding prints the figures, and `status` counts them over the real roster.

## Machines that cannot be dialled

Only machines that can be dialled may host, and colluders all can. `blindpair odds --reachable SHARE --epochs 100`, with 3% of 2,500 colluding:

| Honest machines that can be dialled | Read | With a gateway |
|---|---|---|
| Half | 0.83% | 2.5% |
| A fifth | 2.0% | 5.8% |
| A tenth | 5.5% | 16% |

The command also forecasts what hole punching would give. That has a field and a column of its own, marked as not built, because a script
that reads `reads` must get what the system earns today.

The draw does not know who colludes, only who can be dialled. So rings are drawn among the reachable, and one draw still serves 2,000 of them.
For the two largest groups of a real roster, the first try ranked groups by their seats. Among four groups that is a tie, so a host's seat now counts twice.

## The canaries' words

The built-in sentences are in our source, so colluders who read a question can tell a canary and spare it.

| Option, weighed on paper | Why not |
|---|---|
| The office takes the file, and sends it in the bundle | The bundle is public |
| The office seals it to the cover groups | The office is kept by a group that handles questions, and would have read it |
| A cover node refuses to start without a file | An upgraded federation would lose its cover, which is worse than canaries that can be spared |
| **`group phrases`, on the cover group's own server** | Chosen. Outside a pilot, that group cannot `accept` or sign without it, and its `status` fails |

The setting for a federation's own texts existed, and had a flaw. A prompt longer than the chosen text was made by joining texts and
cutting in mid-word, which marks a canary to someone who has never seen the file. Prompts are now whole sentences from several texts.
The first version still cut every prompt of 600 bytes in its test, because sentences of 33 bytes missed a window of 24. It now
falls back to any size that is padded alike.

What remains: colluders learn each sentence that they read, and 3% of machines read about 60 cover questions a day. A file of 20 questions
is soon known. The guide asks for hundreds and for new ones from time to time, and no program can check that.

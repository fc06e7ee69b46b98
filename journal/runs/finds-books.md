# Three late fixes, and a record under faults

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/books/` at f22a852b.

An independent test of 17015747. Run each script as root, from the repository's root. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell.

| Find | What happens | Promise | Cause | Runs |
|---|---|---|---|---|
| U-books-1 | With `min_groups` at 7, all volunteers but four lose power. Those four get every question until the draw runs out | D6, and "for the seconds before that ends the epoch" in SECURITY | `Roster.is_thin` ignores removals, so only a new listing stops the questions. Since N-registry-6's fix, `Timetable._is_futile` holds that listing back | Six of six were answered, the last asked 71 s after the fault |
| U-books-2 | The same, after U-books-1's fix, if the four run changed code and say in their heartbeats that they are ready for no configuration | The same | `_is_futile` looks for a committee among those whom a registry would list. The four are not among those, yet nothing removes them | At 8d72e412, two of two were answered 31 to 40 s after the fault. Once the four told the truth, a listing came and two of two were refused |

U-books-1 ran once on real processes, and its `--control` was not run. In-process, both finds show, and neither does without its trigger.

## What held

One federation of ten volunteers and eight judges, with a new token key every 150 s, played the three cases of `together.py`. That was at 154f6f1c, on two full cores. The cheater lied during the load.

| Case | Result |
|---|---|
| `verdict.py`, for N-verdicts-1 | Both judges who had signed left, the others restarted, and the cheater took a new key. All four registries then lost the verdict while the ledger was paused, once by deletion and once by an old copy. Each time all had it back within 45 s, under two other judges' signatures. The cheater was not listed again, across changes of token key |
| `crashes.py`, for U-tally-5 | A paid question and a paid second opinion lost their agent, and then met a new epoch and a second crash, a new token key, a reboot of every volunteer, a dead judge, or a dead volunteer. All ten answers were right, came at the first try, and cost nothing more |
| `load.py`, with 33 faults | Of 34 asks, 2 were answered, 1 was refused and 31 were accepted and failed. No text was wrong, no record went back, and the accounts added up across a fold. Nine charged questions were still unanswered at the end |

The load proves little. The ledger took about 1.3 of the two cores, and all volunteers together a fifth of one, so those failures are K-31.
One question paid twice: its key had been retired and its record folded. That comes `token_key_s` after the key's last charge, which was 150 s here and is usually 30 days.

A lighter load, of four people with 15 faults, had 21 asks: 17 were answered, 3 left by choice, and one was under way when the run was cut short. None was wrong, failed or paid twice. Its accounts were not added up.

## Leads not followed

- One server's log held a traceback or a `Bug` after the load had been checked, during `verdict.py`, `crashes.py` or the shutdown. It was deleted unread.
- By reading, a judge that joins after a verdict's judges have left never takes that verdict, and so cannot second it.
- By reading, a new agent decides once which earlier committees have unlisted machines (`Shortlist._gone`). They stay barred for ten minutes though the machines are listed again. Two such committees of three are enough to pause a second opinion.
- Not tried: a verdict across a change of its judge's group's keys, a lying registry beside the lost disks, and `token_key_floor` under load.

# The page and the clients at a desk: an independent test of 17015747

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/desks/` at f22a852b.

Run a script from the repository's root, as root. It exits with 1 if a bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves a find's trigger out.
They use the harness in `../devices`. All were run on one shared network of eight volunteers, and never each on its own. It was so short of processor time that its ledger often gave no answer.

## U-desks-1: a question is on show after a sleep

The guide says that waiting two minutes blanks the screen. A laptop that sleeps with no lock on its screen wakes with the question on show, however long it has slept.
`page/hiding.ts` sets one timer, whose clock stands still in a sleep. By reading, the first move of the mouse then starts it again.

It showed in 2 of 2 runs, in Firefox and Chromium, and not in the control. `sleeper.py` stages the sleep. A system that tells the page that it is hidden as the lid shuts would not show it.

## U-desks-2: a retry skips the pause

By SECURITY, a question that is asked while another is under way leaves 40 to 100 s after that has ended. One whose caller hangs up during the pause, and asks again, finds an empty queue and leaves at once.
`Departure._has_turn` gives the pause only to one that has queued. The harm is small, since the retry's time does not depend on the first question's end.

In 2 of 2 runs, the second answer was whole 35 and 30 s after the first.
Its control never finished, since the network refused or was ended, so this find is not yet proven.

## What held

- `two_tabs.py`, once, in Chromium: two tabs asked at once, one in the background, and both finished. The ledger then stopped answering, before the script could report on the texts or the credits.

## Leads

- `page_sleeps.py answering:660` could not tell, in WebKit or in Firefox. After the sleep, the answer paused, and had not finished after six tries in WebKit, or in its second try in Firefox. The ledger gave no answer at those times, which would explain it, but the page's old committees were not ruled out.
- By reading, a thread's question that hides gets no pause after one with `now`, which never joins the queue. That is a gap in the fix of U-turns-1. No run got as far as that step.

Not shown either way on real processes: the fixes of U-people-1, U-people-2, U-turns-1 and U-turns-3.

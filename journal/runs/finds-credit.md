# Scripts against 7d611b12

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/credit/` at f22a852b.

Run each from the repository's root, as `.venv/bin/python SCRIPT [--control]`. Exit 1 shows the bug, 0 does not, and 2 could not tell. They were run on one shared network (`HARNESS_NETWORK`), and never each on its own. `a_longer_answer.py` found nothing.

## Leads, from reading alone

- A question with `now` waits behind a hidden one, though the guide says that it does not wait. Meanwhile it holds a token, and does not read the model in force again.
- An outage of just over 60 s in mid-answer adds a wait of 20 to 180 s while the deadline runs, so that try nearly always fails.
- A paid question that is asked again with the line down is called a free refusal.
- A program that asks with `now` in a loop can take the session ahead of a hidden question, again and again.

## Not tried

A second opinion or a temperature across a change of model, an earlier model that is no longer run, the mirror's saving, and the page.

# Offers, admission and pay

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/offers/` at f22a852b.

Run each script as root, from the repository's root, with `.venv/bin/python`. Exit 1 shows a bug, 0 does not, and 2 could not tell. They use `../record/harness.py`. Most were run only in turn on one federation, and not each on its own. [The results](breaking-offers.md) are in the journal.

## Leads not followed

- A volunteer offers all of its free memory to each gateway (`volunteer/memory.py`, `left_for`). Two could accept questions for the same memory.
- Records of ended jobs hold memory for 180 s. An idle network of 300 MB volunteers refused a long question for up to a minute after a crowd had left, perhaps for that reason.
- A relay that replays an ask keeps its booking, and could have a kept submission charged up to 45 s after the offer, though its asker has left.
- A receipt's `turn` shows a replica that an offer lapsed. With both relays paused for 14 s, two charges had `turn` 1 with no change of gateway. Whether one relay can mark a token so was not tried.
- After a change of model or a killed agent, the length of a part is forgotten, so a long answer is asked for whole, as a retry.
- Any good token, spent or not, that asks as a retry at full committees has memory kept at twelve members for 180 s at each gateway, and signs nothing (`gateway/waiting.py`).
- One token can use up a batch's 32 looks, since a look is counted before the submission is vetted. Retries under a retired key need them.

## Not tried

The page in a browser, `serve`, a retired key, a changed client, and the share of refusals beside protocol 6's.

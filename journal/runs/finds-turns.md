# Questions that wait their turn: an independent test of eefc18a5 and 31661d6e

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/turns/` at f22a852b.

Run a script from the repository's root. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the trigger out.
They use the harness in `../devices`. All were run through `together.py`, on twelve volunteers, and never each on its own.

| Find | What happened | Promise | Cause | Runs |
|---|---|---|---|---|
| U-turns-1 | A thread's second stream left in the poll after the first had ended | A question that is asked meanwhile leaves 40 to 100 s later (SECURITY) | It waited in `Answer._work`, outside the queue | 2 of 2. Control: it paused for 74 s |
| U-turns-2 | Callers of `serve` that hung up after 30 s and asked again got one answer between them, on an idle network | A program that hangs up can send the same again (doc-33) | Each new head of the queue drew a new pause, though nothing had left | 2 of 2, watched for 130 s. Control: a second answer after 56 s |
| U-turns-3 | After two dozen hang-ups, a crash lost the newest questions' unsigned tokens | A crash costs nothing for your last dozen questions (guides/asking) | Every paid keepsake, however old, took its room before any unsigned token | 3 of 3 tokens, in one run. Control: none |

d8627bad fixes all three. After it, each script passed once, and so did `taking_over`.

## What held

These are in `held.py`. Each ran once before those fixes. Every answer equalled the reference, and each question used one token.

- `full_disk`: the disk filled while two tokens were out. Both came back, through Ctrl-C and four killed agents.
- `queue`: Ctrl-C in the queue, and then a killed agent.
- `retries`: nine requests with a seed, sent to `serve` again just before or after a hang-up.
- `taking_over`: an answer with no seed went to the last of two retries, and never to another question's caller.

## The changed tests

- K-22's test was eased from a gap of 1.01 periods to 1.5, though the drift is at most 2.5%. It now allows 1.03. The largest gap in 46 runs was 1.024.
- No test reaches the refusal "your earlier questions are still under way" any more.
- `test_the_same_words_get_no_more_committees` now waits ten minutes, and no longer for as long as the hint says.
- K-4's test no longer requires that the cheating client is answered, which follows from its fix. The others are as strict, for the queue as it now is.

## Leads

These are from reading, and were not run:

- An inherited keepsake is renewed for an hour as its question joins the queue, but a full queue lasts about 90 minutes.
- If the keyring refuses a write, the older keepsake stays. After a crash its receipt is too low, and its gateway refuses that for two minutes.
- A caller that was shown its own seed can take over the answer of another seed, which it is then shown too.
- A thread's question that hides gets no pause after one with `now`.
- With the keyring full of unread answers, a crash forgets a question's committees, as in C13.

Not tried: a wallet of 0.5.0, whose format these commits do not change, new ways to break the page, slow lines, second opinions, and a crash across an epoch.

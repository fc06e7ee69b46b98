# The clients: an independent test of b5b473f8

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/clients/` at f22a852b.

Run a script from the root of the repository. It exits with 1 if the bug shows, 0 if not, and 2 if it cannot tell.

The machine was badly overloaded. Runs in which the network did not start, or two scripts shared a browser by mistake, are not counted.

| Find | Showed | Control |
|---|---|---|
| U-clients-1 | 1 of 2 in Chromium. In the other the question left early and was answered, and other browsers' polls were mixed with its own. 0 of 1 in Firefox | No gap in its polls, but its answer paused, on the overloaded network. The script then counted that as the bug; it now goes by gaps alone, and has not been run since |
| U-clients-2 | 2 of 2, in Chromium and Firefox | passed, 1 of 1 |
| U-clients-3 | 2 of 2, in Firefox and Chromium | It waited 99 s before sending, and was then refused as busy: exit 2 |
| U-clients-4 | 2 of 2. Neither way shows at 86ec93dd | passed, 1 of 1 |
| U-clients-5 | 1 of 1, in both ways | not completed |
| U-clients-6 | 1 of 1. At 86ec93dd the program gets its own exception; the second ask paused, so charges were not counted | not completed |

## What held

- `odd_text.py`, under `tiny`: mixed text (BOM, CRLF, combining marks, emoji, right-to-left), 6,144 bytes, one byte more, and a lone surrogate. In Firefox, WebKit, `ask`, the library and `serve`, 20 of 20 were exact or refused. The page's words for the last are still those of T-page-6.
- Neither a question nor the code was found as plain text in those two browsers' folders.
- With 150,000 letters in the form, a key takes under 0.2 s in both.

## Leads

- `long_sleep.py` could not tell. After 17 minutes asleep, all four clients, the control too, were told "the roster has expired", with exit 75 for questions that were paid for. None paid twice. The network had epochs of 30 s and was overloaded, so it may have had no current roster. This was not traced.
- What that script looks for, by reading: a shortlist ages by the monotonic clock. So after a sleep, three committees of a forgotten epoch may hold up a paid question for ten minutes.
- Chromium's polls were counted at two to three a second, and not one. That may be probes, or packets sent again, under load.
- Not run to the end: `frozen_in_mid_answer.py`, `--after` of U-clients-3, `--accepted` of U-clients-1, and `odd_text.py` in Chromium or under `dictionary`.
- Only read: a clock that is set back lengthens the page's wait by as much. `serve`, suspended for over a minute, may call its agent stuck.
- Not tried: the launcher under faults, Quick exit, a change of token key, a wallet's draft after a kill, a failed `sign-in` with another federation's card, and a folder that is moved during a write.

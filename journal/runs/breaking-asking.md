# An independent test tries to break the clients' fixes

**Status: superseded.** It is of code from before 0.7.0.

It began at cd12cdb8 and ended at 7b107d88, on a local network of eight volunteers. The scripts, and leads, are in `finds/asking/`.

## What broke

| Bug | Showed | Its script passes at |
|---|---|---|
| U-asking-1, a cut stream ends quietly | 2 runs of 2 | ab1398f9 |
| U-asking-2, a retried stream pays again | 2 of 2 | ab1398f9 |
| U-asking-3, `serve` repeats the old model's answer | 2 of 2 | ab1398f9 |
| U-asking-4, the library does, after the fix of U-asking-2 | 2 of 2 | 7b107d88 |

Each control passed. The first two scripts pass under 0.5.0's library.

## What held

- Sixteen threads and eight forked children shared one `connect`, with the agent stopped at first and the children interrupted. In each of two runs, 32 answers were right, 32 credits were charged, and no token was lost.
- Two requests to `serve` were sent again 111 times in all, after timeouts. Each cost one credit. So did an `ask` that was interrupted and repeated.
- At a terminal, `reference -` gave the right answer to a paste of 6,144 bytes, to text typed early, to corrections, and after Ctrl-Z. It refused a line that the terminal had cut. Ctrl-V went into the text, which was reported.
- A folder and a wallet of 14 tokens that 0.5.0's client made were used, and 13 were left.
- In Chromium, by the launcher, three questions were stopped while they were sent, and asked again. Each was right, for one credit.

The launcher's check of the page, the check of every token, and the wallet's rules for keys were only read. No fault was seen.

## The tests

The changes up to cd12cdb8 to the existing tests of `tests/client/`, and to `test_launcher.py`, `test_replay.py`, `test_staged.py` and `test_former_mirror.py` in `tests/web/`, were read. Each is as strict as before, or follows a rule that was changed on purpose. The deleted test of a default second opinion is replaced by `test_every_token_is_checked.py`.

Six new files of `tests/client/` were read for failures by chance, and none was seen. They were not run. `test_wallet_keeps_its_tokens.py`, `test_errors_between_processes.py`, the other changed files of `tests/web/`, and `web/test/` were not read.

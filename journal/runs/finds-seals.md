# Signed draws, sealed replies and the payroll: an independent test of ec1eb102

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/seals/` at f22a852b.

Each script needs root, and the repository's root as its working directory. Its exit status is 1 for a bug, 0 for none, and 2 if it could not tell.

`codes_and_minting.py [1 2] [--control]` judges two finds with one restore. Both showed in its one run before 8989d63a, and neither in the one after. Its control was not run. Its grant is repeated by hand, so `office payouts` still counts an unpaid token, but now names a restore as a possible cause. The script was changed to look only for the accusation.

| Find | The promise that it breaks |
|---|---|
| [U-seals-1](../bugs/bug-u-seals-1-restored-codes-cannot-draw.md) | D57 and the runbook: codes made since the backup come back from an issuer's salvage |
| [U-seals-2](../bugs/bug-u-seals-2-an-honest-issuer-is-accused.md) | `accounts/excess` is to say by how much a restore lets charges exceed draws. The office is given a false statement |

`between_two_restores.py [--control]` shows [U-seals-3](../bugs/bug-u-seals-3-work-between-two-restores.md), which came with 0a26e53d. By the runbook, grants and revocations come back from any one replica's salvage. In its one run, a grant of 500 was lost and a revoked code came back. The control kept both.

## What held, once

`across_the_upgrade.py` starts from the real 0.5.0.

- Two draws that 0.5.0 had debited, and whose replies were lost, were finished for nothing: one with the old code, and one with a new code after `revoke-short-codes`.
- Codes of 20 and 40 letters worked in Python's client in small letters, misread, without hyphens, and with a word processor's marks.
- A volunteer came during an outage of the ledger, worked and left. A fold kept its pay, and that of one who had worked only under 0.5.0.

## Leads, only read

- A salvage calls a sound disk damaged once folded charges exceed all grants and `accounts/excess`. A grant that was repeated after a restore, or a minting issuer, can bring that about.
- U-seals-3 should also lose draws, if an issuer takes step 4 before any registry.
- Not tried: the page, load, large rosters, and seals across a change of seats.

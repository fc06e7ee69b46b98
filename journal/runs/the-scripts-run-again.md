# The scripts run again

**Status: superseded.** It is of code from before 0.7.0.

Independent tests of 0.5.0 left 94 scripts, each showing one bug. 43 were run again, once each, on two to eight shared cores. **None showed its bug, but the other 51 were not run in this pass.** Some need a race, so one pass proves little.

| Commit | Passed |
|---|---|
| 17015747 | T-clients-1, -2, -3, -8, -10; T-user-13; T-ledger-1 to -6 and -8 to -12; T-suite-1, -2 |
| 16450111, the release's code | T-ledger-7; T-leads-3; T-operators-1, -2, -5, -6, -7, -11, -14, -15, -16; T-clients-4, -5, -6, -11, -15, -16, -19, -21, -22; T-user-1, -7, -9 |

T-leads-1's cannot run. It founds a federation on a model of over 4 MiB, which is now refused (U-eased-4). T-ledger-3's was not run with `--rotten`.

## Scripts that had to change

They could not tell as they were. The patch (`journal/finds/scripts-for-protocol-7.patch` at f22a852b) has had no independent check.

| Scripts | Why | Change |
|---|---|---|
| T-ledger-6 and -9 to -12 | Their harness read the issuers' directory, which is gone, and drew without a signature | It reads the key from an issuer's folder, and signs as a wallet does |
| T-leads-3 | It upgraded to protocol 6 | To 7 |
| T-clients-22 | It asked for 900 tokens, which is now refused without `in_parts` | It asks for 500. Its second try then took 1 s, so the answer may have ended before it, which is a weaker trigger |

# U-restores-2: a salvage after the last step of a restore reads the new ledger

**Status: fixed.**

**Found by** an independent test of ab1398f9.

The runbook says that grants, draws, charges and pay come back from any one replica's salvage. A group that ran `group salvage` only after step 4 was told that the file was saved.
It held one grant of the three on that group's disk. In the control, the group salvages at step 2.

`journal/finds/restores/after_a_restore.py 2` shows it on the real programs. It showed in the one run that there was time for. It did not in one run with `--control`.

**Cause.** `ops/salvage.py` looked at the replicas that were given up only while the bundle said that the ledger was closed.

**Fixed** in aeb22510: a salvage reads the ledger that was given up, if there is one.

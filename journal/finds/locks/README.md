# Sealing keys that change

An independent test of 149f388f and dd82f257. The scripts use [the record's harness](../record/README.md), and are run in the same way. A reboot is a kill with the loss of the machine's `RUNTIME_DIRECTORY`.

| Find | What happens | Promise | Cause | Runs |
|---|---|---|---|---|
| U-locks-1 | A volunteer whose hours end while its line is down keeps its keys for the whole pause | A seizure opens 100 minutes at most (SECURITY) | The file is erased only once a roster shows the removal, and nothing tends it in a pause | By reading |
| U-locks-2 | Gateways that reboot while two of four registries are off serve nobody | A roster outlives its epoch by `roster_grace_s` | The listed key is lost, and no listing can follow | 2 of 2, on one federation. Control: answered |
| U-locks-3 | A restart after the clock was set back prolongs a key | As U-locks-1 | A key dated in the future counts as new | On a made-up clock |

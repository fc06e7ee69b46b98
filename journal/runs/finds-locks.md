# Sealing keys that change

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/locks/` at f22a852b.

An independent test of 149f388f and dd82f257. The scripts use [the record's harness](finds-record.md), and are run in the same way. A reboot is a kill with the loss of the machine's `RUNTIME_DIRECTORY`.

| Find | What happens | Promise | Cause | Runs |
|---|---|---|---|---|
| U-locks-1 | A volunteer whose hours end while its line is down keeps its keys for the whole pause | A seizure opens 100 minutes at most (SECURITY) | The file is erased only once a roster shows the removal, and nothing tends it in a pause | By reading. After 62a68fcc, none of 4 that were cut off kept them |
| U-locks-2 | Gateways that reboot while two of four registries are off serve nobody | A roster outlives its epoch by `roster_grace_s` | The listed key is lost, and no listing can follow | 2 of 2, on one federation. Control: answered |
| U-locks-3 | A restart after the clock was set back prolongs a key | As U-locks-1 | A key dated in the future counts as new | One run, and on a made-up clock. The other gateway, restarted with a right clock, changed its key |

## What held

`reboots.py` has three people ask, through gateways with two workers each. Four volunteers rebooted in turn, then both gateways, then every machine: all 17 answers were right, and nobody rested. With `--turning`, where keys last for about 30 s, all 12 were.

By reading, no test that the two commits changed is weaker. F7's case now passes, and a narrower one is expected to fail. T-answers-7's case has moved, and asks for more.

## Leads

- `Timetable._is_committee_back` judges thinness by the first listing of the draw. With a benched host and a thin renewal, it may renew again and again while a newcomer waits.
- A canary that was sealed to a judge before its reboot counts there as a false alarm.
- With epochs of a few seconds a machine soon holds eight keys, and then replaces none until the first is erased.
- Not run: the systemd units, full or read-only disks, a client's sleep, the page, a dispute across a change of key, and admission under overload.

# Late fixes to the ledger and its tools: an independent test of 17015747

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/chores/` at f22a852b.

Start each script as root in the repository's root. Exit 1 means that the bug showed, 0 that it did not, and 2 that the run proves nothing. The machine was overloaded throughout.

| Find | Script | Promise | Runs |
|---|---|---|---|
| [U-chores-1](../bugs/bug-u-chores-1-a-restore-looks-like-the-offices-work.md) | `second_try.py` | The runbook: a restore keeps all that survives on any disk | Showed in 2 of 2, and the control passed. At 44bd3a5d it passed once |
| U-chores-2, an open case of [G9](../bugs/bug-g9-the-gauge-of-batching.md) | `slow_gate.py` | Batching adds at most 2 s | Showed once at a follower, and once at a former leader |
| [U-chores-3](../bugs/bug-u-chores-3-one-more-code-stops-every-draw.md) | `many_codes.py 120000` | A good code draws. It came with the fix of T-ledger-12 | Showed in 2 of 2. No draw failed before the new code, or once the issuers had restarted |

**U-chores-2.** `Rotation` in `ledger/connection.py` leaves a gate only when one call takes over a second. A batch is two calls, and each waits for that gate's own disk.
With syncs 0.15 s slower, batches there took about 0.75 s for all of 70 s, and about 0.06 s at a sound gate in the same runs. Passing the lead, as the fix of T-ledger-11 does, helps only the other gates' callers.
The script calls the gateway's function with its certificate, and runs no gateway.

**U-chores-3, after its fix.** At f9f4b90d one run could not tell, since the issuer was not ready in time. In the other, all three draws of the first 20 s failed, and none of the next 15.
So the issuer now recovers by itself, but on starved cores a new code among 120,000 still costs some draws. A draw took up to 3 s there before the trigger.

## What held

- With syncs 0.25 s slower, at the leader or at a follower, every caller was quick again within 14 s. One run each.
- With 40,000 codes, one more failed none of 83 draws.
- An issuer and a relay that started on a full disk each logged `DiskFull` (N-disk-1).
- `vouch` refused a running replica. `write-off` refused its own seat, and three seats at once.

## Leads, from reading

- A restore's writes need room like any others, and nothing is folded until its last. So the backup of a full ledger may not fit into the new one.
- A gateway's empty batches pass the gates whatever its clock says. So `status` may find nothing wrong with one whose clock bars every charge, while nobody asks.
- `office payouts` needs a current roster, although the figures come from the ledger.
- Not tried: the repairs after a theft, a full ledger, the drill, and the fix of T-operators-8.

## One run that proved nothing

Two replicas were written off, and a third had its `own-since` spoilt. It never logged `OriginUnknown`. It was stopped, vouched for and started all the same, and the ledger then gave no answer for 150 s.
Most likely its log proved its origin, the ledger worked, and the write-offs lapsed, so that the stop needed new ones. The logs were not kept, and it was not repeated.

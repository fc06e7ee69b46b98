# A restarted gateway, a thinned roster, stand-ins, and the tests that changed

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/gates/` at f22a852b.

An independent test of what changed after 17015747. Run each script as root, from the repository's root. It exits with 1 if a bug shows, 0 if not, and 2 if it cannot tell.

| Find | What happens | Promise | Cause | Runs |
|---|---|---|---|---|
| U-gates-1 | A gateway restarts while its line to the ledger is out for 5 s of every 10. It stays at four attempts until the line has held for 10 s | N-pace-9's "up to 10 s". None of the brief's: the refusals are free | `Core._weigh_load` begins the 10 s again at each loss | It showed after two restarts of three, for about 48 and 38 s. After the third it ended in 18 s. It did not show in the one run without a restart, nor when the line was out for 6 s of every 13 |

`restarts.py restart_and_flap` shows it. With `--control`, or as the case `flap`, there is no restart.

## What held

All ran on four cores. No answer was wrong, and no log of a server or a volunteer held a `Bug` or a traceback.

| Case | Result |
|---|---|
| `restarts.py restart`, once | The gateway took three asks 8 s after it was killed, and a crowd 6 s later. All 71 were answered |
| `restarts.py total_stop`, once | Every machine lost power under load. The first ask was accepted after 48 s, and a crowd 8 s later. Three were refused, and none failed |
| `restarts.py few_left`, once | With `min_groups` at 7, four volunteers were left. They got no question after 12 s. Asks were accepted again about 23 s after the others had been started |
| U-books-2's script, once | Both asks from 31 s after the fault were refused, although the four lied |
| `total_stops.py 901 170`, in `finds/ledger` | The ledger came back from 11 of 11 rounds with all 953 writes. No replica had to stand in |
| `stand_ins.py 1 180`, for U-ledger-3 | It came back from 11 of 11 rounds within 12 s, with all 973 writes. Replicas stood in 33 times |

## The tests that changed

These are all changes to existing tests and their support, from 17015747 to 7f65ea36. A verdict is by reading, unless it names a run.

| Change | Verdict |
|---|---|
| `commits` and `show` in `test_membership.py` | **Weaker in time.** Each has 60 s where it had 1 s, so a gate that stalls after an amendment now passes. Who is refused is checked as before. The store itself waits only 5 s |
| `test_fifty_askers_at_once_…` | **Weaker if the owner takes a second ticket,** and the same if not. With seven, a thief that gets nothing passes. The checker still bounds the tickets. The stall behind it is K-31, which was not mended |
| The same draws in every run | **Weaker as a search.** No run checks less, but a fault that needs other keys now shows only in `make thorough`. Nineteen tests of the gateway and the timetable, today's among them, gave the same results on four new draws |
| `until_all_have` in the registries' set-ups | **Weaker by itself:** every test there now avoids N-registry-7's window. That bug is open, and its own test meets the window |
| `test_a_group_gives_up_a_seat_…` | The old bound was wrong, since an eviction always takes a seat. The new one is as strict for quarrels: it failed when we let a group spend one seat beyond its cap |
| `test_a_second_try_at_a_restore_…` | Stricter, with a third ledger. But the newest ledger is no longer an unchanged one |
| `OwnProcessors`, and N-pace-9's test | As strict. That test and two new cases failed with the fix switched off, as did both cases of U-books-1's test |
| `tap` in four tests of the page | As strict, since the page drops such a tap by design. One is stricter: it would have passed with no Stop at all |
| `test_a_batch_that_an_outage_left_…` | As strict. The 1 s only made it quicker |
| The `ledger` fixture, `empty_store`, `processes_of`, a gateway's time of start, collecting garbage | Set-up only |
| `die_joining` | As strict where a test kills a running replica. It no longer objects to one that has exited |
| U-desks-1's expected failure | It went with its bug, for `web/test/hiding.test.ts`, which we did not run |

## Leads not followed

- By reading, a gateway that is frozen for 10 s before it can first serve loses N-pace-9's wait for good.
- By reading, that wait runs from the first pair that the gateway hears, but clients come only once it hears half. It may be over when volunteers return slowly.
- By reading, `Directory.may_work` does not ask whether the newest roster is thin. A question that keeps to an earlier epoch may still reach the few that are left.
- Three of 20 starts of a volunteer said "Others cannot reach" it, though its address was open. We did not trace that.
- The earlier run's `Bug` or traceback did not recur. We played no cheater, verdict or change of token key, and that run did.
- The page drops a tap on **Stop and clear** for 0.7 s after its buttons change, and the guide does not say so.

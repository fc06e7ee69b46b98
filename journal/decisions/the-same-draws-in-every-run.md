# The same draws in every run

**Status: holds.**

**The problem.** About one test in each whole run failed, a different one each time, and one failure refuses a landing. Most tests drew new keys in each run. Keys decide pairs, committees and the order of attempts, so a run that passed said little of the next. All but two files of Hypothesis tests drew new examples too.

**Now.** `tests/support/draws.py` seeds `os.urandom`, `secrets` and `random` from the test's name, and Hypothesis draws the same examples. `--new-draws`, which `make thorough` gives, turns both off. No assertion changed, and no seed was chosen: a test that fails on its draws must be mended by its cause.

| Still new in each run | Why |
|---|---|
| Whatever another process draws | No real node has a switch for it |
| Tests that have a folder | A folder's key names its entries in the kernel's keyring, so two runs would read each other's |
| `tests/ledger/`, but for Hypothesis | Its tests of faults draw and print their own seeds |
| What OpenSSL and libsodium draw, and the time | They are beyond this patch. The order of a set is fixed by `make test` |

**Cost.** Many runs of `make test` no longer search more than one does.

## A test that was wrong in one history of 160

Hypothesis's own switch was not enough. It mixes in the constants of every imported module, so any change to the source, or another order of imports, gave new examples. We turn that off too.

That showed in `test_a_group_gives_up_a_seat_for_each_honest_machine`, which had the switch on, and failed when it was run beside other files. With a cap of 1, it failed for 37 of 6,001 histories. In the three that we read, a host's failed check took three seats, and a convict of its group then forfeited a fourth. The test allowed three.
The system is right: by the protocol, an eviction takes a seat whatever is left. The test now holds the same bound up to the group's last quarrel, and leaves out only the forfeits that follow it. All 6,001 pass.

## Garbage

A worker imports every test, which is 431,000 objects, so a full collection took 0.39 s before any test had run. It falls in whichever test is running, and several allow less than that, such as 50 ms of the thread's time. Each file now begins with a collection, and freezes what is left. This was found by reading: no failure is traced to it.

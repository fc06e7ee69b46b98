# Chance in the suite, and checks that were eased

**Status: superseded.** It is of code from before 0.7.0.

An independent test of b2b8c582 traced five tests that failed now and then.

| Test | Cause | Now | Runs in a row since |
|---|---|---|---|
| `test_the_launched_page_…` | It moved the clock before the page had drawn its wait | It takes no time, and the slow showing has its own test | 30 of 30 in Chromium, on one network |
| `test_a_full_disk_does_not_let_…` | T-ledger-1 | Fixed | not counted |
| `test_a_running_replica_…` | Perhaps T-suite-1 | That is fixed. One case failed once at a load of over 140, untraced | not counted |
| `test_two_wiped_disks_…` | One try of 5 s | It tries for 60 s, which [a review](a-review-of-the-changed-tests.md) calls weaker | not counted |
| The set-up of `test_the_last_backup_…` | Two federations drew one subnet | Each claims its own | not counted |

Hypothesis now prints what replays a failure. The views in `tests/mpc/test_noise.py` were the same in two runs, so its significance is no source of chance.
`tests/support/ledger_faults.py` prints the seed of its faults.

A sixth failed once in a whole run: `test_a_replay_in_a_worker_takes_next_to_none_…` counted 56 ms, where 20 are allowed. It timed the whole process, which also holds earlier tests' threads and garbage. That is a guess at the cause. It now measures in a fresh process, against the same bound.

## A whole run of 5daa205b, and after

Four of 5,266 tests failed in it. [Three were races](chance-in-the-browser-tests.md), two of the tests and one of the page.

The fourth, `test_a_network_of_homes_…`, met G9: a write took 2.61 s. Its logs show a starved machine, on which founding the ledger took 8 to 11 s.
We first blamed the shared disk. But a probe that synced 20 times a second, for over an hour of suites and trials, waited 0.3 s only once, when the whole machine stood still, so the tests stay on the disk.
The processor is what runs short: the virtual machine lost 15 to 33% of its time to its host when busy, and one federation took 6 to 7 cores as it started.
So `make test` now has a worker for every six cores, and not every four. No test changed for that, and G9 can still fail one.

| Test | Cause | Now |
|---|---|---|
| `test_one_registry_cannot_lift_…` | Under overload its liar met "no majority", and raised that: 3 of 5 runs on two crowded cores. The other two timed out | The liar goes on |
| `test_one_registry_cannot_halt_…` | It counted a word that the test before had left in the ledger, by reading | It empties the ledger first |
| `test_a_ledger_that_takes_over_a_minute_…` | [N-ledger-13](../bugs/bug-n-ledger-13-a-slow-start-again.md) | Fixed |
| `test_a_dealer_times_a_host_…` | It hung in one whole run. An earlier test in its process had left uvloop's handler of SIGTERM, so its pool could not end a forked child. A loop of such pools hangs too | Each test puts the handler back |
| `test_two_wiped_disks_…` | In one whole run its first copy counted, so the ledger came back with no operator. By its disk and by reading, the write had reached the replica's own database as the cut healed, and the copy equalled that | A last write makes the copy differ. It then passed 3 of 3. [An independent review](putting-back-what-was-eased.md) found it as strict |
| `test_a_witness_on_a_slow_line_…` | It failed once at a load near 100, and its output was lost | Not traced |

## Still eased

- That reading of b2b8c582 also listed 26 eased promises, checkers and tests, as E-1 to E-26. E-18 and E-26 had been put back already. [A later review](putting-back-what-was-eased.md) went through the others, and through this list.
- [The review](a-review-of-the-changed-tests.md) names three more. The ledger's single read and the page's seconds are back. The write that sets those ledgers up is still patient, and joins are still not counted as a ledger grows. What it says of second opinions, N-clients-8 and a wallet's first two tokens went when 7d611b12 was undone.
- Protocol 7 and the sweep of the browser tests eased more. Three reviews name them: of [offers](breaking-offers.md), of [waits](breaking-waits.md) and of [the rest](the-tests-that-protocol-7-changed.md).
- The simulator's seed 70 is no longer an expected failure.

## An undone change

7d611b12 mended when a question leaves, and how a paid one is found. Five of its bugs' scripts passed with it. [An independent test](breaking-credit.md) then showed two wrong answers, a hang and a leak, and it had dropped the comparison of two opinions. It was undone whole. It is the place to start: each of U-credit-1 to -6 names its cause.

## A cheater without a seat

`test_the_device_stops_nothing_of_one_cheaters_…` failed every time for one trick, once changes to the nodes had reshuffled its three seeds: no lie was told in any. It keeps those seeds and its assertions, and now plays three more until a lie is told.

## No second try that finished

`test_every_promise_holds_…` wanted one ask, somewhere in its seeds, that finished when asked again. After a reshuffle, seeds 1 to 200 had nine second tries, and all failed.

| Seeds | Tries | Why |
|---|---|---|
| 120 | 2 | All eight volunteers collude (K-30) |
| 3, 27, 114 | 4 | Two cheaters have sent honest machines to rest (K-20) |
| 75 | 1 | Of six volunteers, one is dead and two are suspended |
| 19, 166 | 2 | A thief spends the same token at the same time |

The last row is a cost of 31661d6e's receipts, and is not mended ([U-receipts-1](../bugs/bug-u-receipts-1-a-thief-stops-a-second-try.md)). A gateway refuses a ticket whose receipt denies output that was fetched, and the owner does not know what the thief fetched. With that check off, both asks finish, but then any client could underpay a committee. The simulator excuses them under N-pace-3.

The test keeps its seeds and its other assertions. That one tally moved to `test_an_ask_that_failed_finishes_…`, which takes the asker, or both gateways, away in mid-answer until after the deadline. All six of its asks must fail, and then finish on the same token, under the same checker. Before, one lucky ask was enough.

**An independent review** found that stricter for its purpose. With a client that never goes on with its token, both schedules fail. What went is an alarm, and it had rung truly: no random schedule's second try finishes. The staged ones have no cheater and no thief, so no test wants a second try to finish beside either.

## An outage that was over before it began

`test_every_token_counts_once_…` failed once on a busy machine, with the one error that it plants. It folds an epoch inside a read, and the sum's patience ran from that read's start. It now runs from the first failure. The test is unchanged.

## A ledger that died before all had the roster

`test_a_gateway_hears_of_a_suspension_without_the_ledger` failed in one of four runs. By its folders, it had killed the ledger when only one of three registries had the first roster, so the other two could not rule on a complaint. It and two like it now wait until all three have it. Their assertions are unchanged.

That window is wider since N-gate-1's fix, because a registry now writes to the ledger before it adopts a roster with new machines. While a ledger that died in it stays down, complaints about that epoch find no majority.

**An independent review** found every assertion and limit as it was, but the three less strict than before: they no longer met that window, which is a real gap, and nothing else showed it. It is now [N-registry-7](../bugs/bug-n-registry-7-a-roster-that-one-registry-had.md), whose test meets it every time. With that, nothing is lost.
Every other test that complains just after a new roster had the same race, with the ledger alive, since a registry waits only 1 s for a roster. So the wait is now in their common set-up.

## Short waits in the ledger's tests

Each failed only on cores that were overloaded. No assertion changed, and nobody else has checked this.

| Where | Cause | Now |
|---|---|---|
| The `ledger` fixture | It waited for a leader, which etcd has before any replica serves | It waits until all three serve |
| `empty_store` | It gave 6,000 single deletions 5 s together | It deletes 100 keys at a time |
| `test_a_batch_that_an_outage_left_…` | It cut the store's patience to 1 s, so the batch might never be sent | It has the usual 5 s |
| `commits` in `test_membership.py` | One call had 1 s to dial and be answered | It asks until there is a commit or a refusal |

## A tap that the page drops

The page ignores a tap for 0.7 s after its buttons change. Four tests tapped Stop while an answer was under way, so the buttons could change between the browser driver's look and its tap. They now tap again if the page had marked the button as settling. Found by reading: a staged change at that moment failed the old way and passes the new. No failure has been traced to it.

## A thief with five tickets

`test_fifty_askers_at_once_…` wanted a thief to get exactly six answers from a used token. Once, on saturated cores, the owner's first word took 14 s, so it took a second ticket and left five. On 5 cores that word took 4.8 and 6.7 s. The test now counts the owner's tickets: with one, it wants exactly six as before. It no longer fails if the owner takes a second, which it never forbade the other 50. Nobody else has checked this.

## The staller's test

`test_a_stallers_pair_gets_no_more_work_…[8]` failed in three ways at a load of about 140. One was [N-registry-6](../bugs/bug-n-registry-6-a-listing-of-nobody.md). After that fix, one of five runs refused an ask because no committee was free. And once the cheater's pair rested with no lie noted, as in T-trial-1. That was probably [N-trial-1](../bugs/bug-n-trial-1-a-lie-that-was-moved.md).

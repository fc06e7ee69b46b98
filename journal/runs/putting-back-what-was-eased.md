# Putting back what was eased

**Status: superseded.** It is of code from before 0.7.0.

A reading of b2b8c582 listed 26 promises, checks and tests that had been eased. This independent review, which wrote none of them, went through each. It also judged the tests that were changed against chance, and settled 18 disagreements among the documents.

## How a checker reports a known bug

The lab's checker passed several broken promises in silence, because they were known bugs. There were three choices.

- **Make each a plain violation.** Fourteen of the simulator's first 200 seeds would then fail, and every change to a node reshuffles which. Trials on real processes would fail by chance.
- **Keep the excuses, and add failing tests.** `trial` would still say "every promise held" when one had not.
- **Report them under the bug's name,** which was chosen. They are listed as `known_bugs`, and `trial` and `simulate` exit with 1. The suite's random runs still pass them, and each bug has a test that fails every time.

The histories of seeds 1 to 200, on the nodes of 56b481dd, were judged by the stricter rules. None had a new violation. Ten had K-30 and four had K-20, all of which had passed.

## E-1 to E-26

| | What was eased | Verdict |
|---|---|---|
| E-1, E-2, E-5 | The words of B9, B10 and D40 | Back already |
| E-3 | 90 s for each part | Kept by the design, since the asker must now choose parts |
| E-4 | D2, D38 and D39 gave way to D55 | Kept by the design: credit is a book of tickets, and output is not counted. K-19 is open |
| | D32, that a restore honours no spent token, was withdrawn | Back, for every token that any copy knows to be spent. The rest was wrong: tokens are blind, so one that was spent after the last copy looks like an unspent one. 0.4.0 kept it only by voiding every paid token |
| E-6 | D19 was void if the victim was out. D14 let a machine rest with its group | Both are back, and are broken by D9 and K-20. Both checkers now report a machine that falls with its group |
| E-7 | Two tests required the ledger to stop | Back. They check that nothing is lost, as before, and then that no operator was needed. That fails (N-ledger-6) |
| E-8 | A liar beside two forging dealers became a limit | It is K-33, with a failing test on real volunteers |
| E-9 | Six finds became limits, with no test | K-5 is fixed. K-15, K-16, K-18, K-22 and K-34 count as bugs, each with its own entry |
| E-10 | The 30 s stopped for D9's cases | Back, and reported as D9 |
| | A group could fall at half its cap | Back. The checker works out the real cap, from the machines that no fault has struck |
| E-11 | No eviction was due beside two forging dealers | Back, and reported as K-33. The honest host may rest, since it is in that liar's quarrel |
| E-12, E-18, E-26 | | Back already |
| E-13 | A later try's forgeries excused an earlier failure | Back: only earlier ones count |
| | Forgers in all committees, or in all but one with a bad machine, excused a failure | Back, and reported as K-30 or N-pace-4 |
| | Forgers are no way to an answer | The old rule was wrong. If any four machines hold two colluders, no committee can answer rightly, and B1 requires the failure |
| E-14 | The count of three committees | The old count was wrong. It charged a client for a forgery that had not yet happened, and for a return to a committee that had seen the question already. D6 forbids neither. The six committees of seed 903217 are K-15 |
| E-15 | A warning of parts counted after the parts | Back: it must come before the first part is accepted. A later try needs no second one. An eighth part is now a violation too |
| E-16 | The lab's asker overwrote its refused tries | Back: every try is kept and judged. Trying for two minutes only adds tries |
| E-17 | A lie that names no attempt could rest anyone | Back: the victim must have been the liar's partner, or the host that it dealt for, in an attempt that had begun |
| | Any rest excused a failure | Back. If only honest machines' rests explain it, it is reported as K-20. That also closes one of N-pace-3's four cases |
| E-19 | The suite's trials pass a start that waited under 10 s | **Not put back in the suite,** where a busy disk would fail it by chance. `trial` itself exits with 1 at 2 s, and G9's test fails every time |
| | An ask 1 s after the ledger is cut need not be refused | The old test was wrong for tickets. No gateway can know of the cut so soon, and an ask that has signed must not be called refused. It must finish, and be charged only after the cut. One 3 s later must be refused |
| E-20, E-22 | Passing cases became expected failures | They still ask for the promise, and fail strictly. They are D9 and C13 |
| E-21 | At most 55 failures, and at most 8 moves | Both are back. The first gave 56, and passes with 54 since N-pace-8's fix, in each of three runs. That any fail is K-31. The second fails with 21 (U-eased-1) |
| E-23 | Homes were rehearsed only with nine exchanges | Back: seven pass since N-pace-7's fix. The old case of nine, with no waiting, runs again too. Seven with no waiting is a wrong input, since it books the line's time as the processor's |
| E-24 | The staged liar's gateway was slowed | The case with an unchanged gateway is back beside it. Only the slow one lets the liar tell several lies |
| | A lower bound on the odds fell from 1.794% to 1.773% | The old one was wrong. It drew a host's partner from a set that included the host |
| | The capped uplink's scenario changed | The old one was wrong. It took a dealer to send twice what it does. The new one counts the bytes dealt |
| E-25 | `protocol/polls.py` left the audit path | Back, and the path is too long (U-eased-2) |

## The tests that were changed against chance

These are the changes in [that entry](chance-and-eased-checks.md). A verdict is from reading, unless it names a run.

| Test | Verdict |
|---|---|
| `test_two_wiped_disks_…`, with a last write | As strict. The faults and the assertions were the same, and the write only makes sure that the copies are unchecked, which is the test's premise. It makes the other test of that file harder. Both ran once, as expected |
| `save`, which sets those ledgers up, tries for 60 s | **Weaker in time alone, and left so.** One try of 5 s fails by chance. It repeats the same write, and each read still has one try |
| A ledger's growth to five | It was weaker. One join each is required again. A second is N-ledger-12, which nobody can bring about, so that expected failure is not strict |
| `test_a_replay_in_a_worker_…` | As strict: the same work, and the same 20 ms |
| `test_one_registry_cannot_lift_…` | As strict: the liar goes on where it used to give up, and a wait that had spared the honest registries is gone again |
| `test_one_registry_cannot_halt_…` | As strict: the same count, on an empty ledger |
| `test_a_dealer_times_a_host_…`, and `test_the_last_backup_…` | As strict: only a signal's handler and a subnet changed |
| `test_the_launched_page_…` | As strict: the same answer and the same checks of its policy. The slow showing has its own test |
| A worker for every six cores | No test changed. The suite meets less load by accident, which no test promised |
| An answer of 50 s after an outage of 41 s, in `gateway/test_served.py` | The old one was wrong once the offer became the acceptance: it would end 93 s after that, against B5. The new one requires the whole answer on one attempt and one write |
| The page's stopwatch, the slow phone's late poll, and Cloudflare's client | **Still weaker,** as their reviews say. Not reached |

## Where the documents disagreed

Where a promise and the code differ, the promise stands.

| | Subject | Settled |
|---|---|---|
| 1 | Pay | Receipts now keep an honest asker's committees paid. D3 stands, and a false receipt breaks it (K-4) |
| 2 | Deadlines | D37's 88 s stand. The longer time is N-check-7 |
| 3 | Protocols | D50 stands. K-39 breaks it |
| 4 | A restore | A backup now holds tokens and draws, and surviving disks are merged. The runbook had dropped "or charges anyone twice", which is back |
| 5 | "At worst, questions are refused" | The runbook had been reworded. The promise is now in D44, and N-check-11 and U-record-3 break it |
| 6 | One lying registry | D17 now says that it delays no removal either. N-registry-5 breaks that |
| 7 | Slow volunteers | D68 stands. SECURITY's stale sentence is gone |
| 8 | Two bad disks | D12 stands. Every case of N-ledger-6 now has a test |
| 9 | A prompt's length | PROTOCOL now says which models have which limit |
| 10 | `--max-tokens` | The help now says tokens |
| 11 | A rest's length | The guide had been reworded. The hour is now in D14, and U-eased-5 breaks it |
| 12 | Later versions of a roster | D16 stands. U-eased-3 breaks it |
| 13 | A seen token, and a free refusal | N-tickets-1 is fixed. SECURITY still described it, and no longer does |
| 14 | `status --dir` | K-40 is fixed |
| 15 | A key's last day | The guide's promise is now in D30. U-eased-6 breaks it |
| 16 | Known issues | TESTING now names the right list. Bugs with no test are listed apart, and break the promise that each has one |
| 17 | The outside check | Its rule on charges excuses no restore. Its rules on pay, and on one attempt for a ticket, still begin afresh at one |
| 18 | Linking at the peak | They are different runs, and SECURITY now says so |
| | A second opinion under a large model | It is now D73. U-eased-4 breaks it |

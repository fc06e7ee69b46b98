# The tests that protocol 7 changed

**Status: superseded.** It is of code from before 0.7.0.

An independent review of the tests, checkers and promises that changed between 5daa205b and de388f50. It leaves out what the reviews of [offers](breaking-offers.md) and [waits](breaking-waits.md) have judged. A verdict is from reading, unless it names a run.

## Weaker

1. **Hosts that slow down just before an ask.** Two tests in `gateway/test_admission.py` (`…far_slower_than_its_line` and `a_spurt_of_16_tokens…`) now give the gateway a second to hear of the new pace. Run without that second, both fail: the ask is accepted, and paused at its deadline. Protocol 6 refused it for free. This follows from making the offer the acceptance, but it is a loss, and no test shows it any more.
2. **U-record-3.** The old test of pay failed only at its last line. Before that, asking again fetched the whole answer while the ledger was down. The new one brings the ledger back first. Its check of pay is exact.
3. **U-record-4 and U-office-4** lost their marks as known bugs, though both are only narrowed. The first's test stops short of ticket 7, which still waits. The second's requires that a revocation stay, even a thief's. No expected failure shows either remainder.
4. **Two hidden questions** had to have a session each, and must now share one (`client/test_hiding.py`). That hides more from a relay, and less from a gateway.
5. **Cloudflare's client** is handed the key and the route, where it used to find them in the issuer's directory. The test shows that the tokens are standard, and no longer that the issuer is.
6. **B5 and T-record-12.** The test passes because parts must now be chosen. An answer in parts takes as long as before.

## As strict, with a gap

- **N-pace-7.** The test of homes 50 ms apart now says that 98% of a token's time is waiting. Run without that, the three cases that used to pass still do, and the three with jitter are refused. The new input is fair, since the fix goes by it. No share in between is tested.
- **Pay by receipts.** Both checkers have the new rule, and `wages` no longer excuses a change of model. Their own unit tests have no record with a receipt, so only runs of the system and one planted bug reach that branch.
- **A ticket before it opens.** The test on a real ledger is gone. Its replacements try every ticket on the rule, and ticket 4 at the gate, which is the stricter place. They allow tickets 4 to 6 at once under a charge that is dated ahead. D55 allows that.
- **`a_late_copy_of_a_refused_question…`** now replays only asks, and so shows little. `nor_by_polls_that_a_relay_has_kept` does its work, from 8 s after the asker has left.
- **Retired keys.** `registry/test_handover.py` and `protocol/test_progress.py` ignore the new list of them. `ledger/test_retired_keys.py` shows that it buys no charge.
- **A small volunteer's long job.** `volunteer/test_means.py` also checks the gateway's view, but spells out the scripts' sizes instead of measuring them.

## As strict, or stricter

- The deleted tests of U-office-2 and U-office-4 had no restore in them. `test_a_thiefs_work_stays_undone` has one, on real replicas.
- The deleted `test_time_for_a_prompt.py` bounded a constant that admission no longer goes by alone. The new tests compare the reckoning with the engine's schedule, and require a refusal.
- The tests that wanted a refusal after a ticket now want a pause that keeps the token. Those in which another gateway ignored an offer close that gateway to everyone, with the same checks of the charge.
- The tests that barred a retry under a retired key required N-credit-7. A charge under such a key is still barred, also by the outside check.
- T-answers-14's test now requires the rest, and not just a complaint. The two in `test_bad_machines.py` keep their assertions, for claims without proof.
- Backdated charges in the ledger's tests are written by a replica. A gateway's are now refused, and a test says so. The ledger's model keeps its bounds.
- PROMISES drops three excuses, and D40 no longer rests on a committee's word. D16 now lets a later roster put more pairs to work. The table of older promises moved to the journal whole.

## The scripts that first showed the bugs

None was run for this review.

- **T-answers-1's is wrong for protocol 7.** It waits until the question is sealed, and then requires that it has not been accepted. Sealing now follows acceptance, so it can never tell. It should require that no `Charged` has come. The bug's case is in `gateway/test_offers.py`, and in T-record-10's script.
- **T-answers-10's and -12's are sound.** They do not take acceptance for a charge.
- **T-record-2's and -11's, T-leads-4's and -5's, and T-clients-21's** strike at the word "Accepted", which now comes before the charge. If the first try is then never charged, they pass whether the bug is there or not. They should wait for the ledger's count.
- **The record's rule "nothing is accepted while no majority can meet"** asks more than B8, which is about saving. It should bar `Charged` throughout, and acceptance after the first seconds, as the outside check does.
- **T-answers-2's shows nothing on protocol 7.** Its thief asks for a later ticket with a book that has signed none, and such a client ignores an offer without a signature. Marking that book as charged and signed mends the thief, and leaves the fault and the bound as they were.

## Failing by chance

None was found, on two busy cores.

| Run | Result |
|---|---|
| 203 tests on made-up clocks, with fresh keys, in six fresh runs | No failure, and the same 3 expected ones |
| 370 tests of gateways, clients, volunteers and the protocol, once | No failure |
| The two tests of a second opinion's spare, on 194 and 401 fresh rosters | The same result each time |
| With a keyring that refuses every call | The nine tests that need it skip. Fourteen runs of other tests of agents end as they should |

One risk is left. A user other than root has 20,000 bytes of keyring for all programs, and an open question takes 1,100 to 2,200. The fixture of `client/test_killed_agent.py` tries only an empty entry, so with a keyring that is nearly full those tests would fail instead of skipping.

The tests of the page, of upgrades and on real ledgers or networks were not run, and the page's were read only in part.

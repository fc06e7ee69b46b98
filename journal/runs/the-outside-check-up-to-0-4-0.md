# The outside check, up to release 0.4.0

**Status: superseded.** It is of code from before 0.7.0.

This entry keeps every run of the outside check from 0.2.0 to 0.4.0, and the verdicts as they then stood. None passed.
The text is as the documents had it at 81686506, so "latest" means 0.4.0, and it names tests and bugs of that day. [VERDICTS](../../docs/VERDICTS.md) has the present ones.

These are the 73 promises that the project's goals and documents made at commit 58be72e. The list is fixed: none may be dropped or weakened, and no exception that a document attaches counts here.
An independent review judges them with [the outside check](../../docs/TESTING.md#the-outside-check). **The latest verdicts are of release 0.4.0, and rest on the last four runs below.**
Three were made at 61316a5. They shared one machine at the same time, on separate cores: 14 for the whole schedule, and 9 for each of the others, where 14 are advised. Those two kept their cores about 90% busy or more for minutes.
The fourth was made at c8b5815, on 14 cores. Of the code that runs, only the lab's had changed.

- *Judged by* names the kinds of finding in `tools/outside_check.py`, and tests under `tests/`.
- *Held* means that none of those four runs broke it. *Tests only* means that a record cannot judge it, so it rests on the tests named.
- *Open bugs* are named as in [the journal](../bugs/README.md), where D5 is a bug and not a promise. Each but X6 has a test that is expected to fail. **A promise with an open bug is broken, whatever the runs showed.**

In those runs 41 held, 9 broke and 23 were not judged. Open bugs break 26 of those that held, and 8 of those that were not judged.

## The runs

All were on one machine, with every node in its own process. None was repeated to get a pass, and none has passed. The last played `liars` again because the lab's lying registry had been broken. No answer was wrong in any of them.

| Commit | Acts | Rate | Asks | Answered | Refused | Accepted, and failed | Neither accepted nor refused |
|---|---|---|---|---|---|---|---|
| 58be72e | the whole schedule | 3 | 2,609 | 1,851 | 575 | 26 | |
| 58be72e | the whole schedule | 4 | 3,363 | 2,264 | 833 | 101 | |
| 58be72e | `unfetched` to `second-tries` | 3 | 1,349 | 853 | 352 | 53 | |
| 58be72e | `chaos,rolling`, with 28 volunteers | | 971 | 823 | 92 | 1 | |
| 1a87b0b | the whole schedule | 4 | 3,302 | 2,260 | 806 | 47 | 15 |
| 1a87b0b | `unfetched` to `second-tries` | 3 | 1,328 | 857 | 357 | 30 | 20 |
| 1a87b0b | `browser` to `restore` | 3 | 2,481 | 1,251 | 342 | 16 | 30 |
| e15d0f4 | the whole schedule | 4 | 3,299 | 2,263 | 818 | 29 | 22 |
| e15d0f4 | `unfetched` to `second-tries` | 3 | 1,328 | 870 | 346 | 33 | 18 |
| e15d0f4 | `browser` to `restore` | 3 | 2,488 | 1,247 | 373 | 18 | 31 |
| c2b7ba7 | the whole schedule | 4 | 3,276 | 2,300 | 800 | 4 | 5 |
| 03174ab | `browser` to `restore` | 3 | 2,378 | 1,242 | 579 | 22 | 7 |
| 1883eaf | `unfetched` to `second-tries` | 3 | 1,319 | 809 | 391 | 33 | 12 |
| d5fd883 | the whole schedule | 4 | 3,265 | 2,277 | 831 | 0 | 2 |
| d5fd883 | `unfetched` to `second-tries` | 3 | 1,325 | 843 | 348 | 38 | 11 |
| 09252d8 | `browser` to `restore` | 3 | 2,460 | 1,238 | 629 | 20 | 3 |
| 09252d8 | the whole schedule | 4 | 3,278 | 2,285 | 806 | 0 | 5 |
| fd8ccc0 | `unfetched` to `second-tries` | 3 | 1,323 | 815 | 394 | 34 | 13 |
| 93f4656 | the whole schedule | 4 | 3,273 | 2,290 | 806 | 0 | 0 |
| 6d34342 | `browser` to `restore` | 3 | 2,416 | 1,226 | 562 | 22 | 3 |
| 6283dac | `browser` to `restore` | 3 | 2,397 | 1,228 | 621 | 25 | 3 |
| 35cac83 | `unfetched` to `second-tries` | 3 | 1,324 | 816 | 394 | 35 | 14 |
| 9b8c12f | the whole schedule | 4 | 3,272 | 2,350 | 750 | 2 | 0 |
| 111c932 | the whole schedule | 4 | 3,275 | 2,264 | 841 | 3 | 0 |
| c716e7f (1) | the whole schedule | 4 | 3,250 | 2,078 | 921 | 88 | 0 |
| c716e7f (2) | `dictionary`, and `small` 25 s later | 4 | 1,064 | 285 | 650 | 68 | 0 |
| c716e7f (3) | `crashes,upgrade` | 4 | 2,234 | 1,207 | 924 | 14 | 0 |
| c716e7f (4) | `unfetched` to `second-tries` | 3 | 1,335 | 710 | 473 | 60 | 11 |
| c716e7f (5) | four changes of model, random faults, and long freezes beside a lasting cut | 3 | 1,733 | 1,442 | 174 | 3 | 0 |
| c716e7f (6) | `bad-writes` to `restore` | 3 | 2,053 | 1,226 | 467 | 35 | 4 |
| c716e7f (7) | a lasting cut among 28 volunteers | 1.5 | 208 | 164 | 0 | 16 | 0 |
| **61316a5** | `unfetched` to `second-tries` | 3 | 1,334 | 782 | 427 | 46 | 14 |
| **61316a5** | `browser` to `restore` | 3 | 1,995 | 1,237 | 445 | 30 | 2 |
| **61316a5** | the whole schedule | 4 | 3,280 | 2,190 | 903 | 10 | 0 |
| **c8b5815** | `liars,complaints` | 4 | 606 | 564 | 0 | 0 | 0 |

The last two columns leave out asks on stolen tokens, and second tries. The other columns count them: in the last `browser` to `restore`, 228 of the refusals were of stolen tokens. Some asks hung up on purpose.
In `second-tries`, about 30 must fail, since no gateway runs for 80 s. All the failures of `browser` to `restore` came in `restore`.

### What the checker found in the last four

| Run | Findings | Cause |
|---|---|---|
| `unfetched` to `second-tries` | 14 `admission` | Both gateways died for 80 s before 13 of them were decided. The other met the power cut as it was charged (O7) |
| | 9 `loss` | Six were second opinions, to which the recorder gives no second try. One second try was not decided in 45 s (O7). Two ran out of time under the dearer model, as full members declined them and the gateway was busy (like N-check-11). Those three kept their tokens |
| | 56 `waiting` | They ended up to 107.2 s after they were sent (N-check-7) |
| `browser` to `restore` | 30 `survival`, 27 `loss`, 22 `continuation` | The restore voided the tokens of unfinished answers (N-check-12) |
| | 2 `admission` | The whole ledger was lost before they were decided (O7) |
| | 97 `waiting` | They ended up to 94.0 s after they were sent, 89 of them on stolen tokens (N-check-7) |
| | 22 `payout`, 20 `debit`, 15 `charge` | The record lacks the last second of the ledger that was destroyed. All three replicas' old disks held those writes. With them, these findings go, and there are 29 of `loss` |
| The whole schedule | 10 `survival` | All had over 220 output tokens. Four met two or three faults of gateways and the ledger's outage. Six met overload, both gateways' deaths and the power cut (N-check-11). All ten were answered at the second try, on their own token |
| | 36 `waiting` | They ended up to 115.5 s after they were sent (N-check-7) |
| | 1 `eviction` | A thief read output for 21 s after a member's eviction. The committee had finished it 9 s before that member first lied, and receipts let it out slowly (N-credit-6) |
| | 1 `bug` | The lab's lying registry did not pass on an argument that the fix of N-check-18 had added, and dropped every machine's session (N-check-20). No honest node logged a bug |
| `liars,complaints` | 1 `waiting` | It showed a stolen token, and ended 91.4 s after it was sent (N-check-7) |

That `bug` was in the lab, and it changed the whole schedule's run. One registry of four served no machine from start to end, besides the schedule's faults. It told its other lies, but never offered a roster that it alone had signed.
More accepted asks failed than at 9b8c12f, 35cac83 and 6283dac. The shared machine and that registry may explain it, but no run has shown that they do.

In `liars,complaints` the mended registry offered such a roster 1,659 times, and no node logged a bug. No epoch was late, and no honest machine was suspended or evicted. Of its lies, only a swallowed report did not come up.
So that roster has been tried at this release beside other liars, but not beside crashes.

The checker does not name output that a change of model makes a second try read again, nor attempts that a member declined. The verdicts on D2 and D38 count them, by the meters and the clients' notes. Those on D38 did not before 9b8c12f, nor those on D2 before d5fd883.

### Earlier runs

- At 03174ab the checker also named 21 second tries as refused and charged. That was an error of the recorder, since mended: they had carried no token.
- At 1883eaf, one gateway's death used up a paid token (H1). At c2b7ba7, a suspended machine was listed for 4 s (N-check-1), and the payouts had not all been added up when the record ended.
- At d5fd883, a lost reply and two gateways' deaths used up a paid token (H1). A closed token served a thief (N-check-8), and a change of model showed 10 questions to too many committees (C13). That commit's column below also rests on the run of 03174ab.
- At 09252d8, three honest machines were suspended, each the partner of a convict that had lied twice. The checker excused that then, and no longer does.
- At fd8ccc0, one second opinion ran out of time after two gateways' deaths, with its replies cut to 7 output tokens (N-credit-6).
- At 93f4656, 7 asks ended over 90 s after they were sent (N-check-7). The cover node stopped on a full disk, as it may, but was found dead 4.4 s after there was room again, where the checker allows 3.
- At 6283dac, the restore voided 25 paid answers (N-check-12), and the record lacked the old ledger's last second, as above. The backup that was under way waited two minutes for the ledger, and failed. So none met the steps of that restore, as several did at 6d34342.
- At 35cac83, six second opinions were charged and never answered. A change of model took 10 tokens past their bound (H2), and 6 tokens had 9 to 13 attempts (N-check-14).
- At 9b8c12f, a lying gateway turned 2 tokens against all their committees (N-check-15). That commit's column below also rests on the runs of 6283dac and 35cac83. In the three, 103 asks ended over 90 s after they were sent (N-check-7).
- At 111c932, 3 asks failed by N-check-11, and no question was charged twice. The checker also named 15 `waiting`, and 1 `death`: the cover node, after a full disk. That run found N-check-16 and N-check-17.
- The seven runs at c716e7f were on cores that other work shared, so they are no clean comparison with the rest. The seventh was judged only by a second checker.
  1. Of the 88, 65 met both gateways' deaths and the power cut after overload (N-check-11), and 2 met five or more faults. The other 21 were set aside in `upgrade`, and their retries refused as busy. Five were charged and never answered, and one token had used its eight attempts (H1). Both honest relays served an old roster for 18 s (N-check-18). A liar that quit while its gateway was frozen went undetected, and had work 47.5 s after that lie.
  2. Six changes of model were planned, and the script spoilt the last four. While both models were prepared, 40 asks failed. Under `small`, 28 were accepted and charged, and got next to nothing (like N-pace-1). Also 30 second tries failed, some because the script retired their key.
  3. This was to tell the first run's crowding from a regression. `upgrade` failed nothing. Those of the 14 that were traced met three or more faults of gateways and the ledger's outage (N-check-11). Two were never answered, and one token had used its eight attempts (H1).
  4. Of the 60, 49 had no gateway for 80 s, and 11 met two or more outages (N-check-11). Under the dearer model 11 second tries ran out of time, and 17 tokens passed their bound (H2). In all, 21 questions were charged and never answered.
  5. The 3 met the lasting cut, and one lost its token (N-check-19). A closed token served a thief (N-check-8). Two thieves passed the bound, which was not traced.
  6. The browser did not start. All 35 were under way at the restore (N-check-12).
  7. The 16 met the cut (N-check-19), and two questions were charged twice. The second charges were later traced to the script, which retires the token key 23 s after the cut heals.
- Three short trials of the tools themselves, with 21 volunteers on overloaded cores, are not counted. In two of them, 10 and 13 accepted asks failed.

## The project's goals

| # | Promise | Judged by | 58be72e | 1a87b0b | e15d0f4 | d5fd883 | 9b8c12f | Latest verdict | Open bugs |
|---|---|---|---|---|---|---|---|---|---|
| B1 | Every answer a client receives matches the plaintext reference for that prompt and seed. | answer, `mpc/test_exactness.py`, `mpc/test_tampering.py`, `lab/test_collusion.py` | held | held | held | held | held | held for 5,157 texts, and 28 in a browser, with no colluders | X1 |
| B2 | A detected corruption causes an abort and a retry, never a wrong answer | answer, survival | held | broken | held | held | broken | held: 28 asks met a lying member, and none failed for it, nor for a lying gateway. One of them later met two outages, and failed | N-check-15, N-credit-2, H1 |
| B3 | After a full audit of logs and traffic, no single machine holds both a client's identity and any part of its prompt or output. | privacy, `lab/test_audit.py` | held | held | held | held | held | held for memory, disks and logs; traffic by tests only |  |
| B4 | Tokens stream in order, without gaps or duplicates, even across failovers | order | held | held | held | held | held | held |  |
| B5 | An accepted request finishes within 90 s or gets an explicit failure | ending | held | held | held | held | held | held; the longest took 89.0 s |  |
| B6 | Under overload new requests are refused at admission, with a retry hint | refusal, admission | broken | broken | broken | broken | broken | **broken**: 16 were neither accepted nor refused, each as both gateways, the power or the whole ledger were lost. All had a hint | O7, O8, N-pace-1 |
| B7 | They are never accepted and then silently dropped | ending | held | held | held | held | held | held |  |
| B8 | A charge or payout is saved only once a majority of replicas acknowledge it. | majority, durability | held | held | held | held | held | held | L3, L9, N-ledger-10 |
| B9 | Each request is charged at most once. | charge | broken | held | held | held | held | held for 4,758 questions; but 30 lost their paid token in a restore, and would have to pay again | N-meter-1, H1, N-credit-2, N-credit-3, N-credit-5, N-check-12, N-check-15, N-check-19, N-model-2, N-credit-7, N-clients-11 |
| B10 | Cheaters are excluded from new work within 30 s of detection. | cheater, staller | broken | broken | broken | held | held | held: 14 signing cheaters had their last work within 18.8 s of their first lie, and 3 unsigned ones and 6 forgers within 3 s | D9, N-check-1, N-check-2, N-disputes-8, N-check-16 |
| B11 | Identity and content travel through separate parties that share only a one-time token | `lab/test_audit.py`, `web/test_page.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| B12 | Every activation is additively shared, with MACs, across two hosts of different operators | seats, `mpc/test_noise.py`, `mpc/test_tampering.py` | not judged | held | held | held | held | held for the hosts' groups; the sharing by tests only | F2, N-trust-1 |
| B13 | Batching hides timing, adding at most 2 s. | `anonymity/test_linking.py`, `gateway/test_batching.py` | not judged | not judged | not judged | not judged | not judged | tests only | G9 |
| B14 | An answer survives losing a share-holder in its middle | survival | held | held | held | held | held | held when it is the only fault | N-pace-4, N-check-19 |
| B15 | Cheaters are evicted before poisoning thousands of answers, and checking is no bottleneck | cheater | held | held | held | held | held | held; the cost of checking is unproven here | N-evidence-1, X3, N-check-16 |

## The robustness rule

| # | Promise | Judged by | 58be72e | 1a87b0b | e15d0f4 | d5fd883 | 9b8c12f | Latest verdict | Open bugs |
|---|---|---|---|---|---|---|---|---|---|
| R1 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | answer, survival, loss | broken | broken | broken | broken | broken | **broken**: none wrong, but 86 accepted asks failed: 46 with no gateway for 80 s, 30 in a restore, and 10 after two or more outages | H1, N-meter-1, N-check-11, N-check-12, N-credit-6, N-pace-4, N-check-15, N-check-19 |
| R2 | A node back with an old or empty disk catches up before it votes or answers | durability, roster | held | broken | held | held | held | held | L12, L9, N-check-1, N-registry-4, N-ledger-10, N-check-16 |
| R3 | Data confirmed as saved is never lost | durability | held | held | held | held | held | held | N-ledger-10, L3 |
| R4 | Data that cannot be replaced (keys, wallet, verdicts, evidence, amendments) is never lost | exclusion, amendment, `client/test_wallet.py` | held | broken | held | held | held | held | N-check-2, N-gate-1 |

## The documents

| # | Promise | Judged by | 58be72e | 1a87b0b | e15d0f4 | d5fd883 | 9b8c12f | Latest verdict | Open bugs |
|---|---|---|---|---|---|---|---|---|---|
| D1 | A refusal is free; it is reported only if the token is known to be uncharged | charge | held | held | held | held | held | held |  |
| D2 | A token yields at most its padded length plus 128, debited before it is sent, and nothing once closed. | yield, debit | held | broken | broken | broken | broken | **broken**: across a change of model, 18 tokens passed the bound, and one honest client read 566 where it is 428 | H2, K(c), N-check-8 |
| D3 | A committee is paid for every output token that left its gateway; nothing takes that back | payout | held | held | held | held | held | held | L3 |
| D4 | Retired keys' records add up exactly to payouts | payout | held | held | held | held | held | held |  |
| D5 | After a failure another try continues on the same credit; a page visit wastes at most one. | continuation, `web/test_page.py` | broken | broken | broken | broken | broken | **broken**: a restore voided the tokens of 30 asks. In the other runs, all 52 second tries of accepted asks went on with their own token, though 2 ran out of time | N-meter-1, H1, N-credit-2, N-credit-3, N-credit-5, N-check-12, N-check-15, N-clients-6, N-clients-8, N-check-19, N-model-2, N-credit-7, N-clients-11 |
| D6 | A question is offered to at most three committees, besides those the roster breaks, whatever a gateway does, and none below `min_operators`. | committees, `protocol/test_committees.py` | held | broken | broken | broken | held | held | C13 |
| D7 | A second opinion's committees share no operator; only common output shows; half of one is not called free | opinion, `client/test_client.py` | held | held | held | held | held | held for machines; operators by tests only |  |
| D8 | A group cannot overdraw; the issuer debits before signing; a repeated draw is free | credit, `issuer/test_issuer.py` | held | held | held | held | held | held |  |
| D9 | Answers go on if their gateway is lost, frozen, unreachable or alone lacks the ledger. | survival | broken | held | held | broken | held | **broken**: 10 long answers that lost a gateway ran out of time, each after a further outage | H1, N-credit-5, N-credit-6, N-check-11 |
| D10 | A ledger without majority for 15 s fails nothing with 20 s to spare; output waits meanwhile | survival | held | held | held | held | held | held when it is the only fault |  |
| D11 | One of two relays, one of two issuers, one of four registries may fail | survival, service | held | held | held | held | held | held | F8 |
| D12 | The ledger survives an empty or old disk. | durability | held | held | held | held | held | held | L8, N-ledger-10 |
| D13 | Answers go on after everything has lost power. | survival | broken | broken | broken | held | held | **broken**: 6 long answers failed, which had also met overload and both gateways' deaths | N-check-11 |
| D14 | No honest machine is evicted, unless two judges collude | eviction, suspension | held | held | held | held | held | held; but 3 honest machines were suspended, each with the unsigned liar that it had accused | N-check-1 |
| D15 | An evicted machine loses its work at once, stays out for good, and its operator adds no other | eviction, exclusion, `registry/test_removals.py` | held | broken | held | held | held | held; but output that had been finished before an eviction was still read 21 s after it | N-check-2, N-check-17 |
| D16 | One roster for each version; later versions only remove or separate; epochs never go back. | roster | held | held | held | held | held | held, also while one registry offered a roster that it alone had signed | N-registry-4 |
| D17 | One bad registry, even with a wrong clock, delays no epoch | roster | held | held | held | held | held | held | F8 |
| D18 | Output on which hosts differ is withheld; a liar that quits is still judged | answer, cheater | held | held | broken | held | held | held | N-evidence-1, X3, N-check-16 |
| D19 | One that never signs is separated from its victim, and suspended at six points | staller | held | broken | held | held | held | held | D9, N-check-1 |
| D20 | A view opens only on proof; no judge's group gets two; judges keep nothing | `judge/test_rulings.py`, `judge/test_panels.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D21 | Canaries convict two who forge together | `lab/test_collusion.py` | not judged | not judged | not judged | not judged | not judged | tests only | X3 |
| D22 | A relay cannot tell asking from idling: one size, every second | `anonymity/test_relay_view.py` | not judged | not judged | not judged | not judged | not judged | tests only | C13 |
| D23 | The launcher runs no changed or withdrawn page, and outlives amendments. | `web/test_launcher.py`, `protocol/test_launching.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D24 | A mirror that lies to its watchers is evicted | mirror | held | broken | held | held | held | held | N-check-2 |
| D25 | Under load a federation changes model, page, rules, groups and registries, and restarts every node, with no failed answer. | survival, `lab/test_upgrade.py` | broken | broken | broken | held | held | held for the model, the page, a rule and the restarts; groups and registries by tests only |  |
| D26 | An amendment is in force within five minutes. | amendment | held | held | held | held | held | held; 51 s at most | F8 |
| D27 | Questions under way keep their model | answer | held | held | held | held | held | held |  |
| D28 | No forged, replayed or forked amendment is followed; the office has no say | `protocol/test_amendments.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D29 | A trained model's answers equal the reference, through a killed host | answer, `web/test_another_model.py` | held | held | held | held | held | held; the killed host by tests only |  |
| D30 | A token key changes only when due, by a majority of issuers; the previous stays good | `issuer/test_rotation.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D31 | One lying judge of nine shields no cheater | cheater | held | held | held | held | held | held |  |
| D32 | A restored backup honours no spent token and keeps codes; a revoked code buys nothing | restore, revocation, `ops/test_apart.py` | not judged | held | held | held | held | held |  |
| D33 | A volunteer's limits are kept and remembered; Ctrl-C finishes its work first | `volunteer/test_limits.py`, `ops/test_apart.py` | not judged | not judged | not judged | not judged | not judged | tests only | D13, E4 |
| D34 | No single party learns more than padded lengths, or holds identity with token or committee; each sees only what the table lists | `lab/test_audit.py`, `bugs/second/test_exact_length.py` | not judged | not judged | not judged | not judged | not judged | tests only; **unproven** as a whole | N-clients-1 |
| D35 | One dishonest member passes a wrong token with chance at most 2^-40 | `mpc/test_tampering.py` | not judged | not judged | not judged | not judged | not judged | **unproven**: tests alter messages, and cannot show a bound |  |
| D36 | A member runs an envelope once; a restored disk reuses no seed | `volunteer/test_core.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D37 | The client gives up after 25 s if nothing can have been accepted, otherwise after 88 s | waiting | broken | held | held | broken | broken | **broken**: 190 ended over 90 s after they were sent, the last after 116 s. Of these, 101 showed a stolen token | N-check-7 |
| D38 | An attempt is counted once accepted; at most eight for a token; earlier ones get no more output | yield | held | held | held | held | broken | **broken**: 11 tokens had 9 to 16 attempts. Since the fix of O6, up to 16 that a member declined do not count. No token had more than 8 others | N-check-14 |
| D39 | A finished answer's record closes after 120 s; settling takes back only unsent output | charge | held | held | held | held | held | held, unless its gateway stops meanwhile: then the record stays open | N-check-8 |
| D40 | Admission takes only what can finish and retry once; retries that can finish are admitted | survival | broken | broken | broken | held | broken | **broken**: 2 second tries were refused as busy with over 50 s left, and admitted when it was too late | N-pace-1, N-check-11, N-check-15 |
| D41 | A volunteer unheard for 4 s is removed; a withdrawn one leaves within seconds; a new one works within five minutes | `registry/test_registries.py`, `ops/test_apart.py` | not judged | not judged | not judged | not judged | not judged | tests only | F8 |
| D42 | No operator is on both sides, holds two seats, or exceeds 5% of hosts or dealers | seats, `protocol/test_groups.py` | not judged | held | held | held | held | held for sides and seats; the shares by tests only | F2, N-trust-1 |
| D43 | Each role touches only its own ledger keys; a registry cannot read accounts | `ledger/test_rights.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D44 | No runbook fault makes an answer wrong or charges twice; its repairs work (wiped role, lost replica, `write-off`) | answer, charge, `ledger/test_recovery.py` | held | held | held | held | held | held for wiped roles; the repairs by tests only | L8, N-check-12 |
| D45 | A role stopped by a full disk starts again; `run` restarts any role; groups start in any order | death, `net/test_full_disk.py`, `ops/test_apart.py` | held | held | held | held | held | held for full disks; the rest by tests only |  |
| D46 | `status` exits 0 only if all is well | `ops/test_status.py`, `ops/test_apart.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D47 | `ask` exits 75 only at no cost; `serve` honours `seed`, `max_tokens`, `stop`, `stream`, listens locally, and continues a 502 on the same credit | `client/test_endpoint.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D48 | The page stores no question or answer; Hide, Stop and Quick exit work | `web/test_page.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D49 | Applications, bundles and amendments hold no secret; the office cannot read a question, invite, or change page, rule or token key | `ops/test_bundle.py` | not judged | not judged | not judged | not judged | not judged | tests only | F2 |
| D50 | A release speaks its protocol and the one before; a machine too old stops and says so | `protocol/test_amendments.py` | not judged | not judged | not judged | not judged | not judged | **unproven**: tried only with a simulated release, and neither 0.3.0 nor 0.4.0 speaks the protocol before its own |  |
| D51 | Loading refuses a model with an unprotected wire; an end token's position stays hidden | `mpc/test_any_model.py`, `client/test_blindness.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D52 | Metrics cannot time a question; our own bug never evicts a volunteer | `net/test_metrics.py`, `volunteer/test_core.py` | not judged | not judged | not judged | not judged | not judged | tests only |  |
| D53 | `make demo` and `make test` set themselves up; `down` stops every process; `trial` and `simulate` exit 1 if a promise broke. | `lab/test_demo.py`, `lab/test_life_cycle.py`, `lab/test_checker.py` | not judged | not judged | not judged | not judged | not judged | tests only | N-pace-3, X6, K(g) |
| D54 | Goals at the target: under 0.1% failed, under 1% refused, p99 60 s. | nothing | not judged | not judged | not judged | not judged | not judged | **unproven**: not run at that size since the fixes, and missed before them |  |

These bugs are open too, and are not assigned to one promise: N-admission-2, D8, N-disputes-3, N-disputes-2, N-disputes-1, N-disputes-7, N-disputes-6, N-admission-1, N-worker-1, F1, N-gate-2, N-pace-6, F7, N-ledger-6, L11, N-ledger-8.
The fixes of N-clients-5, N-wallet-1, N-disputes-4 and N-ledger-12 each leave a gap that no test shows.

## How they were tried

[The runs at full size](../../docs/RESULTS.md) judged promises 1, 3, 4 and 5 at 300 requests a second, with churn, cheaters, and the deaths of a gateway and the ledger's leader. They were made before the fixes of 0.3.0 and 0.4.0.

An independent review also records what real clients send and get back, and judges the record with [a checker of its own](../../docs/TESTING.md#the-outside-check). Its latest runs were on one machine, with 49 volunteers, every node in its own process, and 3 to 24 requests a second.
For 12 minutes it kills, freezes, cuts off, wipes and rewinds every role, among cheaters and stolen tokens. It adds a power cut, wrong clocks, full disks, starved processors and three amendments, two of which change the model.
A gateway, a relay, an issuer, a mirror, a judge and a registry each lie. Further acts bring the faults behind the bugs of 0.2.0.

**The last four runs, of release 0.4.0, did not pass, and nor has any earlier one.** No answer was wrong, no question was charged twice, and nothing saved was lost but by the restore of a backup.
In the whole schedule 10 of 3,280 requests were accepted and then failed, where 101 had at 0.2.0. Each was a long answer that met two or more outages (N-check-11), and its second try was answered on the same credit token. Every request was accepted or refused, but 36 ended over 90 s after they were sent.
In the further acts, 46 accepted requests failed with no gateway for 80 s, and a restore voided 30 paid answers. Another 16 were neither accepted nor refused, and a change of model took 18 credit tokens past their bound.
Three of the runs shared one machine, on separate cores. In the whole schedule, a fault in the lab kept the lying registry from serving any machine.
The fourth played the acts in which a registry lies, with that mended. None of its 606 requests failed but on a stolen token, and one of those ended after 91.4 s.
This entry has every run, and a verdict on each of the 73 promises made at 0.2.0. [The journal](liars-in-every-role.md) has the earlier runs, on 16 machines.

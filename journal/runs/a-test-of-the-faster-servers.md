# A test of the faster servers

**Status: holds** for the commits of 0.7.0 that it names.

An independent test of [pacing](../decisions/overload-at-the-front.md), [patches and the door](../decisions/registries-for-ten-thousand.md), [gateways that open by the load](../decisions/gateways-open-by-load.md) and [the ledger under load](../decisions/the-ledger-under-load.md), at d7270c8c. It read the code, and wrote a test that failed for each fault.

## What it found

| Fault | Cure |
|---|---|
| **Passing over slow pairs raised colluders' share of questions by default.** With 2 slow pairs among 20, each other pair got 1.11 times what the lottery gives it | It is now a gateway's setting, and off. The tenth is counted in pairs and not by weight, so with it on the gain can be a little more |
| Every welcome gave its turn at the door back. So one listed volunteer could shake hands with a gateway or a registry without end, where it had got 100 a second. A gateway with no idle time refuses all newcomers | A key is welcomed once a minute, and is otherwise paced like a stranger |
| Behind nginx, a slow reader of `/patch` held one of the relay's connections. All callers share those, so a stranger could have everyone refused | nginx buffers a patch as it does the roster |
| At 391c7342, a server let in only one caller for each 50 polls as soon as it slowed anybody. So one address's flood narrowed the door for all, and the test that forbade this had lost that case | Only if an address with few connections must wait too. The case is back |
| A relay's patch of 6 kB, compressed, held the Python client's loop for 0.35 s and took 60 MB. The relay chose when, so it could make one client's polls late. On the page, under Node, a patch took 0.59 s and at least 190 MB | A patch has at most 32,768 steps. Python refuses more at once, and the page at the cost of any false reply, which is 0.2 s and 60 MB |
| Two questions in one session took turns in all polls, also in those that stay at home. At a pace of 2, 4 or 6 s, one of them got none, in both clients | Only a poll that leaves is a turn |

The tests are in `tests/net/test_links.py`, `tests/net/test_queueing.py`, `tests/interop/test_nginx.py`, `tests/protocol/test_patches.py`, `tests/client/test_pace.py`, and the page's `patches.test.ts` and `turns.test.ts`.

## What held

All of this was read, beside its tests, unless a run is named.

| Question | Verdict |
|---|---|
| Can a pace or a refusal mark a client? | Not further than a delay could. Both clients skip a poll whatever it holds. A gateway can send a relay's clients to another by a pace, as it could by a late reply. Each relay is left only once, so the last can then hold a client at one poll in 6 s |
| Do both clients behave alike? | Yes, but that a session begun for `--now` obeys a pace without leaving, as it bears a slow relay. So its relay can tell it from one that hides |
| Does an answer survive a pace? | In rehearsals of 300 tokens at each pace, with and without a host's death, all 24 finished on one charge. A pace of 6 s cost 9 s, or 18 s with the death |
| Can a patch give another roster, or tell clients apart? | Its result must have the signed digest. A client's fallback shows which listing it held, which a relay could already find by certificates. Gateways and mirrors serve no patch |
| Can one registry open or close gateways? | The second highest vote counts, so it lies between honest ones. After a restart a registry has forgotten the hour's peak, so one liar beside it may close gateways until the load opens them again. Hosts must lie in over half of the pairs |
| Can two seats forge a glance? | No, three must agree. With an honest seat that is behind they can make it old, and a committee then starts on a spent ticket. It gives no output. Two cannot stall a start. They can send it into a block, but only if a block is just changing one of its keys |
| A false backup, or a stale read after one's own write? | Each piece is checked against a checkpoint that five signed, no older than the request. Reads still need five that agree. A watch begins from a revision that can only be too old |
| Did the cheaper handshake weaken anything? | No. The peer's key is still proved, and nothing is resumed |
| Does the intake make refusals cheaper? | Spent tokens still earn offers, and each now counts twice, so by at most a half. Anyone can skip the intake by asking as a retry, which uses time as it did before |

**Since taken out: the agent's shorter stay linked slightly more.** It stayed for a quarter of an hour whenever over 250 pairs worked. A gateway that filled the pairs once could make that so for an hour of a quiet day. In `tests/anonymity/days.py`, over 15 seeds of such a day, the best reader then names 5.30% of askers and not 5.21%, with a standard error of 0.04 on the difference. A really busy day was not measured.

**Not examined.** No real federation was run, and no lying seat. The share of askers linked was not measured under pacing, or with the relay's batches of 50 ms. Shorter idle polls had not landed.

## An independent check of the changed tests

It read the changed lines between 97f51aa9 and d7270c8c, and a few later ones, but for the engine's, the model's, `test_gaps_on_paper.py` and most of `tests/support`.

| Change | Verdict |
|---|---|
| Receipts are forged with two seats, and not four | As strict for the new rule: it is one short of enough, and three are shown to do. A receipt is 937 bytes for its longer nonce, still whatever its batch |
| "Accounts that do not add up" | `test_exports.py` refuses an old replica's. A seat's are taken on purpose |
| U-restores-1's old case | It passes with the office's last rows, and has a further case. The merge without those rows, after a fold, is no longer tried |
| `test_tabs.py` | Stricter on the second gateway and repeats. Its slack is a lot, which has doubled with the engine's |
| `test_left.py`, `test_tickets.py` and `test_model.py` on the total pay, and the planted bug | They follow the new rule exactly. **No test now says that one token pays for only one answer,** since it no longer does: 16 tickets can each be paid in full |
| `test_timetable.py` | Stricter: it has both sides of each threshold, and still a lying vote each way |
| `test_restart.py`, `test_probing.py`, `test_bursts.py`, `test_queueing.py` | As strict. A refused caller is still cut off if it will not wait |
| `test_intake.py` | Its bounds followed two changes of the constants, and are narrower in proportion |
| `test_backup.py`, `test_large_ledger.py`, `test_new_codes.py` | Each went with its code. The draws during a backup are no longer forced to fall inside it, which one checkpoint makes needless |
| The lab's checkers, the outside check and `ledger/test_faults.py` | As strict, by the new rule of pay |
| The tests that left `tests/bugs` | Each is in another file under its name, but K-4's two, for which `test_pay.py` has a case |
| `forgery.py` steers its unions to the types that are still missing | As strict: the same types must be covered, and other frames are drawn as before |
| `census.py` excuses `_Ending` and `Finding` | Right, since neither comes from a peer. A registry's file of findings does hold the addresses of homes that can be punched through, as its votes in the ledger already did |
| `test_dealers_clock.py` plants a leak of 12 or 16 times an exchange, and not 6 or 8 | An exchange takes half as long, so the leak is about as large. It was not run |

**PROMISES differs from ee594123's in three ways that the plan for this release did not allow.**

- D5 now says that a visit wastes no credit, since what it leaves goes back to the groups.
- D55 bounded the attempts that a token *starts*, and now those that it *gets output from*. Only "saved first" was to change. The changelog names only that.
- The head said that no promise may be dropped or weakened. It now adds "unless the changelog says so".

D30 also names another test.

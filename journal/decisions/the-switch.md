# The switch: the product on seven seats

**Status: holds.**

**The problem.** [The books](the-books.md), [the agreement](the-agreement.md) and the seats stood beside etcd, which every federation still ran. This entry tells how they took its place, which tests went with it, and [what is left](#what-is-left).

## Decisions

| Question | Choice | Why not the other way |
|---|---|---|
| Who makes the first checkpoint? | Each founder, from the genesis and the office's certificates. The bundle names its hash, and a founder refuses any other | If the office sent the file, it could put balances in it, or the row that lets a replica write |
| How does a caller learn the seats? | From `ledger-seats`, which the bundle carries, and then from the seats | Addresses in each role's settings needed a restart of every caller for each amendment. `StoreSettings` now has one field, and passes over the old one |
| What of stored bytes? | `Application.seat_key` and `Bundle.ledger_seats` are left out while they are empty. A new `Replica` has empty strings where etcd's addresses were. The other roles keep their ports, so 7401 to 7403 are unused | Each of those is hashed or signed |
| Does a seat keep its certificate? | Yes, to read and to ask how the seats are. It can write nothing | Its group needs one for `status` |
| Who is told a seat's standing? | The office and the seats' groups | It has the books' size, from which an issuer could count questions |
| What is `ledger-leader`? | The seat whose turn it is to propose, among those that serve | There is no leader |
| Where do the tests' two new seats go? | To two groups that only lent before | Two new groups would lend too, or judge, and change the odds and quorums that other tests count on |

## What the old tests found

Each of these passed on etcd and failed on the seats. All four were mended in the product.

- **A writer without a share still filled the journals.** Its calls were refused, but only inside blocks: 6.8 MB where the test allows 1 MiB. A seat now refuses such a writer's large calls at once, with no block. Two liars could still put one in later, so that refusal no longer proves that nothing was done.
- **Fifty writers of one key in one store took fifty blocks,** and ran out of time. A write now fails at once if the version that it expects was replaced while it waited.
- **A charge that was 30 s ahead was refused.** Seats tell their clocks in whole seconds, so their median was up to a second slow. A seat now goes by its own clock if that is within 2 s of it.
- **`Store.list` asked for the revision first,** on which seats often differ. A listing of one page now needs none.

**A wrong guess.** We expected a batch to raise the revision by exactly two, one for itself and one for its block. But a proposer that has yet to get a call proposes an empty block, so it is two or three. In seven batches that happened for sizes 0, 1 and 1,000 alike. It should be likelier for large ones, and any caller can count blocks.

## An idle federation

`up --volunteers 4`, the seven seats' processor time over two spans of 15 s. The machine had up to three times as many runnable processes as cores.

| | Cores, all seven |
|---|---|
| With registries that poll | 0.324, 0.333 |
| With registries that watch, and later changes of the seats, on a machine a third as crowded | 0.269, 0.269 |

The goal is 0.3. The two rows differ in more than the watch, so its own gain is not known.

Two gateways make 1.33 blocks a second even when nobody asks, since an empty batch must look like any other. Registries now watch their table while it stands still (`ledger/lookout.py`). The other polls stay: each registry lists the amendments once a second, and each issuer reads the codes and the ballots every 2 s. They are also how those roles know that they have a ledger.

## The known bugs

| Bug | The test that now passes |
|---|---|
| L3, the replica's part | `ledger/test_gate.py::test_a_replica_cannot_erase_a_charge`, and the two liars of `seats/test_calls.py` |
| L9 | `ledger/test_membership.py`: a former replica is no seat, even to a rewound one; no other key is believed at a seat's address |
| U-ledger-2 | `ledger/test_gate.py::test_a_write_that_only_the_gate_of_0_5_0_allows_is_not_applied` |
| L12, N-ledger-6, N-ledger-8, T-ledger-3 | `seats/test_old_faults.py`, whose tests name them |
| N-ledger-12 | `ledger/test_faults.py::test_a_ledger_grows_by_two_seats_under_load` |
| K-6 | No ledger has three seats. Its case, on seven, is `seats/test_disks.py::test_rewound_disks_beside_a_lost_journal_lose_no_write_silently` |
| K-7 | Still open, as three rewound disks with no witness, which [no ledger can notice](the-agreement.md#three-bad-disks-k-6-k-7) |

## The tests that went

| File in `tests/ledger` | It tested | Its faults are now in |
|---|---|---|
| `test_supervisor.py` (21) | etcd's recoveries, write-offs, alarms and log | `seats/test_disks.py` (rewound disks), `seats/test_faults.py` and `test_membership.py` (replaced seats), `seats/test_calls.py` (one owner of a folder) |
| `test_recovery.py` (13), `test_state.py` (14) | the supervisor's plan and records | `ledger/agreement/`, `seats/test_parts.py`. Five tested the readers of etcd's folders, which are now the upgrade's |
| `test_comparison.py` (31), `test_unchecked_copies.py` (2) | witnesses, and copies of a database that has no checksums | `seats/test_disks.py` (each damaged part; books that differ), `seats/test_old_faults.py` (rot beside two that are far behind), `ledger/books/test_copies.py` |
| `test_bad_disks.py` (14), `test_repairs.py` (12) | bad disks under the supervisor | `seats/test_disks.py`, `seats/test_old_faults.py`, `test_faults.py`. **Two have no counterpart:** a log that gives read errors, and a ledger that takes over a minute to load |
| `test_slow_disks.py` (3) | moving etcd's lead | `seats/test_disks.py` (two stalled disks), `seats/test_old_faults.py` (seven slow ones) |
| `test_proposer.py` (6), `test_peer_gate.py` (2), `test_rotation_of_calls.py` (3) | padding etcd's log, its peers' port, and trying one replica after another | Nothing: a caller asks all seats at once |

| Single test | Why, or its counterpart |
|---|---|
| `test_gate.py`: writing takes room only while etcd keeps the history; the log keeps to a mean size | `books/test_calls.py`: a writer that has used its share waits |
| `test_gaps_on_paper.py`: six on certificates and diverted calls | The last five of `test_membership.py` |
| `test_membership.py`: an amendment that met a full disk | It is in the books, which take a whole block back |
| `test_accounts.py`: a client cannot pass for a replica | `seats/test_calls.py`: a seat's certificate without its key |
| `test_vetting.py`: made-up keys do not have the rosters read again | The books read no roster to vet a charge |
| `test_clock.py`: it goes by the middle clock | That clock is gone. The file's other test stays, and `seats/test_faults.py` has wrong clocks |
| `test_faults.py`: the nine faults on three seats | They run on seven |
| `test_rights.py`: a relay, in each case of "a key has one writer" | It gets no link at all, which one test shows |
| `lab/test_port_fuzz.py`: a replica's forged reports, records and sheets | A replica can write nothing. `seats/test_fuzz.py` fuzzes its messages, and `test_gate.py` has spoilt records |

**Tests that changed, for another to check.**

- `tests/support/folds.py` gives the product's `fold_slice` and `leave_stubs` their keys, in place of the searches that were deleted. So the tests that call it no longer test how keys are found. `ledger/books/test_members.py` does.
- The test of F2 makes a ledger for its forged genesis too, or founders would refuse it for that alone.
- The ledger's fuzzer makes plain messages, ten at a time, with the same seed and count.
- Where two replicas of three were killed or paused, three of seven are.
- "The revision does not tell whether a batch was empty" now counts the batch's revisions, and not the blocks'.
- `test_gate.py` and `test_one_bad_write.py` weigh the rows that a listing gives, and not etcd's file.

## What is left

[The upgrade and restores](the-upgrade-and-restores-on-seats.md) and [the receipts](working-on-trust.md) have entries of their own, with their own tests and gaps. [A later entry](the-ledger-under-load.md) takes up items 2, 4, 5, 6, 8 and 9.

1. **Run the whole suite,** which has never run on the seats, and record its costs. The table below says what has. One test fails: `base/test_every_decoder.py` makes no input of the shape of `ledger.etcd.exports._decode_head`.
2. **`blindpair/ledger/` has about 8,900 lines, where the goal was under 6,800.** The seats, the books, the agreement and their callers take about 5,000, where the earlier study expected 2,000. No dead code was found.
3. **The outside check has not run.** Its schedule now has 20 machines, and no act has a lying replica. It has lost its last step, in which a replica retired the token keys so that the payouts could be checked: a replica can no longer write. An amendment [now does that](pay-by-the-hosts-counts.md#what-was-run), and one small act has passed.
4. **No bench was run:** `registry`, `upgrade`, `federation` and `ledger` were only made to fit. Nor was the baseline, so "no start waits over 2 s" is not shown for a federation. RESULTS has etcd's figures outside its section on the ledger.
5. **Two disk faults have no test:** a journal that gives read errors, and a ledger that takes over a minute to load.
6. **Any caller can count blocks,** and a large batch may take one more. Nobody has measured what an issuer learns by that. The linking attacker watches only what a caller may list.
7. In a fleet, each machine looks for `ledger-leader` by itself. A block between their looks gives two victims, or none.
8. An office on a home line gets each page of a listing from all seven seats. The test gives each seat a line of its own.
9. `Accounts.raise_floor` serves only tests. The office's two authorities could be one.

| Files under `tests/`, less `test_` | Which |
|---|---|
| Passed, with receipts and the new restore merged (245) | `anonymity`: days, large; `base`: base; `bugs/federation`: http_ports, lying_office, signing_on_a_full_disk, whose_keys; `bugs/history`: known_amendments; `bugs`: found_in_core, found_in_devices, found_in_office, found_in_operators, found_in_record, found_in_trials, open_asks, open_charges, open_committees, open_credit, open_federation, open_leaks, open_operators, open_page, open_sealing_keys, open_second_tries; `client`: admission_and_deadline, book, downloads, errors_between_processes, every_token_is_checked, exact_length, failures_without_a_hint, fragments, going_offline, hiding, keepsakes, lanes, leaving, lost_tokens, mirror_follows, models, new_code, one_relay, openai, parts, patience, paused_caller, paying_once, replay, serve_truly, serve_waits, session, shared_computer, shared_connection, small_groups, turns, unanswered, undone_model, version, whole_questions; `cover`: allowance, canaries, pacing, phrases, questions; `gateway`: acceptance, bad_machines, bad_record, batching, deaths, detections, disputes, failover, forwarders, fragments, free_flood, kept_verdict, lasting_cut, left, lossy_paths, lost_answers, lost_gateways, new_model, offers, one_token, open_bugs, partial_cuts, pipe, real_seats, rests, served, server, shut_out, slow_pairs, stranded_answers, tickets, volunteer_cost, what_a_job_needs; `issuer`: damaged_codes, signed_revocations; `judge`: canary, dropped_cases, late_conflict, own_judge, panels, rulings, second_conflict, slow_dealer_verdict, slow_verdicts, waiting; `lab`: audit_search, checker, demo, fleet_parts, import, internet, liars, lying_ledger, odds, overdue, real_federation, resting, service, thief, training, wire; `ledger/agreement`: catching_up, messages; `ledger/books`: calls, copies, huge_sums, members, stamps; `ledger`: gaps_on_paper, membership, rights, stubs, taken_port, vetting; `mirror`: editions, watcher; `net`: bursts, calls, files, follower, full_disk, http, letters, links, metrics, queueing, resets, sealing_keys, slots; `ops`: backup_files, broken_pipe, daily_backups, limits, old_age, power_cut, read_only, repeats, review, rules, second_commands, status; `protocol`: amendments, any_order, bhttp, changes, committees, directory, draw, groups, hidden_hosts, hpke, keyring, launching, life_of_a_request, log, ohttp, polls, progress, question, receipts, revocation, roster, standing, stored, tickets, tokens; `registry`: agreement, archive, caps, coming_back, hidden_verdict, liar, lying_registry_on_paper, one_group, ordering, pace_of_amendments, peers, removals, restarts, returning_services, timetable, upgraded, wrong_clocks; `relay`: batches, relay; `seats`: calls, changes, disks, faults, fetching, fuzz, greed, lies, old_faults, parts, quorum; `suite`: nearest, schedule; `.`: audit_path, documents, subnets; `tools`: attacks, outside_check, record; `volunteer`: change_of_model, core, dead_links, dealers_clock, denials, flood_costs, hidden, lent_cores, limits, means, node, own_delays, pace, quiet_cheaters, room, slow_dealer, threads |
| Passed before those were merged, or between them (49) | `anonymity`: curious; `bugs/federation`: amended_while_down, stale_handover, stuck_amendment; `bugs/ledger`: issuers_and_wallet, one_bad_disk_too_many; `bugs`: found_in_seals, open_books, open_promises; `client`: blindness, wallet; `gateway`: network; `issuer`: issuer, new_codes, rotation, signed_draws; `lab`: audit, changing_keys, life_cycle, main_job, port_fuzz, simulation, trial_faults; `ledger`: clock, faults, federation, full_ledger, model, one_bad_write, payroll, retired_keys, returns; `mirror`: mirrors; `ops`: apart, deploy, founding, probes, safe_defaults; `registry`: amended, catching_up, escapes, flood, handover, never_back, registries, registry_takes_over, seconding, shelf; `web`: launcher |
| Had failures, which were mended and passed when run alone (7) | `lab`: fleet, workload; `ledger`: accounts, gate, large_ledger; `ops`: bundle, unapproved |
| Only a part was run, and passed (3) | `bugs/ledger`: whole_federation; `lab`: restart, trial_recovery |
| Failed (1) | `base`: every_decoder |
| Not run for this entry: they start a ledger or a federation, or are new (52) | `anonymity`: clients, relay_view; `bugs/federation`: registry_port, upgrading_guide; `bugs/history`: trial_clock; `bugs/ledger`: missed_revocation; `client`: both_sides, colluders, credit, endpoint, hangs, library, library_cut, long_prompts, wallet_keeps_its_tokens; `cover`: node; `gateway`: killed_gateways, starting_early, stopping, workers; `interop`: network; `lab`: cheaters, collusion, cover, every_port, homes, sizing, trial_load, trial_model, upgrade; `ledger`: backup, exports, office, old_accounts, restore_of_doubtful_copies, salvage; `ops`: all_dealers, misdescribed_model, old_files, upgrade, upgrade_from_protocol_6; `registry`: probes_stay_outdoors, probing; `volunteer`: trust, two_dealers; `web`: another_model, changed_page, faults, page, replay, screens, staged |
| Not run: they start neither (66) | All the others. `lab/test_staged.py`, `lab/test_tickets.py` and `gateway/test_admission.py` matter most, since the simulator's schedules have changed |

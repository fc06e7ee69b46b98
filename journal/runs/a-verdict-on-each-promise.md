# A verdict on each of 144 promises

**Status: superseded.** It is of code from before 0.7.0.

An independent reading of b2b8c582 listed 22 promises of the project's goals, and 122 of its documents. This review judged them on 0.6.0: **76 are kept, 60 are broken, and 8 are unchecked.**

- *Broken* names [open bugs](../../docs/KNOWN-ISSUES.md), however rare, and whatever the run showed.
- *Kept* names a rule that held in [the whole run of b6a51a88](the-records-of-0-6-0.md), which had 3,269 asks, or a test. Each test was read for this table, and not run for it. Most promises have several clauses, and the evidence may not cover all of them. The larger gaps are noted.
- *Unchecked* has neither.

That run had no restore, no browser and no answer in parts. Later runs are not judged here.

| Promise | In short | Verdict | By |
|---|---|---|---|
| brief-1 | Answers equal the reference | **broken** | K-2. The rule "all text equals the reference" held |
| brief-2 | Corruption causes a retry | **broken** | N-pace-4, K-30, T-record-13. No answer was wrong |
| brief-3 | No machine holds identity and content | kept | rule "no prompt or answer is in any node"; `lab/test_audit.py::test_nothing_leaks_through_a_dispute_and_a_failover` |
| brief-4 | Tokens come in order | kept | rule "no gap or duplicate" |
| brief-5 | An end within 90 s | kept | rule "an end within 90 s of the first acceptance" |
| brief-6 | Overload is refused at admission | **broken** | N-offers-1, K-31. The rule "an ask that is not accepted is refused, with a hint" held |
| brief-7 | Nothing is dropped in silence | kept | rule "every ask ends with an answer or a stated error" |
| brief-8 | Saved by a majority, and not lost | **broken** | L3, L9, K-6, K-7. The rule "nothing saved goes back" held |
| brief-9 | Charged at most once | **broken** | N-credit-3, K-11, T-record-4. The rule "one charge for each request" held |
| brief-10 | Cheaters are out in 30 s | **broken** | K-30, D9, K-33, T-answers-15. In the run, 4 of 6 forgers that a device caught kept working |
| brief-11 | Separate parties | kept | `web/test_page.py::test_a_launched_page_calls_only_the_identity_side`; `lab/test_audit.py::test_nothing_leaks_through_a_dispute_and_a_failover` |
| brief-12 | Shares on two operators' hosts | **broken** | F2, N-trust-1. The rule "a committee is of four groups" held |
| brief-13 | One cheater is detected | kept | `mpc/test_tampering.py::test_no_wrong_token_is_released`; rule "only two cheaters get past the MACs" |
| brief-14 | Batching hides arrivals | **broken** | N-link-1, K-14 |
| brief-15 | Batching adds at most 2 s | **broken** | G9. In the run, 30 of 2,320 waited longer |
| brief-16 | An answer outlives a share-holder | **broken** | N-check-11, N-check-19, N-pace-4, U-tally-4. In the run, 13 of 2,083 failed |
| brief-17 | Cheaters are evicted early | **broken** | N-evidence-1, X3, K-33, K-21. The rule "a liar gets no work 30 s after its first lie" held |
| brief-18 | Checking is no bottleneck | unchecked | Only a benchmark measures it |
| brief-19 | 300 requests a second | unchecked | No run at that size since 0.2.0 |
| brief-20 | Nobody links who to what | **broken** | K-12, K-14, N-link-1, T-clients-17, T-user-5 |
| brief-21 | Exact results of a small model | kept | `mpc/test_exactness.py::test_the_main_job` |
| brief-22 | Written in Python | unchecked | No test. By reading, only the engine's kernel is native |
| doc-1 | 2^-40, and no unchecked token | kept | `mpc/test_tampering.py::test_no_wrong_token_is_released`; `mpc/test_lots.py::test_a_lie_in_any_exchange_stops_the_whole_lot_and_convicts_only_the_liar`. The figure itself is only argued |
| doc-2 | Every token is replayed | kept | rule "all text equals the reference"; `client/test_replay.py::test_the_device_supplies_nothing_and_names_no_fourth_committee` |
| doc-3 | The replay supplies nothing | kept | rule "only two cheaters get past the MACs"; `client/test_replay.py::test_the_device_supplies_nothing_and_names_no_fourth_committee` |
| doc-4 | A large model gets a second opinion | **broken** | U-eased-4 |
| doc-5 | Second opinions share no operator | kept | rule "the halves of a second opinion share no operator"; rule "a refusal is free" |
| doc-6 | A prompt and seed give one answer | kept | rule "all text equals the reference" |
| doc-7 | A trained model is exact | kept | `web/test_another_model.py::test_the_page_equals_the_reference_through_a_killed_host` |
| doc-8 | A question keeps its model | kept | rule "all text equals the reference, under one model" |
| doc-9 | A second try under a new model | kept | `client/test_second_try.py::test_after_a_change_of_model`; `client/test_undone_model.py::test_it_is_answered_by_the_first_model_on_its_first_credit` |
| doc-10 | The models of 0.4.0 | kept | `model/test_reference.py::test_the_files_of_0_4_0_answer_as_that_release_did` |
| doc-11 | Another committee goes on | **broken** | N-pace-4, N-check-19, U-tally-4, U-offers-1, K-26 |
| doc-12 | Answers outlive their gateway | **broken** | N-check-11, T-answers-6 |
| doc-13 | 15 s without a ledger | kept | `lab/test_staged.py::test_a_short_outage_of_the_ledger_fails_nothing`. Longer ones are U-record-3 |
| doc-14 | One of each service may fail | **broken** | N-registry-5, K-24 |
| doc-15 | Answers outlive a power cut | **broken** | N-check-11 |
| doc-16 | 25 s, 45 s and 88 s, with hints | kept | rule "refused in 25 s, or accepted or paused in 45 s". The pause comes a second later, at 89 s (N-check-7) |
| doc-17 | A client gives up in 88 s | **broken** | N-check-7. In the run, 22 of 3,006 took longer |
| doc-18 | Only what fits is admitted | **broken** | K-31, N-offers-1, K-35 |
| doc-19 | Retries go first | **broken** | U-offers-1 |
| doc-20 | A slow volunteer harms only its own | kept | `gateway/test_admission.py::test_one_slow_pair_closes_the_gateway_to_nobody`; `gateway/test_admission.py::test_hosts_that_boast_get_no_question_that_would_have_gone_to_others` |
| doc-21 | At most 7 parts, told first | kept | `client/test_parts.py::test_each_part_is_accepted_by_itself_and_the_asker_is_told_before_the_charge`; `client/test_parts.py::test_a_usual_answer_is_never_split_nor_any_into_more_parts_than_have_tickets` |
| doc-22 | Each part has its own time | kept | `lab/test_tickets.py::test_a_long_answer_comes_in_parts_on_one_token`. It has no forgotten epoch |
| doc-23 | Parts can be declined for free | kept | `client/test_parts.py::test_an_asker_who_wants_to_choose_is_refused_for_free_with_both_choices` |
| doc-24 | Prompts of 6,144 bytes | **broken** | K-38, U-tally-4 |
| doc-25 | Clients say what the model misses | kept | `client/test_telling.py::test_the_asker_hears_of_what_the_model_cannot_take_in`. That is Python's client only |
| doc-26 | An overloaded server serves the rest | kept | `net/test_queueing.py::test_a_flood_loses_only_its_own_requests_and_is_soon_forgotten`; `net/test_queueing.py::test_a_caller_that_waited_too_long_is_told_so_and_loses_its_connection` |
| doc-27 | A port's limits | kept | `net/test_http.py::test_one_address_has_a_limit_of_its_own`. It tries a limit of one, and not those on memory |
| doc-28 | A refusal is free | kept | rule "a refusal is free"; `lab/test_tickets.py::test_no_swindle_costs_an_answer_or_a_second_token` |
| doc-29 | One credit buys one answer | **broken** | K-19, N-credit-3, N-wallet-3 |
| doc-30 | Asking again uses the same credit | **broken** | T-record-4, N-clients-8. The rule "a second try keeps a token that the ledger saw" held |
| doc-31 | An hour to go on | **broken** | N-credit-3 |
| doc-32 | Ctrl-C takes back, or keeps | kept | `client/test_shared_connection.py::test_an_interrupt_takes_a_waiting_question_back`; `client/test_agent.py::test_an_answer_whose_reader_left_is_kept_for_one_who_asks_for_that_very_answer` |
| doc-33 | A program that retries pays once | kept | `client/test_serve_again.py::test_a_program_that_times_out_and_retries_pays_once` |
| doc-34 | The page goes on, and wastes one at most | kept | `web/test_page.py::test_trying_again_continues_the_answer_on_the_same_token`; `web/test_page.py::test_five_sign_ins_and_one_question_waste_one_credit_each_at_most` |
| doc-35 | Tickets bound a token | **broken** | K-10, U-record-4. The rule "output comes only on a saved ticket" held |
| doc-36 | Nothing uses an answer up | **broken** | K-26. The rule "no ticket is saved before it opens" held |
| doc-37 | A seen token serves one question | **broken** | N-wallet-3, K-16. The rule "no token serves two questions" held |
| doc-38 | No group overdraws | **broken** | L3. The rule "no group overdraws" held |
| doc-39 | An issuer's statuses | kept | `issuer/test_issuer.py::test_bad_requests_get_a_clear_status_and_cost_nothing`; `issuer/test_issuer.py::test_racing_draws_never_overdraw_a_group` |
| doc-40 | A revoked code draws nothing | kept | `bugs/ledger/test_missed_revocation.py::test_an_issuer_that_missed_a_revocation_sells_nothing_to_that_code` |
| doc-41 | A repeated grant counts once | kept | `ledger/test_office.py::test_a_grant_that_was_reported_as_failed_is_not_doubled` |
| doc-42 | A committee is paid for what it gave | **broken** | K-4, K-10, L3. In the run, thieves left 151 of 2,165 short |
| doc-43 | Records add up to the payouts | kept | `ledger/test_accounts.py::test_a_retired_epoch_folds_into_totals_and_stays_spent`. The outside check agrees. The second checker did not, as it knew nothing of receipts |
| doc-44 | A token lasts until the second change | **broken** | U-eased-6 |
| doc-45 | A key's last day, and its retirement | kept | `client/test_wallet.py::test_no_question_starts_under_a_key_in_its_last_day`; `ledger/test_retired_keys.py::test_a_charged_token_keeps_its_tickets_until_it_is_folded` |
| doc-46 | Amendments void no token | kept | `issuer/test_rotation.py::test_an_amendment_brings_one_rotation_forward_and_voids_no_token`. It tries one of the three cases |
| doc-47 | One write for each attempt | kept | `lab/test_tickets.py::test_a_thief_gets_exactly_seven_answers_in_90_s_at_one_write_each` |
| doc-48 | One party learns only lengths | **broken** | F2, N-trust-1, K-23 |
| doc-49 | No party has identity and token | **broken** | F2, N-trust-1, N-clients-1 |
| doc-50 | Three committees | **broken** | C13. The rule "three committees" held |
| doc-51 | Nothing is asked below the floors | kept | `protocol/test_committees.py::test_a_roster_thinned_below_the_floor_has_no_committees` |
| doc-52 | Four groups, and none on both sides | **broken** | F2, N-trust-1. The rule "a committee is of four groups" held |
| doc-53 | Polls are alike | **broken** | K-22 |
| doc-54 | No reply makes a client call out | unchecked | No test of the whole was found |
| doc-55 | A first question waits | kept | `client/test_hiding.py::test_the_wait_is_drawn_from_its_whole_span`; `client/test_hiding.py::test_by_default_a_question_waits_and_says_so_and_now_skips_that` |
| doc-56 | No write follows a poll | **broken** | N-link-1, N-tickets-3 |
| doc-57 | An envelope runs once | kept | `volunteer/test_core.py::test_no_envelope_runs_twice_even_after_a_restart` |
| doc-58 | A view opens only on proof | **broken** | K-17, N-evidence-1 |
| doc-59 | No unprotected wire, and a hidden end | kept | `mpc/test_any_model.py::test_a_random_model_is_refused_or_exact`; `web/test_another_model.py::test_the_page_equals_the_reference_through_a_killed_host` |
| doc-60 | Metrics time nothing | kept | `net/test_metrics.py::test_counters_show_in_tens_and_a_rare_label_not_at_all`; `net/test_metrics.py::test_scraping_faster_shows_nothing_new` |
| doc-61 | No question reaches the disk | **broken** | K-23. Only by swapping |
| doc-62 | One agent for each folder | kept | `client/test_agent.py::test_a_killed_agent_locks_nobody_out_and_leaves_no_process`; `client/test_agent.py::test_a_folder_that_others_can_change_is_not_used`; `client/test_agent.py::test_the_agent_follows_a_folder_that_is_moved` |
| doc-63 | `serve` refuses others | kept | `client/test_endpoint.py::test_a_web_page_cannot_ask`; `client/test_endpoint.py::test_only_the_owners_programs_can_ask_and_any_key_will_do` |
| doc-64 | The page stores nothing | kept | `web/test_page.py::test_the_quick_exit_leaves_nothing`. It does not try Hide or Stop |
| doc-65 | Only an endorsed page runs | **broken** | K-2 |
| doc-66 | A launcher keeps to one mirror | kept | `web/test_former_mirror.py::test_whoever_has_called_one_is_told_to_replace_the_file` |
| doc-67 | Under ten groups is a pilot | kept | `ops/test_safe_defaults.py::test_nine_lending_groups_make_only_a_pilot`; `ops/test_safe_defaults.py::test_an_amendment_that_leaves_fewer_than_ten_must_make_a_pilot` |
| doc-68 | A relay builds each response | kept | `relay/test_relay.py::test_only_ciphertext_crosses_and_nothing_is_logged` |
| doc-69 | The odds are as published | **broken** | K-15, K-17, K-18, N-disputes-1 |
| doc-70 | The two clients match | kept | `web/test_build.py::test_the_vectors_are_what_the_python_client_does_now`; `web/test_build.py::test_the_web_client_does_the_same` |
| doc-71 | The C takes constant time | kept | `mpc/test_constant_time.py::test_valgrind_finds_no_secret_in_a_branch_or_an_address` |
| doc-72 | No honest machine is evicted | kept | rule "only cheaters are evicted"; `volunteer/test_core.py::test_our_own_bug_costs_one_request_and_blames_nobody` |
| doc-73 | A seat for each honest rest | **broken** | K-34, N-disputes-2 |
| doc-74 | An unsigned liar rests at once | **broken** | D9, T-answers-15. The rule "a liar gets no work 30 s after its first lie" held |
| doc-75 | A signed lie evicts | **broken** | K-33, N-evidence-1, X3 |
| doc-76 | Those who are out get no work | kept | rule "only cheaters are evicted, and they stay out"; rule "a liar gets no work 30 s after its first lie" |
| doc-77 | Nothing else ends a rest | **broken** | K-34 |
| doc-78 | A rest ends within the hour | **broken** | U-eased-5, D8 |
| doc-79 | Canaries convict forgers | **broken** | K-21, X3. The rule "a forger gets no work 30 s after a canary caught it" held |
| doc-80 | One judge shields nobody | kept | `judge/test_node.py::test_one_lying_judge_shields_no_cheater` |
| doc-81 | A lying mirror is evicted | kept | `mirror/test_mirrors.py::test_a_mirror_that_lies_now_and_then_is_removed_and_stays_out` |
| doc-82 | Two bad disks need no operator | **broken** | N-ledger-6, T-ledger-3. The rule "nothing saved goes back" held |
| doc-83 | Three of five serve | **broken** | N-ledger-8, T-ledger-3 |
| doc-84 | A replica catches up first | **broken** | L12, N-ledger-6 |
| doc-85 | Three bad disks stop it | kept | `ledger/test_bad_disks.py::test_three_bad_disks_stop_it_and_it_says_why`. Those that are not known to be bad are K-7 |
| doc-86 | The furthest log leads | kept | `ledger/test_recovery.py::test_no_schedule_loses_a_saved_entry_or_stops_recovery`. On made-up disks |
| doc-87 | A full ledger recovers | kept | `ledger/test_full_ledger.py::test_a_crowded_ledger_makes_room_by_itself_and_voids_no_token`. It no longer sheds a key |
| doc-88 | Each role keeps to its keys | **broken** | L3, L9, N-gate-1 |
| doc-89 | Nobody can swell the log | kept | `ledger/test_gate.py::test_writes_that_fail_cannot_fill_the_log`. With a smaller quota |
| doc-90 | A backup holds everything | kept | `ledger/test_backup.py::test_every_kind_that_is_backed_up_comes_back`; `ledger/test_office.py::test_the_last_backup_of_another_ledger_outlasts_the_daily_ones` |
| doc-91 | Wallets outlive a restore | kept | `ledger/test_federation.py::test_an_unfinished_answer_and_a_wallet_outlive_a_restore` |
| doc-92 | So do codes | kept | `ledger/test_office.py::test_a_restore_keeps_the_codes_made_and_revoked_since_the_backup` |
| doc-93 | Rosters and the audit after a restore | kept | `ledger/test_federation.py::test_an_unfinished_answer_and_a_wallet_outlive_a_restore`; `ledger/test_backup.py::test_the_audit_allows_for_the_draws_that_a_restore_lacks_and_no_more` |
| doc-94 | At worst refusals, and repairs work | **broken** | N-check-11, U-record-3, U-restores-1, T-operators-13, U-office-4 |
| doc-95 | One roster for each version | **broken** | N-registry-4. The rule "one roster for each version" held |
| doc-96 | One registry delays no roster | **broken** | N-registry-5 |
| doc-97 | A restarted registry catches up | kept | `registry/test_catching_up.py::test_a_wiped_and_a_rewound_registry_list_nobody_that_was_out`. It restarts no service |
| doc-98 | Volunteers come and go in time | **broken** | N-registry-5, K-25 |
| doc-99 | Amendments fail no answer | kept | `lab/test_upgrade.py::test_everything_changes_and_no_answer_fails` |
| doc-100 | An amendment takes five minutes | kept | rule "an amendment is in force within five minutes" |
| doc-101 | No forged amendment | kept | `protocol/test_amendments.py::test_only_a_genuine_chain_is_followed`; `protocol/test_amendments.py::test_no_single_group_can_pass_an_amendment_or_fork_the_chain` |
| doc-102 | The office has no say | **broken** | F2 |
| doc-103 | `group accept` refuses a wrong bundle | kept | `ops/test_bundle.py::test_a_group_refuses_a_bundle_that_is_not_right`. It does not try cover's phrases |
| doc-104 | `run` restarts roles | kept | `ops/test_apart.py::test_a_role_that_dies_is_missed_at_once_and_started_again`. In the run no node stayed down, but a relay logged an exception |
| doc-105 | A gateway finishes its answers | kept | `gateway/test_stopping.py::test_real_gateways_finish_the_answer_in_hand_and_then_end` |
| doc-106 | `status` tells the truth | kept | `ops/test_probes.py::test_a_gateway_and_an_issuer_that_run_without_the_ledger_are_named`; `lab/test_restart.py::test_a_stopped_network_starts_again_with_its_accounts_and_keys` |
| doc-107 | A volunteer's limits | **broken** | K-37 |
| doc-108 | What 0.4.0 stored works | **broken** | K-11 |
| doc-109 | The ledger grows while it serves | kept | `ops/test_upgrade.py::test_it_grows_to_five_under_load` |
| doc-110 | Old releases | **broken** | K-39 |
| doc-111 | Systemd and alerts | unchecked | Alerts have a test, but the units are only read by one |
| doc-112 | `ask`'s exit codes | kept | `client/test_credit.py::test_a_run_that_costs_a_credit_does_not_exit_as_bad_input`; `client/test_long_prompts.py::test_the_command_takes_the_longest_prompt_and_says_how_much_to_cut`; `client/test_credit.py::test_runs_of_ask_share_three_committees_and_hold_up_no_other_question` |
| doc-113 | The library's errors | kept | `client/test_library.py::test_an_option_that_cannot_be_sent_is_bad_input_and_ends_nothing`; rule "every ask ends with an answer or a stated error" |
| doc-114 | `serve`'s parameters | kept | `client/test_endpoint.py::test_a_stop_cuts_the_reference_and_what_is_ignored_is_named`; `client/test_endpoint.py::test_overload_is_429_with_a_hint` |
| doc-115 | `serve` drops no message | kept | `client/test_endpoint.py::test_a_chat_that_does_not_fit_is_refused_and_loses_no_message` |
| doc-116 | `sign-in` | kept | `client/test_credit.py::test_signing_in_again_tries_the_code`; `client/test_credit.py::test_an_old_card_undoes_no_amendment`; `client/test_credit.py::test_another_federations_card_is_refused_and_costs_nothing` |
| doc-117 | The lab's commands tell the truth | **broken** | N-pace-3, X6 |
| doc-118 | `up` restarts and upgrades | kept | `lab/test_restart.py::test_a_stopped_network_starts_again_with_its_accounts_and_keys`; `lab/test_restart.py::test_a_network_of_the_last_release_is_upgraded_with_its_verdicts_and_pardons`. It names a taken port, but cannot start (K-29) |
| doc-119 | `import` and `train` | unchecked | Their tests on real libraries skip without PyTorch |
| doc-120 | The goals at the target | unchecked | No run at that size since 0.2.0 |
| doc-121 | Each known issue has a test, and none is a wrong answer | **broken** | K-2. Some have no test |
| doc-122 | The outside check excuses no charge | unchecked | By reading, its rule on charges has no excuse. No planted fault tries one across a restore |

# No second opinions

**Status: holds.**

**The problem.** A second opinion asked two committees, for two credits, and showed only what both gave. It dates from before the device replayed each token. Since then it has added nothing:
the replay rejects every wrong token, while two pairs of colluders could forge both opinions alike (K-1). It still showed the question to four more machines, and it kept two bugs open.
An earlier study of the open bugs' causes found that.

| Option | Outcome |
|---|---|
| Keep it, with a fourth committee as a spare | It would end T-record-13, and raise the published odds of being read |
| Keep it only for models that are too large to replay | That was 0.5.0, and K-1 |
| **Remove it** | Chosen. A question is one request on one credit token. Promises D7 and D73 are withdrawn |

Only the last was built. No message between machines changed, since a gateway never knew that two requests belonged together. The page had offered none since 0.6.0.

**What stays.** We expected to shorten three of the gateway's waits, whose comments cited second opinions. But a hurried question can still share a session's polls with another, and so have only every other poll.

**What 0.6.0 left.** A killed agent's paid question is in the kernel's keyring, in a form that had room for two books. It is still read. Each half of a second opinion becomes an ordinary paid question, so both credits buy an answer.
`test_what_0_6_0_left_goes_on_with_its_credits` shows both.

## The tests that went

| Test | What it tested, which is gone |
|---|---|
| `client/test_spare_of_two_opinions.py`, both tests | Drawing a spare committee clear of both halves. One was T-record-13's expected failure |
| `client/test_stranded_opinion.py`, all three | Barring one half's operators from the other. One was N-clients-8's expected failure |
| `test_the_committees_of_a_second_opinion_share_no_operator`, `test_eight_volunteers_are_nearly_always_enough_for_a_second_opinion`, `test_a_second_opinion_takes_two_tokens_and_two_separate_committees`, `test_without_a_second_committee_nothing_is_shown_and_the_credit_is_kept`, `test_a_second_opinion_that_forgers_leave_no_committee_says_so_and_when_to_go_on` | The same bar |
| `test_a_second_opinion_is_answered_or_refused_as_a_whole`, `test_a_second_opinion_is_answered_or_refused_whole`, `test_a_second_opinion_that_finds_no_room_costs_no_third_credit`, `test_half_a_second_opinion_is_not_called_free`, `test_a_second_opinion_signs_nothing_unless_both_halves_have_an_offer`, `test_a_second_opinion_whose_gateway_has_filled_is_whole_on_two_charges`, `test_a_second_opinion_is_whole_though_its_second_half_finds_no_committee`, and the model's fault `HALVES_SIGN_ALONE` | Two halves that sign together |
| `test_a_second_opinion_shows_only_what_both_committees_have_said`, `test_a_forged_answer_never_passes_a_second_opinion` | Comparing two outputs |
| `test_a_second_opinion_comes_in_parts_too`, `test_half_of_a_second_opinion_outlasts_altered_output`, `test_a_second_opinion_outlives_one_mishap_in_each_half`, `test_a_second_try_is_free_once_the_finished_halfs_record_has_closed` | One half that runs ahead of the other, or is left one committee by it |
| `test_a_second_opinion_goes_on_with_both_of_its_credits` | Keeping two books. The test of what 0.6.0 left takes its place |
| `test_a_large_model_gets_a_second_opinion_by_default` | D73. It was U-eased-4's expected failure |
| The outside check's finding `opinion`, with its planted fault | D7. The check now allows no question two charges |

Tests that ran with one opinion and with two keep the first case. Three in `client/test_killed_agent.py` ran only with two, and now run with one.

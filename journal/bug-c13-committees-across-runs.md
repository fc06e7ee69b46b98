# C13: asking again after a refusal named nine committees

**Showed.** Runs of `ask` that ended in code 75 named nine committees in three epochs, which fit in ten minutes.

**Cause.** A new process kept only the secret of the draw, by way of the refused token. A new epoch draws other committees from the same secret.

**Fix.** `client/offered.py` keeps the shortlist of an unanswered question, with its rosters, beside the wallet. That covers a failure as well as a refusal. The secret is now random.
An answer erases the record, and the polling process erases the rest after ten minutes.

**Rejected.** Keeping the shortlist with the refused token would write nothing of the question. But that token is the next for *every* question, so three committees of a past epoch would shut the wallet for minutes.

**Tests.** `test_asking_again_after_a_free_refusal...` and `test_runs_of_ask_share_three_committees...`, with real processes, in `tests/bugs/clients/test_credit.py`.

**Cost.** The file's name is two bytes of a hash of the words, so whoever has the folder in those minutes can test a guess. Words that have had three committees in an epoch that is gone are refused until the ten minutes end,
as they already were within one process. The page stores nothing, so a page that is opened again still draws anew, and so does a process that asks while another is still asking.

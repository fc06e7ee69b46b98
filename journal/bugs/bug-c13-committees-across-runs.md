# C13: asking again after a refusal named nine committees

**Status: partly fixed.**

**Found by** an independent review of the clients at 58be72e.

**Showed.** Runs of `ask` that ended in code 75 named nine committees in three epochs, which fit in ten minutes.

**Cause.** A new process kept only the secret of the draw, by way of the refused token. A new epoch draws other committees from the same secret.

**Fix.** The process that polls for a run of `ask` stays for ten minutes after a refusal or a failure, with the question's shortlist in memory. Before each question, a client asks its folder's other processes, by Unix sockets (`client/offered.py`).
Those that ask the same at once draw by one secret, and so name the same committees while their rosters agree. An answer makes them all forget. The folder holds only links to the sockets.

A process that is stuck or was killed cannot say whether the words are the same, so no question is asked until its committees have ceased to count. For that it keeps a *mark*: the time of its link says until when it has any unanswered question. That says nothing of the words, and the wallet's own time already shows when someone asked.

A change of model used to start the count again, since an epoch ran no later model. The outside check found ten asks that were offered to four or five committees so. Now every epoch that is kept runs the models of all (`Directory.config_of_model`), and both clients keep a shortlist by the words alone.

**Attempts that failed.**

- The first fix wrote the shortlist to a file, named by two bytes of a hash of the words. An independent review judged that worse than the bug. Whoever searched the device could confirm a guess at the question, and read which committees had heard it.
  The file outlived its ten minutes if the device was switched off, as one may be in a hurry, and backups would keep it. The bug gave a colluding gateway three more draws for each run that a person chose to make.
- No other file would do. A client that can tell the same words from others by its disk alone can be copied, and run on a guess.
- A secret that is derived, and so needs no trace, was considered. From the words alone, a gateway could test guesses at them. With the member's code, an issuer could find who had asked a question that colluders read.
  A key on the device avoids both, but the page has nowhere to keep one, and the next epoch draws other committees from any secret.
- Keeping the shortlist with the refused token, or for the whole wallet, writes nothing of the question. But it shows a gateway which questions are one person's, lets it steer them all to one committee, and shuts the wallet for minutes once the epoch is gone.

**Tests.** `test_asking_again_after_a_free_refusal...` and `test_runs_of_ask_share_three_committees...`, with real processes, in `tests/bugs/clients/test_credit.py`. `test_processes_that_ask_at_once...` in `tests/client/test_question.py`.
For the mark, `test_runs_of_ask_share_three_committees_though_their_processes_are_killed`, and `tests/bugs/clients/test_handing_over.py`.
For the model, `test_a_change_of_model_buys_a_gateway_no_more_committees` and its like in `web/test/client.test.ts`, and the last tests of `tests/gateway/test_new_model.py` and `tests/volunteer/test_change_of_model.py`.

**Cost.** Words that have had three committees in an epoch that is gone are refused until the ten minutes end, as they already were within one process. That now holds across a change of model too.
Whoever restarts a device with a question unanswered can run no `ask` for up to ten minutes.

**Still open.** A page that is opened again draws anew (`tests/bugs/clients/test_page.py::test_a_page_that_is_opened_again...`, an expected failure). It has nowhere to keep even a mark: Chromium and WebKit share storage among all local files, and a trace would show that the page was used.
So does a restarted `serve`. It keeps no mark, since one that serves many nearly always has a question under way, and each restart would shut them all out for ten minutes.

**A mark for the page was tried, and not kept.** With it a reopened page named no new committee, in place of three. But each of [four places to keep it](bug-n-clients-1-a-launcher-and-a-former-mirror.md) left a trace on the disk or showed it to the next website, and only one reached a new tab.

**A second independent review** attacked the sockets. A stuck process without a mark costs an ask a few seconds, and a socket in another user's folder is never called (`test_a_stuck_process_holds_up_no_ask...`).
But the other process's rosters were checked on the loop that sends the polls, so one could leave late and show a relay when the question came. They are now checked in a thread (`test_taking_in_another_process_shortlist...`). At 2,500 machines, on a loaded computer, the loop's longest wait fell from 49 ms to 11 ms (medians of 15). So a poll can still be a little late.

**A third independent review** weighed the mark. Someone who had to switch a device off could ask nothing for ten minutes, and was told of no way out. `serve` in the same folder is shut too.
To hold up only the same words would take a trace of them: even one bit refutes half of all wrong guesses. But the person knows whether the words differ. So the refusal now names the link, and deleting that ends the wait (`test_a_refusal_names_the_file...`).
It read the change of model as well, and found no way to a wrong answer or conviction. A manifest names its model by digest, and a judge that lacks that model rules nothing.

**Tried and failed: a killed try's mark ends early,** as that review also found. It runs from the try's start, so a committee that was named later counts for less than ten minutes. `test_a_killed_try_holds_up_asking_until...` is expected to fail.
We had each draw renew the mark, and the test passed. But that is a call to the disk while a poll is being prepared. With a disk that took 60 ms for it, two polls left over 40 ms late in each of three real runs of `ask`, and without the change none was more than 3 ms late.
That shows a relay when a question came, which is worse, so it was undone. To renew the mark from another thread, ahead of time, might do.

**Narrowed after 0.5.0.** A kill or a crash of the agent no longer causes it, by [the kernel's keyring](../decisions/a-question-that-outlives-its-agent.md). The expected failure in `tests/client/test_credit.py` is of `stop`, which stands for a restart too.

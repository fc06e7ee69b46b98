# N-credit-3: a second run of `ask` paid again

**Status: partly fixed.**

**Found by** an independent review of credit.

**Showed.** After exit code 1, the same question with the same seed took a new credit token. Only `serve`, the page and one connection of the library went on with the first.

**Cause.** A charged token was known only to the process that had taken it.

**Fix.** That process already stays for ten minutes ([C13](bug-c13-committees-across-runs.md)). A later one now asks it, by the same sockets, for a failed question with the same words, seed and options. It hands over the tokens, the count of attempts, the answer so far and the opinions' operators, and forgets them (`client/unfinished.py`). A run that is given no seed first asks for that of a failed question with the same words, so repeating the command is enough.

That first version paid again if the other process took over 2 s to reply, and the late reply then lost the question for good. Now a process gives a question up only when the caller says that it has it. While one that has an unanswered question does not reply, a run is refused, which is free (C13's *mark*).

**Tried first.** A file, sealed under the words and the seed. It worked, but with a seed that can be guessed, whoever searched the device could test a guess at the words.

**Tests.** `tests/client/test_unfinished.py`. Without the fix, the second run of its first test is charged again. `tests/bugs/clients/test_handing_over.py` has the stuck process, with real sockets.

**Cost.** One or two more calls to the member's other processes before each question, which wait 2 s each for one that is stuck, or 8 s if it has a mark. A process that stays stuck has every run refused for up to ten minutes.

**What remains.** A process that was killed hands nothing over, and none stays beyond ten minutes unless a run of its words was put off, or [waits for a crowd](bug-n-clients-11-a-wait-for-a-crowd.md). `test_a_second_run_pays_nothing_whatever_became_of_the_first[killed]` is expected to fail. [N-meter-1](bug-n-meter-1-a-late-second-try.md) applies as to any second try.

No fix is possible that keeps the question from whoever searches the device:

- Say that the first run had 150 output tokens of 300. Its credit token then buys at most 278 more, so the second run must find some of the answer on the disk, given only the words. A searcher can do the same with a guess, and tell text from noise. Text that was saved in the clear would be worse.
- To save the credit token alone says nothing of the words. But it would pay only if under 128 output tokens had been sent, and would go to whatever is asked next, which shows a gateway that two questions are one person's.
- Memory that outlives a process, such as `/dev/shm`, does not outlive a restart. With its process gone nobody would erase it, so it could be searched for weeks.
- A secret that the person carries from one run to the next would do, but then it is no longer the same command.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
A second review found that `serve` still drew a new seed for a repeated request without one, and so paid again. It now asks as `ask` does (`test_a_request_without_a_seed_takes_that_of_a_failed_one`).

A third review took out the acknowledgement, and then the mark, and saw the tests of a stuck process fail each time.

**A killed run's mark could outlast another failed question,** as that review found and a fourth showed. Its process had gone when the wait ended, so it paid again.
Now a run that is refused tells each process that had its words for how long. That one stays until the wait is over, and two minutes more. The tests are `test_a_killed_run_costs_no_other_question_its_credit`, which fails without that, and `test_words_are_kept_longer_only...`.
The cost is that the process, with all that it remembers, can stay for up to twelve minutes after such a refusal, even if its question had no credit to keep. It does so only for someone who asked the same words again, and its own mark is not prolonged. A refusal can take 2 s longer.
An independent review found that the first version put its new field in every call. A process of the older code rejected those, and so seemed to hold nothing. Now only the notice has it (`test_a_run_that_is_not_put_off_calls_as_older_code_does`).
Another ran it on real processes, with the real wait. Runs with a seed and without went on 660 s after the failure, and took no new token. It found the replaced test as strict as the old one, once it also comes back at the hint's very second, as it now does.

**Narrowed after 0.5.0.** A kill or a crash of the agent no longer causes it, by [the kernel's keyring](../decisions/a-question-that-outlives-its-agent.md). The expected failure in `tests/client/test_credit.py` is of `stop`, which stands for a restart too.

**A file that is sealed under the drawn seed** was weighed too, since `ask` shows that seed and stores it nowhere. But the second run puts it in the shell's history, and a disk may keep a deleted file. Together they test a guess.

**After `stop`, no fix keeps 0.5.0's promises.** This is a proof. `stop` "forgets every question", so what the client does next cannot depend on the words that were asked before it. If it gives the charged token to the same words, it therefore gives it to any others. But "a token that the ledger may have seen pays for no other question".

**For the other faults, a fix was built and failed.** A file would outlast a reboot, an hour and a missing or full keyring alike. `journal/finds/attempts/n-credit-3_a_sealed_file.py` puts today's keepsakes in sealed files, under the real client on a made-up clock.

| What outlives the client | Charges | A searcher with a copy of the folder, and 10,000 guesses |
|---|---|---|
| Nothing | 2 | Finds nothing |
| Sealed files | 1 | Finds the question in 0.05 s |

It also breaks the promise that such a token "never goes on a disk". Any state that survives a reboot has the first fault, even one that a server holds, since the searcher can do whatever the second run does.

Two narrower ways were not built: a second process in place of a missing keyring, and entries that last for weeks. The latter would let whoever uses the computer test a guess for as long.

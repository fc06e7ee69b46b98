# N-credit-3: a second run of `ask` paid again

**Found by** an independent review of credit.

**Showed.** After exit code 1, the same question with the same seed took a new credit token. Only `serve`, the page and one connection of the library went on with the first.

**Cause.** A charged token was known only to the process that had taken it.

**Fix.** That process already stays for ten minutes ([C13](bug-c13-committees-across-runs.md)). A later one now asks it, by the same sockets, for a failed question with the same words, seed and options. It hands over the tokens, the count of attempts, the answer so far and the opinions' operators, and forgets them (`client/unfinished.py`). A run that is given no seed first asks for that of a failed question with the same words, so repeating the command is enough.

That first version paid again if the other process took over 2 s to reply, and the late reply then lost the question for good. Now a process gives a question up only when the caller says that it has it. While one that has an unanswered question does not reply, a run is refused, which is free (C13's *mark*).

**Tried first.** A file, sealed under the words and the seed. It worked, but with a seed that can be guessed, whoever searched the device could test a guess at the words.

**Tests.** `tests/client/test_unfinished.py`. Without the fix, the second run of its first test is charged again. `tests/bugs/clients/test_handing_over.py` has the stuck process, with real sockets.

**Cost.** One or two more calls to the member's other processes before each question, which wait 2 s each for one that is stuck, or 8 s if it has a mark. A process that stays stuck has every run refused for up to ten minutes.

**What remains.** A process that was killed hands nothing over, and none stays beyond ten minutes. `test_a_second_run_pays_nothing_whatever_became_of_the_first[killed]` is expected to fail. [N-meter-1](bug-n-meter-1-a-late-second-try.md) applies as to any second try.

No fix is possible that keeps the question from whoever searches the device:

- Say that the first run had 150 output tokens of 300. Its credit token then buys at most 278 more, so the second run must find some of the answer on the disk, given only the words. A searcher can do the same with a guess, and tell text from noise. Text that was saved in the clear would be worse.
- To save the credit token alone says nothing of the words. But it would pay only if under 128 output tokens had been sent, and would go to whatever is asked next, which shows a gateway that two questions are one person's.
- Memory that outlives a process, such as `/dev/shm`, does not outlive a restart. With its process gone nobody would erase it, so it could be searched for weeks.
- A secret that the person carries from one run to the next would do, but then it is no longer the same command.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
A second review found that `serve` still drew a new seed for a repeated request without one, and so paid again. It now asks as `ask` does (`test_a_request_without_a_seed_takes_that_of_a_failed_one`).

A third review took out the acknowledgement, and then the mark, and saw the tests of a stuck process fail each time. A killed run's mark can outlast a live process that holds another failed question. That question then pays again, unless the link is deleted as the refusal says.
A fourth review showed that: `test_a_killed_run_costs_no_other_question_its_credit` is an expected failure. The live process could stay until the mark ends. That was not built, since it would keep the words in memory for longer than the ten minutes of which people are told.

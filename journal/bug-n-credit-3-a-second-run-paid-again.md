# N-credit-3: a second run of `ask` paid again

**Showed.** After exit code 1, the same question with the same seed took a new credit token. Only `serve`, the page and one connection of the library went on with the first.

**Cause.** A charged token was known only to the process that had taken it.

**Fix.** That process already stays for ten minutes ([C13](bug-c13-committees-across-runs.md)). A later one now asks it, by the same sockets, for a failed question with the same words, seed and options. It hands over the tokens, the count of attempts, the answer so far and the opinions' operators, and forgets them (`client/unfinished.py`). A run that is given no seed first asks for that of a failed question with the same words, so repeating the command is enough.

**Tried first.** A file, sealed under the words and the seed. It worked, but with a seed that can be guessed, whoever searched the device could test a guess at the words.

**Tests.** `tests/client/test_unfinished.py`. Without the fix, the second run of its first test is charged again.

**Cost.** One or two more calls to the member's other processes before each question, which wait 2 s each for one that is stuck.

**What remains.** A process that is killed or stuck hands nothing over. Only a file could stand in for it. One that is tied to the words lets a searcher test a guess. One that is not would give the token to whatever is asked next, and its key would then show two committees that both questions are one person's. [N-meter-1](bug-n-meter-1-a-late-second-try.md) applies as to any second try.
`tests/bugs/clients/test_handing_over.py::test_a_second_run_pays_nothing_whatever_became_of_the_first` is expected to fail. It has a process that was killed, and one that does not reply in time.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
A second review found that `serve` still drew a new seed for a repeated request without one, and so paid again. It now asks as `ask` does (`test_a_request_without_a_seed_takes_that_of_a_failed_one`).

# Smaller polls, with the input sent ahead in fragments

**Status: holds.**

**The problem.** Every poll moved 8,192 bytes, so that the longest submission fitted one. A prompt of 6,144 bytes would have made that 14 kB.

| Option, by arithmetic | Request | Polls for 600 + 300 tokens | For a retry | For a retry with 6,144 bytes |
|---|---|---|---|---|
| One poll holds all | 10,752 | 2 | 2 | 2 |
| Cut the finished submission up | 3,200 | 2 | 2 | 4 |
| The same | 2,176 | 3 | 3 | 6 |
| Send the input ahead | 2,048 | 2 | 2 or 3 | 2 or 3 |
| **The same, as built and tested** | **2,176** | 2 | 2 | 2 |

The last poll leaves out the token, the ticket's members and the fetch, which saves 500 bytes. A prompt of 6,144 bytes takes three more polls at first, and about four more at a new gateway. A retry of over 300 tokens can take one or two more.

**What failed.** Replies of 1,024 bytes held 64 tokens, so a client that came back late to a whole answer missed its deadline by one poll. They now hold 75.
And a client that believed a restarted gateway still had its fragments lost two polls, and a deadline. So each ask repeats the first fragment.

**Linking.** Of askers whose pair is lost, under a relay that holds polls up, three runs linked 15.3%, 18.0% and 16.2% before, and 9.0%, 14.9% and 14.4% after. We know no reason for a gain, and claim none.
N-link-1 stays open: the retry still needs a poll, since its manifest covers the answer so far.

**A visit** in Chromium at 2,500 volunteers ([the script](../../tests/web/visit.py)): 600 polls, three epochs and one question, played in 150 s. Ten real minutes would add about 0.06 MB of certificates, with their headers.

| Polls | Three rosters | Page | Model | All bodies | With HTTP's headers |
|---|---|---|---|---|---|
| 1.98 MB | 0.65 | 0.11 | 0.10 | 2.84, where it was reckoned at 7.3 | **3.8** |

So the aim of 3 MB is met only without headers. We guessed 600 bytes of them for each call, and found about 1,500. The browser sent a preflight before every poll; [without it](../runs/a-review-of-the-front.md) a visit takes 3.3 MB. Sending a roster as its difference from the last would save 0.4 MB more.

**The servers' time for a question is not halved.** `bench federation`, with 200 stand-ins at 10 asks a second, ran beside 0.4.0 on the same 7 crowded cores. Both refused 87% of the asks, whose clients still polled, so it says little about answers.

| Cores in use | Relay | Gateway | Issuers | Registries | Ledger | All |
|---|---|---|---|---|---|---|
| 0.4.0 | 0.26 | 0.28 | 0.08 | 0.17 | 0.88 | 1.67 |
| Now | 0.15 | 0.25 | 0.06 | 0.17 | 1.25 | 1.88 |

**The agent's hour is not cut.** One question keeps it polling for 75 minutes: 4,500 polls, or 0.9 core-seconds of relay and worker, where 0.4.0's 143 took 0.05.
[Its wait and its stay](a-wait-and-an-hour-online.md) are what hide the asker. Slower idle polls would show when a question comes, and a shorter stay was not measured.

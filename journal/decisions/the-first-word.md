# The first word

**Status: holds.**

**The problem.** To hide its question, the page waited until a random time of up to 120 s after its draw, and then paced even the first piece of the answer. In Chromium, twelve askers who pasted a question into 0.4.0 saw the first word after 5 to 123 s, with a median of 62. The agent waited 20 to 180 s, even for someone who had been typing.

The sections down to "What it costs" tell of 93834844, which was never released. [The rule of 0.7.0](#the-rule-of-070) follows them.

## A better attacker first

The old attacker learnt from half a day, and took a session's start and end to be independent. It would have flattered any rule that ties the two together.
The new one (`blindpair_lab/linking/reader.py`) learns both at once from 60,000 rehearsed questions, and matches the whole day by belief propagation. It can also tell from the text whether it was pasted, and so whether its author had only just arrived. On 0.4.0 that took the page from 8.1% to 9.3%.

## The rules

That commit's `python -m tests.anonymity.days NAME --seed 1000 --runs 9`, at 0.3 questions a second. We tuned on seeds 0 to 2. The page's figures are good to 0.4 points, and the terminal's to 1.6. People's habits are assumed, as before: a fifth paste, within 5 to 30 s.

| Day | Page: first word in 10 s | Page: linked | Of those who paste | `ask -` | `ask` that starts an agent | Everyone |
|---|---|---|---|---|---|---|
| `0.4.0` | 69% | 9.3% | 16% | 16% | 100% | 13.3% |
| `both-wait-first` | 70% | 9.5% | 18% | 4.1% | 3.0% | 8.0% |
| `owes-0-0`: writing is the only wait | 100% | 13.2% | 38% | 8.3% | 1.6% | 11.0% |
| **`agent`: and the rest of the wait prolongs the showing** | **100%** | **9.1%** | **29%** | 9.8% | 5.9% | **8.0%** |
| `half-in-a-hurry`: half skip the slow showing (3 runs) | 100% | 13.0% | 34% | 10% | 2.8% | 11.1% |
| `agent-no-wait`: no `ask` waits (3 runs) | 100% | 9.3% | 27% | 11% | 98% | 13.0% |

**The page.** A relay dates a question by when the visit began and when it ended, and a short visit dates it best. The wait made short visits longer, and that need not happen before the first word.
So the page draws a time from 30 to 150 s after its draw, asks at once, and adds what is left of that time to the slow showing. The first tenth of the answer is shown as it comes. The same twelve askers now saw the first word after 4.3 to 7.9 s.
Spans of 30 to 120, 20 to 180, 60 to 300 and 0 to 600 s gave 9.6, 9.1, 9.0 and 9.4%, so more buys nothing.

**The agent.** Its end says nothing, so typing is wait enough. Only a question that comes within 5 s of its session's start waits.
**For that question both goals cannot hold.** Three sessions begin in ten seconds, and the other two are unlikely to ask so soon. It gets a countdown, and Enter sends it. So does a question on the page that itself causes a draw, with a button.
An agent that never left would have no such questions, but would move 12 GB a month, and be a lasting trace on a survivor's computer.

## What failed

These were tried in a sketch with pages alone, in which no wait gave 13.1% and the old wait 9.2%.

| Rule, with no wait | Linked |
|---|---|
| A page that is left open lingers for less, to look like one that is closed | 12.6 to 13.0% |
| A tenth to three tenths of pages stop polling soon after the answer has come | 13.1 to 16.4% |
| The showing ends early or late, more often than between | 12.2% |
| Every answer is shown over up to 180 s | 10.4% |

We had expected much of the second. But a page that leaves early is one more short visit. Polling from the page's load, while the code is typed, was dropped on paper: an issuer still sees the draw.

## What it costs

- **Those who paste are linked nearly twice as often, and typists less.** Only about seven people arrive in the half minute before a question, so no rule that sends at once can take them under one in seven.
- Their last word comes later: a median of 148 s in Chromium, against 114. For all pages, the simulated median goes from 68 to 75 s. The answer itself is on the device within the deadline, and a button shows it.
- At night, with 0.1 a second, 20% of pages are linked. With every relay delaying polls it is 19%, as in 0.4.0.
- A program that always asks a fixed time after it connects, if that is over 5 s, is hidden only from those who do not know that time.

## The rule of 0.7.0

An independent test of 0.6.0 saw the first word after 56 to 97 s. Its "about 40 seconds" was 22 to 86, and unticking that still waited up to 56 s. But the rule above links those who paste nearly twice as often.
A review there had found that a short wait is worse than none (35% against 27%), since it bunches the questions, and that waiting out all of the owed time gives 11.5%. It offered that wait, and we made it the default.

**A question waits only if it is early: asked within 30 s of something that the identity side saw, with no typing since.** Those things are the sign-in, the polls' beginning or return, and a token or a model for which the question had to wait.
It then leaves 30 to 150 s after that thing, with a countdown and a button. Any other leaves at once, and what is left of that time prolongs its showing. On a busy day the spans are 0.6.0's, up to 20 s, or 60 s after waiting for a server.

The page tells typing from pasting by its input events. With the 30 s alone, whoever types a short question would wait too. Dictation counts as pasting.

Seeds 3000 to 3003, by the better attacker. Each cell has 0.6.0's rule and then the new one.

| Day | The page | Those who paste | Those who type | All clients |
|---|---|---|---|---|
| The usual habits | 9.1, **6.0%** | 17.7, 13.7% | 7.0, 4.0% | 7.5, 5.2% |
| Night, at 0.1 a second | 18.9, 14.0% | 30.9, 25.7% | 16.0, 11.1% | 16.1, 12.6% |
| Every relay delays polls | 17.9, 12.8% | 30.3, 26.4% | 14.7, 9.3% | 15.1, 11.4% |
| Everyone closes the page after 5 s | 15.3, 11.8% | 28.4, 18.9% | 11.9, 10.0% | 12.3, 9.5% |
| Pasting takes 20 to 90 s, so most do not wait | 8.6, 6.3% | 15.0, 15.6% | 6.9, 4.0% | 7.1, 5.7% |
| **Typing takes 30 s, and not 120** | 10.7, **11.9%** | 11.9, 10.6% | 10.4, 12.2% | 8.6, 9.6% |
| All press Send now | 9.4% | 31.8% | 3.7% | 8.1% |
| Half skip the slow showing | 8.7% | 12.6% | 7.7% | 7.3% |

With the usual habits 80% see the first word within 10 s, which is all who type, against 69%. The median last word moves from 68 to 76 s.

**If people type much faster than we assume, the new rule links about a point more.** We guessed that owing more time would mend that. On seeds 0 to 3, spans that end at 150, 210 and 300 s gave 12.2, 12.6 and 12.4%, against 10.7%.
The visit's start dates such a question, and only a wait before it could hide that. So for them a first word in 10 s has this price.

**As pages get harder to tell apart, the attacker names other clients more often.** `ask -` went from 2.4 to 6.6%, and `ask` from 3.1 to 2.4%, each good to about 2 points. Nothing that they do has changed.

At the peak the first study scores a batch, and knows nothing of a page's waits, so this rule does not move its figure. The second study is too slow at that rate.

### Seconds from Ask to the first word

One run of each in Chromium at 360 by 640, on six busy cores. Six askers typed 58 letters in 12 s, and four pasted 1,160 and asked 7 s after signing in. The quiet day was a local network. The busy day was the tests' staged federation, which reported a crowd of 128, so it shows only the page's own waits.

| Day | Asker | ee594123 | Now | Its countdown began at |
|---|---|---|---|---|
| Quiet | types | 6, 11, 27, 62, 65, 73 | 2.9, 3.6, 4.2, 4.3, 4.3, 4.5 | |
| Quiet | pastes | 17, 64, 93, 108 | 37, 52, 55, 109 | 32, 47, 50, 103 |
| Busy | types | 1.9 to 5.3 | 1.8 to 2.5 | |
| Busy | pastes | 3.6, 3.6, 10, 13 | 3, 10, 13, 15 | none, 7, 10, 12 |

On the same local network, WebKit (447 by 602, the least that its window allows) and Chromium each went from the bookmark to the reference's answer to a letter of 1,301 bytes, and to a follow-up beneath it. No real phone was tried.

## The draw's time

0.6.0 drew at the first key, so the ledger's replicas saw which group was about to ask, before every question.

| Option | Verdict |
|---|---|
| One token at sign-in, and the next by a clock once it is spent | A visit leaves one token at most. But every first question is then followed by a draw, which dates it for the issuer |
| The next at Follow up | That is the first key under another name |
| **Two at sign-in, and two more by a clock once none is left** | Chosen. A first question and its follow-up cause nothing before them. The clock looks every 20 to 120 s |
| Five at sign-in | Most visits ask once. Credit comes back only when its key is retired, and to all groups by their shares, so a group of page users would lose the most |

We measured none of these. The gain for a first question is small, since most people start to type just after they sign in. A draw after the second question still shows roughly when that left.
A wallet that was sold only one token draws nothing ahead, or issuers could refuse two in order to date the first question.

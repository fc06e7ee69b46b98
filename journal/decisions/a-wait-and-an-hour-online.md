# A wait, and an hour online

**Status: holds in part.** See [the first word](the-first-word.md), and [one pause for every question](one-pause-for-every-question.md).

**The problem.** A question from the command line, a pipe or the library left with its session's first poll. On a quiet day, a reader who also has the relays named its author every time.

**The rule.** The agent's session begins at sign-in or first use. A question does not leave until a random time from 20 to 180 s after a session began. The session ends at a multiple of 15 minutes from its start, once an hour has passed without use.

**Measured** with `python -m tests.anonymity.days`, at 0.3 questions a second, of which 5% are given to `ask` and 5% typed into it. Every one of those starts a new agent, which is the worst case. How people behave is assumed. The figure is the share of `ask`'s questions whose author is named.

| Day | Wait | Session ends | Runs | Linked |
|---|---|---|---|---|
| `now` | none, and no agent | two minutes after | 3 | 100% |
| `agent-no-wait` | none | by the quarter hour | 3 | 94% |
| `agent-short-wait` | 10 to 40 s | the same | 3 | 50% |
| `agent-waits-120` | 20 to 120 s | the same | 8 | 11% |
| **`agent`** | **20 to 180 s** | the same | 8 | **2.0%** |
| `agent-waits-240` | 20 to 240 s | the same | 8 | 1.3% |
| `agent-leaves-on-the-hour` | 20 to 180 s | exactly an hour after the last use | 3 | **80%** |

**The obvious hour is nearly as bad as no wait.** A relay subtracts it from the session's end, and has the time of the question. It undoes typing too, at 75% against 3%. So the end is counted from the start.

**A wrong guess.** We first took 120 s, as the page does, reckoning that a question hides among all sessions that began within 100 s of it. But an attacker tells an agent's session from a page's by its length, so the crowd is a tenth of that.
The fall from 11% to 2% is steep because the attacker names only its best suspect, and beyond some wait that is a page or a `serve`. So read 2% as "no worse than the others", which are at 5 to 8%.
At night, with 0.1 questions a second, it is 12% (26% with 120 s), and the page's is 17%.

**The same wait has three more causes,** since the rule belongs to a session and not to the agent: a second question at once, which needs a session of its own; polls that resume after a minute's sleep or outage; and a draw of tokens that the question caused, for up to 60 s.
A session that the clock renews inherits its predecessor's time. The two overlap for ten minutes, the longest that a try can take, so that an answer in parts never prolongs one.

**What it costs.** A first question waits 100 s on average. By arithmetic, an hour online moves about 35 MB, and a single question keeps a relay and a gateway polled for 75 minutes, where it was under three.
A gateway's load is then set by those who are online, and not by those who ask: if every asker used the terminal once, it would be thirty times the polls.

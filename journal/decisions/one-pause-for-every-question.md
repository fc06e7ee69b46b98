# One pause for every question

**Status: holds.**

**The problem.** In 0.6.0, questions that a program asked at once paused for 40 to 100 s each, and those that it asked in a row did not pause at all. An independent test waited 302 to 565 s for five at once.
We wanted one rule, whose pause follows the crowd, and costs about a batch on a busy day.

## A pause of one batch hides nothing

That was our wrong guess. A crowd hides *when* a question begins. But a gateway also sees the beat of its polls, and a session takes 40 polls to lose that ([N-clients-13](../bugs/bug-n-clients-13-a-sessions-beat.md)).
[The earlier decision](one-question-at-a-time.md) had no attacker for this, so we wrote one: `python -m tests.anonymity.follow_ups`. It is told that an asker has a further question, and picks it out.

Each figure is the share that it gets right, of 2,000 tries, with 2 ms of jitter and then with 20 ms. The rates are of questions a second at that gateway.

| Pause in one session | Mean pause at 0.3, 10 and 75 | At 0.3, a quiet day | At 10 | At 75, the peak |
|---|---|---|---|---|
| None: 0.6.0, in a row | 0.5 s | 99%, 99% | 82%, 67% | 58%, 27% |
| 40 to 100 s: 0.6.0, at once | 70 s | 5%, 6% | 0.1%, 0.2% | 0.0%, 0.0% |
| A spread that holds 18 others, or a batch | 30, 1.1 and 0.8 s | 20%, 17% | 70%, 53% | **52%, 21%** |
| 10 s, and that spread | 40, 11 and 11 s | 11%, 9% | 27%, 20% | 11%, 5% |
| **40 s, and that spread** | 70, 41 and 41 s | 5%, 6% | 2.9%, 3.0% | 0.4%, 0.5% |
| **The spread alone, in another session** | 30, 1.1 and 0.8 s | 5% | 3.1% | 0.5% |

So on a busy day, questions asked at once are tied more often than in 0.6.0, but never more than on a quiet day. Those asked in a row are tied far less.

## So `serve` keeps three sessions

The last row is the only one that is both short and safe. These were weighed on paper:

| Option | Why not |
|---|---|
| A drift ten times as fast, in every client | Polls would be up to 1.25 s apart. More retries would leave a batch late, which marks their askers for a relay |
| A further session when a question has to queue | The relay could date that question, which was T-clients-20 |
| Three sessions for every agent | Agents that are merely online already make most of a gateway's polls |
| Three for the library too | `ask` uses it. And a script connects just before it asks, so each run would need the first question's wait |

`serve` opens them as it starts, whether or not anything is asked, and they last as long as the agent. A relay sees them begin, so that counts as coming online, and the first question waits 20 to 180 s. The cost is 34 MB more an hour.

## The figure for the crowd

| Figure | Can one gateway inflate it? |
|---|---|
| Its own announcement | Yes |
| The roster's `working`, by the hosts' word | Yes. A second of made-up work counts for an hour |
| The tokens that the issuers have sold | No, but the roster does not carry it. It would help networks with one open gateway, and is the next thing to try |
| **The smallest announcement, once gateways of two groups have made one** | No |

A session hears the first gateway, and on a busy day moves to any open one, so this takes no further poll. Without a second group's word the spread is the whole 60 s. That is always so while one gateway has seats for everyone.
The first gateway's word can be an hour old. So for that long after a busy time, a session's own gateway could keep the spread short.

## Time

[five.py](one-pause/five.py) runs the real client on a made-up clock, with answers of 29 s. These are the median, least and most of 15 draws, in seconds, for five questions.

| | At once | In a row |
|---|---|---|
| ee594123, any day | 419 (385 to 492) | 144 |
| `serve`, a quiet day | 188 (133 to 295) | 250 (203 to 319) |
| `serve`, the peak | **99** (98 to 230) | 146 (144 to 323) |
| The library and `ask`, a quiet day | 422 (362 to 451) | **422** (362 to 451) |
| The library and `ask`, the peak | 307 (304 to 458) | **306** (305 to 458) |

The slowest at the peak are those whose sessions all stayed with the first group, which had two of the four gateways. **The library misses the target, and is slower in a row than it was.** A program that has many questions should use `serve`.

## Who asked

No pause changes a poll, so a relay sees what it saw before, but for `serve`'s further sessions. `python -m tests.anonymity.days now agent --runs 2` differs from ee594123 only by chance, since its keys are not seeded. On the day `agent` it links 7.7% of the page's askers (7.8% then), 3.2% of `ask`'s (3.2%), 6.1% of those who type into it (5.4%), and 6.9% of `serve`'s, if it knows that a program asked (7.1%).
That study has no pauses, and gives `serve` one session. An address that is always online is a suspect for every question with one session as with three, but that is reasoning, and was not measured.

## The other bugs

- U-desks-2 is fixed, since a pause no longer belongs to the queue.
- N-credit-8 would have grown: with three sessions, a retry could leave while its first try was under way. So a like request with no seed now waits for the earlier answer to be read.
- N-clients-12 stays. A hurried question still shares a session with a hidden one, though the next hidden one now pauses after it.
- T-clients-9 stays. It is about a relay's silence, and not about an earlier question.

**One test changed.** `test_only_a_session_that_has_just_begun_makes_a_question_wait` required a second question in a row not to wait. It now sets the pause to nothing, and still requires that.

# One question at a time

**Status: holds in part.** See [one pause for every question](one-pause-for-every-question.md).

**The problem.** A program asks several questions at once. In 0.5.0 each had a session, which dated them for the relay (T-clients-20). Then they took turns in one, which tied them together for the gateway (N-clients-12).

| Option | Why not |
|---|---|
| Three standing sessions, always | Everyone would send three polls a second, 51 MB an hour, for what few do |
| A further session that begins at a random time | The relay still learns that this address asked twice in these minutes |
| Turns in random order | No two are ever in one second, and both keep the same beat |
| One at a time | The second begins as the first ends |
| The same, with a random pause | Our first plan. But both keep the session's fraction of the second (N-clients-13) |
| And a jump of that fraction in the agent alone | A gateway would tell its questions from the page's and from cover |
| A jump in every session | Two polls could be 2 s apart, and miss their retry's batch, or leave together |
| **One at a time, a pause, and a slow drift in every session** | Chosen. Only this was built |

The least pause, 40 polls, always holds one whole stretch of the drift. So the beat of one question says nothing of the next. The pause is drawn from 60 s, in which a quiet day has 18 other questions. That is arithmetic: our attacker has no clue that ties two questions.

**The cost** is time. A further question waits for the one before, and 70 s more on average, where three used to run side by side. `--now` skips that.

**No question is refused for it.** A queue used to refuse whoever had waited for 240 s, which would now be all but three or four. A question is told the most that those before it can take, 760 s each, and then its own pause.
The test of 24 questions at once required some to be refused at 240 s. It now requires all to be answered, each by the time that it was told. `test_a_second_question_at_once_shares_the_session` required that neither waits, and now that one does.

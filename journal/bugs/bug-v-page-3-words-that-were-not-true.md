# V-page-3, V-page-6, V-page-8: the page said what was not so, or said it late

**Status: fixed.**

**Found by** an independent test of f22a852b. The last two rows were found by reading, and then shown.

| It said | Cause | Now |
|---|---|---|
| "Room for about 424 more letters", above "Only the last 119 will count" (V-page-3) | The room was what can be sent | It is the lesser of that and what the model reads |
| "The network has slowed down", after Go on (V-page-6) | Any text on the screen counted as this question's | Only its own text counts, or parts that she has agreed to |
| "Your question leaves in 92 s", above half an answer that had lost its note (V-page-6) | A later try had the first one's words | "The answer goes on in 92 s", and the note stays. The waits for a crowd have such words too |
| Nothing of an empty account, until she had written (V-page-8) | The failure of the draw at sign-in was dropped | The form says it, until a draw succeeds. No call is added |
| Three emoji are nine unreadable signs | It counted characters | It counts what a person sees as one |
| After "Leave them out", a later follow-up takes all earlier turns | It had forgotten those that were left out | It says that only their end is read |
| Try again, for a question that a new model cannot hold | Every failure offered it | It says that the model has less room, and offers Edit. Nor is it offered for an outdated page or an imported model. What goes on from a cut answer is shortened for her |

**Cost.** The room is an estimate from the letters so far, so it moves as she types. An empty form counts one letter for a token, which is too few.

**Tests.** `tests/web/test_keeping.py`, and `tests/web/test_small_screens.py` for the second row. The bugs had no scripts.

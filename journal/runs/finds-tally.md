# The record of clients' requests

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/tally/` at f22a852b.

An independent test of b6a51a88. Run each script as root, from the repository's root. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the trigger out. `together.py` plays several finds on one federation.

| Find | What happens | Promise | Cause | Runs |
|---|---|---|---|---|
| U-tally-1 | An agent that is killed while questions await their offers loses their tokens. They are neither in the wallet nor in the ledger | "A crash costs nothing for your last dozen questions" (guides/asking) | `Wallet.take` removes a token from the disk, and `Keepsakes.keep` saves only books that have signed. By reading, the gap lasts up to 25 s, or 60 s more after a draw | 3 of 3 tokens lost, twice, and 6 in run 2. Control: none |
| U-tally-2 | Like requests with no seed, sent again at once after a crash, pay again, and two get the same answer | The same, and "charged at most once" | `Client.ask` awaits between `keepsakes.paid` and `hand_over`. Two asks take one keepsake's seed. The loser buys a token, and its own keepsake lies unused | 4 charges and 2 different answers for 3 requests, twice. Control: 3 and 3 |
| U-tally-3 | After a crash, half of a dozen unread second opinions pay again | The same two | The keepsakes' 12,000 bytes hold fewer than a dozen of those. Each that pays again then pushes out another, which is yet to be asked | 36 charges where 24 were due, in one run. Control: 12 of 12 |
| U-tally-4 | Some volunteers lend 200 MB. A charged long question loses a member, fails, and fails again when asked again, while new ones are answered | An answer survives the loss of a share-holder; D5 | By reading, a committee that can never run the job keeps one of the three places of `Shortlist` for ten minutes, and the able one that was replaced stays off. K-38 has this cause, but tells only of a free refusal | Showed in 2 of 4 runs, by the luck of the draw: 4 of 32 accepted questions. One pass proves little. Control: none of 4. Five questions of run 2 look the same |
| U-tally-5 | After a crash in a later epoch, a paid question is paused for nearly ten minutes. Any second opinion is, and any question that has named three committees | A charged question is answered when asked again. It keeps its credit | A new agent lacks the earlier roster (`Shortlist._gone`). [The journal](../decisions/a-question-that-outlives-its-agent.md) names this cost, and the known issues do not | Hints of 571 and 561 s, and 587 s in run 2. Control: answered |

## The runs

`run.py` has 16 people with real agents ask through `ask`, the library and `serve`, of 18 volunteers and two gateways with two workers each. Prompts have 1 to 6,144 bytes, and answers 1 to 1,023 tokens. `judge.py` reads the record. All ran on four cores, which were full when that was measured, in run 1.

| `run.py` | Asks | Answered | Refused | Hung up | Ended by a killed agent | Failed otherwise | Charges | Charged and unanswered | Tokens lost |
|---|---|---|---|---|---|---|---|---|---|
| `1 200 least,hangups,turn` | 201 | 109 | 63 | 29 | 0 | 0 | 115 | 0 | 0 of 248 |
| `2 220 least,hangups,agents,faults,volunteers` | 183 | 83 | 25 | 31 | 23 | 21 | 97 | 6 | 6 of 288 |
| `3 260 hangups,model,keys` | 120 | 72 | 9 | 16 | 0 | 23 | 79 | 0 | 0 of 162 |

## What held

No answer was wrong, no refusal was charged, and no saved record went back. Payouts equalled the records, and were never less than the output that was read. They equalled it wherever no try had failed. No ask failed while all nine servers restarted in turn. No log held a bug or a prompt, and nobody rested.

Runs 2 and 3 each reported one double charge, which was the harness's: it ended an `ask` with no seed that had printed its whole answer, and asked again. Runs 1 and 3 each reported a slow answer from `serve`, which by its tickets came in parts. People thought for half as long in run 1. Tokens whose key was retired are not counted as lost.

## Leads not followed

- The 23 failures of run 3 were not traced. Eighteen volunteers prepared a model on four cores, so K-31 is likely. All were answered when asked again.
- By reading, a paid answer in parts loses its parts' length after a crash or a change of model (`Request._longest`). No pace bars a retry, so the whole may be accepted and miss its deadline.
- By reading, the last ticket is paid in full even if its committee gave nothing, or only the first part.
- By reading, a paid request to `serve` that names its model gets 404 after a crash and a change of model, and pays again under the new name.
- By reading, two tries at once at one paused question pay again, even with a seed.
- Not tried: questions that wait to be hidden, temperatures, chats, and a polite restart of every volunteer.

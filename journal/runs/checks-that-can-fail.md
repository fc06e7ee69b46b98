# Checks that can fail

**Status: holds.**

A reading of f22a852b listed checks that had been eased since 0.6.0. This entry has those that were put back, three short rehearsals, and an independent review of the changes to the lab's checker. All runs shared eight cores with other work, at a load of 60 to 150.

## The review of the checker

It covers [the fix of J-51](../bugs/bug-j-51-a-lie-that-nobody-saw.md), which the reviewer did not write.

| Change | Verdict |
|---|---|
| A lie that no host saw is left out, if a member went out just then | **Laxer than it need be.** The liar's own rest counted, even if nothing but this very lie explained it. A liar that rested for a second, and then worked on, passed. Now some party to that rest or eviction must have told another lie |
| Or if a member had fallen silent | **Laxer than it need be.** A dealer counted, and so did a host that was silent to another partner. Neither stops this attempt, and a liar that was never removed passed beside each. Now it must be a host of the same pair |
| A partner's unsigned lie spares the eviction (B-2) | Sound. The liar must still get no work, and the missing verdict is reported as K-33 |
| A desertion no longer excuses a missing denial (E-13) | Stricter |
| `_can_link` (E-14) | Stricter: it finds a way whenever the old rule did |
| The cheater forgets an opening (B-5) | It changes no rule |

The three late cheaters are `test_nor_does_a_rest_for_that_very_lie` and the two cases of `test_a_silence_in_another_pair_hides_no_lie`. Each passed the checker before it was narrowed.

## What was put back

| | Check | Now |
|---|---|---|
| E-2 | Lost tokens, with two groups | `tests/ledger/test_unlike_groups.py` has the exact costs. **A group that drew 10 and spent none pays 9,** beside one that drew and spent 90. That is the design's return by average, so a lost token is free only if all groups lose alike |
| E-3 | The wait for a receipt | The lab's checker allows 2 s from when the envelopes left, while the ledger is whole. Writes that take 3 s are found, and those of 1.5 s pass |
| E-4 | Pay from above, in the lab | A ticket pays at most what the second slowest of its unharmed members computed. Counts take two minutes, so only tickets that are 150 s old are judged: long trials, and one seed in ten. A fault of any gateway, or of a real replica, excuses the run |
| | In the outside check | At most what its gateway or client had, plus 16 tokens and 2 s of work, if its hosts stayed up. The folded payouts must be exact after a restore too, in both checkers |
| | Exact sums | `test_killed_gateways.py` compares each ticket's pay with what its members computed. In `test_left.py` the sum was lost because the stand-in ledger skips the reading that tells a gateway of its ticket. A new case has that reading, and the sum |
| E-5 | The late epoch among 10,000 | **Not staged.** It comes from the processor time of thousands of handshakes and enrolments. The simulator's computing takes no time, and real registries with such a crowd need many machines. K-25 keeps its test of one cause |
| E-9, E-10 | The seats' own books, and one late holder | [See V-record-3](../bugs/bug-v-record-3-the-outside-check-could-not-pass.md) |
| E-11 | Six tickets of one token | `test_one_answer_takes_six_tickets_of_its_token_if_no_gateway_may_adopt_it`, on real processes |
| E-23 | An old replica's folder | `tests/ledger/test_old_folders.py`: outvoted, doubled, zeroed, holed and cut. No wrong copy was taken. An export refuses a holed database even beside a sound copy, where a salvage takes that copy |

The simulator's seeds 1 to 200 have no violation under the new rules.

## The rehearsals

Each had 14 volunteers and about one ask in two seconds. They show that the tools work with protocol 9. They are too small and too starved to be verdicts on the product.

| Acts | Asks | What it showed |
|---|---|---|
| `rewinds,lying-seats,restore` | 118 | Replicas took over 20 s to start. The ledger served with one holder, and all 42 readings equalled the books. The restore's steps ran out of order, so the roles never had the new ledger, and the run was stopped. The steps now wait for each other |
| `lying-seats,restore` | 98 | No accepted ask failed, and the restore lost no ticket. Three of 155 starts took over 2 s (G9). The last amendment took 148 s to sign, so the run ended before its fold, and the checker rightly missed the pay. That amendment is now signed ahead |
| `restore` | 4 | The restore came before the first ask. The fold came in time, and its 12,600 shares were exact. The only complaint was that one of the two askers never signed in. That was not traced: its code may have been newer than the backup |

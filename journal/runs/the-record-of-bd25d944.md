# The record of bd25d944

**Status: superseded.** It is of code from before 0.7.0.

This is the first run of the whole schedule under protocol 7. Its authors ran it, and nothing in it has been traced. **Its 14 cores were shared with the test suite,** and the host took about 16% of their time.

**Both checkers fail it.** No answer was wrong, and nobody was charged twice.

| Honest first tries | Answered | Hung up | Refused | Accepted and failed | Undecided |
|---|---|---|---|---|---|
| [5daa205b](the-record-of-5daa205b.md), also on a busy machine | 937 | 58 | 1,537 | 224 | 26 |
| bd25d944 | 759 | 45 | 1,664 | 249 | 0 |

- None of 1,664 refusals was charged, 1,403 texts equalled the reference, and all 16 liars were out in 30 s. Cover did not die.
- 83 charged questions were still unanswered after a second try, against 56.
- 23 asks by one checker, and 34 by the other, ended over 90 s after their acceptance, by up to 2.4 s. 150 starts waited over 2 s.
- An earlier test's checker finds 80 committees underpaid, and 46 of 50 payouts wrong. It reckons pay by protocol 6, without receipts, which may explain that. `tools/outside_check.py` finds neither.
- The outside check also found one question shown to four committees, one acceptance without a majority, two late epochs and one late amendment.

Neither run can tell a slower machine from slower code. That needs b2b8c582 and this commit in turn, on a quiet machine.
